package dev.driftwood.store.object;

/**
 * Names a write that must apply at most once, however often and from wherever it is sent.
 *
 * @param writer whoever numbers the writes
 * @param sequence not negative; the writer's mark is measured in these
 * @param step not negative; tells apart the writes that share a sequence
 * @param alias a digest of the writer's client's name for the sequence, or 0
 * @param era of the writer when it gave out the sequence
 */
public record WriteId(long writer, long sequence, int step, long alias, int era) {
    public WriteId(long writer, long sequence, int step) {
        this(writer, sequence, step, 0, 0);
    }

    public WriteId {
        if (sequence < 0 || step < 0) {
            throw new IllegalArgumentException("negative sequence or step: " + sequence + ", " + step);
        }
    }
}
