package dev.driftwood.continuation.memory;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.ArrayList;
import java.util.List;

/**
 * Asks the kernel which pages have memory of their own, with the {@code PAGEMAP_SCAN} ioctl of Linux 6.7.
 *
 * <pre>
 * request, in 64-bit words:  0 size   1 flags   2 start   3 end   4 where the walk ended   5 regions   6 how many
 *                            7 most pages   8 inverted   9 required   10 any of   11 reported
 * each region:               0 start   1 end   2 categories
 * </pre>
 */
final class PagemapScan implements WrittenPages {
    private static final long PAGEMAP_SCAN = 0xC060_6610L;

    private static final long OF_A_FILE = 1 << 2;
    private static final long PRESENT = 1 << 3;
    private static final long SWAPPED = 1 << 4;
    private static final long SHARED_ZERO_PAGE = 1 << 5;
    private static final int REQUEST_WORDS = 12;
    private static final int REGION_WORDS = 3;
    private static final int REGIONS_PER_CALL = 32;

    private static final MethodHandle IOCTL = AnonymousMapping.libc(
            "ioctl", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS), Linker.Option.firstVariadicArg(2));

    private final int pagemap;

    PagemapScan(int pagemap) {
        this.pagemap = pagemap;
    }

    @Override
    public List<AddressRange> candidates(MemorySegment memory, long length) {
        var found = new ArrayList<AddressRange>();
        long base = memory.address();
        try (var arena = Arena.ofConfined()) {
            MemorySegment request = arena.allocate(JAVA_LONG, REQUEST_WORDS + REGION_WORDS * REGIONS_PER_CALL);
            request.setAtIndex(JAVA_LONG, 0, REQUEST_WORDS * Long.BYTES);
            request.setAtIndex(JAVA_LONG, 3, base + length);
            request.setAtIndex(JAVA_LONG, 5, request.address() + REQUEST_WORDS * Long.BYTES);
            request.setAtIndex(JAVA_LONG, 6, REGIONS_PER_CALL);
            request.setAtIndex(JAVA_LONG, 8, SHARED_ZERO_PAGE | OF_A_FILE);
            request.setAtIndex(JAVA_LONG, 9, SHARED_ZERO_PAGE | OF_A_FILE);
            request.setAtIndex(JAVA_LONG, 10, PRESENT | SWAPPED);
            for (long from = base; from < base + length; from = request.getAtIndex(JAVA_LONG, 4)) {
                request.setAtIndex(JAVA_LONG, 2, from);
                int regions = scan(request);
                if (regions < 0) {
                    return ALL.candidates(memory, length);
                }
                for (int word = REQUEST_WORDS; word < REQUEST_WORDS + regions * REGION_WORDS; word += REGION_WORDS) {
                    long start = request.getAtIndex(JAVA_LONG, word);
                    found.add(new AddressRange(start - base, request.getAtIndex(JAVA_LONG, word + 1L) - base));
                }
            }
        }
        return found;
    }

    private int scan(MemorySegment request) {
        try {
            return (int) IOCTL.invokeExact(pagemap, PAGEMAP_SCAN, request);
        } catch (Throwable e) {
            throw new LinkageError("ioctl", e);
        }
    }
}
