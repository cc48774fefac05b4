package dev.driftwood.base;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/** A moment on this process's monotonic clock after which a caller stops waiting. Between nodes, send what remains. */
public record Deadline(long nanoTime) {
    private static final Duration POLLING_INTERVAL = Duration.ofMillis(20);

    public static Deadline after(Duration wait) {
        return new Deadline(System.nanoTime() + wait.toNanos());
    }

    /** So that all periodic work wakes an idle node together, and not piece by piece. */
    public static Deadline atNextMultipleOf(Duration interval) {
        long now = System.nanoTime();
        return new Deadline(now + interval.toNanos() - Math.floorMod(now, interval.toNanos()));
    }

    /** The time that is left, never negative. */
    public Duration remaining() {
        return Duration.ofNanos(remainingNanos());
    }

    public long remainingNanos() {
        return Math.max(0, nanoTime - System.nanoTime());
    }

    public boolean hasPassed() {
        return remainingNanos() == 0;
    }

    /** This deadline, or {@code wait} from now if that comes first: for one try among several. */
    public Deadline atMost(Duration wait) {
        return wait.toNanos() < remainingNanos() ? after(wait) : this;
    }

    /**
     * Waits between two tries, though not past this deadline.
     *
     * @return whether to try again: false once the deadline has passed or the thread is interrupted
     */
    public boolean pause(Duration wait) {
        try {
            Thread.sleep(atMost(wait).remaining());
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            return false;
        }
        return !hasPassed();
    }

    /** Polls until the condition holds or this deadline passes. For rare waits, such as those of a node that is stopping. */
    public void await(BooleanSupplier condition) {
        boolean inTime = true;
        while (inTime && !condition.getAsBoolean()) {
            inTime = pause(POLLING_INTERVAL);
        }
    }
}
