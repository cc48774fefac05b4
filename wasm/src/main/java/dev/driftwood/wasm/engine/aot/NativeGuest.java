package dev.driftwood.wasm.engine.aot;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.driftwood.wasm.MemoryRefused;
import dev.driftwood.wasm.engine.Guest;
import dev.driftwood.wasm.engine.GuestImports;
import dev.driftwood.wasm.engine.Trap;
import dev.driftwood.wasm.engine.Trap.Cause;
import dev.driftwood.wasm.wire.NativeCode;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Java's side of {@code binding.h}, whose instance it lays out:
 *
 * <pre>
 * 0 memory's base   8 its pages   12 weight   16 accessible bytes   24 stopped   28 depth   32 calls   40 leaf
 * 48 stack floor    56 host       64 host threw           72 way out   80 globals, 8 bytes each
 * </pre>
 */
final class NativeGuest implements Guest {
    /** The binding reports a trap by its place here, plus one. */
    private static final List<Cause> CAUSES = List.of(Cause.values());

    static final int MAX_FRAME_BYTES = 1 << 20;

    private static final int BASE = 0;
    private static final int PAGES = 8;
    private static final int WEIGHT = 12;
    private static final int ACCESSIBLE = 16;
    private static final int STOPPED = 24;
    private static final int DEPTH = 28;
    private static final int CALLS = 32;
    private static final int LEAF = 40;
    private static final int HOST = 56;
    private static final int HOST_THREW = 64;
    private static final int GLOBALS = 80;

    private static final int GROW_MEMORY = -1;
    private static final int RESERVE_STACK = -2;
    private static final int NO_LEAF = -1;
    private static final int MAX_FRAMES_REPORTED = 1024;
    /** Instances of different threads must not share one. */
    private static final int CACHE_LINE_BYTES = 64;

    private static final VarHandle INT = JAVA_INT.varHandle();
    private static final MethodHandle ENTER =
            Linker.nativeLinker().downcallHandle(FunctionDescriptor.of(JAVA_INT, ADDRESS));
    private static final MemorySegment UPCALL = upcall();
    private static final ThreadLocal<OnThread> ON_THREAD = ThreadLocal.withInitial(OnThread::new);

    /** What only a running guest needs, so that a parked one does not pay for it. */
    private static final class OnThread {
        /** Beyond the limit comes the frame that passes it. */
        final MemorySegment calls = Arena.ofAuto().allocate(JAVA_INT, MAX_CALL_DEPTH + 1);

        @Nullable
        NativeGuest running;
    }

    private final NativeLibrary library;
    private final NativeCode shape;
    private final MemorySegment memory;
    private final GuestImports host;
    private final MemorySegment instance;
    private @Nullable Throwable thrown;

    NativeGuest(NativeLibrary library, NativeCode shape, MemorySegment memory, GuestImports host) {
        this.library = library;
        this.shape = shape;
        this.memory = memory;
        this.host = host;
        long bytes = GLOBALS + (long) shape.getInitialGlobalsCount() * Long.BYTES;
        instance = Arena.ofAuto()
                .allocate(bytes + CACHE_LINE_BYTES, CACHE_LINE_BYTES)
                .asSlice(0, bytes);
        instance.set(ADDRESS, BASE, memory);
        instance.set(ADDRESS, HOST, UPCALL);
        setGlobals(shape.getInitialGlobalsList().stream()
                .mapToLong(Long::longValue)
                .toArray());
    }

    @Override
    public void run() {
        OnThread thread = ON_THREAD.get();
        assert thread.running == null;
        thread.running = this;
        instance.set(JAVA_INT, DEPTH, 0);
        instance.set(JAVA_INT, WEIGHT, 0);
        instance.set(ADDRESS, CALLS, thread.calls);
        instance.set(JAVA_LONG, LEAF, NO_LEAF);
        try {
            int wayOut = enter();
            rethrowFromHost();
            if (wayOut != 0) {
                throw new Trap(CAUSES.get(wayOut - 1), guestStack(thread));
            }
        } finally {
            thread.running = null;
        }
    }

