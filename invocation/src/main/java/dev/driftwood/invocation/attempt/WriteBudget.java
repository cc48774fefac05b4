package dev.driftwood.invocation.attempt;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongSupplier;

/**
 * Bounds the writes of the attempts that this node has let begin to write. Thread-safe.
 *
 * <p>Such attempts all advance together, one write at a time, so if there are too many, none ends. By Little's law they end in
 * time if all their writes together are no more than they have just been making in that time. While more attempts raise that
 * rate, the bound rises with it, so it settles at whatever the cluster can do.
 */
public final class WriteBudget {
    /** The rate varies, and other load may come, so this is well under half of an invocation's time. */
    static final Duration TIME_TO_WRITE = Duration.ofSeconds(8);

    /** A call with no more writes than this always fits. Ordinary admission bounds those. */
    static final int FEW = 4;

    /** Nor does one with up to so many wait for the longer ones, since it ends long before them and hardly delays them. */
    static final int SEVERAL = 16;

    /** What a call is taken to write if nobody knows. It is also the budget of a node that has been idle. */
    static final int GUESS = 200;

    /** No call needs more of the budget free than this. Otherwise a long one could never show that two can go side by side. */
    private static final double LARGEST_SHARE = 0.25;

    /** The mean life of a write in the rate. */
    private static final Duration RECENT = Duration.ofSeconds(1);

    /** An attempt that has not written for so long is computing, lost or stuck at a shard, and is in nobody's way. */
    private static final Duration IDLE = Duration.ofSeconds(2);

    /** The news of an ending can be lost. */
    private static final Duration FORGOTTEN = Duration.ofSeconds(30);

    private static final int GAPS_REMEMBERED = 32;

    private record Share(int planned, int made, long activeAt) {
        int writes() {
            return made <= Math.max(planned, FEW) ? planned : guessBeyond(made);
        }
    }

    private final LongSupplier nanoTime;
    private final SequencedMap<Long, Share> byActivity = new LinkedHashMap<>();
    private long nextId = ThreadLocalRandom.current().nextLong();
    private double recentWrites;
    private long usualGapNanos;
    private long advancedAt;

    public WriteBudget(LongSupplier nanoTime) {
        this.nanoTime = nanoTime;
        advancedAt = nanoTime.getAsLong();
    }

    /** For a call that is known to write so often, and has not ended. */
    static int guessBeyond(int writes) {
        return Math.max(GUESS, 2 * writes);
    }

    /** Returns the id of its share, if so many writes fit. */
    synchronized OptionalLong tryTake(int writes) {
        return fits(writes) ? OptionalLong.of(take(writes)) : OptionalLong.empty();
    }

    /** Returns the id of its share, whether or not that fits. */
    synchronized long take(int writes) {
        byActivity.put(nextId, new Share(writes, 0, advance()));
        return nextId++;
    }

    synchronized boolean fits(int writes) {
        if (writes <= FEW) {
            return true;
        }
        long now = advance();
        double budget = Math.max(GUESS, recentWrites * (double) TIME_TO_WRITE.dividedBy(RECENT));
        double left = budget - Math.min(writes, LARGEST_SHARE * budget);
        for (Share share : byActivity.sequencedValues().reversed()) {
            if (left < 0 || now - share.activeAt() >= IDLE.toNanos()) {
                break;
            }
            left -= writes <= SEVERAL ? Math.min(writes, share.writes()) : share.writes();
        }
        return left >= 0;
    }

    /** How long one attempt would take for so many, at the pace of the last few. */
    synchronized Duration timeFor(int writes) {
        return Duration.ofNanos(usualGapNanos * writes);
    }

    synchronized void noteWrite(long id) {
        long now = advance();
        recentWrites++;
        Share share = byActivity.get(id);
        if (share != null) {
            usualGapNanos += (Math.min(now - share.activeAt(), IDLE.toNanos()) - usualGapNanos) / GAPS_REMEMBERED;
            byActivity.putLast(id, new Share(share.planned(), share.made() + 1, now));
        }
    }

    synchronized void release(long id) {
        byActivity.remove(id);
    }

    private long advance() {
        long now = nanoTime.getAsLong();
        recentWrites *= Math.exp((double) (advancedAt - now) / (double) RECENT.toNanos());
        advancedAt = now;
        while (!byActivity.isEmpty() && now - byActivity.firstEntry().getValue().activeAt() >= FORGOTTEN.toNanos()) {
            byActivity.pollFirstEntry();
        }
        return now;
    }
}
