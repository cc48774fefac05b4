package dev.driftwood.invocation.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.base.Budget;
import dev.driftwood.continuation.LoadedFunction;
import dev.driftwood.invocation.LoneTransport;
import dev.driftwood.invocation.LookUps;
import dev.driftwood.invocation.MemoryCluster;
import dev.driftwood.invocation.attempt.AttemptCommitter;
import dev.driftwood.invocation.attempt.EffectHandler;
import dev.driftwood.invocation.attempt.Feature;
import dev.driftwood.invocation.commit.CommitCoordinator;
import dev.driftwood.invocation.function.LoadedModule;
import dev.driftwood.invocation.function.ModuleLoader;
import dev.driftwood.invocation.home.HomeUnreachable;
import dev.driftwood.invocation.home.InvocationDeadline;
import dev.driftwood.invocation.home.InvocationNumber;
import dev.driftwood.invocation.home.PendingSubmission;
import dev.driftwood.invocation.memory.GuestMemoryPool;
import dev.driftwood.invocation.memory.SpillFolder;
import dev.driftwood.invocation.placement.AttemptTrace;
import dev.driftwood.invocation.placement.FunctionProfiles;
import dev.driftwood.invocation.reuse.PrefixSharing;
import dev.driftwood.invocation.wire.Allowance;
import dev.driftwood.invocation.wire.Code;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.invocation.wire.Verdict;
import dev.driftwood.net.transport.Transport;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class AttemptExecutorTest {
    private static final ModuleLoader BREAKS_AS_IT_RUNS = _ -> new LoadedModule(
            (LoadedFunction) Proxy.newProxyInstance(
                    LoadedFunction.class.getClassLoader(), new Class<?>[] {LoadedFunction.class}, (_, _, _) -> {
                        throw new IllegalStateException("hunter2");
                    }),
            Optional.empty());

    private static final ModuleLoader NEVER_LOADS = _ -> {
        throw new IllegalStateException("the code is damaged");
    };

    private final MemoryCluster cluster = new MemoryCluster();

    @Test
    void aBugOfThePlatformFailsTheCallAtOnceUnderItsOwnCode(@TempDir Path folder) throws Exception {
        Optional<Entry> announced = runToItsEnd(accept(), BREAKS_AS_IT_RUNS, folder);

        assertThat(announced).isPresent().isEqualTo(cluster.homes.find("id"));
        assertThat(announced.orElseThrow().getEnding().getFault()).satisfies(fault -> {
            assertThat(fault.getCode()).isEqualTo("internal_error");
            assertThat(fault.getOfFunction()).isFalse();
            assertThat(fault.getMessage()).contains("s7").doesNotContain("hunter2");
        });
    }

    @Test
    void codeThatOneNodeCannotLoadIsTriedOnceMore(@TempDir Path folder) throws Exception {
        Verdict first = accept();
        assertThat(runToItsEnd(first, NEVER_LOADS, folder)).isEmpty();

        Verdict second = cluster.homes.retry(InvocationNumber.of(first.getEntry()), 2, 0, Instant.EPOCH);

        assertThat(runToItsEnd(second, NEVER_LOADS, folder)
                        .map(entry -> entry.getEnding().getFault().getCode()))
                .contains("internal_error");
    }

    private Verdict accept() throws HomeUnreachable {
        var limits = Allowance.newBuilder()
                .setMemoryBytes(1 << 20)
                .setCpuMillis(1000)
                .setOutputBytes(1)
                .setWrittenBytes(1)
                .setEffects(1);
        Request request = Request.newBuilder()
                .setId("id")
                .setCode(Code.newBuilder().setLimits(limits))
                .build();
        return new PendingSubmission(cluster.homes, request, () -> Duration.ZERO)
                .acceptFirst()
                .orElseThrow();
    }

    /** Returns what its gateway is told. */
    @SuppressWarnings("NullAway") // The run breaks before its first effect.
    private Optional<Entry> runToItsEnd(Verdict granted, ModuleLoader modules, Path folder) throws Exception {
        var workers = new WorkerPool(1);
        var announced = new CompletableFuture<Entry>();
        try (Transport transport = LoneTransport.open();
                var memory =
                        new GuestMemoryPool(new Budget("functions", 1 << 20), new SpillFolder(folder, 0), workers)) {
            var coordinator = new CommitCoordinator(
                    cluster.homes,
                    null,
                    null,
                    LookUps.breakerOfOneHealthyShard(),
                    cluster.clock,
                    () -> 1,
                    Runnable::run);
            var committer = new AttemptCommitter(coordinator, null);
            var heartbeats = new AttemptHeartbeats(transport, null, null, null, workers);
            var executor = new AttemptExecutor(
                    new AttemptTrace.Stop("s7", new FunctionProfiles()),
                    new EffectHandler(null, null, (_, turn) -> turn.get(), null, committer, null, null, Feature.NONE),
                    modules,
                    memory,
                    null,
                    new PrefixSharing(false, 0, transport, null, new SimpleMeterRegistry()),
                    heartbeats,
                    announced::complete);

            executor.start(granted, InvocationDeadline.GIVE_UP_AFTER);
            while (heartbeats.attemptsHere() > 0) {
                Thread.onSpinWait();
            }
        }
        return Optional.ofNullable(announced.getNow(null));
    }
}
