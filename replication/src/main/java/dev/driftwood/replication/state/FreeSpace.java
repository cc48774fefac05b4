package dev.driftwood.replication.state;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/**
 * What a file system has left. A disk without inodes is as full as one without bytes, so each free inode counts as some
 * bytes, and one reserve keeps both.
 *
 * @param inodesAsBytes what the free inodes are worth
 */
public record FreeSpace(long bytes, long inodesAsBytes) {

    /** An inode is worth its share of the disk, within these bounds. The upper is the size of a log's segment. */
    private static final long LEAST_BYTES_AN_INODE = 64 << 10;

    private static final long MOST_BYTES_AN_INODE = 1 << 20;

    // The 64-bit words of a struct statvfs.
    private static final int BLOCK_SIZE = 1;
    private static final int BLOCKS = 2;
    private static final int USABLE_BLOCKS = 4;
    private static final int INODES = 5;
    private static final int USABLE_INODES = 7;
    private static final int WORDS = 16;

    @SuppressWarnings("restricted")
    private static final MethodHandle STATVFS = Linker.nativeLinker()
            .downcallHandle(
                    Linker.nativeLinker().defaultLookup().findOrThrow("statvfs"),
                    FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS));

    /** Looks at the disk under the folder, which takes a few microseconds. One that cannot be looked at has nothing left. */
    public static FreeSpace under(Path folder) {
        long[] words;
        try (var arena = Arena.ofConfined()) {
            MemorySegment found = arena.allocate(JAVA_LONG, WORDS);
            if ((int) STATVFS.invokeExact(arena.allocateFrom(folder.toString()), found) != 0) {
                return new FreeSpace(0, 0);
            }
            words = found.toArray(JAVA_LONG);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call statvfs", e);
        }
        long bytes = words[USABLE_BLOCKS] * words[BLOCK_SIZE];
        if (words[INODES] <= 0) {
            // This file system makes inodes as it needs them.
            return new FreeSpace(bytes, Long.MAX_VALUE);
        }
        long share = words[BLOCKS] * words[BLOCK_SIZE] / words[INODES];
        long worth = Math.clamp(share, LEAST_BYTES_AN_INODE, MOST_BYTES_AN_INODE);
        return new FreeSpace(bytes, Math.min(words[USABLE_INODES], Long.MAX_VALUE / worth) * worth);
    }

    /** The scarcer of the two. */
    public long room() {
        return roomAfter(0);
    }

    /** What would be left after one more file of that size. */
    public long roomAfter(long fileBytes) {
        return Math.min(bytes - fileBytes, inodesAsBytes);
    }
}
