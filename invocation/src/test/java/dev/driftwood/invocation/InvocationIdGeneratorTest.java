package dev.driftwood.invocation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.invocation.home.InvocationIds;
import dev.driftwood.replication.liveness.ShardCircuitBreaker;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.replication.map.ShardId;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class InvocationIdGeneratorTest implements ShardCircuitBreaker.Shards {
    private static final int SHARDS = 8;

    private final InvocationIdGenerator ids = new InvocationIdGenerator(new ShardCircuitBreaker(this));
    private IntPredicate isSlow = _ -> false;
    private IntPredicate isDown = _ -> false;

    @Test
    void aHomeIsNeitherSlowNorDown() {
        isSlow = shard -> shard == 1;
        isDown = shard -> shard == 2;

        assertThat(homesOfManyIds()).doesNotContain(1, 2);
    }

    @Test
    void aSlowHomeIsBetterThanOneThatIsDown() {
        isSlow = _ -> true;
        isDown = shard -> shard == 2;

        assertThat(homesOfManyIds()).doesNotContain(2);
    }

    @Test
    void aCallKeepsItsHomeInItsOutputsShardThoughThatIsSlow() {
        int ofOutput = shardFor(KeyHash.of("photos/out")).value();
        isSlow = shard -> shard == ofOutput;

        assertThat(homeOf(ids.next("", Optional.of("photos/out")))).isEqualTo(ofOutput);
    }

    private List<Integer> homesOfManyIds() {
        return Stream.generate(() -> homeOf(ids.next("", Optional.empty())))
                .limit(200)
                .toList();
    }

    private int homeOf(String id) {
        return shardFor(InvocationIds.homeOf(id)).value();
    }

    @Override
    public ShardId shardFor(KeyHash key) {
        return new ShardId(1 + Math.floorMod(key.value(), SHARDS));
    }

    @Override
    public List<KeyHash> keysInDoubt() {
        return List.of();
    }

    @Override
    public Duration outage(ShardId shard) {
        return looksGone(shard) ? ShardCircuitBreaker.OUTAGE : Duration.ZERO;
    }

    @Override
    public boolean hasLeader(ShardId shard) {
        return !looksGone(shard);
    }

    @Override
    public boolean looksGone(ShardId shard) {
        return isDown.test(shard.value());
    }

    @Override
    public boolean needsSlowDisk(ShardId shard) {
        return isSlow.test(shard.value());
    }
}
