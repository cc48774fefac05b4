package dev.driftwood.replication.liveness;

import dev.driftwood.replication.map.GroupId;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/**
 * Tells which groups keep taking seconds for a commit, by this node's own commands. Thread-safe, and never blocks.
 *
 * <p>A stall makes many commits slow at once, and is over when they end. So it takes a slow commit that began after another had ended.
 * A quick one shows that the disks have recovered, and accepted invocations must not then be given up on.
 */
public final class SlowCommitDetector {
    /** Ending an invocation takes three commits after the one that is under way, and has 12 s. */
    private static final long SLOW_NANOS = Duration.ofSeconds(3).toNanos();

    /** A disk that is slow, and only relieved of new calls, takes several times this long. */
    private static final long QUICK_NANOS = Duration.ofMillis(250).toNanos();

    /** A group that has been relieved of new work looks well for that very reason. */
    private static final long MEMORY_NANOS = Duration.ofSeconds(10).toNanos();

    /** Slow commits that ended in close succession. */
    private record Spell(long firstEndedAt, long lastEndedAt, boolean persists) {
        boolean isOverAt(long time) {
            return time - lastEndedAt >= MEMORY_NANOS;
        }
    }

    private final LongSupplier nanoTime;
    private final Map<GroupId, Spell> spells = new ConcurrentHashMap<>();

    SlowCommitDetector(LongSupplier nanoTime) {
        this.nanoTime = nanoTime;
    }

    /** Call it when a command has been confirmed. */
    public void note(GroupId group, long sentAtNanos) {
        long now = nanoTime.getAsLong();
        if (now - sentAtNanos >= SLOW_NANOS) {
            spells.compute(
                    group,
                    (_, known) -> known == null || known.isOverAt(now)
                            ? new Spell(now, now, false)
                            : new Spell(
                                    known.firstEndedAt(),
                                    now,
                                    known.persists() || sentAtNanos - known.firstEndedAt() >= 0));
        } else if (now - sentAtNanos < QUICK_NANOS) {
            spells.computeIfPresent(group, (_, known) -> new Spell(known.firstEndedAt(), known.lastEndedAt(), false));
        }
    }

    public boolean persistIn(GroupId group) {
        Spell spell = spells.get(group);
        return spell != null && spell.persists() && !spell.isOverAt(nanoTime.getAsLong());
    }
}
