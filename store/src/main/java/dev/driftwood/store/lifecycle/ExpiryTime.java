package dev.driftwood.store.lifecycle;

import dev.driftwood.store.shard.VersionAges;
import dev.driftwood.store.wire.LifecycleRule;
import dev.driftwood.store.wire.Version;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;

/**
 * The present, as expiry judges it. Wall clocks say when S3 would act, but may all be wrong. So the time must also have been counted
 * on a shard's clock, which may be late and is never early.
 *
 * @param ages in the shard that has the versions
 * @param bucketsClock that of the shard which counts down to the bucket's dates, or less
 */
record ExpiryTime(Instant wall, VersionAges ages, long bucketsClock) {
    boolean hasReachedDateOf(LifecycleRule rule) {
        return BucketLifecycle.hasDatePassed(rule, wall) && bucketsClock >= rule.getDateOnShardsClock();
    }

    boolean isWrittenFor(int days, Version version) {
        return havePassed(days, version.getModifiedMillis(), ages.sinceWritten(version));
    }

    boolean isNoncurrentFor(int days, Version version) {
        return havePassed(days, version.getNoncurrentMillis(), ages.sinceNoncurrent(version));
    }

    /** As in S3, the days count from the next midnight in UTC. */
    private boolean havePassed(int days, long sinceMillis, Duration counted) {
        return counted.toDays() >= days
                && !wall.isBefore(Instant.ofEpochMilli(sinceMillis)
                        .truncatedTo(ChronoUnit.DAYS)
                        .plus(Duration.ofDays(days + 1L)));
    }
}
