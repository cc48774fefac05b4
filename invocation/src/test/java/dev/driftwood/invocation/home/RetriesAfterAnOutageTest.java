package dev.driftwood.invocation.home;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.invocation.LookUps;
import dev.driftwood.invocation.wire.Blocked;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.FirstStep;
import dev.driftwood.invocation.wire.Intent;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.invocation.wire.Stamp;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.liveness.ShardCircuitBreaker;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.replication.map.ShardId;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.junit.jupiter.api.Test;

/** Invocations that stopped at a shard which now answers again. Each takes half a second, and the node has two cores. */
class RetriesAfterAnOutageTest extends ReviewedHome {
    private final Queue<Runnable> probes = new ArrayDeque<>();
    private final ShardCircuitBreaker breaker = new ShardCircuitBreaker(new Shards(), probes::add, () -> now);
    private InvocationRecovery recovery = recoveryOn(LookUps.breakerOfOneHealthyShard(), Instant.EPOCH);
    private boolean isOtherShardDown;

    private InvocationRecovery recoveryOn(ShardCircuitBreaker breaker, Instant bootedAt) {
        return recoveryOn(breaker, LookUps.thatFirst(_ -> {}), bootedAt, Instant.EPOCH);
    }

    @Test
    void theyTakeHalfOfTheCoresAndTheOldestGoesFirst() throws Exception {
        for (int i = 0; i < 10; i++) {
            block("id" + i, Duration.ZERO, false);
        }

        reviewFor(InvocationRecovery.QUIET.plusSeconds(1));

        assertThat(started).containsExactly("id0", "id1", "id2");
    }

    @Test
    void thoseThatHaveWrittenAndAreShortOfTimeDoNotWaitForThat() throws Exception {
        for (int i = 0; i < 10; i++) {
            block("id" + i, Duration.ofSeconds(18), true);
        }

        reviewFor(InvocationRecovery.QUIET.plus(REVIEW_INTERVAL));

        assertThat(started).hasSize(10);
    }

    @Test
    void oneThatHasNotWrittenAndIsShortOfTimeFailsUntouched() throws Exception {
        block("late", Duration.ofSeconds(16), false);

        reviewFor(Duration.ofSeconds(7));

        assertThat(started).isEmpty();
        assertThat(homes.find("late").orElseThrow().getEnding().getFault().getCode())
                .isEqualTo("timed_out");
    }

    @Test
    void soDoesOneWhoseOnlyWriteFailedItsCondition() throws Exception {
        InvocationNumber number = block("late", Duration.ofSeconds(16), true);
        homes.block(number, Blocked.newBuilder().setFailedConditions(1).build());
        // A rival that had not come so far.
        homes.block(number, Blocked.getDefaultInstance());

        reviewFor(Duration.ofSeconds(5));

        assertThat(started).isEmpty();
    }

    @Test
    void anAttemptThatStoppedAtASilentShardIsNotCountedAsLost() throws Exception {
        block("id", Duration.ZERO, false);

        reviewFor(InvocationRecovery.QUIET.plus(REVIEW_INTERVAL));

        assertThat(homes.find("id").orElseThrow().getExcused()).isOne();
    }

    @Test
    void oneThatWasToWriteToTheShardKeepsItsNewTimeWhileThatIsProbedAgain() throws Exception {
        recovery = recoveryOn(breaker, Instant.EPOCH);
        homes.block(accept("id"), Blocked.newBuilder().setIsWrite(true).build());
        isOtherShardDown = true;
        reviewFor(Duration.ofSeconds(20));

        isOtherShardDown = false;
        hasRoom = false;
        reviewFor(Duration.ofSeconds(8));
        hasRoom = true;
        reviewFor(Duration.ofSeconds(1));

        assertThat(started).containsExactly("id");
    }

    @Test
    void oneWhoseAttemptsAllVanishIsToldThatItMayNeedMoreMemory() throws Exception {
        var _ = accept("id");

        reviewFor(RecoveryPolicy.TIME_LIMIT.plusSeconds(1));

        assertThat(homes.find("id").orElseThrow().getEnding().getFault().getMessage())
                .contains("needed more memory");
    }

