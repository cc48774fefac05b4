package dev.driftwood.node;

import dev.driftwood.base.TimeoutScheduler;
import dev.driftwood.continuation.GuestThread;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.ForkJoinWorkerThread;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;

/**
 * Runs virtual threads in the order in which they became ready.
 *
 * <p>The JDK's scheduler has a queue for each thread that wakes others, and a carrier stays with one queue until it is
 * empty. On a saturated node the transport's queue never is. Timeouts then do not fire, and nothing that a client, a
 * periodic task or a commit wakes gets to run, for as long as peers keep calling.
 *
 * <p>So the pool's own queues hold only tokens here, and whichever token comes up runs the thread that has waited
 * longest. Lock hand-overs are the exception. A lock wakes one waiter at a time, so if each went to the back, a thousand
 * waiters would need a thousand trips through the queue. Carriers are still started, parked and replaced as the JDK does it.
 */
final class FifoVirtualThreadScheduler extends ForkJoinPool {
    /** These two are as in the scheduler that this one replaces. */
    private static final int MOST_CARRIERS = 256;

    private static final long IDLE_CARRIER_SECONDS = 30;

    /** The JDK's thread that wakes those who wait to enter a {@code synchronized} block. */
    private static final String UNBLOCKER = "VirtualThread-unblocker";

    private final Deque<Runnable> ready = new ConcurrentLinkedDeque<>();

    FifoVirtualThreadScheduler(int cores, ForkJoinWorkerThreadFactory carriers) {
        super(
                cores,
                carriers,
                (_, _) -> {},
                true,
                0,
                Math.max(cores, MOST_CARRIERS),
                Math.max(1, cores / 2),
                _ -> true,
                IDLE_CARRIER_SECONDS,
                TimeUnit.SECONDS);
    }

    /** Call this before the first virtual thread is made. JDK 25 has no public way to choose their scheduler. */
    static void install() throws ReflectiveOperationException {
        // Loading and linking the timer takes locks, which must not happen while a virtual thread is being parked.
        TimeoutScheduler.schedule(() -> {}, TimeUnit.MILLISECONDS.toNanos(50)).cancel(false);
        Constructor<? extends ForkJoinWorkerThread> carrier = Class.forName("jdk.internal.misc.CarrierThread")
                .asSubclass(ForkJoinWorkerThread.class)
                .getConstructor(ForkJoinPool.class);
        var scheduler = new FifoVirtualThreadScheduler(Runtime.getRuntime().availableProcessors(), pool -> {
            try {
                return carrier.newInstance(pool);
            } catch (ReflectiveOperationException e) {
                throw new IllegalStateException("cannot make a carrier thread", e);
            }
        });
        Field field = Class.forName("java.lang.VirtualThread").getDeclaredField("DEFAULT_SCHEDULER");
        Class<?> unsafe = Class.forName("jdk.internal.misc.Unsafe");
        Object it = unsafe.getMethod("getUnsafe").invoke(null);
        unsafe.getMethod("putReferenceVolatile", Object.class, long.class, Object.class)
                .invoke(
                        it,
                        unsafe.getMethod("staticFieldBase", Field.class).invoke(it, field),
                        unsafe.getMethod("staticFieldOffset", Field.class).invoke(it, field),
                        scheduler);
    }

    @Override
    public void execute(Runnable thread) {
        Thread waker = Thread.currentThread();
        if (waker.isVirtual()) {
            // To its carrier's own queue, which is served first.
            super.execute(thread);
            return;
        }
        if (waker.getName().equals(UNBLOCKER)) {
            ready.addFirst(thread);
        } else {
            ready.addLast(thread);
        }
        if (waker instanceof GuestThread && getPoolSize() < getParallelism()) {
            // A carrier that it started would inherit its niceness.
            var _ = TimeoutScheduler.schedule(() -> super.execute(this::runOldest), 0);
        } else {
            super.execute(this::runOldest);
        }
    }

    private void runOldest() {
        Objects.requireNonNull(ready.poll()).run();
    }

    /** How a virtual thread that yields, or is started by another, gets here. */
    @Override
    public <T> ForkJoinTask<T> externalSubmit(ForkJoinTask<T> thread) {
        ready.addLast(thread::quietlyInvoke);
        super.execute(this::runOldest);
        return thread;
    }

    /** The pool starts a carrier only when an empty queue gets a task, so for {@link SpareCarriers} all are queued anew. */
    @Override
    public int setParallelism(int carriers) {
        int before = super.setParallelism(carriers);
        if (carriers > before) {
            var waiting = new ArrayList<ForkJoinTask<?>>();
            drainTasksTo(waiting);
            waiting.forEach(super::execute);
        }
        return before;
    }

    /** A timeout only wakes a thread. The pool's own timer would make even that wait in a queue. */
    @Override
    public ScheduledFuture<?> schedule(Runnable wake, long delay, TimeUnit unit) {
        return TimeoutScheduler.schedule(wake, unit.toNanos(delay));
    }
}
