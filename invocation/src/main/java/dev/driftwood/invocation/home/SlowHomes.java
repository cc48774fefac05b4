package dev.driftwood.invocation.home;

import dev.driftwood.base.Deadline;
import dev.driftwood.invocation.wire.CommitRound;
import dev.driftwood.invocation.wire.FirstStep;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.replication.map.ShardId;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/**
 * Times a home that has turned slow, before this node has it accept a call with a transaction of several keys. Thread-safe.
 *
 * <p>A send is refused if its commit would not fit into its deadline, by the time that commands have lately taken. Holders tell of a
 * slow disk long before the first slow command is answered, and until then every commit would seem to fit. A commit of one
 * key still does, and is not held up.
 */
final class SlowHomes {
    /** A shard that needs a slow disk takes longer than this, so a shorter time is from before, or has been forgotten. */
    private static final Duration SLOW_COMMAND = Duration.ofMillis(300);

    private final HomeClient homes;
    private final Function<KeyHash, ShardId> shardOf;
    private final Set<ShardId> timed = ConcurrentHashMap.newKeySet();

    SlowHomes(HomeClient homes, Function<KeyHash, ShardId> shardOf) {
        this.homes = homes;
        this.shardOf = shardOf;
    }

    void timeBefore(FirstStep first, String id, boolean isSlow, Deadline deadline) throws HomeUnreachable {
        CommitRound transaction = first.getPlan().getRound();
        if (!first.hasPlan()
                || (transaction.getPhase() == CommitRound.Phase.DIRECT && transaction.getKeysCount() == 1)) {
            return;
        }
        KeyHash home = InvocationIds.homeOf(id);
        ShardId shard = shardOf.apply(home);
        if (!isSlow) {
            timed.remove(shard);
        } else if (!timed.contains(shard) || homes.commandTime(List.of(home)).compareTo(SLOW_COMMAND) < 0) {
            try {
                homes.hurry(id, deadline);
            } catch (HomeUnreachable e) {
                throw e.beforeAcceptance();
            }
            timed.add(shard);
        }
    }
}
