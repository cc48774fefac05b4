package dev.driftwood.cluster.membership;

import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.cluster.balance.SplitPolicy;
import dev.driftwood.replication.Replica;
import dev.driftwood.replication.map.HashRange;
import dev.driftwood.replication.map.KeyHash;
import java.time.Duration;
import java.util.List;

/** Watches one shard, for as long as this node leads it and its range stays the same, to tell whether it is over its limits. */
final class ShardOverloadMonitor {
    /** Shards never merge, so a burst must not split one. It also outlasts the flush that shows what a split has dropped. */
    static final Duration LASTING = Duration.ofMinutes(1);

    /** A split does not relieve a shard unless each half gets at least one in so many of its commands. */
    private static final int LOPSIDED = 5;

    private final SplitPolicy.Limits limits;
    private final HashRange range;
    private final MonotonicClock clock;
    private Deadline lasted;
    private long lookedAt;
    private long commandsThen = -1;

    ShardOverloadMonitor(SplitPolicy.Limits limits, HashRange range, MonotonicClock clock) {
        this.limits = limits;
        this.range = range;
        this.clock = clock;
        this.lasted = Deadline.after(clock, LASTING);
    }

    /** Returns whether the shard has been too large or too busy at every look for {@link #LASTING}. */
    boolean look(long bytes, Replica.Commands commands) {
        double seconds = (clock.nanos() - lookedAt) / 1e9;
        boolean isBusy = commandsThen >= 0 && commands.count() - commandsThen > limits.commandsASecond() * seconds;
        lookedAt = clock.nanos();
        commandsThen = commands.count();
        if (bytes <= limits.bytes() && !(isBusy && isDivisible(commands.latest()))) {
            lasted = Deadline.after(clock, LASTING);
        }
        return lasted.hasPassed();
    }

    private boolean isDivisible(List<KeyHash> keys) {
        long lower = keys.stream().filter(range.lowerHalf()::contains).count();
        long upper = keys.stream().filter(range.upperHalf()::contains).count();
        return Math.min(lower, upper) * LOPSIDED > keys.size();
    }
}
