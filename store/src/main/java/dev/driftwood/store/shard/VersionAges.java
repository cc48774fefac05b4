package dev.driftwood.store.shard;

import dev.driftwood.store.wire.ShardStateOrBuilder;
import dev.driftwood.store.wire.Version;
import java.time.Duration;

/**
 * How old a shard's versions are at least, whatever any wall clock has said. The shard's clock never runs ahead of real time, but
 * for the one tick that was being timed when a version was stamped.
 */
public record VersionAges(ShardStateOrBuilder shard) {
    public static final Duration LONGEST_TICK = Duration.ofMinutes(1);

    /** Entries from before the shard was told to stamp must keep their effect, so they get none. */
    long stamp() {
        return shard.hasStampingSince() ? shard.getClock() : 0;
    }

    public Duration sinceWritten(Version version) {
        return since(version.getWrittenAt());
    }

    public Duration sinceNoncurrent(Version version) {
        return since(version.getNoncurrentAt());
    }

    private Duration since(long stamp) {
        return shard.hasStampingSince()
                ? Duration.ofMillis(shard.getClock() - Math.max(stamp, shard.getStampingSince()))
                        .minus(LONGEST_TICK)
                : Duration.ZERO;
    }
}
