package dev.driftwood.lab.host;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.driftwood.tooling.CommandException;
import dev.driftwood.tooling.Folders;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/** Makes some files cold, and leaves the rest of the host's page cache alone. */
public final class PageCache {
    private static final int O_RDONLY = 0;
    private static final int POSIX_FADV_DONTNEED = 4;
    private static final MethodHandle OPEN = libc("open", ADDRESS, JAVA_INT);
    private static final MethodHandle ADVISE = libc("posix_fadvise", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);
    private static final MethodHandle CLOSE = libc("close", JAVA_INT);

    private PageCache() {}

    /** Drops the clean pages of every file under {@code folder}. */
    public static void evict(Path folder) {
        Folders.forEachFile(folder, file -> {
            try (var arena = Arena.ofConfined()) {
                int descriptor = (int) OPEN.invokeExact(arena.allocateFrom(file.toString()), O_RDONLY);
                if (descriptor >= 0) {
                    int _ = (int) ADVISE.invokeExact(descriptor, 0L, 0L, POSIX_FADV_DONTNEED);
                    int _ = (int) CLOSE.invokeExact(descriptor);
                }
            } catch (Throwable e) {
                throw new CommandException("cannot evict " + file, e);
            }
        });
    }

    private static MethodHandle libc(String function, MemoryLayout... parameters) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow(function), FunctionDescriptor.of(JAVA_INT, parameters));
    }
}
