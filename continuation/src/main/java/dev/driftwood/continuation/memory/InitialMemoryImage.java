package dev.driftwood.continuation.memory;

import static dev.driftwood.continuation.memory.AddressRange.PAGE_BYTES;

import dev.driftwood.continuation.wire.ImageSegment;
import dev.driftwood.continuation.wire.ProgramImage;
import dev.driftwood.wasm.mapped.InPlaceProtobufFields;
import dev.driftwood.wasm.mapped.MappedBytes;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a program's memory holds when a run begins: zeros, but for its data and whatever its start-up left. What still matches
 * it does not travel.
 *
 * <p>Its long dense stretches are mapped into each slot copy-on-write, so that a run costs only the pages that it writes,
 * however large the image is. The rest is copied. Mapping all of it would let a hostile module use memory that no budget
 * counts, since reading a hole in a shared file allocates a page.
 */
public final class InitialMemoryImage implements AutoCloseable {
    private static final MemorySegment ZEROS = Arena.global().allocate(PAGE_BYTES, PAGE_BYTES);

    /** Two cache lines. */
    private static final int GLANCE_BYTES = 128;

    /** An interpreter changes a word or two in many pages of its image, so those are carried in pieces of this size. */
    private static final int PIECE_BYTES = 128;

    /** The last of them reaches to the page's end. This bounds the list that describes a continuation. */
    private static final int MAX_RANGES_IN_A_PAGE = 6;

    /** Each takes two of the memory mappings that a process may have, in every slot. */
    private static final int MAX_SHARED_RANGES = 4;

    private static final long LEAST_SHARED_BYTES = 128 << 10;

    /** A reference in {@link #pages}, and the segment that a page with data adds to that. */
    private static final int HEAP_BYTES_PER_PAGE = 4;

    private static final int HEAP_BYTES_PER_DATA_PAGE = 40;

    private final MemorySegment[] pages;
    private final AnonymousMapping mapping;
    private final List<AddressRange> shared;
    private final @Nullable MemoryFile file;

    public record Segment(int address, MappedBytes data) {
        /** Adds it to a serialized {@link ProgramImage}. */
        public void appendTo(OutputStream image) throws IOException {
            InPlaceProtobufFields.appendMessage(
                    image,
                    ProgramImage.SEGMENTS_FIELD_NUMBER,
                    ImageSegment.newBuilder().setAddress(address).build().toByteString(),
                    ImageSegment.DATA_FIELD_NUMBER,
                    data);
        }
    }

    public InitialMemoryImage(List<Segment> segments) {
        long end = segments.stream()
                .mapToLong(segment -> (long) segment.address() + segment.data().size())
                .max()
                .orElse(0);
        pages = new MemorySegment[(int) Math.ceilDiv(end, PAGE_BYTES)];
        Arrays.fill(pages, ZEROS);
        mapping = new AnonymousMapping(end() + AnonymousMapping.KERNEL_PAGE_BYTES);
        MemorySegment data = mapping.bytes();
        for (Segment segment : segments) {
            int last = Math.ceilDiv(segment.address() + segment.data().size(), PAGE_BYTES);
            for (int page = segment.address() / PAGE_BYTES; page < last; page++) {
                pages[page] = data.asSlice((long) page * PAGE_BYTES, PAGE_BYTES);
            }
        }
        shared = longestDenseRanges(pages);
        file = shared.isEmpty() ? null : new MemoryFile(end());
        shared.forEach(range -> mapping.share(Objects.requireNonNull(file), range));
        for (Segment segment : segments) {
            segment.data().copyTo(data.asSlice(segment.address()));
        }
    }

