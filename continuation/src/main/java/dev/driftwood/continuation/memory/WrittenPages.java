package dev.driftwood.continuation.memory;

import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.stream.Stream;

/** Narrows down which pages are worth comparing with the image. */
public interface WrittenPages {
    /** For kernels that cannot say: every page is compared. */
    WrittenPages ALL = (_, length) -> List.of(new AddressRange(0, length));

    /** Ascending ranges of whole pages below {@code length}. Everything outside them certainly matches the image. */
    List<AddressRange> candidates(MemorySegment memory, long length);

    static WrittenPages best() {
        return available().getFirst();
    }

    /** Every way that works on this kernel, the quickest first. */
    static List<WrittenPages> available() {
        return Stream.concat(PagemapProbe.WORKING.stream(), Stream.of(ALL)).toList();
    }
}
