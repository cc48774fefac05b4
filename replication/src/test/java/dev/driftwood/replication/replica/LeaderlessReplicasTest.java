package dev.driftwood.replication.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.base.VirtualClock;
import dev.driftwood.net.transport.wire.ReplicaReport;
import dev.driftwood.replication.liveness.ShardCircuitBreaker;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.replication.replica.LeaderlessReplicas.Leaderless;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class LeaderlessReplicasTest {
    private static final ShardId SHARD = new ShardId(1);

    private final VirtualClock clock = new VirtualClock(0);
    private List<Leaderless> found = List.of(new Leaderless(SHARD, true));
    private ReplicaReport told = ReplicaReport.getDefaultInstance();
    private final LeaderlessReplicas replicas = new LeaderlessReplicas(() -> found, report -> told = report, clock);

    @Test
    void aPauseOfThisNodeIsNoOutageOfTheShard() {
        replicas.run();
        clock.sleep(Duration.ofMinutes(1));
        replicas.run();

        assertThat(outage()).isLessThan(Duration.ofSeconds(1));
    }

    @Test
    void aShardThatStaysWithoutALeaderIsOutUntilAnElectionMayEndThat() {
        found = List.of(new Leaderless(SHARD, false));
        replicas.run();
        for (long round = 0; round < ShardCircuitBreaker.OUTAGE.dividedBy(LeaderlessReplicas.INTERVAL); round++) {
            clock.sleep(LeaderlessReplicas.INTERVAL);
            replicas.run();
        }
        assertThat(outage()).isEqualTo(ShardCircuitBreaker.OUTAGE);

        found = List.of(new Leaderless(SHARD, true));
        replicas.run();
        assertThat(outage()).isZero();
    }

    private Duration outage() {
        return Duration.ofMillis(told.getLeaderlessMillisOrThrow(SHARD.value()));
    }
}