    /** At least half of the pages of each have data. */
    private static List<AddressRange> longestDenseRanges(MemorySegment[] pages) {
        int step = (int) (AnonymousMapping.KERNEL_PAGE_BYTES / PAGE_BYTES);
        var dense = new ArrayList<AddressRange>();
        for (int first = 0; first + step <= pages.length; first += step) {
            if (2
                            * Arrays.stream(pages, first, first + step)
                                    .filter(ZEROS::equals)
                                    .count()
                    <= step) {
                AddressRange.append(dense, (long) first * PAGE_BYTES, AnonymousMapping.KERNEL_PAGE_BYTES);
            }
        }
        return dense.stream()
                .filter(range -> range.length() >= LEAST_SHARED_BYTES)
                .sorted(Comparator.comparingLong(AddressRange::length).reversed())
                .limit(MAX_SHARED_RANGES)
                .toList();
    }

    /** Beyond this address it is all zeros. */
    long end() {
        return (long) pages.length * PAGE_BYTES;
    }

    /** The most that an image of these segments takes. A stretch that is dense enough to be shared counts whole. */
    public static long footprintOf(List<Segment> segments) {
        var withData = new BitSet();
        for (Segment segment : segments) {
            int end = Math.ceilDiv(segment.address() + segment.data().size(), PAGE_BYTES);
            withData.set(segment.address() / PAGE_BYTES, end);
        }
        int step = (int) (AnonymousMapping.KERNEL_PAGE_BYTES / PAGE_BYTES);
        long dataPages = 0;
        for (int first = 0; first < withData.length(); first += step) {
            int count = withData.get(first, first + step).cardinality();
            dataPages += 2 * count >= step ? step : count;
        }
        return (long) withData.length() * HEAP_BYTES_PER_PAGE + dataPages * (PAGE_BYTES + HEAP_BYTES_PER_DATA_PAGE);
    }

    /** No slot may use it afterwards. */
    @Override
    public void close() {
        mapping.close();
        if (file != null) {
            file.close();
        }
    }

    /** Makes a new mapping hold the image. */
    void install(AnonymousMapping memory) {
        shared.forEach(range -> memory.copyOnWrite(Objects.requireNonNull(file), range));
        layOut(memory.bytes(), 0);
    }

    /** Copies the data that is not shared, from this page on, over memory that is new or released. Returns how many bytes it wrote. */
    long layOut(MemorySegment memory, long firstPage) {
        long written = 0;
        for (long page = firstPage; page < end(); page += PAGE_BYTES) {
            if (hasData(page) && !isShared(page)) {
                restore(memory, page);
                written += PAGE_BYTES;
            }
        }
        return written;
    }

    boolean matches(MemorySegment memory, long page) {
        return AnonymousMapping.areEqual(memory.asSlice(page, PAGE_BYTES), at(page));
    }

    /** Adds the parts of a page that differ from the image to an ascending list. */
    void addChanges(MemorySegment memory, long page, List<AddressRange> changed) {
        if (matches(memory, page)) {
            return;
        }
        MemorySegment original = at(page);
        int piece = hasData(page) ? PIECE_BYTES : PAGE_BYTES;
        int most = changed.size() + MAX_RANGES_IN_A_PAGE;
        for (long from = 0; from < PAGE_BYTES; from += piece) {
            long same = MemorySegment.mismatch(memory, page + from, page + PAGE_BYTES, original, from, PAGE_BYTES);
            if (same < 0) {
                return;
            }
            from += same - same % piece;
            piece = changed.size() + 1 < most ? piece : (int) (PAGE_BYTES - from);
            AddressRange.append(changed, page + from, piece);
        }
    }

    /** Whether a slot has a page of its own here only if a run has written to it. */
    boolean isShared(long page) {
        for (AddressRange range : shared) {
            if (page >= range.start() && page < range.end()) {
                return true;
            }
        }
        return false;
    }

    boolean beginsAlike(MemorySegment memory, long page) {
        return MemorySegment.mismatch(memory, page, page + GLANCE_BYTES, at(page), 0, GLANCE_BYTES) < 0;
    }

    void restore(MemorySegment memory, long page) {
        MemorySegment.copy(at(page), 0, memory, page, PAGE_BYTES);
    }

    private boolean hasData(long page) {
        return !at(page).equals(ZEROS);
    }

    private MemorySegment at(long page) {
        return page < end() ? pages[(int) (page / PAGE_BYTES)] : ZEROS;
    }
}
