package dev.driftwood.replication.liveness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.base.VirtualClock;
import dev.driftwood.net.transport.SilentPeer;
import dev.driftwood.replication.liveness.ShardCircuitBreaker.Status;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.testing.ExpectedToFail;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class ShardCircuitBreakerTest {
    private static final KeyHash KEY = new KeyHash(1);
    private static final ShardId SHARD = new ShardId(1);

    private final VirtualClock clock = new VirtualClock(0);
    private final CommandTimes commands = new CommandTimes(clock::nanos);
    private boolean areHoldersGone;
    private boolean areHoldersStarved;
    private boolean needsSlowDisk;
    private Duration outage = Duration.ZERO;
    private final ShardCircuitBreaker breaker = new ShardCircuitBreaker(new OneShard());

    @Test
    void anElectionIsNoOutage() {
        outage = Duration.ofSeconds(3);

        assertThat(breaker.probe(KEY)).isEqualTo(Status.UNKNOWN);
        assertThat(breaker.isOpen(KEY)).isFalse();
    }

    @Test
    void aShardWhoseDisksTakeNoNewWritesStillServesReadersWhileItHasALeaderAndCpu() {
        needsSlowDisk = true;
        try (var command = commands.begin(SHARD)) {
            clock.sleep(ShardCircuitBreaker.OUTAGE);
            command.noteAnswer();
        }
        assertThat(breaker.isOpen(KEY)).isTrue();
        assertThat(breaker.refusesReaders(KEY)).isFalse();

        areHoldersStarved = true;
        assertThat(breaker.refusesReaders(KEY)).isTrue();

        areHoldersStarved = false;
        outage = ShardCircuitBreaker.OUTAGE;
        assertThat(breaker.refusesReaders(KEY)).isTrue();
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

    @Test
    void aCommandThatFailedAtOnceDoesNotOpenIt() {
        var _ = commandThatWaitsOutAnOutageBesideOneThatFailsAtOnce();

        assertThat(breaker.isOpen(KEY)).isFalse();
    }

    @Test
    @ExpectedToFail(
            issue = "A shard that has a leader and serves nothing is not taken for down",
            with = "after the command's timeout")
    void aCommandThatHasWaitedOutAnOutageOpensIt() {
        try (var slow = commandThatWaitsOutAnOutageBesideOneThatFailsAtOnce()) {
            slow.noteTimeout();
        }

        assertThat(breaker.isOpen(KEY))
                .as("whether it is open after the command's timeout")
                .isTrue();
    }

    @Test
    void aPauseOfThisNodeIsNoOutageOfTheShard() {
        var holder = new SilentPeer(clock);
        var _ = commands.begin(SHARD);
        clock.sleep(Duration.ofMinutes(1));
        holder.runFor(Duration.ofMillis(100));
        outage = holder.state().silence();
        assertThat(breaker.probe(KEY)).isEqualTo(Status.UNKNOWN);
        assertThat(breaker.isOpen(KEY)).isFalse();

        holder.runFor(ShardCircuitBreaker.OUTAGE);
        outage = holder.state().silence();
        assertThat(breaker.probe(KEY)).isEqualTo(Status.DOWN);
    }

    private CommandTimes.Sent commandThatWaitsOutAnOutageBesideOneThatFailsAtOnce() {
        CommandTimes.Sent slow = commands.begin(SHARD);
        clock.sleep(ShardCircuitBreaker.OUTAGE);
        commands.begin(SHARD).close();
        clock.sleep(Duration.ofSeconds(1));
        return slow;
    }

    private class OneShard implements ShardCircuitBreaker.Shards {
        @Override
        public ShardId shardFor(KeyHash key) {
            return SHARD;
        }

        @Override
        public Duration commandTime(ShardId shard) {
            return commands.of(shard, () -> false);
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
        public boolean needsSlowDisk(ShardId shard) {
            return needsSlowDisk;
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
