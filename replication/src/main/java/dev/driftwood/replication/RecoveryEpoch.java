package dev.driftwood.replication;

/**
 * The time from one revival of a group to the next. Epoch 0 is the time before the first. Each revival moves the log's index on
 * to a far range of its own, so no entry that was lost shares an index with a later one, and any index says which epoch it is from.
 *
 * <p>Why no epoch is used twice. A revival takes a later one than any storage node knows of, has them all save it first, and bans
 * the others. Only if all of those nodes are lost, and a banned disk is revived after all, can it know nothing of an earlier one.
 * So epochs are dealt out to lanes in turn, and two such revivals take different lanes. No clock takes part.
 *
 * <p>A log that outgrows its range runs on into the next epoch, which is like a revival that loses nothing.
 */
public record RecoveryEpoch(int number) {
    public static final int BITS = 29;

    /** With these many, there is room for 600 revivals. */
    public static final int LANES = 8;

    private static final int INDEX_BITS = Long.SIZE - 1 - BITS;
    private static final long FIRST_REVIVED_INDEX = 1L << 48;
    private static final int LAST = 536_000_000;

    /** Between the numbers of two revivals, so that a key may get 10^12 versions in each. */
    private static final int SPACING = 100_000;

    /** All epochs then fit in the integers that JavaScript can hold. */
    private static final long VERSIONS_PER_NUMBER = 10_000_000L;

    /** A number for clients that rises with an index, and is small enough for them. */
    public static long versionAt(long index) {
        RecoveryEpoch epoch = of(index);
        return epoch.number * VERSIONS_PER_NUMBER + (index - epoch.firstIndex());
    }

    public static RecoveryEpoch of(long index) {
        return new RecoveryEpoch(
                index < FIRST_REVIVED_INDEX ? 0 : (int) ((index - FIRST_REVIVED_INDEX) >> INDEX_BITS) + 1);
    }

    /** Rises with each revival, but not when a log runs on into the next epoch. */
    public int revival() {
        return number / SPACING;
    }

    public long firstIndex() {
        return number == 0 ? 0 : FIRST_REVIVED_INDEX + ((number - 1L) << INDEX_BITS);
    }

    /** The first epoch of that lane whose versions are above all of this one's. */
    public RecoveryEpoch next(int lane) {
        int taken = Math.ceilDiv(number, SPACING);
        int next = (taken + 1 + Math.floorMod(lane - taken, LANES)) * SPACING;
        if (next > LAST) {
            throw new IllegalStateException("this cluster has been revived too often. Copy its data into a new one");
        }
        return new RecoveryEpoch(next);
    }
}
