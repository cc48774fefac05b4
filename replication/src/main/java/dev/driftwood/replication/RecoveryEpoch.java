package dev.driftwood.replication;

import java.time.Duration;
import java.time.Instant;

/**
 * The time from one revival of a group to the next. Epoch 0 is the time before the first. Each revival moves the log's index on
 * to a far range of its own, so no entry that was lost shares an index with a later one, and any index says which epoch it is from.
 *
 * <p>Why no epoch is used twice. A revival takes a later one than any storage node knows of, has them all save it first, and bans
 * the others. Only if all of those nodes are lost, and a banned disk is revived after all, can it know nothing of an earlier one.
 * So epochs are dealt out to lanes in turn, and two such revivals take different lanes. Only the clock can put those two in order. It
 * has no say in the order of revivals that know of each other.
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

    /** The clock moves on by one number in each tick, which is far faster than a key can use up that number's versions. */
    private static final Duration TICK = Duration.ofSeconds(2);

    private static final Instant FIRST_TICK = Instant.parse("2024-01-01T00:00:00Z");

    /** A clock beyond this, in 2055, is taken to be wrong. There is then room for 45 more revivals. */
    private static final int LAST_TICK = 500_000_000;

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

    /** The epoch that its revival began. */
    public RecoveryEpoch atRevival() {
        return ofRevival(revival());
    }

    public static RecoveryEpoch ofRevival(int revival) {
        return new RecoveryEpoch(revival * SPACING);
    }

    public long firstIndex() {
        return number == 0 ? 0 : FIRST_REVIVED_INDEX + ((number - 1L) << INDEX_BITS);
    }

    /** The first epoch of that lane whose versions are above all of this one's. */
    public RecoveryEpoch next(int lane) {
        int taken = Math.ceilDiv(number, SPACING);
        return unlessBeyondTheLast((taken + 1 + Math.floorMod(lane - taken, LANES)) * SPACING);
    }

    /** An epoch of that lane whose versions are above all of this one's, and which rises with the time too. */
    public RecoveryEpoch next(int lane, Instant now) {
        long tick = Duration.between(FIRST_TICK, now).dividedBy(TICK);
        if (tick < 0 || tick > LAST_TICK) {
            return next(lane);
        }
        int byClock = (int) tick / LANES * LANES + lane % LANES;
        // Whole steps keep the clock's order among revivals that follow the same one.
        int steps = Math.max(0, Math.ceilDiv(number + SPACING - byClock, SPACING));
        return unlessBeyondTheLast(byClock + steps * SPACING);
    }

    private static RecoveryEpoch unlessBeyondTheLast(int next) {
        if (next > LAST) {
            throw new IllegalStateException("this cluster has been revived too often. Copy its data into a new one");
        }
        return new RecoveryEpoch(next);
    }
}
