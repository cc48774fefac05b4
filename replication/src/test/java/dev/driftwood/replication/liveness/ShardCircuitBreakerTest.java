package dev.driftwood.replication.liveness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.replication.liveness.ShardCircuitBreaker.Status;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.replication.map.ShardId;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ShardCircuitBreakerTest {
    private static final KeyHash KEY = new KeyHash(1);

    private final Queue<Runnable> probes = new ArrayDeque<>();
    private long now;
    private boolean holdersLookDown;
    private boolean holdersAreStarved;
    private Duration silence = Duration.ofDays(1);
    private final ShardCircuitBreaker breaker = new ShardCircuitBreaker(new OneShard(), probes::add, () -> now);

    @Test
    void aHealthyShardIsNeverProbed() {
        assertThat(breaker.isOpen(KEY)).isFalse();
        breaker.tick();
        assertThat(probes).isEmpty();
    }

    @Test
    void anElectionIsNoOutage() {
        silence = Duration.ofSeconds(3);
        assertThat(breaker.probe(KEY)).isEqualTo(Status.UNKNOWN);
        probes.remove().run();

        assertThat(breaker.probe(KEY)).isEqualTo(Status.ANSWERING);
        assertThat(breaker.isOpen(KEY)).isFalse();
    }

    @Test
    void aShardThatStaysSilentPastThePromisedAnswerIsDownUntilAProbeIsAnswered() {
        silence = Duration.ofSeconds(8);
        var _ = breaker.probe(KEY);
        probes.remove().run();
        assertThat(breaker.probe(KEY)).isEqualTo(Status.DOWN);
        assertThat(breaker.anyOpen()).contains(KEY);

        breaker.tick();
        probes.remove().run();
        assertThat(breaker.isOpen(KEY)).isFalse();
    }

    @Test
    void anyNumberOfCallersShareOneProbe() {
        holdersLookDown = true;
        for (int caller = 0; caller < 100; caller++) {
            var _ = breaker.isOpen(KEY);
            var _ = breaker.probe(new KeyHash(caller));
            breaker.tick();
        }
        assertThat(probes).hasSize(1);
    }

    @Test
    void aCallThatHasWaitedOutAnOutageOpensItSoonerAndOneThatFailedAtOnceDoesNot() {
        Runnable slowCallFailed = breaker.watchCall(KEY);
        now += ShardCircuitBreaker.OUTAGE.toNanos();
        breaker.watchCall(KEY).run();
        now += Duration.ofSeconds(1).toNanos();
        assertThat(breaker.isOpen(KEY)).isFalse();

        slowCallFailed.run();

        assertThat(breaker.isOpen(KEY)).isTrue();
    }

    @Test
    void suspicionOfItsHoldersOpensItSoonerButNotWithoutAProbe() {
        holdersLookDown = true;
        assertThat(breaker.isOpen(KEY)).isFalse();

        now += Duration.ofSeconds(1).toNanos();
        assertThat(breaker.isOpen(KEY)).isTrue();
        assertThat(breaker.probe(KEY)).isEqualTo(Status.UNKNOWN);
    }

    @Test
    void aPauseOfThisNodeIsNoOutageOfTheShard() {
        var _ = breaker.probe(KEY);
        now += Duration.ofMinutes(1).toNanos();

        assertThat(breaker.probe(KEY)).isEqualTo(Status.UNKNOWN);
    }

    @Test
    void aStarvedShardTakesNoNewWorkButIsNeitherProbedNorTakenForDown() {
        var _ = breaker.probe(KEY);
        holdersAreStarved = true;
        probes.remove().run();
        breaker.tick();

        assertThat(breaker.isOpen(KEY)).isTrue();
        assertThat(breaker.mayAnswer(KEY)).isTrue();
        assertThat(breaker.probe(KEY)).isEqualTo(Status.STARVED);
        assertThat(probes).isEmpty();

        holdersAreStarved = false;
        assertThat(breaker.isOpen(KEY)).isFalse();
    }

    @Test
    void amongThousandsOfShardsATickLooksAtFewYetFindsOneInTroubleAndRemembersIt() {
        List<KeyHash> keys =
                LongStream.rangeClosed(1, 6400).mapToObj(KeyHash::new).toList();
        var looks = new AtomicInteger();
        var ofMany = new ShardCircuitBreaker(
                new OneShard() {
                    @Override
                    public ShardId shardFor(KeyHash key) {
                        return new ShardId((int) key.value());
                    }

                    @Override
                    public List<KeyHash> oneKeyOfEach() {
                        return keys;
                    }

                    @Override
                    public boolean isStarved(ShardId shard) {
                        looks.incrementAndGet();
                        return shard.value() == 5000;
                    }
                },
                probes::add,
                () -> now);

        for (int tick = 0; tick < 200; tick++) {
            looks.set(0);
            ofMany.tick();
            assertThat(ofMany.isAnyOpen() || tick < 100).isTrue();
            assertThat(looks).hasValueLessThan(2 * ShardCircuitBreaker.SHARDS_SURVEYED);
        }
    }

    private class OneShard implements ShardCircuitBreaker.Shards {
        @Override
        public ShardId shardFor(KeyHash key) {
            return new ShardId(1);
        }

        @Override
        public List<KeyHash> oneKeyOfEach() {
            return List.of(KEY);
        }

        @Override
        public boolean looksDown(ShardId shard) {
            return holdersLookDown;
        }

        @Override
        public boolean isStarved(ShardId shard) {
            return holdersAreStarved;
        }

        @Override
        public boolean answers(KeyHash key, Duration patience) {
            now = Math.clamp(silence.toNanos(), now, now + patience.toNanos());
            return now >= silence.toNanos();
        }
    }
}
