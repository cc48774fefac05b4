package dev.driftwood.store.copy;

import java.time.Duration;

/**
 * How much one file has lately been wanted on this node, in whole readings of it. That is also the traffic that a copy
 * saves for each byte that it takes up, whether readers want all of the file or ranges. Thread-safe.
 *
 * <p>A long memory keeps ordinary traffic from shuffling the copies. It would also keep a file that has just gone viral
 * out for minutes, behind the last one that did. So what is remembered has a ceiling, and a surge counts at once for
 * about what it would add up to if it lasted.
 */
final class Heat {
    private static final double HALF_LIFE_NANOS = Duration.ofMinutes(1).toNanos();
    private static final double MOST_REMEMBERED = 100;
    private static final double SURGE_HALF_LIFE_NANOS = Duration.ofSeconds(1).toNanos();
    private static final double SURGE_WEIGHT = HALF_LIFE_NANOS / SURGE_HALF_LIFE_NANOS;

    /** So many readings within a second or so may be chance. */
    private static final double LEAST_SURGE = 3;

    /** About twenty reads a second, which together want the whole file every few seconds. */
    private static final double VIRAL_READS = 32;

    private static final double VIRAL_READINGS = 0.25;
    private static final Duration LONGEST_VIRAL_PAUSE = Duration.ofMillis(500);

    private double remembered;
    private double recent;
    private double recentReads;
    private double recentMisses;
    private long readAt;
    private long lastEnd;

    Heat(long now) {
        readAt = now;
    }

    /** @return whether the read went back over ground that the last one had passed, as a second reader's does */
    synchronized boolean add(long offset, int length, long size, long now) {
        boolean wentBack = offset < lastEnd;
        double share = (double) length / (double) size;
        remembered = Math.min(MOST_REMEMBERED, faded(remembered, HALF_LIFE_NANOS, now) + share);
        recent = faded(recent, SURGE_HALF_LIFE_NANOS, now) + share;
        recentReads = faded(recentReads, SURGE_HALF_LIFE_NANOS, now) + 1;
        recentMisses = faded(recentMisses, SURGE_HALF_LIFE_NANOS, now);
        readAt = now;
        lastEnd = offset + length;
        return wentBack;
    }

    synchronized double readings(long now) {
        double surge = Math.max(0, faded(recent, SURGE_HALF_LIFE_NANOS, now) - LEAST_SURGE);
        return faded(remembered, HALF_LIFE_NANOS, now) + SURGE_WEIGHT * surge;
    }

    /**
     * Counts a reader that went to the file instead, and returns whether so many do that it is viral. It then counts as
     * hot as any file that is not: its holders are turning most of its readers away, and those are never counted.
     */
    synchronized boolean addMiss(long offset, int length, long size, long now) {
        add(offset, length, size, now);
        recentMisses++;
        boolean isViral = recentMisses >= VIRAL_READS && isViral(now);
        remembered = isViral ? MOST_REMEMBERED : remembered;
        return isViral;
    }

    synchronized boolean isViral(long now) {
        return now - readAt < LONGEST_VIRAL_PAUSE.toNanos() && recentReads >= VIRAL_READS && recent >= VIRAL_READINGS;
    }

    /** What another file must exceed to take its copy's place. Two viral files would otherwise take turns. */
    synchronized double hold(long now) {
        return Math.max(readings(now), isViral(now) ? MOST_REMEMBERED : 0);
    }

    synchronized Duration idle(long now) {
        return Duration.ofNanos(now - readAt);
    }

    private double faded(double readings, double halfLifeNanos, long now) {
        return readings * Math.pow(0.5, (double) Math.max(0, now - readAt) / halfLifeNanos);
    }
}
