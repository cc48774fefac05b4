package dev.driftwood.continuation.memory;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.driftwood.wasm.MemoryRefused;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;
import java.lang.ref.Cleaner;

/** A file of zeros that exists only in memory, for several mappings to share. Closed when it is unreachable, at the latest. */
final class MemoryFile implements AutoCloseable {
    private static final int MFD_CLOEXEC = 1;

    private static final MethodHandle CREATE =
            AnonymousMapping.libc("memfd_create", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT));
    private static final MethodHandle TRUNCATE =
            AnonymousMapping.libc("ftruncate", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG));
    private static final MethodHandle CLOSE = AnonymousMapping.libc("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));

    final int descriptor;
    private final Cleaner.Cleanable closing;

    MemoryFile(long length) {
        int created = create();
        if (created < 0) {
            throw new MemoryRefused();
        }
        descriptor = created;
        closing = AnonymousMapping.CLEANER.register(this, () -> close(created));
        if (!truncate(created, length)) {
            close();
            throw new MemoryRefused();
        }
    }

    /** Its pages last for as long as they are mapped. */
    @Override
    public void close() {
        closing.clean();
    }

    private static int create() {
        try (var arena = Arena.ofConfined()) {
            return (int) CREATE.invokeExact(arena.allocateFrom("driftwood-image"), MFD_CLOEXEC);
        } catch (Throwable e) {
            throw new LinkageError("memfd_create", e);
        }
    }

    private static boolean truncate(int descriptor, long length) {
        try {
            return (int) TRUNCATE.invokeExact(descriptor, length) == 0;
        } catch (Throwable e) {
            throw new LinkageError("ftruncate", e);
        }
    }

    private static void close(int descriptor) {
        try {
            var _ = (int) CLOSE.invokeExact(descriptor);
        } catch (Throwable e) {
            throw new LinkageError("close", e);
        }
    }
}
