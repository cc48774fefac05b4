package dev.driftwood.cluster.consensus;

/**
 * How often an operator has revived a group from its last replica. Each revival moves the log's index on to a far range
 * of its own, so no entry that was lost shares an index with a later one, and any index says which era it is from.
 */
public record Era(int number) {
    private static final int INDEX_BITS = 48;

    public static Era of(long index) {
        return new Era((int) (Math.max(0, index) >> INDEX_BITS));
    }

    public long firstIndex() {
        return (long) number << INDEX_BITS;
    }

    public Era next() {
        return new Era(number + 1);
    }
}
