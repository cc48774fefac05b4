package dev.driftwood.wasm.engine.aot;

import dev.driftwood.wasm.engine.Engine;
import dev.driftwood.wasm.engine.Guest;
import dev.driftwood.wasm.engine.GuestImports;
import dev.driftwood.wasm.job.ChildProcessJob;
import dev.driftwood.wasm.mapped.InPlaceProtobufFields;
import dev.driftwood.wasm.mapped.MappedBytes;
import dev.driftwood.wasm.wire.NativeCode;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.ref.Cleaner;
import java.nio.file.Files;
import java.util.Set;

/** A module's shared library, mapped into this process until it is closed, or until it and its guests are unreachable. */
final class NativeLibrary implements Engine.Code {
    private static final Cleaner CLEANER = Cleaner.create();

    private final NativeCode shape;
    private final long libraryBytes;
    private final MemorySegment entryPoint;
    private final Cleaner.Cleanable unloading;

    @SuppressWarnings("MustBeClosedChecker") // The cleanable closes the arena.
    NativeLibrary(MappedBytes code) throws IOException {
        var fields = new InPlaceProtobufFields(code, Set.of(NativeCode.LIBRARY_FIELD_NUMBER));
        MappedBytes library = fields.bytes(NativeCode.LIBRARY_FIELD_NUMBER);
        shape = NativeCode.parseFrom(fields.rest());
        libraryBytes = library.size();
        Arena arena = Arena.ofShared();
        unloading = CLEANER.register(this, arena::close);
        try (var job = new ChildProcessJob()) {
            try (OutputStream file = Files.newOutputStream(job.file("guest.so"))) {
                library.writeTo(file);
            }
            entryPoint = SymbolLookup.libraryLookup(job.file("guest.so"), arena).findOrThrow("dw_enter");
        }
    }

    MemorySegment entryPoint() {
        return entryPoint;
    }

    @Override
    public Guest instantiate(MemorySegment memory, GuestImports host) {
        return new NativeGuest(this, shape, memory, host);
    }

    @Override
    public long footprintBytes() {
        return libraryBytes;
    }

    /** Its globals are off the heap, but they are few, and this is the one place where they are counted. */
    @Override
    public long heapBytesPerGuest() {
        return (long) shape.getInitialGlobalsCount() * Long.BYTES;
    }

    @Override
    public void close() {
        unloading.clean();
    }
}
