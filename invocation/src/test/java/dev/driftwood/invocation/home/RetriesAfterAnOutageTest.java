package dev.driftwood.invocation.home;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Deadline;
import dev.driftwood.invocation.LookUps;
import dev.driftwood.invocation.MemoryCluster;
import dev.driftwood.invocation.wire.Blocked;
import dev.driftwood.invocation.wire.Command;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.Fault;
import dev.driftwood.invocation.wire.FirstStep;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.invocation.wire.Stamp;
import dev.driftwood.replication.MachineId;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.liveness.ShardCircuitBreaker;
import dev.driftwood.replication.map.GroupRecipient;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.replication.map.ShardId;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Invocations that stopped at a shard which now answers again.  */
class RetriesAfterAnOutageTest extends ReviewedHome {
    private final ShardCircuitBreaker breaker = new ShardCircuitBreaker(new Shards());
    private InvocationRecovery recovery = recoveryOn(LookUps.breakerOfOneHealthyShard(), Instant.EPOCH);
    private boolean isOtherShardDown;
    private boolean isFull;
    private int refusedEndings;

    private InvocationRecovery recoveryOn(ShardCircuitBreaker breaker, Instant bootedAt) {
        return recoveryOn(breaker, new MemoryCluster().commits(), bootedAt, Instant.EPOCH);
    }

    @Test
    void theyStartAsAdmissionAllowsAndTheOldestGoesFirst() throws Exception {
        for (int i = 0; i < 3; i++) {
            block("id" + i);
        }
        hasRoom = false;
        reviewFor(InvocationRecovery.QUIET.plusSeconds(1));
        assertThat(started).isEmpty();

        hasRoom = true;
        reviewFor(REVIEW_INTERVAL);
        assertThat(started).containsExactly("id0", "id1", "id2");
    }

    @Test
    void anAttemptThatStoppedAtASilentShardIsNotCountedAsLost() throws Exception {
        block("id");

        reviewFor(InvocationRecovery.QUIET.plus(REVIEW_INTERVAL));

        assertThat(homes.find("id").orElseThrow().getExcused()).isOne();
    }

    @Test
    void noneStartsWhileItsShardIsDownAndItsFailureNamesTheObject() throws Exception {
        recovery = recoveryOn(breaker, Instant.EPOCH);
        isOtherShardDown = true;
        block("id");

        reviewFor(InvocationDeadline.GIVE_UP_AFTER.plusSeconds(1));

        assertThat(started).isEmpty();
        Fault fault = homes.find("id").orElseThrow().getEnding().getFault();
        assertThat(fault.getCode()).isEqualTo("timed_out");
        assertThat(fault.getMessage()).contains("test/read");
    }

    @Test
    void aHomeWhoseDisksAreFullIsAskedToFailOneOnlyOnceASecond() throws Exception {
        homes.age(HOME, Map.of(accept("id").sequence(), InvocationDeadline.GIVE_UP_AFTER.toMillis()), false);
        isFull = true;

        reviewFor(Duration.ofSeconds(10));

        assertThat(refusedEndings).isBetween(5, 10);
    }

    @Test
    void aReplicaThatIsElectedAsItsNodeRestartsDoesNotGiveUpForTheTimeBeforeThat() throws Exception {
        homes.age(HOME, Map.of(accept("id").sequence(), InvocationDeadline.GIVE_UP_AFTER.toMillis()), false);

        recovery.reviewWhileStarting(this);

        Entry entry = homes.find("id").orElseThrow();
        assertThat(entry.hasEnding()).isFalse();
        assertThat(entry.getAgeMillis()).isZero();
    }

    @Override
    public ByteString propose(GroupRecipient to, MachineId machine, ByteString command, Deadline deadline)
            throws NotApplied {
        if (isFull) {
            refusedEndings += LedgerTable.parse(Command.parser(), command).hasEnd() ? 1 : 0;
            throw new NotApplied.NoRoom("the disks are full");
        }
        return super.propose(to, machine, command, deadline);
    }

    @Test
    void oneWhoseAttemptsAllVanishIsToldThatItMayNeedMoreMemory() throws Exception {
        var _ = accept("id");

        reviewFor(InvocationDeadline.GIVE_UP_AFTER.plusSeconds(1));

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

    private InvocationNumber accept(String id) throws HomeUnreachable {
        Request request = Request.newBuilder().setId(id).build();
        return InvocationNumber.of(homes.accept(request, FirstStep.getDefaultInstance(), Stamp.getDefaultInstance())
                .getEntry());
    }

    private void block(String id) throws HomeUnreachable {
        homes.block(accept(id), Blocked.newBuilder().setName("test/read").build());
    }

    private void reviewFor(Duration time) throws NotApplied {
        for (long end = now + time.toNanos(); now < end; now += REVIEW_INTERVAL.toNanos()) {
            breaker.tick();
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
        public List<KeyHash> keysInDoubt() {
            return List.of(new KeyHash(0), new KeyHash(1));
        }

        @Override
        public boolean looksGone(ShardId shard) {
            return isOtherShardDown && !shard.equals(HOME);
        }

        @Override
        public Duration outage(ShardId shard) {
            return looksGone(shard) ? Duration.ofNanos(now) : Duration.ZERO;
        }

        @Override
        public boolean hasLeader(ShardId shard) {
            return !looksGone(shard);
        }
    }
}
