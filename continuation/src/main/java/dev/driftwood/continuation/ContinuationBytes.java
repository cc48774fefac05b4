package dev.driftwood.continuation;

import java.lang.foreign.MemorySegment;

/** The bytes of an encoded continuation, which need not all be in memory at once. One thread reads them. */
public interface ContinuationBytes {
    static ContinuationBytes of(MemorySegment whole) {
        return new ContinuationBytes() {
            @Override
            public long size() {
                return whole.byteSize();
            }

            @Override
            public MemorySegment pieceAt(long offset) {
                return whole.asSlice(offset);
            }
        };
    }

    long size();

    /** At least one of the bytes from there on, lent until the next call. It may throw {@link java.io.UncheckedIOException}. */
    MemorySegment pieceAt(long offset);

    /** Fills the target with the bytes from there on, of which there must be enough. */
    default void copy(long offset, MemorySegment target) {
        assert offset + target.byteSize() <= size();
        for (long done = 0; done < target.byteSize(); ) {
            MemorySegment piece = pieceAt(offset + done);
            long count = Math.min(piece.byteSize(), target.byteSize() - done);
            MemorySegment.copy(piece, 0, target, done, count);
            done += count;
        }
    }
}
