package dev.driftwood.replication.ratis.patches;

import dev.driftwood.replication.ratis.RatisSettings;
import java.lang.reflect.Field;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.util.TimeDuration;

/**
 * Gives replicas more time while they are cold or swamped. A leader that hears from no majority for an election timeout steps down, and an
 * election among nodes that slow would time out too, for ever. Ratis 3.3.0 reads the setting only once.
 *
 * <p>Why this is safe: neither votes, commits nor reads rely on a timer.
 */
public final class AdaptiveElectionTimeout {
    private static final Field LONGEST =
            RatisInternals.field(RatisInternals.inner("DivisionPropertiesImpl"), "rpcTimeoutMax");
    private static final TimeDuration USUAL = time(RatisSettings.LONGEST_ELECTION_TIMEOUT);
    public static final TimeDuration WHEN_SLOW = time(Duration.ofSeconds(5));

    /** A vote takes three syncs, and one that is given up on is cast anew in another term. */
    public static final Duration FOR_A_SLOW_DISKS_VOTE = Duration.ofSeconds(10);

    /** A little less than a round, so that only a candidate's first does not wait for a slow voter that it seems not to need. */
    public static final Duration WITHOUT_A_SLOW_DISKS_VOTE = Duration.ofMillis(800);

    /** A slow disk's answer to its leader may take this long, and until then the leader sends it no heartbeat. */
    public static final Duration FOR_A_SLOW_DISKS_ANSWER = Duration.ofSeconds(4);

    private AdaptiveElectionTimeout() {}

    public static void set(RaftServer.Division division, boolean isSlow) {
        RatisInternals.write(LONGEST, division.properties(), isSlow ? WHEN_SLOW : USUAL);
    }

    public static TimeDuration time(Duration duration) {
        return TimeDuration.valueOf(duration.toMillis(), TimeUnit.MILLISECONDS);
    }
}
