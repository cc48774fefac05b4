package dev.driftwood.invocation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.base.Budget;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.base.load.AdmissionController;
import dev.driftwood.invocation.function.Grants;
import dev.driftwood.invocation.host.AttemptExecutor;
import dev.driftwood.invocation.host.InvocationAdmission;
import dev.driftwood.invocation.host.RankClock;
import dev.driftwood.invocation.tracing.Tracing;
import dev.driftwood.invocation.wire.Code;
import dev.driftwood.invocation.wire.Origin;
import dev.driftwood.invocation.wire.RenditionOrder;
import dev.driftwood.replication.liveness.ShardCircuitBreaker;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.testing.ExpectedToFail;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** An event's invocation, at a node whose one shard needs a slow disk. */
class TriggersOnSlowDisksTest implements ShardCircuitBreaker.Shards {
    private Duration commandTime = Duration.ofSeconds(5);

    @SuppressWarnings("NullAway")
    private final SendAdmission admission = new SendAdmission(
            LoneTransport.SELF,
            null,
            new ShardCircuitBreaker(this),
            hostThatOnlyAdmits(),
            new Budget("waiters", 1 << 20),
            Tracing.OFF,
            () -> false,
            new RankClock(MonotonicClock.SYSTEM, Instant.EPOCH),
            MonotonicClock.SYSTEM);

    @Test
    void aTriggersWorkGoesOnWhileCommandsTakeFourSeconds() {
        commandTime = Duration.ofSeconds(4);

        assertThat(sendAnEvent()).isInstanceOf(SendAdmission.Admitted.class);
    }

    @Test
    @ExpectedToFail(issue = "Triggers wait while their shard's commands take 5 s", with = "the answer to its event")
    void andWhileTheyTakeFive() {
        assertThat(sendAnEvent()).as("the answer to its event").isInstanceOf(SendAdmission.Admitted.class);
    }

    @Test
    void itDoesGoOnOnceTheyAreQuick() {
        var _ = sendAnEvent();
        commandTime = Duration.ZERO;

        assertThat(sendAnEvent()).isInstanceOf(SendAdmission.Admitted.class);
    }

    /** It brings its code, so that no catalog is needed. */
    private SendAdmission.Answer sendAnEvent() {
        var order = Optional.of(
                RenditionOrder.newBuilder().setCode(Code.getDefaultInstance()).build());
        return admission.admit(
                new InvocationRequest("id", "", "{}", Grants.ALL, order, "", ""),
                Optional.of(Origin.getDefaultInstance()));
    }

    @SuppressWarnings("NullAway")
    private static AttemptExecutor hostThatOnlyAdmits() {
        var admission = new InvocationAdmission(
                new AdmissionController(1, () -> Duration.ZERO, () -> 0),
                _ -> Duration.ZERO,
                () -> true,
                null,
                new SimpleMeterRegistry());
        return new AttemptExecutor(null, null, null, null, admission, null, null, null);
    }

    @Override
    public ShardId shardFor(KeyHash key) {
        return new ShardId(1);
    }

    @Override
    public List<KeyHash> keysInDoubt() {
        return List.of(new KeyHash(0));
    }

    @Override
    public boolean looksGone(ShardId shard) {
        return false;
    }

    @Override
    public boolean needsSlowDisk(ShardId shard) {
        return true;
    }

    @Override
    public Duration commandTime(ShardId shard) {
        return commandTime;
    }

    @Override
    public Duration outage(ShardId shard) {
        return Duration.ZERO;
    }

    @Override
    public boolean hasLeader(ShardId shard) {
        return true;
    }
}
