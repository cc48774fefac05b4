package dev.driftwood.continuation.host;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.driftwood.continuation.EffectAnswer;
import dev.driftwood.continuation.memory.MemoryReservation;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Bytes that a function has produced and not yet handed over, paid for from its budget. They are kept in pieces, so that neither
 * growing them nor handing them over needs room for a second copy. Each piece but the last is full, and the last ends in zeros.
 */
final class OutputBuffer {
    static final int PIECE_BYTES = 64 << 10;

    private final MemoryReservation reservation;
    private final List<byte[]> pieces = new ArrayList<>();

    /** The pieces that a snapshot has too. Each is copied before it changes. */
    private final BitSet shared = new BitSet(0);

    private int capacity;
    private int size;

    OutputBuffer(MemoryReservation reservation, ByteString contents) {
        this.reservation = reservation;
        write(0, contents);
    }

    int size() {
        return size;
    }

    /** Copy them before the next change. */
    EffectAnswer.Bytes read(long position, long length) {
        return new EffectAnswer.Bytes(length, (offset, into) -> {
            for (long done = 0; done < into.byteSize(); ) {
                MemorySegment part = partAt(position + offset + done, into.byteSize() - done);
                into.asSlice(done).copyFrom(part);
                done += part.byteSize();
            }
        });
    }

    /** A gap before the position reads as zeros. The caller has checked the end against a limit. */
    void write(long position, EffectAnswer.Bytes bytes) {
        resize(Math.max(size, position + bytes.length()));
        for (long done = 0; done < bytes.length(); ) {
            int index = (int) ((position + done) / PIECE_BYTES);
            if (shared.get(index)) {
                reallocate(index, PIECE_BYTES);
            }
            MemorySegment part = partAt(position + done, bytes.length() - done);
            bytes.source().copy(done, part);
            done += part.byteSize();
        }
    }

    void write(long position, MemorySegment source) {
        write(position, new EffectAnswer.Bytes(source));
    }

    void write(long position, ByteString source) {
        write(position, EffectAnswer.Bytes.of(source));
    }

    void resize(long newSize) {
        int wanted = Math.toIntExact(newSize);
        if (wanted > capacity) {
            int roomy = Math.clamp(capacity + capacity / 2L, wanted, Math.ceilDiv(wanted, PIECE_BYTES) * PIECE_BYTES);
            reservation.takeOnHeap(roomy - capacity);
            setCapacity(roomy);
        } else if (wanted < size) {
            // Shrinking for real, or a function could hold far more than the limits allow in truncated files.
            reservation.giveBackOnHeap(capacity - wanted);
            setCapacity(wanted);
        }
        size = wanted;
    }

    void free() {
        resize(0);
    }

    /** Later changes do not reach it. It copies less than one piece. */
    ByteString snapshot() {
        int full = size / PIECE_BYTES;
        List<ByteString> parts = new ArrayList<>();
        pieces.subList(0, full).forEach(piece -> parts.add(UnsafeByteOperations.unsafeWrap(piece)));
        shared.set(0, full);
        if (full < pieces.size()) {
            parts.add(ByteString.copyFrom(pieces.get(full), 0, size % PIECE_BYTES));
        }
        return ByteString.copyFrom(parts);
    }

    String text() {
        return snapshot().toStringUtf8();
    }

    private MemorySegment partAt(long position, long mostBytes) {
        long within = position % PIECE_BYTES;
        return MemorySegment.ofArray(pieces.get((int) (position / PIECE_BYTES)))
                .asSlice(within, Math.min(mostBytes, PIECE_BYTES - within));
    }

    private void setCapacity(int bytes) {
        int count = Math.ceilDiv(bytes, PIECE_BYTES);
        while (pieces.size() > count) {
            pieces.removeLast();
        }
        for (int index = Math.min(capacity, bytes) / PIECE_BYTES; index < count; index++) {
            if (index == pieces.size()) {
                pieces.add(new byte[0]);
            }
            reallocate(index, Math.min(PIECE_BYTES, bytes - index * PIECE_BYTES));
        }
        capacity = bytes;
    }

    private void reallocate(int index, int bytes) {
        pieces.set(index, Arrays.copyOf(pieces.get(index), bytes));
        shared.clear(index);
    }
}
