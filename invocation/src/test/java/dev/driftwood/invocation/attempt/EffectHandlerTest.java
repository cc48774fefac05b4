package dev.driftwood.invocation.attempt;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.base.Budget;
import dev.driftwood.continuation.Continuation;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.Step;
import dev.driftwood.invocation.LookUps;
import dev.driftwood.invocation.MemoryCluster;
import dev.driftwood.invocation.commit.CommitCoordinator;
import dev.driftwood.invocation.commit.WaitingGateways;
import dev.driftwood.invocation.placement.Placement;
import dev.driftwood.invocation.wire.FirstStep;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.liveness.ShardCircuitBreaker;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.ObjectCalls;
import dev.driftwood.store.commit.OtherShardSilent;
import dev.driftwood.store.object.StoreException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class EffectHandlerTest {
    private static final KeyHash SILENT = new KeyHash(7);

    @Test
    @SuppressWarnings("NullAway") // The run ends at its first effect.
    void aSendWhoseListingNeedsAnotherShardThatIsSilentIsRefused() {
        var cluster = new MemoryCluster();
        ShardCircuitBreaker breaker = LookUps.breakerOfOneHealthyShard();
        ObjectCalls objects = fake(ObjectCalls.class, (_, _, _) -> {
            throw new StoreException.Unavailable(
                    "silent", new OtherShardSilent(SILENT, "an index", new NotApplied("silent")));
        });
        List<FirstStep> claims = new ArrayList<>();
        WaitingGateways gateway = (_, step) -> {
            claims.add(step);
            return Optional.empty();
        };
        var store = new StoreEffects(objects, breaker, new Budget("reads", 1 << 20));
        var committer = new AttemptCommitter(
                new CommitCoordinator(cluster.homes, gateway, objects, breaker, cluster.clock, () -> 1, Runnable::run),
                store);
        var handler = new EffectHandler(
                fake(Placement.class, (_, _, _) -> null), null, null, store, committer, null, null, Feature.NONE);
        var listing = new Step.Yielded(
                new Effect.List("box/", "", 1),
                fake(Continuation.class, (_, method, _) -> method.getReturnType() == long.class ? (Object) 0L : null));

        assertThat(handler.run(AttemptsAtKeys.fresh(), listing, () -> listing)).isEmpty();

        assertThat(claims).extracting(step -> step.getBlocked().getKeyHash()).containsExactly(SILENT.value());
    }

    private static <T> T fake(Class<T> type, InvocationHandler calls) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, calls));
    }
}
