package dev.driftwood.continuation;

import dev.driftwood.wasm.engine.Guest;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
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

    /** Half an ordinary thread's weight. With much less, clients that keep asking starve the work that they wait for. */
    private static final int NICENESS = 3;

    /** A fifth of that weight. With much less, accepted work would run out of time beside callers. */
    private static final int NICENESS_IN_BACKGROUND = 10;

    private static final MethodHandle NICE = Linker.nativeLinker()
            .downcallHandle(
                    Linker.nativeLinker().defaultLookup().findOrThrow("nice"),
                    FunctionDescriptor.of(ValueLayout.JAVA_INT, ValueLayout.JAVA_INT));

    private final int niceness;

    private GuestThread(Runnable task, String name, int niceness) {
        super(null, task, name, STACK_BYTES);
        this.niceness = niceness;
        setDaemon(true);
    }

    /** The JVM ignores Java's priorities on Linux, where {@code nice} applies to the calling thread alone. */
    @Override
    public void run() {
        try {
            var _ = (int) NICE.invokeExact(niceness);
        } catch (Throwable e) {
            throw new LinkageError("nice", e);
        }
        super.run();
    }

    /** Makes the threads of a pool, named {@code NAME-0}, {@code NAME-1} and so on. */
    public static ThreadFactory factory(String name) {
        return factory(name, NICENESS);
    }

    /** Its threads give way to other guests too. A thread inherits that from the one that starts it, and can never shed it. */
    public static ThreadFactory backgroundFactory(String name) {
        return factory(name, NICENESS_IN_BACKGROUND);
    }

    private static ThreadFactory factory(String name, int niceness) {
        var next = new AtomicInteger();
        return task -> new GuestThread(task, name + "-" + next.getAndIncrement(), niceness);
    }
}
