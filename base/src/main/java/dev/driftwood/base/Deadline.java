package dev.driftwood.base;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** A moment on a clock after which a caller stops waiting. Between nodes, send what remains. */
public record Deadline(MonotonicClock clock, long nanoTime) {
    private static final Duration POLLING_INTERVAL = Duration.ofMillis(20);

    public static Deadline after(MonotonicClock clock, Duration wait) {
        return new Deadline(clock, clock.nanos() + wait.toNanos());
    }

    /** On the real clock, which no simulation can move. {@code ArchitectureTest} lists the classes of a node that use it. */
    public static Deadline after(Duration wait) {
        return after(MonotonicClock.SYSTEM, wait);
    }

    /** At a reading of the real clock. */
    public static Deadline at(long nanoTime) {
        return new Deadline(MonotonicClock.SYSTEM, nanoTime);
    }

    /** So that all periodic work wakes an idle node together, and not piece by piece. */
    public static Deadline atNextMultipleOf(Duration interval) {
        long now = MonotonicClock.SYSTEM.nanos();
        return at(now + interval.toNanos() - Math.floorMod(now, interval.toNanos()));
    }

    /** The time that is left, never negative. */
    public Duration remaining() {
        return Duration.ofNanos(remainingNanos());
    }

    public long remainingNanos() {
        return Math.max(0, nanoTime - clock.nanos());
    }

    public boolean hasPassed() {
        return remainingNanos() == 0;
    }

    /** This deadline, or {@code wait} from now if that comes first: for one try among several. */
    public Deadline atMost(Duration wait) {
        return wait.toNanos() < remainingNanos() ? after(clock, wait) : this;
    }

    /**
     * Waits between two tries, though not past this deadline.
     *
     * @return whether to try again: false once the deadline has passed or the thread is interrupted
     */
    public boolean pause(Duration wait) {
        try {
            clock.sleep(atMost(wait).remaining());
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            return false;
        }
        return !hasPassed();
    }

    /** Returns whether the future is done. It gives up at this deadline, or if the thread is interrupted. */
    public boolean awaitDone(CompletableFuture<?> future) {
        try {
            clock.sleepUntilDone(future, remaining());
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        return future.isDone();
    }

    /** Polls until the condition holds or this deadline passes. For rare waits, such as those of a node that is stopping. */
    public void await(BooleanSupplier condition) {
        boolean inTime = true;
        while (inTime && !condition.getAsBoolean()) {
            inTime = pause(POLLING_INTERVAL);
        }
    }
}
