package dev.driftwood.store.file;

import dev.driftwood.base.Deadline;
import dev.driftwood.base.load.WriteCredit;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;

/**
 * Limits how many bytes of files are being synced at once, while the disk does not keep up with them. Thread-safe.
 *
 * <p>Consensus comes first. Its syncs do not pass through here, but a disk serves them after all that it was given before. So
 * files wait here and not there, and one that is larger than the window goes in steps. They go in the order of their arrival,
 * but a long file counts as having come later than a short one, and a repair as later still.
 *
 * <p>The window is the disk's {@link WriteCredit}. But a disk may have turned slow since that was measured, and small syncs
 * would not show it. So the window is also no more than half of what the disk has written in about the last second.
 */
final class SyncByteLimiter {
    /** A commit waits this long at each of two disks, one after the other. */
    private static final long TARGET_NANOS = Duration.ofMillis(150).toNanos();

    /** What a disk is given that has been idle. */
    private static final long UNEARNED_BYTES = 512 << 10;

    private static final long MEMORY_NANOS = Duration.ofSeconds(1).toNanos();

    /** A disk that takes long for a sync of any size must be remembered for several of them. */
    private static final int STEPS_REMEMBERED = 3;

    /** A disk that turns out to be slow must still end a step before its uploads take it for stalled. */
    private static final long WIDEST_BYTES = 16 << 20;

    private static final long LATER_FOR_EACH_BYTE_NANOS = 1000;
    private static final long LATER_IN_BACKGROUND_NANOS = Duration.ofSeconds(30).toNanos();

    interface Steps {
        void sync(long position, long length) throws IOException;
    }

    /** @param bytesAtTheDisk its own, and those that were ahead of it */
    private record Step(long bytes, long bytesAtTheDisk, long beganAt) {}

    private record Waiter(long rank, Condition turn) {}

    private final LongSupplier nanoTime;
    private final ReentrantLock lock = new ReentrantLock();
    private final Queue<Waiter> waiting = new PriorityQueue<>(Comparator.comparingLong(Waiter::rank));
    private final Queue<Step> atTheDisk = new ArrayDeque<>();
    private long bytesAtTheDisk;
    private final WriteCredit credit = new WriteCredit(WIDEST_BYTES);
    private double writtenLately;
    private long lastEndedAt;
    private final AtomicLong stepsEnded = new AtomicLong();

    /** What the disk takes for a sync of next to nothing, which no narrower window would shorten. */
    private long latencyNanos;

    SyncByteLimiter(LongSupplier nanoTime) {
        this.nanoTime = nanoTime;
        this.lastEndedAt = nanoTime.getAsLong();
    }

    /**
     * Covers the range with steps, each when there is room for it.
     *
     * @throws DiskTooSlowException if the first has not begun by {@code beginBy}
     */
    void sync(long from, long to, boolean isBackground, Optional<Deadline> beginBy, Steps steps) throws IOException {
        long rank = nanoTime.getAsLong()
                + (to - from) * LATER_FOR_EACH_BYTE_NANOS
                + (isBackground ? LATER_IN_BACKGROUND_NANOS : 0);
        Step step = null;
        try {
            for (long position = from; position < to; position += step.bytes()) {
                // Without letting go of the lock, or a later file would slip in between any two steps.
                lock.lock();
                try {
                    if (step != null) {
                        end(step);
                        step = null;
                    }
                    step = begin(rank, to - position, position == from ? beginBy : Optional.empty());
                } finally {
                    wakeTheFirstAndUnlock();
                }
                steps.sync(position, step.bytes());
            }
        } finally {
            if (step != null) {
                lock.lock();
                end(step);
                wakeTheFirstAndUnlock();
            }
        }
    }

    /** Each brings the turn of every waiting file nearer. */
    long stepsEnded() {
        return stepsEnded.get();
    }

    private Step begin(long rank, long bytesLeft, Optional<Deadline> deadline) throws DiskTooSlowException {
        var waiter = new Waiter(rank, lock.newCondition());
        waiting.add(waiter);
        wakeTheFirst();
        try {
            while (!waiter.equals(waiting.peek()) || !hasRoomFor(Math.min(bytesLeft, window()))) {
                if (deadline.isEmpty()) {
                    waiter.turn().await();
                } else if (!waiter.turn().await(deadline.get().remainingNanos(), TimeUnit.NANOSECONDS)) {
                    throw new DiskTooSlowException();
                }
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new DiskTooSlowException();
        } finally {
            waiting.remove(waiter);
        }
        long bytes = Math.min(bytesLeft, window());
        bytesAtTheDisk += bytes;
        var step = new Step(bytes, bytesAtTheDisk, nanoTime.getAsLong());
        atTheDisk.add(step);
        return step;
    }

    /** A disk that has just slowed down shows it only by a step that does not end. */
    private boolean hasRoomFor(long bytes) {
        Step oldest = atTheDisk.peek();
        return oldest == null
                || (bytesAtTheDisk + bytes <= window() && nanoTime.getAsLong() - oldest.beganAt() < allowedNanos());
    }

    private void end(Step step) {
        stepsEnded.incrementAndGet();
        atTheDisk.remove(step);
        bytesAtTheDisk -= step.bytes();
        long now = nanoTime.getAsLong();
        long took = Math.max(1, now - step.beganAt());
        latencyNanos = step.bytesAtTheDisk() <= WriteCredit.LEAST_BYTES ? took : Math.min(latencyNanos, took);
        credit.note(step.bytesAtTheDisk(), Duration.ofNanos(took), Duration.ofNanos(allowedNanos()));
        writtenLately = writtenLatelyAt(now) + (double) step.bytes();
        lastEndedAt = now;
    }

    private long window() {
        long earned = Math.max(UNEARNED_BYTES, (long) (writtenLatelyAt(nanoTime.getAsLong()) / 2));
        return Math.min(credit.bytes(), earned);
    }

    private double writtenLatelyAt(long now) {
        long memory = Math.max(MEMORY_NANOS, STEPS_REMEMBERED * allowedNanos());
        return writtenLately * Math.exp((double) (lastEndedAt - now) / (double) memory);
    }

    private long allowedNanos() {
        return Math.max(TARGET_NANOS, latencyNanos + latencyNanos / 2);
    }

    private void wakeTheFirstAndUnlock() {
        wakeTheFirst();
        lock.unlock();
    }

    private void wakeTheFirst() {
        Optional.ofNullable(waiting.peek()).ifPresent(first -> first.turn().signal());
    }
}
