package dev.driftwood.base;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/** What the handling of a failing disk needs from the C library, and Java does not offer. */
public final class Libc {
    private static final int LC_MESSAGES = 5;
    private static final int O_RDONLY_CLOEXEC = 0x80000;
    private static final int POSIX_FADV_DONTNEED = 4;

    private static final MethodHandle SETLOCALE =
            function("setlocale", FunctionDescriptor.of(ADDRESS, JAVA_INT, ADDRESS));
    private static final MethodHandle OPEN =
            function("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT), Linker.Option.firstVariadicArg(2));
    private static final MethodHandle FADVISE =
            function("posix_fadvise", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
    private static final MethodHandle CLOSE = function("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));

    private Libc() {}

    /**
     * Has this process describe errors in the C library's own words from now on, whatever its environment asks for. Java
     * and RocksDB pass on only an error's text, so that is all that tells a full disk from a bad sector.
     */
    public static void stopTranslatingErrors() {
        try (var arena = Arena.ofConfined()) {
            var _ = (MemorySegment) SETLOCALE.invokeExact(LC_MESSAGES, arena.allocateFrom("C"));
        } catch (Throwable e) {
            throw new AssertionError("setlocale throws nothing", e);
        }
    }

    /**
     * Drops a file's clean pages from the page cache, so that whatever is read from it next is on the disk once the file has
     * been synced. Without this a sync does not ensure that: Linux marks the pages of a failed write as clean, and reports
     * the failure only once, to the process that then stops.
     */
    public static void dropCleanPages(Path file) throws IOException {
        if (!evict(file)) {
            throw new IOException("cannot drop " + file + " from the page cache");
        }
    }

    private static boolean evict(Path file) {
        try (var arena = Arena.ofConfined()) {
            int descriptor = (int) OPEN.invokeExact(arena.allocateFrom(file.toString()), O_RDONLY_CLOEXEC);
            if (descriptor < 0) {
                return false;
            }
            int error = (int) FADVISE.invokeExact(descriptor, 0L, 0L, POSIX_FADV_DONTNEED);
            int _ = (int) CLOSE.invokeExact(descriptor);
            return error == 0;
        } catch (Throwable e) {
            throw new AssertionError("a system call throws nothing", e);
        }
    }

    @SuppressWarnings("restricted")
    public static MethodHandle function(String name, FunctionDescriptor signature, Linker.Option... options) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature, options);
    }
}
