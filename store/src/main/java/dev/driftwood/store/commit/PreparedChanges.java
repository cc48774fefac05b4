package dev.driftwood.store.commit;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Deadline;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.object.ObjectName;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Changes that are ready to be sent, in any of three ways and any number of times. It adapts them to what the shards refuse, and
 * waits for rows that are in their way. For one thread at a time.
 */
public interface PreparedChanges {
    List<ObjectName> names();

    /** How many shards have the keys, by this node's map. */
    int shards();

    /** For {@code HomeShardChanges.commit} at that home. It is empty if a key is elsewhere, or the changes are too large for one entry. */
    Optional<ByteString> forOneEntryAt(KeyHash home);

    /** Reads the answer to that command. It returns nothing once it has removed an obstacle, so that the command can be made anew. */
    Optional<CommitResult> interpret(ByteString answer, Deadline deadline);

    /** This key's write will {@linkplain Round#decidedAt decide} every round from now on. Send it once the others are staged. */
    void leaveUnstaged(ObjectName deciding);

    /** For the rounds that are sent from now on. */
    void leaveReceipts(ReceiptOrder order);

    /**
     * Applies the only change, or the deciding one, at most once for the round and without a row. The result is final. After an exception, {@link Commits#settle}
     * tells what happened.
     *
     * @param mark the sequence below which every round of the series is over, so that shards may forget them
     * @param deadlines gives one for each send, and for each wait between two
     */
    CommitResult commitOne(Round round, long mark, Supplier<Deadline> deadlines);

    /** Like {@link #commitOne}, for a deciding append that has a place in its key's line. */
    CommitResult commitInLine(Round round, long mark, Supplier<Deadline> deadlines);

    /** For {@code HomeShardChanges.stage} at that home: as many of its own keys as fit, if it has any. */
    Optional<ByteString> forPlanAt(KeyHash home);

    /**
     * Stages the rows of an open round, at all shards at once. Unless that succeeds, some may be left.
     *
     * @param plansAnswer what the home said to the latest {@link #forPlanAt}, if it did so for this round
     */
    CommitResult stage(Round round, long mark, Optional<ByteString> plansAnswer, Deadline deadline);
}
