package dev.driftwood.continuation;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.time.Duration;

/**
 * How Linux shares a core among a node's threads. Niceness decides how much of it each gets in the long run, and the slice who goes first:
 * from Linux 6.12 on, a thread that wakes takes the core at once from one with a longer slice. Otherwise it may wait for the next
 * tick, at each of the dozens of hand-offs in a commit. Older kernels ignore the slice. None of this needs a privilege.
 *
 * <p>{@code SCHED_IDLE} would shorten those waits too, but any busy thread would then stop guests altogether (journal 6100).
 */
public enum ThreadScheduling {
    /** Most of a node's own steps end within this. */
    PLATFORM(0, Duration.ofNanos(500_000)),

    /**
     * Half an ordinary thread's weight, since with much less a flood of requests starves the work that it waits for. Its slice is longer
     * than the kernel's default of up to 3 ms, so the kernel's workers for a sync go first too.
     */
    GUEST(3, Duration.ofMillis(4)),

    /** A fifth of a guest's weight. With much less, accepted work would run out of time beside callers. */
    BACKGROUND_GUEST(10, Duration.ofMillis(4));

    private static final long SCHED_SETATTR = "aarch64".equals(System.getProperty("os.arch")) ? 274 : 314;
    private static final long SCHED_FLAG_KEEP_POLICY = 8;

    // The size of struct sched_attr, and the offsets of its fields.
    private static final int ATTRIBUTES_BYTES = 48;
    private static final int FLAGS = 8;
    private static final int NICENESS = 16;
    private static final int SLICE = 24;

    private static final MethodHandle NICE = function("nice", FunctionDescriptor.of(JAVA_INT, JAVA_INT));

    /** The C library has no wrapper for {@code sched_setattr} before version 2.41. */
    private static final MethodHandle SYSCALL = function(
            "syscall",
            FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG),
            Linker.Option.firstVariadicArg(1));

    private final int addedNiceness;
    private final Duration slice;

    ThreadScheduling(int addedNiceness, Duration slice) {
        this.addedNiceness = addedNiceness;
        this.slice = slice;
    }

    /** Threads that it starts afterwards inherit both, and can never shed the niceness. The JVM ignores Java's priorities on Linux. */
    public void applyToThisThread() {
        try (var arena = Arena.ofConfined()) {
            MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
            attributes.set(JAVA_INT, 0, ATTRIBUTES_BYTES);
            attributes.set(JAVA_LONG, FLAGS, SCHED_FLAG_KEEP_POLICY);
            attributes.set(JAVA_INT, NICENESS, (int) NICE.invokeExact(addedNiceness));
            attributes.set(JAVA_LONG, SLICE, slice.toNanos());
            var _ = (long) SYSCALL.invokeExact(SCHED_SETATTR, 0L, attributes, 0L);
        } catch (Throwable e) {
            throw new LinkageError("sched_setattr", e);
        }
    }

    private static MethodHandle function(String name, FunctionDescriptor signature, Linker.Option... options) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature, options);
    }
}
