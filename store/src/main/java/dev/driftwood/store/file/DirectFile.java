package dev.driftwood.store.file;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.driftwood.base.Libc;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker.Option;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;

/**
 * A file that is read with {@code O_DIRECT}, so that the disk puts its bytes straight into the reader's memory. The JDK's own
 * option for that reads the table of mounts at every open. For one platform thread.
 */
class DirectFile implements AutoCloseable {
    /** Positions, lengths and addresses must be multiples of the disk's sector, which is at most this. */
    private static final int ALIGNMENT = 4096;

    private static final int O_RDONLY_CLOEXEC = 0x80000;
    private static final int O_DIRECT = "aarch64".equals(System.getProperty("os.arch")) ? 0x10000 : 0x4000;
    private static final int F_SETFL = 4;
    private static final int ENOENT = 2;

    /** EIO, and EBADMSG and EUCLEAN, which a file system gives when its own checks fail. */
    private static final Set<Integer> BAD_SECTOR = Set.of(5, 74, 117);

    private static final Option ERRNO = Option.captureCallState("errno");
    private static final MethodHandle OPEN = Libc.function(
            "open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT), Option.firstVariadicArg(2), ERRNO);
    private static final MethodHandle FCNTL = Libc.function(
            "fcntl", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT), Option.firstVariadicArg(2));
    private static final MethodHandle PREADV =
            Libc.function("preadv", FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_INT, JAVA_LONG), ERRNO);
    private static final MethodHandle CLOSE = Libc.function("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));

    private final Arena arena = Arena.ofConfined();
    private final MemorySegment errno = arena.allocate(Option.captureStateLayout());
    private final Path path;
    private final int descriptor;

    private interface SystemCall {
        long make() throws Throwable;
    }

    DirectFile(Path path) throws IOException {
        this.path = path;
        descriptor =
                (int) call(() -> (int) OPEN.invokeExact(errno, arena.allocateFrom(path.toString()), O_RDONLY_CLOEXEC));
        if (descriptor < 0) {
            try (arena) {
                throw lastFailure();
            }
        }
        // A file system that lives in memory may refuse the flag, and gives the same bytes without it.
        var _ = call(() -> (int) FCNTL.invokeExact(descriptor, F_SETFL, O_DIRECT));
    }

    static long roundUp(long bytes) {
        return Math.ceilDiv(bytes, ALIGNMENT) * ALIGNMENT;
    }

    /** Fills aligned segments in turn, with one request. Returns how many bytes that took: fewer only at the file's end. */
    long read(long position, List<MemorySegment> into) throws IOException {
        MemorySegment vector = arena.allocate(JAVA_LONG, 2L * into.size());
        for (int i = 0; i < into.size(); i++) {
            vector.setAtIndex(JAVA_LONG, 2L * i, into.get(i).address());
            vector.setAtIndex(JAVA_LONG, 2L * i + 1, into.get(i).byteSize());
        }
        long count = call(() -> (long) PREADV.invokeExact(errno, descriptor, vector, into.size(), position));
        if (count < 0) {
            throw lastFailure();
        }
        return count;
    }

    /** Copies a short range, wherever it lies, or as much of it as the file has. */
    ByteBuffer read(long position, int length) throws IOException {
        long skipped = position % ALIGNMENT;
        MemorySegment sectors = arena.allocate(roundUp(skipped + length), ALIGNMENT);
        long count = read(position - skipped, List.of(sectors)) - skipped;
        return ByteBuffer.wrap(
                sectors.asSlice(skipped, Math.clamp(count, 0, length)).toArray(JAVA_BYTE));
    }

    @Override
    public void close() {
        var _ = call(() -> (int) CLOSE.invokeExact(descriptor));
        arena.close();
    }

    private IOException lastFailure() {
        int error = errno.get(JAVA_INT, 0);
        if (BAD_SECTOR.contains(error)) {
            return new UnreadableSectorException(path);
        }
        return error == ENOENT
                ? new NoSuchFileException(path.toString())
                : new IOException("cannot read " + path + ": errno " + error);
    }

    private static long call(SystemCall call) {
        try {
            return call.make();
        } catch (Throwable e) {
            throw new AssertionError("a system call throws nothing", e);
        }
    }
}
