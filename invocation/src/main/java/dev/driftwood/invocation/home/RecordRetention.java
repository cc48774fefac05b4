package dev.driftwood.invocation.home;

import java.time.Duration;

/**
 * How long a home keeps the record of an ended invocation, at least. A log has no clock, so a home counts periods, which
 * its leader ends.
 */
public record RecordRetention(Duration length) {
    /** No home forgets a send that is younger than this, whatever its node is set to. */
    static final Duration SHORTEST = Duration.ofSeconds(10);

    /** A record is kept for at least so many periods after the last in which it is owed. */
    static final int SPARE_PERIODS = 2;

    private static final int MOST_PERIODS = 144;
    private static final Duration SHORTEST_PERIOD = Duration.ofSeconds(1);
    private static final Duration LONGEST_PERIOD = Duration.ofMinutes(10);

    /** For the receipts of a trigger's writes, since it has to act once however briefly records are kept. */
    public static final Duration LEAST_FOR_DELIVERIES = Duration.ofHours(24);

    public static final RecordRetention DEFAULT = new RecordRetention(Duration.ofHours(24));

    public RecordRetention {
        if (length.compareTo(SHORTEST) < 0) {
            throw new IllegalArgumentException("records must be kept for at least " + SHORTEST.toSeconds() + "s");
        }
    }

    /** By then a record is gone, unless its home has been down. */
    public Duration longest() {
        return period().multipliedBy(periodsKept() + SPARE_PERIODS);
    }

    Duration period() {
        return Duration.ofMillis(
                Math.clamp(length.toMillis() / MOST_PERIODS, SHORTEST_PERIOD.toMillis(), LONGEST_PERIOD.toMillis()));
    }

    /**
     * From the period in which an invocation ends to the one in which its record is dropped. A resend that comes at the last
     * moment is proposed until it is {@link #SHORTEST} old, and must find the record for all that time.
     */
    public long periodsKept() {
        long periodMillis = period().toMillis();
        return Math.ceilDiv(length.toMillis(), periodMillis) + Math.ceilDiv(SHORTEST.toMillis(), periodMillis) + 1;
    }
}
