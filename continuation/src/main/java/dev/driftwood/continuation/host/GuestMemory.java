package dev.driftwood.continuation.host;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_SHORT_UNALIGNED;

import dev.driftwood.continuation.Outcome.Failed;
import dev.driftwood.continuation.host.HostCallInterruption.Failure;
import dev.driftwood.continuation.memory.AddressRange;
import dev.driftwood.continuation.memory.GuestMemorySlot;
import java.lang.foreign.MemorySegment;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The only way from a guest's pointer to its bytes. A bad pointer ends the function. */
final class GuestMemory {
    private static final int REPLACEMENT_CHARACTER = 0xFFFD;

    private final GuestMemorySlot slot;
    private final MappedObjectViews views;
    private final List<AddressRange> usedByCall = new ArrayList<>();

    GuestMemory(GuestMemorySlot slot, MappedObjectViews views) {
        this.views = views;
        this.slot = slot;
    }

    /** A checked range, in which the host reads or writes a C struct. */
    record Struct(MemorySegment bytes) {
        int i8(long offset) {
            return bytes.get(JAVA_BYTE, offset);
        }

        int u16(long offset) {
            return Short.toUnsignedInt(bytes.get(JAVA_SHORT_UNALIGNED, offset));
        }

        long u32(long offset) {
            return Integer.toUnsignedLong(bytes.get(JAVA_INT_UNALIGNED, offset));
        }

        long i64(long offset) {
            return bytes.get(JAVA_LONG_UNALIGNED, offset);
        }

        void clear() {
            bytes.fill((byte) 0);
        }

        void put8(long offset, int value) {
            bytes.set(JAVA_BYTE, offset, (byte) value);
        }

        void put16(long offset, int value) {
            bytes.set(JAVA_SHORT_UNALIGNED, offset, (short) value);
        }

        void put32(long offset, long value) {
            bytes.set(JAVA_INT_UNALIGNED, offset, (int) value);
        }

        void put64(long offset, long value) {
            bytes.set(JAVA_LONG_UNALIGNED, offset, value);
        }

        void put(long offset, byte[] value) {
            MemorySegment.copy(value, 0, bytes, JAVA_BYTE, offset, value.length);
        }
    }

    void beginCall() {
        usedByCall.clear();
    }

    /** These bytes must travel even if they lie in a view, so that the call can be repeated as soon as it arrives. */
    List<AddressRange> usedByCall() {
        return usedByCall;
    }

    MemorySegment bytes(long address, long length) {
        if (address + length > slot.size()) {
            throw misuse("a bad pointer: " + length + " bytes at " + address + " lie outside its memory");
        }
        var range = new AddressRange(address, address + length);
        usedByCall.add(range);
        // A call that paused and moved before it came to this pointer may have left its bytes behind.
        views.refetchOverlapping(range);
        return slot.bytes().asSlice(address, length);
    }

    Struct struct(long address, long length) {
        return new Struct(bytes(address, length));
    }

    /** At most the first {@code most} bytes. */
    String text(long address, long length, int most) {
        MemorySegment text = bytes(address, length).asSlice(0, Math.min(length, most));
        return new String(text.toArray(JAVA_BYTE), StandardCharsets.UTF_8);
    }

    /** As {@link #text}, but empty if the bytes are not UTF-8. Replacing them would make different names one. */
    Optional<String> exactText(long address, long length, int most) {
        String text = text(address, length, most);
        boolean isExact = text.indexOf(REPLACEMENT_CHARACTER) < 0
                || MemorySegment.ofArray(text.getBytes(StandardCharsets.UTF_8)).mismatch(bytes(address, length)) < 0;
        return isExact ? Optional.of(text) : Optional.empty();
    }

    /** Texts that each end with a NUL. */
    List<String> fields(long address, long length, int most) {
        String all = exactText(address, length, most)
                .filter(text -> length <= most && (text.isEmpty() || text.endsWith("\0")))
                .orElseThrow(() -> misuse("headers or attributes that are not UTF-8 of at most " + most + " bytes"));
        List<String> fields = List.of(all.split("\0", -1));
        return fields.subList(0, fields.size() - 1);
    }

    long size() {
        return slot.size();
    }

    void zero(long address, long length) {
        bytes(address, length);
        slot.zero(new AddressRange(address, address + length));
    }

    static Failure misuse(String what) {
        return new Failure(Failed.TRAP, "it passed the host " + what);
    }
}
