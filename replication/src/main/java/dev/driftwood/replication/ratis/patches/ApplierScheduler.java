package dev.driftwood.replication.ratis.patches;

import dev.driftwood.base.Deadline;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.apache.ratis.util.AwaitForSignal;

/**
 * Decides when Ratis's thread that applies entries runs. An entry costs several times less right after another, when the code and
 * the rows that it needs are in the processor's caches. So a follower lets committed entries gather, if its leader allows it,
 * until the node's next beat or until somebody waits for one. Thread-safe.
 *
 * <p>Why this is safe: it only delays applying. An entry is acknowledged from the log, and a fresh read waits for its index.
 */
public final class ApplierScheduler extends AwaitForSignal {
    static final int MOST_COMMITS_PUT_OFF = 32;

    private final Deadline replacing;
    private final BooleanSupplier isFollowing;
    private final Semaphore signals;
    private final AtomicInteger waiters = new AtomicInteger();
    private final AtomicInteger commitsPutOff = new AtomicInteger();
    private volatile boolean mayPutOff;

    /** @param replacing until then a signal may have gone to the object which this one replaces */
    ApplierScheduler(BooleanSupplier isFollowing, Semaphore signals, Deadline replacing) {
        super("applier");
        this.signals = signals;
        this.isFollowing = isFollowing;
        this.replacing = replacing;
    }

    /** Lets the next commits wait for {@link #applyNow}. */
    public void allowDelay() {
        mayPutOff = true;
    }

    /** Has all that is committed applied, and further commits too until {@link #allowDelay}. */
    public void applyNow() {
        mayPutOff = false;
        if (commitsPutOff.getAndSet(0) > 0) {
            signals.release();
        }
    }

    /** Puts nothing off for as long as the caller waits. */
    public boolean whileAwaited(BooleanSupplier wait) {
        waiters.incrementAndGet();
        try {
            applyNow();
            return wait.getAsBoolean();
        } finally {
            waiters.decrementAndGet();
        }
    }

    /** It counts the commit before it looks whether that may wait, so that no call of {@link #applyNow} falls between the two. */
    @Override
    public void signal() {
        if (commitsPutOff.incrementAndGet() > MOST_COMMITS_PUT_OFF
                || !mayPutOff
                || waiters.get() > 0
                || !isFollowing.getAsBoolean()) {
            applyNow();
        }
    }

    /** Ratis would look for entries ten times a second, because its own signal is lost if it comes just before the wait. */
    @Override
    public boolean await(long time, TimeUnit unit) throws InterruptedException {
        if (replacing.hasPassed()) {
            signals.acquire();
        } else {
            var _ = signals.tryAcquire(replacing.remainingNanos(), TimeUnit.NANOSECONDS);
        }
        signals.drainPermits();
        return true;
    }
}
