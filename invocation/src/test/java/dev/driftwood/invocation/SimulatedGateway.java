package dev.driftwood.invocation;

import dev.driftwood.base.Budget;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.invocation.home.HomeClient;
import dev.driftwood.invocation.home.HomeUnreachable;
import dev.driftwood.invocation.home.SecondSends;
import dev.driftwood.invocation.host.GatewayNode;
import dev.driftwood.invocation.host.WaitingSends;
import dev.driftwood.invocation.statistics.InvocationStatistics;
import dev.driftwood.invocation.tracing.Tracing;
import dev.driftwood.invocation.wire.Blocked;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.replication.liveness.ShardCircuitBreaker;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** The real {@link Submitter}, for a node of the simulator. */
public final class SimulatedGateway {
    private final Budget memory = new Budget("sends", Integer.MAX_VALUE);
    private final Submitter submitter;

    public SimulatedGateway(
            HomeClient homes,
            ShardCircuitBreaker breaker,
            GatewayNode node,
            Executor background,
            MonotonicClock clock) {
        submitter = new Submitter(
                homes,
                breaker,
                node,
                new WaitingSends(homes, memory, clock, background),
                new InvocationStatistics(InstantSource.fixed(Instant.EPOCH), new CompositeMeterRegistry()),
                Tracing.OFF,
                new SpeculationBudget(),
                new HedgingAtOnce(),
                new SecondSends(homes, clock),
                clock);
    }

    public WaitingSends sends() {
        return submitter.sends();
    }

    /** Returns the record that its client is shown, or nothing if it is refused. */
    public Optional<Entry> submit(
            Request request, long arrivedAtNanos, Duration wait, boolean mayBeAResend, Consumer<Blocked> ifWithdrawn)
            throws HomeUnreachable {
        try (var permit = new SendAdmission.Permit(
                request,
                arrivedAtNanos,
                false,
                mayBeAResend,
                Optional.empty(),
                memory.tryTake(1).orElseThrow())) {
            Submitter.Result result = submitter.submit(permit, wait);
            if (result instanceof Submitter.Result.Withdrawn(var obstacle)) {
                ifWithdrawn.accept(obstacle);
            }
            return result instanceof Submitter.Result.Recorded(var entry) ? Optional.of(entry) : Optional.empty();
        }
    }
}
