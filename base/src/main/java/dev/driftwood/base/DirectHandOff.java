package dev.driftwood.base;

import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Lets a platform thread run the virtual threads that it wakes, and those that they wake in turn, in place of waking a carrier for
 * each. A message is then read, handled and answered on one thread, though its handler is straight-line code that may block.
 *
 * <p><b>Why a thread that blocks holds up nothing else.</b> A virtual thread that waits for a disk keeps its carrier. So an alarm is
 * set with the first one that is taken. If the owner has not finished when it rings, those that wait go back to their scheduler,
 * and another thread takes over the owner's own work. Each waiting thread leaves {@link #waiting} in one atomic step, so it runs once.
 *
 * <p>Nothing here takes a lock, since the scheduler of virtual threads calls it.
 */
public final class DirectHandOff {
    /** Several times what a message takes in cold code, and little beside any timeout. */
    static final Duration TIME_LIMIT = Duration.ofMillis(2);

    /** More are worth a second core. */
    static final int MAX_WAITING = 3;

    /** Each owner that is late has been replaced by a new thread. With so many, a disk has stalled or the cores are full. */
    private static final int MAX_LATE_OWNERS = 4;

    private static final AtomicInteger LATE_OWNERS = new AtomicInteger();
    private static final ThreadLocal<DirectHandOff> OF_CARRIER = newCarrierThreadLocal();

    private record Offer(Runnable thread, Executor scheduler) {}

    private enum Phase {
        COLLECTING,
        RUNNING,
        REPLACED,
        FINISHED
    }

    /** Oldest first. Null once no more are taken. */
    private final AtomicReference<Offer @Nullable []> waiting = new AtomicReference<>(new Offer[0]);

    private final AtomicReference<Phase> phase = new AtomicReference<>(Phase.COLLECTING);
    private final Runnable successor;
    private volatile @Nullable Future<?> alarm;

    private DirectHandOff(Runnable successor) {
        this.successor = successor;
    }

    /**
     * For a platform thread, which must then call {@link #finish}.
     *
     * @param successor has another thread go on with this one's work, if finishing takes too long. It must not block
     */
    public static DirectHandOff begin(Runnable successor) {
        var handOff = new DirectHandOff(successor);
        OF_CARRIER.set(handOff);
        return handOff;
    }

    /**
     * Returns whether the current platform thread will run this one.
     *
     * @param scheduler gets it if that cannot do so in time. It must not block
     */
    public static boolean offer(Runnable thread, Executor scheduler) {
        DirectHandOff current = OF_CARRIER.get();
        return current != null && current.add(thread, scheduler);
    }

    /** For a thread that is about to wake one with much to do. All that it wakes until it finishes go to their scheduler. */
    public static void decline() {
        DirectHandOff current = OF_CARRIER.get();
        if (current != null) {
            current.giveBack();
        }
    }

    /** Runs the threads that were offered until all have ended or parked. Returns false if the successor has taken over. */
    public boolean finish() {
        phase.set(Phase.RUNNING);
        for (Offer[] all = takeFirst(); all != null && all.length > 0; all = takeFirst()) {
            all[0].thread().run();
        }
        Future<?> set = alarm;
        if (set != null) {
            set.cancel(false);
        }
        if (phase.compareAndSet(Phase.RUNNING, Phase.FINISHED)) {
            return true;
        }
        LATE_OWNERS.decrementAndGet();
        return false;
    }

    /** Returns those that were waiting. If there were none, no more are taken. */
    private Offer @Nullable [] takeFirst() {
        return waiting.getAndUpdate(
                all -> all == null || all.length == 0 ? null : Arrays.copyOfRange(all, 1, all.length));
    }

    private boolean add(Runnable thread, Executor scheduler) {
        Offer[] before = waiting.get();
        if (before == null || before.length == MAX_WAITING || LATE_OWNERS.get() >= MAX_LATE_OWNERS) {
            return false;
        }
        if (alarm == null) {
            alarm = TimeoutScheduler.schedule(this::expire, TIME_LIMIT.toNanos());
        }
        Offer[] after = Arrays.copyOf(before, before.length + 1);
        after[before.length] = new Offer(thread, scheduler);
        return waiting.compareAndSet(before, after);
    }

    /** An owner that is still collecting finds nothing to run afterwards, and so needs no successor. */
    private void expire() {
        giveBack();
        if (phase.compareAndSet(Phase.RUNNING, Phase.REPLACED)) {
            LATE_OWNERS.incrementAndGet();
            successor.run();
        }
    }

    private void giveBack() {
        Offer[] all = waiting.getAndSet(null);
        if (all != null) {
            for (Offer offer : all) {
                offer.scheduler().execute(offer.thread());
            }
        }
    }

    /** A virtual thread sees its carrier's value. JDK 25 has no public way to that. */
    @SuppressWarnings("unchecked")
    private static ThreadLocal<DirectHandOff> newCarrierThreadLocal() {
        try {
            return Class.forName("jdk.internal.misc.CarrierThreadLocal")
                    .asSubclass(ThreadLocal.class)
                    .getConstructor()
                    .newInstance();
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this JVM was started without jvm.options", e);
        }
    }
}
