package dev.driftwood.continuation.host;

import dev.driftwood.continuation.Effect.Read;
import dev.driftwood.continuation.EffectAnswer.Bytes;
import dev.driftwood.continuation.memory.GuestMemorySlot;
import dev.driftwood.continuation.memory.MemoryReservation;
import dev.driftwood.continuation.wire.ObjectRange;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Turns many small reads into a few effects, by keeping a window on each of the last few objects read.
 *
 * <p>Which ranges the windows cover follows from the function's reads alone, and travels with it. Their bytes do not
 * travel. After a move they are fetched again if they are needed, without counting as effects, so the function is
 * the same whether or not it moved.
 */
final class ReadAhead {
    /** A read this large is worth an effect of its own, and is copied only once. */
    private static final int DIRECT_BYTES = 256 << 10;

    private static final int FIRST_WINDOW_BYTES = 64 << 10;
    private static final int GROWTH_WHILE_SEQUENTIAL = 4;

    private final EffectSuspender effects;
    private final MemoryReservation reservation;
    private final GuestMemorySlot slot;
    /** Least recently used first. */
    private final List<Window> windows = new ArrayList<>();

    private static final class Window {
        final MemorySegment bytes;
        Read covers;
        boolean fetched;
        long reservedBytes;

        Window(MemorySegment bytes, Read covers) {
            this.bytes = bytes;
            this.covers = covers;
        }

        boolean holds(long offset, int length) {
            return offset >= covers.offset() && offset + length <= covers.offset() + covers.length();
        }

        boolean leadsTo(long offset) {
            return offset >= covers.offset() && offset <= covers.offset() + covers.length();
        }
    }

    ReadAhead(EffectSuspender effects, MemoryReservation reservation, GuestMemorySlot slot, List<ObjectRange> covered) {
        this.effects = effects;
        this.reservation = reservation;
        this.slot = slot;
        HostState.requireSound(covered.size() <= GuestMemorySlot.WINDOWS, "the number of windows");
        for (ObjectRange range : covered) {
            HostState.requireSound(range.getLength() <= GuestMemorySlot.WINDOW_BYTES, "a window");
            windows.add(new Window(slot.window(windows.size()), PinnedVersion.fromWire(range)));
        }
    }

    /** The bytes, fewer only at the object's end. Copy them before the next call. */
    Bytes read(PinnedVersion pin, long offset, long wanted) {
        int length = pin.available(offset, wanted);
        if (length == 0) {
            return new Bytes(MemorySegment.NULL);
        } else if (!pin.needsStore()) {
            return pin.fetch(effects, offset, length);
        }
        Window window = windowOn(pin);
        if (window != null && window.holds(offset, length)) {
            if (!window.fetched) {
                fill(window, effects.refetch(window.covers));
            }
        } else if (length >= DIRECT_BYTES) {
            return effects.read(pin.read(offset, length));
        } else {
            Read ahead = pin.read(offset, nextLength(window, offset, length));
            Bytes bytes = effects.read(ahead);
            window = window != null ? window : claim(ahead);
            window.covers = ahead;
            fill(window, bytes);
        }
        windows.remove(window);
        windows.add(window);
        return new Bytes(window.bytes.asSlice(offset - window.covers.offset(), length));
    }

    /** A window may be on a version that was never committed, and whose number the next step gets again. */
    void forget() {
        windows.forEach(window -> reservation.giveBack(window.reservedBytes));
        windows.clear();
    }

    List<ObjectRange> toWire() {
        return windows.stream()
                .map(window -> PinnedVersion.toWire(window.covers))
                .toList();
    }

    /** A multiple of the read's length, so that equal reads in a row use every byte and straddle no window's end. */
    private static long nextLength(@Nullable Window last, long offset, int length) {
        long grown = last != null && last.leadsTo(offset) ? (long) last.covers.length() * GROWTH_WHILE_SEQUENTIAL : 0;
        long target = Math.clamp(grown, FIRST_WINDOW_BYTES, GuestMemorySlot.WINDOW_BYTES);
        return Math.max(1, target / length) * length;
    }

    private @Nullable Window windowOn(PinnedVersion pin) {
        for (Window window : windows) {
            if (window.covers.version() == pin.version() && window.covers.key().equals(pin.key())) {
                return window;
            }
        }
        return null;
    }

    private Window claim(Read covers) {
        return windows.size() < GuestMemorySlot.WINDOWS
                ? new Window(slot.window(windows.size()), covers)
                : windows.getFirst();
    }

    private void fill(Window window, Bytes bytes) {
        long more = Math.max(0, bytes.length() - window.reservedBytes);
        reservation.take(more);
        window.reservedBytes += more;
        bytes.copyTo(window.bytes);
        window.fetched = true;
    }
}
