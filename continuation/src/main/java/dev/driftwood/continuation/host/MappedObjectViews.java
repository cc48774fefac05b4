package dev.driftwood.continuation.host;

import static dev.driftwood.continuation.memory.AddressRange.PAGE_BYTES;

import dev.driftwood.continuation.Effect.Read;
import dev.driftwood.continuation.memory.AddressRange;
import dev.driftwood.continuation.memory.GuestMemorySlot;
import dev.driftwood.continuation.memory.MemoryReservation;
import dev.driftwood.continuation.wire.ViewReference;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/**
 * The parts of memory that were mapped from objects. Pages that still hold the object's bytes travel as a reference,
 * and are fetched again before the function goes on.
 *
 * <p>To the kernel these pages are dirty like any other, so each has a fingerprint. It is SHA-256, because whoever wrote the
 * object can foresee the function's edits, and could make them cancel out in a checksum.
 *
 * <p>While views are being fetched again, those that are back travel whole. So a run that is captured then asks for the same
 * view when it is restored, and fetches none twice.
 */
final class MappedObjectViews {
    /** Anything smaller is cheaper to carry than to fetch again. */
    private static final int MIN_REFERENCE_BYTES = 64 << 10;

    private static final int FINGERPRINT_BYTES = 32;

    /** An object's range and where in memory it belongs. Both are whole pages. */
    record Reference(long address, Read read) {
        AddressRange pages() {
            return new AddressRange(address, address + read.length());
        }

        Reference narrowedTo(AddressRange part) {
            long offset = read.offset() + part.start() - address;
            return new Reference(
                    part.start(),
                    new Read(read.key(), read.version(), offset, (int) part.length(), read.objectBytes()));
        }
    }

    @SuppressWarnings("ArrayRecordComponent")
    private record View(Reference reference, byte[] fingerprints) {
        boolean had(long page, byte[] fingerprint) {
            int at = (int) ((page - reference.address) / PAGE_BYTES) * FINGERPRINT_BYTES;
            return Arrays.equals(fingerprints, at, at + FINGERPRINT_BYTES, fingerprint, 0, FINGERPRINT_BYTES);
        }
    }

    private final GuestMemorySlot slot;
    private final EffectSuspender effects;
    private final MemoryReservation reservation;
    private final List<View> present = new ArrayList<>();
    private final List<Reference> leftBehind = new ArrayList<>();
    private boolean isRefetching;
    private boolean mayHaveMappedAWrite;

    MappedObjectViews(
            GuestMemorySlot slot,
            EffectSuspender effects,
            MemoryReservation reservation,
            List<ViewReference> references,
            boolean mayHaveMappedAWrite) {
        this.mayHaveMappedAWrite = mayHaveMappedAWrite;
        this.slot = slot;
        this.effects = effects;
        this.reservation = reservation;
        long previousEnd = 0;
        for (ViewReference wire : references) {
            var reference = new Reference(wire.getAddress(), PinnedVersion.fromWire(wire.getRange()));
            HostState.requireSound(
                    reference.address >= previousEnd
                            && reference.read.length() <= slot.size() - reference.address
                            && (reference.address | reference.read.length()) % PAGE_BYTES == 0,
                    "a view");
            previousEnd = reference.pages().end();
            leftBehind.add(reference);
        }
    }

    /** Notes a new view, whose bytes were just copied to this page. */
    void map(long address, Read read) {
        mayHaveMappedAWrite |= effects.hasWritten();
        add(address, read);
    }

    /** Whether a move might need to fetch what the run itself has written. Unlike the views, this does not depend on its moves. */
    boolean mayHaveMappedAWrite() {
        return mayHaveMappedAWrite;
    }

    private void add(long address, Read read) {
        var written = new AddressRange(address, address + read.length());
        forget(view -> view.overlaps(written));
        var pages = new AddressRange(address, written.end() & -PAGE_BYTES);
        if (pages.length() >= MIN_REFERENCE_BYTES) {
            int bytes = (int) (pages.length() / PAGE_BYTES) * FINGERPRINT_BYTES;
            reservation.takeOnHeap(bytes);
            ByteBuffer fingerprints = ByteBuffer.allocate(bytes);
            MessageDigest digest = sha256();
            for (long page = pages.start(); page < pages.end(); page += PAGE_BYTES) {
                fingerprints.put(fingerprint(page, digest));
            }
            present.add(new View(new Reference(address, read).narrowedTo(pages), fingerprints.array()));
        }
    }

    void forgetWithin(long start, long end) {
        forget(view -> view.start() >= start && view.end() <= end);
    }

    private void forget(Predicate<AddressRange> isGone) {
        for (var each = present.iterator(); each.hasNext(); ) {
            View view = each.next();
            if (isGone.test(view.reference.pages())) {
                each.remove();
                reservation.giveBackOnHeap(view.fingerprints.length);
            }
        }
    }

    /** Suspends until every view that was left behind is back. */
    void refetch() {
        refetchOverlapping(new AddressRange(0, slot.size()));
    }

    /** The same, for only the views that a host call is about to touch. */
    void refetchOverlapping(AddressRange range) {
        for (int i = 0; i < leftBehind.size(); ) {
            Reference reference = leftBehind.get(i);
            if (reference.pages().overlaps(range)) {
                isRefetching = true;
                effects.refetch(reference.read).copyTo(slot.bytes().asSlice(reference.address));
                isRefetching = false;
                leftBehind.remove(i);
                add(reference.address, reference.read);
            } else {
                i++;
            }
        }
    }

    /** What need not travel, ascending. */
    List<Reference> untouched(List<AddressRange> mustTravel) {
        var references = new ArrayList<>(leftBehind);
        if (present.isEmpty() || isRefetching) {
            return references;
        }
        var travelling = new BitSet();
        mustTravel.forEach(range ->
                travelling.set((int) (range.start() / PAGE_BYTES), (int) Math.ceilDiv(range.end(), PAGE_BYTES)));
        MessageDigest digest = sha256();
        for (View view : present) {
            var runs = new ArrayList<AddressRange>();
            AddressRange pages = view.reference.pages();
            for (long page = pages.start(); page < pages.end(); page += PAGE_BYTES) {
                if (!travelling.get((int) (page / PAGE_BYTES)) && view.had(page, fingerprint(page, digest))) {
                    AddressRange.appendPage(runs, page);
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
        return isRefetching
                ? 0
                : present.stream()
                        .mapToLong(view -> view.reference.read.length())
                        .sum();
    }

    private byte[] fingerprint(long page, MessageDigest digest) {
        digest.update(slot.bytes().asSlice(page, PAGE_BYTES).asByteBuffer());
        return digest.digest();
    }

    private static MessageDigest sha256() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new AssertionError("every JDK has SHA-256", e);
        }
    }
}