    @Test
    void aRebootExcusesOneAttemptHoweverOftenTheProcessIsKilledAfterIt() throws Exception {
        var _ = accept("id");
        for (int life = 0; life < 10; life++) {
            recovery = recoveryOn(LookUps.breakerOfOneHealthyShard(), Instant.ofEpochSecond(1));
            int before = started.size();
            for (int i = 0; i < 100 && started.size() == before; i++) {
                reviewFor(REVIEW_INTERVAL);
            }
        }

        assertThat(homes.find("id").orElseThrow().hasEnding()).isTrue();
        assertThat(started).hasSizeLessThanOrEqualTo(RecoveryPolicy.MAX_ATTEMPTS);
    }

    @Test
    void aFunctionThatRebootsItsMachineIsNotRetriedForEver() throws Exception {
        var _ = accept("id");
        for (int life = 1; life <= 50; life++) {
            recovery = recoveryOn(LookUps.breakerOfOneHealthyShard(), Instant.ofEpochSecond(life));
            recovery.reviewWhileStarting(this);
            int before = started.size();
            for (int i = 0; i < 100 && started.size() == before; i++) {
                reviewFor(REVIEW_INTERVAL);
            }
        }

        assertThat(homes.find("id").orElseThrow().getEnding().getFault().getCode())
                .isEqualTo("too_many_attempts");
        assertThat(started).hasSize(RecoveryPolicy.MAX_REBOOTS + RecoveryPolicy.MAX_ATTEMPTS - 1);
    }

    @Test
    void successorsStartAFewAtATime() throws Exception {
        var entries = new LedgerTable.Editor(table);
        for (int i = 0; i < 100; i++) {
            var successor = Entry.newBuilder().setAttempts(1);
            successor
                    .getRequestBuilder()
                    .setId("id" + i)
                    .getOriginBuilder()
                    .getInheritanceBuilder()
                    .setPredecessors(1);
            Entry added = entries.add(successor);
            entries.suspend(added, TriggerDeliveries.waitAfter(added));
        }

        reviewFor(Duration.ofSeconds(2));

        assertThat(started).hasSize(InvocationRecovery.MAX_RUNNING_SUCCESSORS);
    }

    private InvocationNumber accept(String id) throws HomeUnreachable {
        Request request = Request.newBuilder().setId(id).build();
        return InvocationNumber.of(homes.accept(request, FirstStep.getDefaultInstance(), Stamp.getDefaultInstance())
                .getEntry());
    }

    private InvocationNumber block(String id, Duration age, boolean hasWritten) throws HomeUnreachable {
        FirstStep.Builder first = FirstStep.newBuilder();
        if (hasWritten) {
            first.setIntent(Intent.newBuilder().setKey("test/written"));
        }
        Request request = Request.newBuilder().setId(id).build();
        var number = InvocationNumber.of(
                homes.accept(request, first.build(), Stamp.getDefaultInstance()).getEntry());
        homes.block(number, Blocked.newBuilder().setName("test/read").build());
        homes.age(HOME, Map.of(number.sequence(), age.toMillis()));
        return number;
    }

    private void reviewFor(Duration time) throws NotApplied {
        for (long end = now + time.toNanos(); now < end; now += REVIEW_INTERVAL.toNanos()) {
            breaker.tick();
            while (!probes.isEmpty()) {
                probes.remove().run();
            }
            recovery.review(this);
        }
    }

    /** The hash 0 is in another shard than the home. */
    private final class Shards implements ShardCircuitBreaker.Shards {
        @Override
        public ShardId shardFor(KeyHash key) {
            return key.value() == 0 ? new ShardId(2) : HOME;
        }

        @Override
        public List<KeyHash> oneKeyOfEach() {
            return List.of(new KeyHash(0), new KeyHash(1));
        }

        @Override
        public boolean looksDown(ShardId shard) {
            return isOtherShardDown && !shard.equals(HOME);
        }

        @Override
        public boolean answers(KeyHash key, Duration patience) {
            return !looksDown(shardFor(key));
        }
    }
}
