package dev.driftwood.store.object;

import com.google.protobuf.ByteString;

/**
 * Names a write that must apply at most once, however often and from wherever it is sent.
 *
 * @param writer whoever numbers the writes
 * @param sequence not negative; the writer's mark is measured in these
 * @param step not negative; tells apart the writes that share a sequence
 */
public record WriteId(long writer, long sequence, int step, ByteString alias) {
    public WriteId(long writer, long sequence, int step) {
        this(writer, sequence, step, ByteString.EMPTY);
    }

    public WriteId {
        if (sequence < 0 || step < 0) {
            throw new IllegalArgumentException("negative sequence or step: " + sequence + ", " + step);
        }
    }
}
