package dev.driftwood.continuation.memory;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.ArrayList;
import java.util.List;

/**
 * Reads which pages have memory of their own from {@code /proc/self/pagemap}, which has a word for each. It is for kernels without
 * {@link PagemapScan}, such as Debian 12's. It cannot tell a page of zeros that was only read from one that was written.
 *
 * @param pagemap that file's descriptor
 */
record PagemapEntries(int pagemap) implements WrittenPages {
    private static final long PRESENT = 1L << 63;
    private static final long SWAPPED = 1L << 62;
    private static final long OF_A_FILE = 1L << 61;
    private static final int PAGES_PER_CALL = 4096;

    private static final MethodHandle PREAD =
            AnonymousMapping.libc("pread", FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG, JAVA_LONG));

    @Override
    public List<AddressRange> candidates(MemorySegment memory, long length) {
        var found = new ArrayList<AddressRange>();
        long pages = length / AddressRange.PAGE_BYTES;
        try (var arena = Arena.ofConfined()) {
            MemorySegment entries = arena.allocate(JAVA_LONG, Math.min(pages, PAGES_PER_CALL));
            for (long first = 0; first < pages; first += PAGES_PER_CALL) {
                long count = Math.min(PAGES_PER_CALL, pages - first);
                if (!read(memory.address() / AddressRange.PAGE_BYTES + first, entries.asSlice(0, count * Long.BYTES))) {
                    return ALL.candidates(memory, length);
                }
                addWritten(entries.asSlice(0, count * Long.BYTES).toArray(JAVA_LONG), first, found);
            }
        }
        return found;
    }

    private static void addWritten(long[] entries, long firstPage, List<AddressRange> found) {
        int start = 0;
        for (int end = 0; end <= entries.length; end++) {
            if (end == entries.length || (entries[end] & (PRESENT | SWAPPED)) == 0 || (entries[end] & OF_A_FILE) != 0) {
                if (end > start) {
                    AddressRange.append(
                            found,
                            (firstPage + start) * AddressRange.PAGE_BYTES,
                            (long) (end - start) * AddressRange.PAGE_BYTES);
                }
                start = end + 1;
            }
        }
    }

    private boolean read(long firstPage, MemorySegment entries) {
        try {
            return (long) PREAD.invokeExact(pagemap, entries, entries.byteSize(), firstPage * Long.BYTES)
                    == entries.byteSize();
        } catch (Throwable e) {
            throw new LinkageError("pread", e);
        }
    }
}
