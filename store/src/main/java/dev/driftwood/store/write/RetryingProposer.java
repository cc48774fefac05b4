package dev.driftwood.store.write;

import dev.driftwood.base.Deadline;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.OutcomeUnknown;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.wire.Applied;
import dev.driftwood.store.wire.Command;
import dev.driftwood.store.wire.Precondition;
import dev.driftwood.store.wire.Write;
import java.time.Duration;
import java.util.function.Supplier;

/** Sends commands to one key's shard until they are answered, and remembers whether any send is in doubt. For one thread. */
final class RetryingProposer {
    /** Time for a leader whose own disk is full to hand over to a holder that has room. */
    private static final Duration HANDOVER_PATIENCE = Duration.ofSeconds(4);

    private static final Duration RETRY_PAUSE = Duration.ofMillis(50);

    private final UploadResources node;
    private final KeyHash key;
    private final Supplier<Deadline> deadline;
    private boolean inDoubt;

    RetryingProposer(UploadResources node, KeyHash key, Supplier<Deadline> deadline) {
        this.node = node;
        this.key = key;
        this.deadline = deadline;
    }

    boolean isInDoubt() {
        return inDoubt;
    }

    /** Once any send is in doubt, no failure may claim that nothing was applied. */
    StoreException withDoubt(StoreException failure) {
        return inDoubt ? new StoreException.OutcomeUnknown(String.valueOf(failure.getMessage()), failure) : failure;
    }

    /** For a command that is the only one of its purpose. */
    Applied sendAlone(Command command) {
        try {
            return send(command);
        } catch (StoreException failure) {
            throw withDoubt(failure);
        }
    }

    Applied send(Command command) {
        Deadline handover = deadline.get().atMost(HANDOVER_PATIENCE);
        while (true) {
            try {
                // A full disk refuses a batch as a whole, which must never hold up the applying of a row.
                // And a batch may wait at the leader for a turn, which a writer that holds anything must never do.
                return command.hasWrite() && command.getWrite().getTurnHolder() == 0
                        ? node.batcher().propose(key, command, deadline.get())
                        : node.shards().propose(key, command, deadline.get());
            } catch (NotApplied.NoRoom full) {
                if (command.getWrite().getNeedsRoom() && inDoubt) {
                    // Only the log can tell what became of the earlier send.
                    return send(command.toBuilder()
                            .setWrite(command.getWrite().toBuilder().clearNeedsRoom())
                            .build());
                }
                if (command.getWrite().getNeedsRoom() || !handover.pause(RETRY_PAUSE)) {
                    throw new StoreException.DiskFull(String.valueOf(full.getMessage()));
                }
            } catch (NotApplied | OutcomeUnknown failure) {
                inDoubt |= failure instanceof OutcomeUnknown;
                if (failure instanceof NotApplied.Damaged && replacesAVersion(command.getWrite())) {
                    node.lostMetadata().giveUpOne(command.getWrite().getNameBytes(), deadline.get());
                }
                if (!deadline.get().pause(RETRY_PAUSE)) {
                    throw new StoreException.Unavailable(
                            "no majority of " + node.shards().of(key) + " confirmed the write in time: "
                                    + failure.getMessage(),
                            failure);
                }
            }
        }
    }

    /** A write whose condition may fail, or that keeps some of the metadata, gives none up. */
    private static boolean replacesAVersion(Write write) {
        return (write.hasPut() || write.hasDelete())
                && write.getKeptAttributesCount() == 0
                && write.getPrecondition().getKindCase() == Precondition.KindCase.KIND_NOT_SET;
    }
}
