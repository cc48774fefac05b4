package dev.driftwood.continuation.host;

import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import dev.driftwood.continuation.InputQuery;
import dev.driftwood.continuation.wire.FileTime;
import dev.driftwood.continuation.wire.OwnedValues;
import java.lang.foreign.MemorySegment;
import java.time.Duration;

/** A function's time and randomness, which follow from its inputs and from how often it has asked. */
final class GuestEntropy {
    /** Each look at the clock takes this long, so that a loop that waits for the clock ends. */
    static final long TICK_NANOS = 1_000;

    /** Sleeping moves the clock no further than this, so that it never wraps around. */
    private static final long MAX_ELAPSED_NANOS = Duration.ofDays(36_500).toNanos();

    private final InputAccessLog looks;
    private long randomState;
    private long clockNanos;
    private long elapsedNanos;

    GuestEntropy(OwnedValues owned, InputAccessLog looks) {
        this.looks = looks;
        randomState = owned.getRandomState();
        clockNanos = owned.getClockNanos();
        elapsedNanos = owned.getElapsedNanos();
    }

    OwnedValues.Builder toWire() {
        return OwnedValues.newBuilder()
                .setRandomState(randomState)
                .setClockNanos(clockNanos)
                .setElapsedNanos(elapsedNanos);
    }

    /**
     * Each task of each fork draws its own numbers. The parent's state stays as it is, because a parent that has drawn
     * nothing may be given another seed.
     *
     * @param fork which of the parent's effects the fork is
     */
    void branch(int fork, int task) {
        randomState = mix(randomState ^ mix((long) fork << Integer.SIZE | task));
    }

    long now() {
        looks.note(InputQuery.ENTROPY);
        long now = clockNanos;
        advance(TICK_NANOS);
        return now;
    }

    /** The time for a file. The function has not seen it until it asks for it. */
    FileTime stamp() {
        advance(TICK_NANOS);
        return FileTime.newBuilder().setNanos(elapsedNanos).setSinceStart(true).build();
    }

    long nanosOf(FileTime time) {
        if (time.getSinceStart()) {
            looks.note(InputQuery.ENTROPY);
        }
        return time.getNanos() + (time.getSinceStart() ? clockNanos - elapsedNanos : 0);
    }

    /** Sleeping only moves the clock. */
    void sleep(long nanos) {
        advance(Math.clamp(MAX_ELAPSED_NANOS - elapsedNanos, 0, nanos));
    }

    private void advance(long nanos) {
        clockNanos += nanos;
        elapsedNanos += nanos;
    }

    void fill(MemorySegment target) {
        looks.note(InputQuery.ENTROPY);
        long wholeWords = target.byteSize() / Long.BYTES;
        for (long i = 0; i < wholeWords; i++) {
            target.setAtIndex(JAVA_LONG_UNALIGNED, i, nextWord());
        }
        MemorySegment rest = target.asSlice(wholeWords * Long.BYTES);
        if (rest.byteSize() > 0) {
            rest.copyFrom(MemorySegment.ofArray(new long[] {nextWord()}).asSlice(0, rest.byteSize()));
        }
    }

    /** SplitMix64, written out because its state must travel and its output must never change with the JDK. */
    private long nextWord() {
        randomState += 0x9E37_79B9_7F4A_7C15L;
        return mix(randomState);
    }

    private static long mix(long state) {
        long word = (state ^ (state >>> 30)) * 0xBF58_476D_1CE4_E5B9L;
        word = (word ^ (word >>> 27)) * 0x94D0_49BB_1331_11EBL;
        return word ^ (word >>> 31);
    }
}
