package dev.driftwood.invocation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.base.Budget;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.base.VirtualClock;
import dev.driftwood.invocation.home.HomeClient;
import dev.driftwood.invocation.home.HomeUnreachable;
import dev.driftwood.invocation.home.MemoryHome;
import dev.driftwood.invocation.home.SecondSends;
import dev.driftwood.invocation.host.AttemptWatch;
import dev.driftwood.invocation.host.GatewayNode;
import dev.driftwood.invocation.host.WaitingSends;
import dev.driftwood.invocation.statistics.InvocationStatistics;
import dev.driftwood.invocation.tracing.Tracing;
import dev.driftwood.invocation.wire.Claim;
import dev.driftwood.invocation.wire.Command;
import dev.driftwood.invocation.wire.Ending;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.FirstStep;
import dev.driftwood.invocation.wire.PackedEarlyStart;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.invocation.wire.Verdict;
import dev.driftwood.net.identity.NodeId;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The real {@link Submitter}, on a node whose first attempts end at once or never, and whose hedges end at once. */
class HedgedSendTest implements GatewayNode, AttemptWatch {
    private static final NodeId STUCK_AT = new NodeId("slow", 1);

    private final VirtualClock time = new VirtualClock(0);
    private final MonotonicClock clock = new MonotonicClock() {
        @Override
        public long nanos() {
            return time.nanos();
        }

        @Override
        public void sleep(Duration wait) {
            time.sleep(wait);
        }

        @Override
        public void sleepUntilDone(CompletableFuture<?> future, Duration wait) {
            time.sleep(future.isDone() ? Duration.ZERO : wait);
        }
    };
    private final HomeClient homes = new MemoryHome().homes();
    private final Budget memory = new Budget("sends", 1 << 20);
    private final WaitingSends sends = new WaitingSends(homes, memory, clock, Runnable::run);
    private final List<String> events = new ArrayList<>();
    private boolean isStuck;

    @Test
    void aStuckCallIsHedgedAwayFromItsNodeWhileThereIsTimeAndItsLoserIsStopped() throws HomeUnreachable {
        isStuck = true;
        assertThat(submit().hasEnding()).isTrue();
        assertThat(events).containsExactly("hedged at 400 ms, avoiding slow", "stopped id");
    }

    @Test
    void aCallThatEndsInTimeCostsNoMessage() throws HomeUnreachable {
        assertThat(submit().hasEnding()).isTrue();
        assertThat(events).isEmpty();
    }

    private Entry submit() throws HomeUnreachable {
        var speculation = new SpeculationBudget();
        IntStream.range(0, 100).forEach(_ -> speculation.sawNew());
        var submitter = new Submitter(
                homes,
                LookUps.breakerOfOneHealthyShard(),
                this,
                sends,
                new InvocationStatistics(InstantSource.fixed(Instant.EPOCH), new SimpleMeterRegistry()),
                Tracing.OFF,
                speculation,
                this,
                new SecondSends(homes, clock),
                clock);
        Request request = Request.newBuilder().setId("id").setSeed(1).build();
        try (var permit = new SendAdmission.Permit(
                request,
                clock.nanos(),
                false,
                false,
                Optional.empty(),
                memory.tryTake(1).orElseThrow())) {
            return ((Submitter.Result.Recorded) submitter.submit(permit, Duration.ofSeconds(10))).entry();
        }
    }

    private void end(Request request) {
        var _ = sends.claim(Claim.newBuilder()
                .setId(request.getId())
                .setSeed(request.getSeed())
                .setFirst(FirstStep.newBuilder()
                        .setEnd(Command.End.newBuilder()
                                .setEnding(Ending.newBuilder().setCpuMicros(1))))
                .build());
    }

    @Override
    public void startEarly(Request request, Duration age, PackedEarlyStart terms) {
        if (!isStuck) {
            end(request);
        }
    }

    @Override
    public void whenBehind(WaitingSends.Waiter waiter, Duration usualCpu, Consumer<NodeId> hedge) {
        hedge.accept(STUCK_AT);
    }

    @Override
    public void startHedge(Request request, Duration age, PackedEarlyStart terms, NodeId avoided) {
        events.add("hedged at " + age.toMillis() + " ms, avoiding " + avoided.name());
        end(request);
    }

    @Override
    public void stopAll(Request request) {
        events.add("stopped " + request.getId());
    }

    @Override
    public void start(Verdict granted, Duration timeLeft) {
        throw new AssertionError("it was accepted without an attempt");
    }

    @Override
    public boolean admitRetry(Duration cpu) {
        return true;
    }

    @Override
    public Duration usualCpu(String code) {
        return Duration.ofMillis(100);
    }

    @Override
    public boolean isCrowdedBy(String code) {
        return false;
    }

    @Override
    public boolean hasRivals(String code) {
        return false;
    }

    @Override
    public boolean isInBurst(Request request) {
        return false;
    }

    @Override
    public void learnFrom(Entry ended) {}

    @Override
    public void forget(Request request) {}
}
