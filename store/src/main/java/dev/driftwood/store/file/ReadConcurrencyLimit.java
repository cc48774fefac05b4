package dev.driftwood.store.file;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/**
 * Keeps the queue at a disk short, so that a sync never waits long behind object reads. A disk serves requests roughly in
 * the order of their arrival, and a log that cannot sync loses its leader. So reads wait here, where they hold up nothing.
 *
 * <p>The number of reads at the disk rises by one for each round of them that meets the target, and falls when they miss
 * it. That bounds the bytes at the disk only if the kernel adds none by reading ahead, which readers therefore turn off
 * while the disk {@link #isCongested}. Thread-safe.
 */
final class ReadConcurrencyLimit implements Executor {
    static final int MOST_AT_ONCE = 16;

    /** A sync is several requests in turn, each of which may wait this long. */
    private static final Duration TARGET = Duration.ofMillis(30);
    /** A disk that keeps up takes less than this, even while the kernel reads ahead. */
    private static final Duration CONGESTED_AFTER = Duration.ofMillis(100);
    /** Congestion is over once no read has missed the target for this long. */
    private static final Duration CONGESTION_MEMORY = Duration.ofSeconds(10);

    /** The overdue read and one more, so that one bad sector does not stop all reading. */
    private static final int AT_ONCE_WHILE_OVERDUE = 2;

    private final Executor threads;
    private final LongSupplier nanoTime;
    private final Queue<Runnable> waiting = new ArrayDeque<>();
    /** When each read that is at the disk began, the oldest first. */
    private final Deque<Long> startTimes = new ArrayDeque<>();

    private double limit = MOST_AT_ONCE;
    private volatile long congestedUntil;
    private volatile boolean isIdle = true;

    /** @param threads must start each read at once */
    ReadConcurrencyLimit(Executor threads, LongSupplier nanoTime) {
        this.threads = threads;
        this.nanoTime = nanoTime;
        this.congestedUntil = nanoTime.getAsLong();
    }

    /** It does not wait for a slow read to end, since others would pile up behind that read meanwhile. */
    boolean isCongested() {
        long now = nanoTime.getAsLong();
        return now - congestedUntil < 0 || (!isIdle && isBackedUp(now));
    }

    /** Runs the read, which must not throw, when its turn comes. */
    @Override
    public synchronized void execute(Runnable read) {
        waiting.add(read);
        startWhatFits();
    }

    private void startWhatFits() {
        long now = nanoTime.getAsLong();
        int atOnce = hasOverdueRead(now) ? AT_ONCE_WHILE_OVERDUE : (int) limit;
        while (!waiting.isEmpty() && startTimes.size() < atOnce) {
            Runnable read = waiting.remove();
            startTimes.add(now);
            threads.execute(() -> {
                read.run();
                end(now);
            });
        }
        isIdle = startTimes.isEmpty();
    }

    private synchronized void end(long startedAt) {
        startTimes.remove(startedAt);
        long now = nanoTime.getAsLong();
        long took = now - startedAt;
        if (took > CONGESTED_AFTER.toNanos() || (took > TARGET.toNanos() && now - congestedUntil < 0)) {
            congestedUntil = now + CONGESTION_MEMORY.toNanos();
            // So many would just have met the target.
            limit = Math.max(1, Math.min(limit, (startTimes.size() + 1.0) * TARGET.toNanos() / took));
        } else {
            limit = Math.min(MOST_AT_ONCE, limit + 1 / limit);
        }
        startWhatFits();
    }

    private synchronized boolean isBackedUp(long now) {
        return !waiting.isEmpty() || hasOverdueRead(now);
    }

    private boolean hasOverdueRead(long now) {
        return !startTimes.isEmpty() && now - startTimes.getFirst() > CONGESTED_AFTER.toNanos();
    }
}
