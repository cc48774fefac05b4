package dev.driftwood.continuation.host;

import com.google.protobuf.ByteString;
import dev.driftwood.continuation.memory.MemoryReservation;
import java.lang.foreign.MemorySegment;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Bytes that a function has produced and not yet handed over, paid for from its budget. */
final class OutputBuffer {
    private final MemoryReservation reservation;
    private byte[] bytes = new byte[0];
    private int size;

    OutputBuffer(MemoryReservation reservation, ByteString contents) {
        this.reservation = reservation;
        resize(contents.size());
        contents.copyTo(bytes, 0);
    }

    int size() {
        return size;
    }

    MemorySegment contents() {
        return MemorySegment.ofArray(bytes).asSlice(0, size);
    }

    /** A gap before the position reads as zeros. The caller has checked the end against a limit. */
    void write(long position, MemorySegment source) {
        resize(Math.max(size, position + source.byteSize()));
        MemorySegment.copy(source, 0, contents(), position, source.byteSize());
    }

    void resize(long newSize) {
        int wanted = Math.toIntExact(newSize);
        if (wanted > bytes.length) {
            makeRoom(Math.max(wanted, bytes.length + bytes.length / 2));
        } else if (wanted < size) {
            // Shrinking for real, or a function could hold far more than the limits allow in truncated files.
            reservation.giveBackOnHeap(bytes.length - wanted);
            bytes = Arrays.copyOf(bytes, wanted);
        }
        size = wanted;
    }

    /** For a capacity that is no less than the one that it has. */
    void makeRoom(int capacity) {
        reservation.takeOnHeap(capacity - bytes.length);
        bytes = Arrays.copyOf(bytes, capacity);
    }

    void free() {
        reservation.giveBackOnHeap(bytes.length);
        bytes = new byte[0];
        size = 0;
    }

    ByteString copy() {
        return ByteString.copyFrom(bytes, 0, size);
    }

    String text() {
        return new String(bytes, 0, size, StandardCharsets.UTF_8);
    }
}
