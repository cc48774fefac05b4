package dev.driftwood.replication;

import dev.driftwood.base.Deadline;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;

/**
 * The time from one revival of a group to the next. Era 0 is the time before the first. Each revival moves the log's index on
 * to a far range of its own, so no entry that was lost shares an index with a later one, and any index says which era it is from.
 *
 * <p>Why no era is used twice. A revival takes a later one than any that its survivor knows of, whatever the clock says. But
 * every disk that knew of an earlier revival may be gone, so counting is not enough. An era is therefore numbered by the tick of
 * the clock at which it began, and a revival waits for a new tick. To share an era, two revivals must know nothing of each
 * other, and one must have a wrong clock.
 *
 * <p>A log that outgrows its range runs on into the next era, which is like a revival that loses nothing.
 */
public record RecoveryEpoch(int number) {
    public static final int BITS = 29;

    private static final int INDEX_BITS = Long.SIZE - 1 - BITS;
    private static final long FIRST_REVIVED_INDEX = 1L << 48;
    private static final Instant FIRST_TICK = Instant.parse("2024-01-01T00:00:00Z");
    private static final Duration TICK = Duration.ofSeconds(2);

    /** A clock beyond this, which is in 2055, is not believed. So there is always room for hundreds of further revivals. */
    private static final int LAST_TICK = 500_000_000;

    /** Stands in for the ticks that have passed, if the clock cannot say. It leaves room for whatever an era may have numbered. */
    private static final int TICKS_WITHOUT_A_CLOCK = 100_000;

    /** No key gets this many versions in one tick, and all eras fit in the integers that JavaScript can hold. */
    private static final long VERSIONS_PER_TICK = 10_000_000L;

    /** A number for clients that rises with an index, and is small enough for them. */
    public static long versionAt(long index) {
        RecoveryEpoch era = of(index);
        return era.number * VERSIONS_PER_TICK + (index - era.firstIndex());
    }

    public static RecoveryEpoch of(long index) {
        return new RecoveryEpoch(
                index < FIRST_REVIVED_INDEX ? 0 : (int) ((index - FIRST_REVIVED_INDEX) >> INDEX_BITS) + 1);
    }

    /** Waits for the clock's next tick, and returns its era. That is 0 if the clock is plainly wrong. */
    public static RecoveryEpoch awaitNew(InstantSource clock, Deadline deadline) throws NotApplied {
        Instant now = clock.instant();
        long tick = Duration.between(FIRST_TICK, now).dividedBy(TICK) + 1;
        if (tick < TICKS_WITHOUT_A_CLOCK || tick > LAST_TICK) {
            return new RecoveryEpoch(0);
        }
        if (!deadline.pause(Duration.between(now, FIRST_TICK.plus(TICK.multipliedBy(tick))))) {
            throw new NotApplied("there was no time to begin a new era");
        }
        return new RecoveryEpoch((int) tick);
    }

    public long firstIndex() {
        return number == 0 ? 0 : FIRST_REVIVED_INDEX + ((number - 1L) << INDEX_BITS);
    }

    /** The era of a revival that knows of this one, and whose clock shows {@code present}. */
    public RecoveryEpoch next(RecoveryEpoch present) {
        return present.number > number ? present : next();
    }

    public RecoveryEpoch next() {
        return new RecoveryEpoch(number + TICKS_WITHOUT_A_CLOCK);
    }
}
