package dev.driftwood.continuation.memory;

import static dev.driftwood.continuation.memory.AddressRange.PAGE_BYTES;
import static dev.driftwood.continuation.memory.AnonymousMapping.KERNEL_PAGE_BYTES;

import dev.driftwood.continuation.Limits;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Address space for one guest of one module, used by run after run, because mapping and unmapping serialise every
 * thread of the process.
 *
 * <pre>
 * 0             end of warm part      size            size + scratch        512 MiB + scratch
 * | image, heap | more heap           | call stack,   | never accessible    | read-ahead windows |
 * | overwritten | given back to the   | while it is   |                     |                    |
 * | on reset    | kernel on reset     | being unwound |                     |                    |
 * </pre>
 *
 * <p>No run sees a byte of the one before: a guest can write only below its size, or in the scratch that it was
 * given, and {@link #reset} returns all of that to the image. The windows are the host's alone.
 */
public final class GuestMemorySlot implements AutoCloseable {
    public static final int SCRATCH_BYTES = 16 << 20;
    public static final int WINDOWS = 4;
    public static final int WINDOW_BYTES = 1 << 20;

    private static final long GUEST_BYTES = Limits.MAX_MEMORY_BYTES + SCRATCH_BYTES;
    /** The least that may stay resident between runs, since a page fault costs many times more than overwriting the page. */
    private static final long WARM_BYTES = 4 << 20;
    /** The warm part always reaches this far past the image. */
    private static final long LEAST_WARM_HEAP_BYTES = 2 << 20;
    /** If more than this is resident in the least warm part, however large the image makes that, all of it is given back. */
    private static final long MAX_WARM_BYTES = 16 << 20;
    /** Every later run would compare a slot's own copies of shared pages, so more than these are given back too. */
    private static final long MAX_COPIED_BYTES = 1 << 20;

    /** A heap that passes this is given huge pages, which are far cheaper to fault in and to scan. */
    private static final long HUGE_PAGES_FROM = 8 << 20;

    private static final long HUGE_PAGE_BYTES = 2 << 20;
    /** Less than this is cheaper to fill with zeros than to give back and fault in again. */
    private static final long RELEASE_FROM_BYTES = 2 << 20;

    private static final int LEAST_GLANCES = 64;

    private final AnonymousMapping mapping = new AnonymousMapping(GUEST_BYTES + (long) WINDOWS * WINDOW_BYTES);
    private final MemorySegment bytes = mapping.bytes().asSlice(0, GUEST_BYTES);
    private final InitialMemoryImage image;
    private final WrittenPages written;
    private final WarmMemoryAllowance allowance;
    private final long leastWarmEnd;
    private final long warmEnd;
    private long size;

    /** The end of all that this run could have written. What is resident above it still holds zeros. */
    private long reach;

    /** What stayed resident at the last reset. */
    private List<AddressRange> warm = List.of();

    /** What it held when it first {@linkplain #shareWith shared} its pages. */
    private @Nullable MemoryFile frozen;

    /** Below this, a page that it has not written is that of a frozen file. */
    private long sharedEnd;

    private boolean hugePages;
    private long warmBytes;
    private long allowedBytes;
    private int windowsUsed;

    public GuestMemorySlot(InitialMemoryImage image, WrittenPages written, WarmMemoryAllowance allowance) {
        this.allowance = allowance;
        this.image = image;
        this.written = written;
        this.leastWarmEnd = roundUp(Math.clamp(image.end() + LEAST_WARM_HEAP_BYTES, WARM_BYTES, GUEST_BYTES));
        this.warmEnd = Math.clamp(allowance.mostForOne() & -KERNEL_PAGE_BYTES, leastWarmEnd, GUEST_BYTES);
        image.install(mapping);
    }

    /** All that the guest could ever address. */
    public MemorySegment bytes() {
        return bytes;
    }

    public MemorySegment window(int index) {
        windowsUsed = Math.max(windowsUsed, index + 1);
        return mapping.bytes().asSlice(GUEST_BYTES + (long) index * WINDOW_BYTES, WINDOW_BYTES);
    }

    public long size() {
        return size;
    }

    public void growTo(long newSize) {
        assert newSize >= size && newSize <= Limits.MAX_MEMORY_BYTES;
        size = newSize;
        reach = Math.max(reach, size);
        // Never under the image, where laying out one page of data would make two megabytes resident.
        long hugeFrom = roundUp(Math.max(HUGE_PAGES_FROM, image.end()));
        if (size > hugeFrom && !hugePages) {
            hugePages = true;
            mapping.preferHugePages(new AddressRange(hugeFrom, GUEST_BYTES));
        }
    }

    /** Returns at least so much of the scratch, or all of it, for the guest to use. */
    public MemorySegment scratch(long leastBytes) {
        long length = Math.min(SCRATCH_BYTES, roundUp(leastBytes));
        reach = Math.max(reach, size + length);
        return bytes.asSlice(size, length);
    }

    /** A superset of the pages that differ from the image, found without reading them. */
    public List<AddressRange> candidates() {
        if (isReusable()) {
            return candidatesBelow(size);
        }
        return List.of(new AddressRange(0, size));
    }

    /**
     * Gives a slot of the same size this one's contents, in pages that both share until they write. Neither is reusable afterwards.
     * Nothing may be written here between two calls.
     */
    public void shareWith(GuestMemorySlot copy) {
        assert copy.size == size;
        if (frozen == null) {
            var file = new MemoryFile(size);
            moveInto(file);
            frozen = file;
        }
        copy.mapOver(frozen, new AddressRange(0, size));
    }

    /** Piece by piece, so that it is never in memory twice. */
    private void moveInto(MemoryFile file) {
        try (var target = new AnonymousMapping(size)) {
            target.share(file, new AddressRange(0, size));
            for (long start = 0; start < size; start += HUGE_PAGE_BYTES) {
                var piece = new AddressRange(start, Math.min(size, start + HUGE_PAGE_BYTES));
                MemorySegment.copy(bytes, start, target.bytes(), start, piece.length());
                mapOver(file, piece);
            }
        }
    }

    private void mapOver(MemoryFile file, AddressRange range) {
        sharedEnd = range.end();
        warm = List.of();
        mapping.copyOnWrite(file, range);
    }

    /** Whether it can be {@linkplain #reset reset}. Otherwise it must be closed after its run. */
    public boolean isReusable() {
        return sharedEnd == 0;
    }

    /** Most of the candidates. If earlier runs have made the whole memory resident, that saves asking the kernel. */
    public List<AddressRange> likelyCandidates() {
        return !warm.isEmpty() && warm.getLast().end() >= size ? within(warm, 0, size) : candidates();
    }

    /** The parts of the candidates that really differ, leaving out the excluded ranges. Both lists ascend. */
    public List<AddressRange> changedAmong(List<AddressRange> candidates, List<AddressRange> excluded) {
        var changed = new ArrayList<AddressRange>();
        int next = 0;
        for (AddressRange candidate : candidates) {
            for (long page = candidate.start(); page < candidate.end(); page += PAGE_BYTES) {
                while (next < excluded.size() && excluded.get(next).end() <= page) {
                    next++;
                }
                boolean isExcluded =
                        next < excluded.size() && excluded.get(next).start() <= page;
                if (!isExcluded) {
                    image.addChanges(bytes, page, changed);
                }
            }
        }
        return changed;
    }

    /** About how many bytes of the candidates have first words that differ. Of many it looks at a sample. */
    public long changedAtAGlance(List<AddressRange> candidates) {
        long stride = Math.max(1, AddressRange.totalLength(candidates) / PAGE_BYTES / LEAST_GLANCES) * PAGE_BYTES;
        long changed = 0;
        long skipped = 0;
        for (AddressRange candidate : candidates) {
            long page = candidate.start() + skipped;
            for (; page < candidate.end(); page += stride) {
                changed += image.beginsAlike(bytes, page) ? 0 : stride;
            }
            skipped = page - candidate.end();
        }
        return changed;
    }

    /** How much of the candidates may be there only because earlier runs used it. */
    public long inheritedBytes() {
        return AddressRange.totalLength(within(warm, leastWarmEnd, size));
    }

    /** Fills a range with zeros, giving the memory of a large one back. */
    public void zero(AddressRange range) {
        // A released page is no candidate any more, so none that may differ from the image as zeros is released.
        var cold = new AddressRange(
                roundUp(Math.max(range.start(), Math.max(warmEnd, sharedEnd))), range.end() & -KERNEL_PAGE_BYTES);
        if (cold.length() < RELEASE_FROM_BYTES) {
            fillWithZeros(range.start(), range.end());
        } else {
            fillWithZeros(range.start(), cold.start());
            mapping.release(cold);
            fillWithZeros(cold.end(), range.end());
        }
    }

    /** Makes it as it was when new. */
    public void reset() {
        assert isReusable() : "the next run would see the pages that this one shared";
        // One write makes a whole huge page resident, which may reach further than the guest could.
        long scanned = Math.min(
                GUEST_BYTES,
                Math.max(roundUp(image.end()), reach + (hugePages && reach > HUGE_PAGES_FROM ? HUGE_PAGE_BYTES : 0)));
        List<AddressRange> candidates = candidatesBelow(scanned);
        var resident = new ArrayList<>(candidates);
        resident.addAll(within(warm, scanned, GUEST_BYTES));
        boolean staysWarm = isWorthKeepingWarm(candidates);
        List<AddressRange> wanted = staysWarm ? within(resident, leastWarmEnd, warmEnd) : List.of();
        allowedBytes = allowance.exchange(allowedBytes, AddressRange.totalLength(wanted));
        long keptEnd = staysWarm ? endOfAllowed(wanted) : 0;
        within(candidates, 0, Math.min(keptEnd, reach)).forEach(this::restore);
        warm = within(resident, 0, keptEnd);
        warmBytes = AddressRange.totalLength(within(warm, 0, leastWarmEnd));
        if (!resident.isEmpty() && resident.getLast().end() > keptEnd) {
            mapping.release(new AddressRange(keptEnd, GUEST_BYTES));
            warmBytes += image.layOut(bytes, keptEnd);
        }
        size = 0;
        reach = 0;
    }

    private long endOfAllowed(List<AddressRange> wanted) {
        long left = allowedBytes;
        for (AddressRange range : wanted) {
            if (range.length() > left) {
                return (range.start() + left) & -KERNEL_PAGE_BYTES;
            }
            left -= range.length();
        }
        return warmEnd;
    }

    private void restore(AddressRange range) {
        long zerosFrom = Math.clamp(image.end(), range.start(), range.end());
        for (long page = range.start(); page < zerosFrom; page += PAGE_BYTES) {
            if (!image.matches(bytes, page)) {
                image.restore(bytes, page);
            }
        }
        fillWithZeros(zerosFrom, range.end());
    }

    private static List<AddressRange> within(List<AddressRange> ranges, long start, long end) {
        var parts = new ArrayList<AddressRange>();
        for (AddressRange range : ranges) {
            var part = new AddressRange(Math.max(start, range.start()), Math.min(end, range.end()));
            if (part.length() > 0) {
                parts.add(part);
            }
        }
        return parts;
    }

    /** The most that it can have kept resident at its last {@link #reset}, beside its part of the allowance. */
    public long idleBytes() {
        return warmBytes + (long) windowsUsed * WINDOW_BYTES;
    }

    @Override
    public void close() {
        mapping.close();
        if (frozen != null) {
            frozen.close();
        }
        allowedBytes = allowance.exchange(allowedBytes, 0);
    }

    /** The image's copied pages are always among them, since laying them out wrote to them, as every reset does again. */
    private List<AddressRange> candidatesBelow(long end) {
        return written.candidates(bytes, end);
    }

    private boolean isWorthKeepingWarm(List<AddressRange> candidates) {
        long resident = 0;
        long copied = 0;
        for (AddressRange candidate : candidates) {
            for (long page = candidate.start(); page < Math.min(candidate.end(), leastWarmEnd); page += PAGE_BYTES) {
                resident += PAGE_BYTES;
                copied += image.isShared(page) ? PAGE_BYTES : 0;
            }
        }
        return resident <= MAX_WARM_BYTES && copied <= MAX_COPIED_BYTES;
    }

    private void fillWithZeros(long start, long end) {
        AnonymousMapping.fillWithZeros(bytes.asSlice(start, end - start));
    }

    private static long roundUp(long address) {
        return (address + KERNEL_PAGE_BYTES - 1) & -KERNEL_PAGE_BYTES;
    }
}
