package dev.driftwood.continuation.memory;

import static dev.driftwood.continuation.memory.Range.PAGE_BYTES;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import dev.driftwood.continuation.wire.ImageSegment;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;

/** What a module's memory holds before it runs: zeros, but for its data. Pages that still match it do not travel. */
public final class Image implements AutoCloseable {
    private static final MemorySegment ZEROS = Arena.global().allocate(PAGE_BYTES, PAGE_BYTES);

    /** Two cache lines. */
    private static final int GLANCE_BYTES = 128;

    /** A reference in {@link #pages}, and the segment that a page with data adds to that. */
    private static final int HEAP_BYTES_PER_PAGE = 4;

    private static final int HEAP_BYTES_PER_DATA_PAGE = 40;

    private final MemorySegment[] pages;
    private final Mapping mapping;

    public Image(List<ImageSegment> segments) {
        long end = segments.stream()
                .mapToLong(segment ->
                        (long) segment.getAddress() + segment.getData().size())
                .max()
                .orElse(0);
        pages = new MemorySegment[(int) Math.ceilDiv(end, PAGE_BYTES)];
        Arrays.fill(pages, ZEROS);
        mapping = new Mapping((pages.length + 1L) * PAGE_BYTES);
        MemorySegment data = mapping.bytes();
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

    public long footprintBytes() {
        long dataPages =
                Arrays.stream(pages).filter(page -> !page.equals(ZEROS)).count();
        return (long) pages.length * HEAP_BYTES_PER_PAGE + dataPages * (PAGE_BYTES + HEAP_BYTES_PER_DATA_PAGE);
    }

    /** No slot may use it afterwards. */
    @Override
    public void close() {
        mapping.close();
    }

    /** Lays the data from this page on over memory that is all zeros. Returns how many bytes it wrote. */
    long layOut(MemorySegment memory, long firstPage) {
        long written = 0;
        for (long page = firstPage; page < end(); page += PAGE_BYTES) {
            if (!at(page).equals(ZEROS)) {
                restore(memory, page);
                written += PAGE_BYTES;
            }
        }
        return written;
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
