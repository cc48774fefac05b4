package dev.driftwood.wasm.engine.jvm;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/** Tells how far the calling thread's stack has grown, which Java itself cannot. It costs one quick system call. */
public final class ThreadStackDepth {
    /** More than a {@code ucontext_t} takes on either processor. */
    private static final int CONTEXT_BYTES = 8 << 10;

    private static final int CONTEXT_ALIGNMENT = 16;

    /** Of the stack pointer in a {@code ucontext_t}. */
    private static final int OFFSET = switch (System.getProperty("os.arch")) {
        case "amd64" -> 160;
        case "aarch64" -> 432;
        case String other -> throw new IllegalStateException("functions cannot run on " + other);
    };

    private static final MethodHandle GET_CONTEXT = Linker.nativeLinker()
            .downcallHandle(
                    Linker.nativeLinker().defaultLookup().findOrThrow("getcontext"),
                    FunctionDescriptor.of(JAVA_INT, ADDRESS));

    private static final ThreadLocal<MemorySegment> CONTEXT =
            ThreadLocal.withInitial(() -> Arena.ofAuto().allocate(CONTEXT_BYTES, CONTEXT_ALIGNMENT));

    private ThreadStackDepth() {}

    /** An address, which falls as the stack grows. */
    public static long now() {
        MemorySegment context = CONTEXT.get();
        try {
            var _ = (int) GET_CONTEXT.invokeExact(context);
        } catch (Throwable e) {
            throw new LinkageError("getcontext", e);
        }
        return context.get(JAVA_LONG, OFFSET);
    }
}
