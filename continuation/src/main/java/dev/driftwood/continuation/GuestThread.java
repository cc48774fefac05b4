package dev.driftwood.continuation;

import dev.driftwood.wasm.engine.Guest;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The only kind of thread that runs guest code. It is a platform thread, so that its CPU time can be measured, and
 * its stack holds the deepest recursion that a function is allowed. It gives way to the process's other threads, so that
 * however busy functions keep the cores, consensus and health checks get them when they ask.
 */
public final class GuestThread extends Thread {
    /** Address space only: a page of it becomes resident when a function first recurses that far. */
    private static final long STACK_BYTES = Guest.STACK_BYTES + (8L << 20);

    private final ThreadScheduling scheduling;

    private GuestThread(Runnable task, String name, ThreadScheduling scheduling) {
        super(null, task, name, STACK_BYTES);
        this.scheduling = scheduling;
        setDaemon(true);
    }

    @Override
    public void run() {
        scheduling.applyToThisThread();
        super.run();
    }

    /** Makes the threads of a pool, named {@code NAME-0}, {@code NAME-1} and so on. */
    public static ThreadFactory factory(String name) {
        return factory(name, ThreadScheduling.GUEST);
    }

    /** Its threads give way to other guests too. A thread inherits that from the one that starts it, and can never shed it. */
    public static ThreadFactory backgroundFactory(String name) {
        return factory(name, ThreadScheduling.BACKGROUND_GUEST);
    }

    private static ThreadFactory factory(String name, ThreadScheduling scheduling) {
        var next = new AtomicInteger();
        return task -> new GuestThread(task, name + "-" + next.getAndIncrement(), scheduling);
    }
}
