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
    public static final Duration WHEN_SLOW = Duration.ofSeconds(5);

    private AdaptiveElectionTimeout() {}

    public static void set(RaftServer.Division division, boolean isSlow) {
        RatisInternals.write(LONGEST, division.properties(), isSlow ? time(WHEN_SLOW) : USUAL);
    }

    static TimeDuration time(Duration duration) {
        return TimeDuration.valueOf(duration.toMillis(), TimeUnit.MILLISECONDS);
    }
}
