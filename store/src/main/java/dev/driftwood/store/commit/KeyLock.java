package dev.driftwood.store.commit;

import java.time.Duration;

/**
 * An advisory lock on a key, which those who mean to write it hold in turn. It only saves work: no commit relies on one.
 *
 * @param holder is drawn at random, and is not 0
 * @param rank the lowest is served first. A caller that keeps its rank keeps its place, however often it asks, and at any leader
 * @param holdsOthers whether the holder has the turn of another key, so that others would wait for as long as it does
 * @param hasLost whether it has lost a turn or an attempt before, and so may need longer
 * @param isShared whether it is for a blind append, and so keeps out only those who read the key. It tells nothing of the key's state
 */
public record KeyLock(long holder, long rank, boolean holdsOthers, boolean hasLost, boolean isShared) {
    public static final Duration LONGEST_LEASE = Duration.ofSeconds(3);

    /** A holder whose node has died holds up the queue for this long. */
    public static final Duration USUAL_LEASE = Duration.ofSeconds(1);

    /** The low bits of a rank order the invocations of one millisecond. */
    private static final int TIE_BITS = 16;

    /** What a holder tells its key's leader. */
    public enum Activity {
        /** It keeps its turn until its lease ends. */
        ALIVE,
        /** It gets a new lease, up to a limit. */
        PROGRESSING,
        /** It gets a new lease, without limit. */
        COMMITTING
    }

    public KeyLock(long holder, long rank, boolean holdsOthers, boolean hasLost) {
        this(holder, rank, holdsOthers, hasLost, false);
    }

    public static long rankOf(long sentAtMillis, long random) {
        return sentAtMillis << TIE_BITS | random >>> (Long.SIZE - TIE_BITS);
    }

    /** How long the turn may last, unless it is asked for again. */
    public Duration lease() {
        return hasLost ? LONGEST_LEASE : USUAL_LEASE;
    }
}
