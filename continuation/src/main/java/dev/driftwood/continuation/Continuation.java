package dev.driftwood.continuation;

import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.Optional;

/**
 * The rest of a paused function. It is one-shot: after {@link #resume} or {@link #close}, closing does nothing and
 * anything else throws. It may pass between threads, but only one uses it at a time.
 */
public interface Continuation extends AutoCloseable {
    /**
     * Gives the function its answer, and runs it until its next effect or its end. Call it on a {@link GuestThread}.
     *
     * @throws IllegalArgumentException if the answer does not fit the effect, which also closes the continuation
     */
    Step resume(EffectAnswer answer);

    /** About what {@link #encodedBytes} would say, without reading a large heap. */
    long estimatedBytes();

    /** Cheaper still, and good only for showing: it may overlook pages that have changed in few places. */
    default long roughBytes() {
        return estimatedBytes();
    }

    /** The exact size of the encoded form. */
    int encodedBytes();

    /**
     * Writes the encoded form, which includes the pending effect, to the first {@link #encodedBytes} bytes of the
     * target. The continuation stays usable, so it can still be resumed here if a receiver refuses it.
     */
    void encodeTo(MemorySegment target);

    default byte[] encode() {
        var encoded = new byte[encodedBytes()];
        encodeTo(MemorySegment.ofArray(encoded));
        return encoded;
    }

    /**
     * The same as restoring its encoded form, but the copy shares this one's pages until it writes to them. It pays for all of them.
     *
     * @return the same pending effect with its continuation, or {@link Step.Abandoned#OUT_OF_BUDGET}
     */
    default Step copy(RunSupervisor supervisor) {
        throw new UnsupportedOperationException("only a continuation that is never spilled can share its pages");
    }

    /** What it has reserved from its {@link RunSupervisor}. */
    long residentBytes();

    ResourceUsage usage();

    /** The real CPU time that it may still use, which a slow engine stretches. If absent, it has the rest of its limit. */
    default Optional<Duration> cpuLeft() {
        return Optional.empty();
    }

    /** Drops the continuation and gives its memory back. */
    @Override
    void close();
}
