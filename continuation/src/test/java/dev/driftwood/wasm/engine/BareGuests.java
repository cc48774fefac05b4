package dev.driftwood.wasm.engine;

import dev.driftwood.continuation.Guests;
import dev.driftwood.wasm.InvalidModuleException;
import dev.driftwood.wasm.engine.jvm.JvmEngine;
import dev.driftwood.wasm.engine.jvm.split.MethodSizeLimits;
import dev.driftwood.wasm.mapped.MappedBytes;
import java.lang.foreign.MemorySegment;

/** Puts a module without imports on an engine, with a memory that cannot grow. */
public final class BareGuests {
    private record NoImports(int memoryPages) implements GuestImports {
        @Override
        public long call(int importIndex, long[] arguments) {
            throw new AssertionError("it has no imports");
        }

        @Override
        public int growMemory(int pages) {
            return -1;
        }

        @Override
        public void reserveFrames(long bytes) {}
    }

    private BareGuests() {}

    /** @param engineName {@code native}, {@code jvm}, or {@code split} for the JVM engine with every function in pieces */
    public static Guest instantiate(String engineName, byte[] wasm, MemorySegment memory, int accessibleBytes)
            throws InvalidModuleException {
        Guest guest = load(engineName, wasm)
                .instantiate(memory, new NoImports(accessibleBytes / GuestImports.WASM_PAGE_BYTES));
        guest.setAccessibleBytes(accessibleBytes);
        return guest;
    }

    public static Engine.Code load(String engineName, byte[] wasm) throws InvalidModuleException {
        Engine engine = switch (engineName) {
            case "jvm" -> new JvmEngine();
            case "split" -> new JvmEngine(new MethodSizeLimits(0, 400));
            default -> Guests.NATIVE;
        };
        return engine.load(engine.compile(MappedBytes.of(wasm), _ -> {}));
    }
}
