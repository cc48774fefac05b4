package dev.driftwood.replication.liveness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.replication.liveness.ShardCircuitBreaker.Status;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.replication.map.ShardId;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class ShardCircuitBreakerTest {
    private static final KeyHash KEY = new KeyHash(1);

    private boolean areHoldersGone;
    private boolean areHoldersStarved;
    private Duration outage = Duration.ZERO;
    private final ShardCircuitBreaker breaker = new ShardCircuitBreaker(new OneShard());

    @Test
    void anElectionIsNoOutage() {
        outage = Duration.ofSeconds(3);

        assertThat(breaker.probe(KEY)).isEqualTo(Status.UNKNOWN);
        assertThat(breaker.isOpen(KEY)).isFalse();
    }

    @Test
    void aShardThatStaysWithoutALeaderIsDownUntilItHasOne() {
        outage = Duration.ofSeconds(5);
        breaker.tick();
        assertThat(breaker.probe(KEY)).isEqualTo(Status.DOWN);
        assertThat(breaker.anyOpen()).contains(KEY);
        assertThat(breaker.shardsDown()).isOne();

        outage = Duration.ZERO;
        assertThat(breaker.isOpen(KEY)).isFalse();
        assertThat(breaker.probe(KEY)).isEqualTo(Status.ANSWERING);
    }

    @Test
    void silentHoldersOpenItSoonerButNotWhileTheShardHasALeader() {
        areHoldersGone = true;
        assertThat(breaker.isOpen(KEY)).isFalse();

        outage = Duration.ofSeconds(1);
        assertThat(breaker.isOpen(KEY)).isTrue();
        assertThat(breaker.probe(KEY)).isEqualTo(Status.UNKNOWN);
    }

    @Test
    void aStarvedShardTakesNoNewWorkButIsNotTakenForDown() {
        areHoldersStarved = true;
        outage = Duration.ofMinutes(1);
        assertThat(breaker.isOpen(KEY)).isTrue();
        assertThat(breaker.mayAnswer(KEY)).isTrue();
        assertThat(breaker.probe(KEY)).isEqualTo(Status.STARVED);
    }

    private class OneShard implements ShardCircuitBreaker.Shards {
        @Override
        public ShardId shardFor(KeyHash key) {
            return new ShardId(1);
        }

        @Override
        public List<KeyHash> keysInDoubt() {
            return List.of(KEY);
        }

        @Override
        public boolean looksGone(ShardId shard) {
            return areHoldersGone;
        }

        @Override
        public boolean isStarved(ShardId shard) {
            return areHoldersStarved;
        }

        @Override
        public Duration outage(ShardId shard) {
            return outage;
        }

        @Override
        public boolean hasLeader(ShardId shard) {
            return outage.isZero();
        }
    }
}
