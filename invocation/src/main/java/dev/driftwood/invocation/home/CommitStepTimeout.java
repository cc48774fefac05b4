package dev.driftwood.invocation.home;

import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import java.time.Duration;
import java.util.function.Supplier;

/**
 * The time of one step of a commit. It skips to the step's deadline once the shards have been silent for too long. Thread-safe.
 *
 * <p>A step that gave up on a slow shard would be repeated behind its own command. One that waited for a dead shard would keep its
 * keys and its memory from others. The two are told apart by the shards' command time, which grows only while a live leader has a
 * command.
 */
final class CommitStepTimeout implements MonotonicClock {
    /** A step that meets another's row sends its command a second time. */
    private static final int COMMANDS_IN_A_STEP = 2;

    private final Deadline latest;
    private final Deadline patience;
    private final Supplier<Duration> commandTime;
    private volatile long skippedNanos;

    private CommitStepTimeout(Deadline latest, Duration patience, Supplier<Duration> commandTime) {
        this.latest = latest;
        this.patience = Deadline.after(latest.clock(), patience);
        this.commandTime = commandTime;
    }

    static Deadline deadline(Deadline latest, Duration patience, Supplier<Duration> commandTime) {
        return new Deadline(new CommitStepTimeout(latest, patience, commandTime), latest.nanoTime());
    }

    @Override
    public long nanos() {
        long now = latest.clock().nanos();
        long overdue = now - patience.nanoTime();
        if (skippedNanos == 0
                && overdue >= 0
                && overdue >= COMMANDS_IN_A_STEP * commandTime.get().toNanos()) {
            skippedNanos = Math.max(0, latest.nanoTime() - now);
        }
        return now + skippedNanos;
    }

    @Override
    public void sleep(Duration time) throws InterruptedException {
        latest.clock().sleep(time);
    }
}
