package dev.driftwood.base;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/** A {@code timerfd}: a sleep whose end any thread can move, without waking the thread that sleeps. It is never closed. */
final class KernelTimer {
    private static final int CLOCK_MONOTONIC = 1;
    private static final int TFD_CLOEXEC = 0x80000;
    private static final long NANOS_A_SECOND = 1_000_000_000;

    private static final MethodHandle CREATE =
            Libc.function("timerfd_create", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT));
    private static final MethodHandle SET = Libc.function(
            "timerfd_settime",
            FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS, JAVA_LONG),
            Linker.Option.critical(true));
    private static final MethodHandle READ =
            Libc.function("read", FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG));

    private final MemorySegment expirations = Arena.global().allocate(JAVA_LONG);
    private final int descriptor;

    KernelTimer() {
        try {
            descriptor = (int) CREATE.invokeExact(CLOCK_MONOTONIC, TFD_CLOEXEC);
        } catch (Throwable e) {
            throw new LinkageError("timerfd_create", e);
        }
        if (descriptor < 0) {
            throw new IllegalStateException(
                    "the kernel gives this process no timer; it may be out of file descriptors");
        }
    }

    /** Replaces whatever time was set before. */
    void expireAfter(long nanos) {
        // A time of zero would turn it off.
        long wait = Math.max(1, nanos);
        long[] intervalAndValue = {0, 0, wait / NANOS_A_SECOND, wait % NANOS_A_SECOND};
        try {
            var _ = (int) SET.invokeExact(descriptor, 0, MemorySegment.ofArray(intervalAndValue), 0L);
        } catch (Throwable e) {
            throw new LinkageError("timerfd_settime", e);
        }
    }

    /** For one thread. A signal may end it early. */
    void await() {
        try {
            var _ = (long) READ.invokeExact(descriptor, expirations, expirations.byteSize());
        } catch (Throwable e) {
            throw new LinkageError("read", e);
        }
    }
}