    @Override
    public void setAccessibleBytes(long bytes) {
        instance.set(JAVA_LONG, ACCESSIBLE, Objects.checkIndex(bytes, memory.byteSize() + 1));
        instance.set(JAVA_INT, PAGES, host.memoryPages());
    }

    @Override
    public long[] globals() {
        return instance.asSlice(GLOBALS).toArray(JAVA_LONG);
    }

    @Override
    public void setGlobals(long[] values) {
        MemorySegment.copy(values, 0, instance, JAVA_LONG, GLOBALS, shape.getInitialGlobalsCount());
    }

    @Override
    public int global(int index) {
        return instance.get(JAVA_INT, GLOBALS + (long) index * Long.BYTES);
    }

    @Override
    public void setGlobal(int index, int value) {
        instance.set(JAVA_INT, GLOBALS + (long) index * Long.BYTES, value);
    }

    @Override
    public void setStopped(boolean stopped) {
        INT.setVolatile(instance, (long) STOPPED, stopped ? 1 : 0);
    }

    @Override
    public boolean isStopped() {
        return (int) INT.getVolatile(instance, (long) STOPPED) != 0;
    }

    private int enter() {
        try {
            return (int) ENTER.invokeExact(library.entryPoint(), instance);
        } catch (Throwable e) {
            throw new LinkageError("cannot enter native code", e);
        }
    }

    /** Called from C. An exception that escaped from here would end the JVM. */
    @SuppressWarnings({"UnusedMethod", "UnusedVariable"})
    private static long onHostCall(long instanceAddress, int importIndex, long argumentsAddress) {
        NativeGuest guest = Objects.requireNonNull(ON_THREAD.get().running);
        try {
            long count = importIndex < 0 ? 1 : guest.shape.getImportParameterCounts(importIndex);
            long[] arguments = MemorySegment.ofAddress(argumentsAddress)
                    .reinterpret(count * Long.BYTES)
                    .toArray(JAVA_LONG);
            return switch (importIndex) {
                case GROW_MEMORY -> guest.host.growMemory((int) arguments[0]);
                case RESERVE_STACK -> {
                    if (arguments[0] > STACK_BYTES) {
                        throw new MemoryRefused();
                    }
                    guest.host.reserveThreadStack(arguments[0]);
                    yield 0;
                }
                default -> guest.host.call(importIndex, arguments);
            };
        } catch (Throwable e) {
            guest.thrown = e;
            guest.instance.set(JAVA_LONG, HOST_THREW, 1);
            return 0;
        }
    }

    private void rethrowFromHost() {
        Throwable fromHost = thrown;
        if (fromHost != null) {
            thrown = null;
            instance.set(JAVA_LONG, HOST_THREW, 0);
            if (fromHost instanceof Error error) {
                throw error;
            }
            throw (RuntimeException) fromHost;
        }
    }

    private List<Integer> guestStack(OnThread thread) {
        int depth = instance.get(JAVA_INT, DEPTH);
        IntStream leaf = IntStream.of((int) instance.get(JAVA_LONG, LEAF)).filter(index -> index != NO_LEAF);
        IntStream callers = IntStream.rangeClosed(1, Math.min(depth, MAX_FRAMES_REPORTED))
                .map(fromTop -> thread.calls.getAtIndex(JAVA_INT, depth - fromTop));
        return IntStream.concat(leaf, callers).boxed().toList();
    }

    private static MemorySegment upcall() {
        var signature = FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_LONG);
        try {
            MethodHandle target =
                    MethodHandles.lookup().findStatic(NativeGuest.class, "onHostCall", signature.toMethodType());
            return Linker.nativeLinker().upcallStub(target, signature, Arena.global());
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("cannot find the host's entry", e);
        }
    }
}
