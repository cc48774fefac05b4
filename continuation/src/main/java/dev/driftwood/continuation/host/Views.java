package dev.driftwood.continuation.host;

import static dev.driftwood.continuation.memory.Range.PAGE_BYTES;

import dev.driftwood.continuation.Effect.Read;
import dev.driftwood.continuation.memory.Range;
import dev.driftwood.continuation.memory.Slot;
import dev.driftwood.continuation.wire.ViewReference;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;

/**
 * The parts of memory that were mapped from objects. Pages that still hold the object's bytes travel as a reference,
 * and are fetched again before the function goes on.
 *
 * <p>To the kernel these pages are dirty like any other, so each has a fingerprint: two CRCs of different polynomials,
 * which together miss an accidental change once in 2^63. A function that forges one confuses only itself.
 */
final class Views {
    /** Anything smaller is cheaper to carry than to fetch again. */
    private static final int MIN_REFERENCE_BYTES = 64 << 10;

    /** An object's range and where in memory it belongs. Both are whole pages. */
    record Reference(long address, Read read) {
        Range pages() {
            return new Range(address, address + read.length());
        }

        Reference narrowedTo(Range part) {
            long offset = read.offset() + part.start() - address;
            return new Reference(
                    part.start(),
                    new Read(read.key(), read.version(), offset, (int) part.length(), read.objectBytes()));
        }
    }

    @SuppressWarnings("ArrayRecordComponent")
    private record View(Reference reference, long[] fingerprints) {}

    private final Slot slot;
    private final Effects effects;
    private final List<View> present = new ArrayList<>();
    private final List<Reference> leftBehind = new ArrayList<>();

    Views(Slot slot, Effects effects, List<ViewReference> references) {
        this.slot = slot;
        this.effects = effects;
        long previousEnd = 0;
        for (ViewReference wire : references) {
            var reference = new Reference(wire.getAddress(), Pin.fromWire(wire.getRange()));
            Environment.requireSound(
                    reference.address >= previousEnd
                            && reference.read.length() <= slot.size() - reference.address
                            && (reference.address | reference.read.length()) % PAGE_BYTES == 0,
                    "a view");
            previousEnd = reference.pages().end();
            leftBehind.add(reference);
        }
    }

    /** Notes that the read's bytes were just copied to this page. */
    void add(long address, Read read) {
        var written = new Range(address, address + read.length());
        present.removeIf(view -> view.reference.pages().overlaps(written));
        var pages = new Range(address, written.end() & -PAGE_BYTES);
        if (pages.length() >= MIN_REFERENCE_BYTES) {
            var fingerprints = new long[(int) (pages.length() / PAGE_BYTES)];
            for (int i = 0; i < fingerprints.length; i++) {
                fingerprints[i] = fingerprint(address + (long) i * PAGE_BYTES);
            }
            present.add(new View(new Reference(address, read).narrowedTo(pages), fingerprints));
        }
    }

    void forgetWithin(long start, long end) {
        present.removeIf(view ->
                view.reference.address >= start && view.reference.pages().end() <= end);
    }

    /** Suspends until every view that was left behind is back. */
    void refetch() {
        refetchOverlapping(new Range(0, slot.size()));
    }

    /** The same, for only the views that a host call is about to touch. */
    void refetchOverlapping(Range range) {
        for (int i = 0; i < leftBehind.size(); ) {
            Reference reference = leftBehind.get(i);
            if (reference.pages().overlaps(range)) {
                effects.refetch(reference.read).copyTo(slot.bytes().asSlice(reference.address));
                leftBehind.remove(i);
                add(reference.address, reference.read);
            } else {
                i++;
            }
        }
    }

    /** What need not travel, ascending. */
    List<Reference> untouched(List<Range> mustTravel) {
        var references = new ArrayList<>(leftBehind);
        if (present.isEmpty()) {
            return references;
        }
        var travelling = new BitSet();
        mustTravel.forEach(range ->
                travelling.set((int) (range.start() / PAGE_BYTES), (int) Math.ceilDiv(range.end(), PAGE_BYTES)));
        for (View view : present) {
            var runs = new ArrayList<Range>();
            for (int i = 0; i < view.fingerprints.length; i++) {
                long start = view.reference.address + (long) i * PAGE_BYTES;
                if (!travelling.get((int) (start / PAGE_BYTES)) && fingerprint(start) == view.fingerprints[i]) {
                    Range.appendPage(runs, start);
                }
            }
            runs.removeIf(run -> run.length() < MIN_REFERENCE_BYTES);
            runs.forEach(run -> references.add(view.reference.narrowedTo(run)));
        }
        references.sort(Comparator.comparingLong(Reference::address));
        return references;
    }

    /** What {@link #untouched} would add up to if the function has written to no view. */
    long presentBytes() {
        return present.stream().mapToLong(view -> view.reference.read.length()).sum();
    }

    private long fingerprint(long page) {
        ByteBuffer bytes = slot.bytes().asSlice(page, PAGE_BYTES).asByteBuffer();
        var first = new CRC32C();
        first.update(bytes);
        var second = new CRC32();
        second.update(bytes.rewind());
        return first.getValue() << 32 | second.getValue();
    }
}
