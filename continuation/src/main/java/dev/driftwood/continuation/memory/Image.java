package dev.driftwood.continuation.memory;

import static dev.driftwood.continuation.memory.Range.PAGE_BYTES;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import dev.driftwood.continuation.wire.ImageSegment;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;

/** What a module's memory holds before it runs: zeros, but for its data. Pages that still match it do not travel. */
public final class Image {
    private static final MemorySegment ZEROS = Arena.global().allocate(PAGE_BYTES, PAGE_BYTES);

    /** Two cache lines. */
    private static final int GLANCE_BYTES = 128;

    private final MemorySegment[] pages;

    public Image(List<ImageSegment> segments) {
        long end = segments.stream()
                .mapToLong(segment ->
                        (long) segment.getAddress() + segment.getData().size())
                .max()
                .orElse(0);
        pages = new MemorySegment[(int) Math.ceilDiv(end, PAGE_BYTES)];
        Arrays.fill(pages, ZEROS);
        MemorySegment data = new Mapping((pages.length + 1L) * PAGE_BYTES).bytes();
        for (ImageSegment segment : segments) {
            byte[] bytes = segment.getData().toByteArray();
            MemorySegment.copy(bytes, 0, data, JAVA_BYTE, segment.getAddress(), bytes.length);
            int last = Math.ceilDiv(segment.getAddress() + bytes.length, PAGE_BYTES);
            for (int page = segment.getAddress() / PAGE_BYTES; page < last; page++) {
                pages[page] = data.asSlice((long) page * PAGE_BYTES, PAGE_BYTES);
            }
        }
    }

    /** Beyond this address it is all zeros. */
    long end() {
        return (long) pages.length * PAGE_BYTES;
    }

    /** Lays the data over memory that is all zeros. */
    void layOut(MemorySegment memory) {
        for (long page = 0; page < end(); page += PAGE_BYTES) {
            if (!at(page).equals(ZEROS)) {
                restore(memory, page);
            }
        }
    }

    boolean matches(MemorySegment memory, long page) {
        return MemorySegment.mismatch(memory, page, page + PAGE_BYTES, at(page), 0, PAGE_BYTES) < 0;
    }

    boolean beginsAlike(MemorySegment memory, long page) {
        return MemorySegment.mismatch(memory, page, page + GLANCE_BYTES, at(page), 0, GLANCE_BYTES) < 0;
    }

    void restore(MemorySegment memory, long page) {
        MemorySegment.copy(at(page), 0, memory, page, PAGE_BYTES);
    }

    private MemorySegment at(long page) {
        return page < end() ? pages[(int) (page / PAGE_BYTES)] : ZEROS;
    }
}
