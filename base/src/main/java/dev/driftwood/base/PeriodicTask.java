package dev.driftwood.base;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Duration;
import java.util.concurrent.Semaphore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Background work that is done again and again on one virtual thread: at the start, once in each interval, and when woken.
 * A checked exception is an everyday failure, which the next round will mend. Any other is logged as a bug.
 */
public final class PeriodicTask implements AutoCloseable {
    private static final Logger log = LoggerFactory.getLogger(PeriodicTask.class);
    private static final Duration CLOSING_WAIT = Duration.ofSeconds(5);

    @FunctionalInterface
    public interface Round {
        void run() throws Exception;
    }

    private final Duration interval;
    private final Round round;
    private final Thread thread;
    private final Semaphore wakings = new Semaphore(0);
    private volatile boolean closed;

    public PeriodicTask(String name, Duration interval, Round round) {
        this.interval = interval;
        this.round = round;
        this.thread = Thread.ofVirtual().name(name).unstarted(this::repeat);
    }

    public void start() {
        thread.start();
    }

    /** Makes a round begin after this call, without waiting out the interval. Never blocks. */
    public void wake() {
        if (wakings.availablePermits() == 0) {
            wakings.release();
        }
    }

    /** Interrupts the round that is under way, and waits for it to end. */
    @Override
    public void close() {
        closed = true;
        thread.interrupt();
        try {
            if (thread.isAlive() && !thread.join(CLOSING_WAIT)) {
                log.warn("{} did not stop in time", thread.getName());
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private void repeat() {
        while (!closed) {
            runRound();
            try {
                if (!closed
                        && wakings.tryAcquire(
                                Deadline.atNextMultipleOf(interval).remainingNanos(), NANOSECONDS)) {
                    wakings.drainPermits();
                }
            } catch (InterruptedException _) {
                return;
            }
        }
    }

    private void runRound() {
        try {
            round.run();
        } catch (RuntimeException bug) {
            log.error("{} failed, and will try again", thread.getName(), bug);
        } catch (Exception e) {
            log.debug("{} will try again: {}", thread.getName(), e.toString());
        }
    }
}
