package dev.driftwood.continuation.memory;

import java.util.List;

/** The addresses from {@code start} up to, but not including, {@code end}. */
public record AddressRange(long start, long end) {
    /** The grain at which memory is compared. */
    public static final int PAGE_BYTES = 4096;

    public long length() {
        return end - start;
    }

    /** Whether they have an address in common, which an empty range never has. */
    public boolean overlaps(AddressRange other) {
        return Math.max(start, other.start) < Math.min(end, other.end);
    }

    public static long totalLength(List<AddressRange> ranges) {
        long total = 0;
        for (AddressRange range : ranges) {
            total += range.length();
        }
        return total;
    }

    /** Adds a range to an ascending list, joining it to the last one if they touch. */
    static void append(List<AddressRange> ranges, long start, long length) {
        boolean joins = !ranges.isEmpty() && ranges.getLast().end == start;
        ranges.add(new AddressRange(joins ? ranges.removeLast().start : start, start + length));
    }

    /** Adds a page to an ascending list, joining it to the last range if they touch. */
    public static void appendPage(List<AddressRange> ranges, long page) {
        append(ranges, page, PAGE_BYTES);
    }
}
