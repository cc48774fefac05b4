package dev.driftwood.invocation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.base.Budget;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.base.VirtualClock;
import dev.driftwood.base.load.AdmissionController;
import dev.driftwood.continuation.Step;
import dev.driftwood.invocation.attempt.Attempt;
import dev.driftwood.invocation.function.Grants;
import dev.driftwood.invocation.home.HomeClient;
import dev.driftwood.invocation.home.InvocationDeadline;
import dev.driftwood.invocation.home.MemoryHome;
import dev.driftwood.invocation.home.PendingSubmission;
import dev.driftwood.invocation.home.SecondSends;
import dev.driftwood.invocation.host.AttemptExecutor;
import dev.driftwood.invocation.host.AttemptHeartbeats;
import dev.driftwood.invocation.host.EarlyAttemptClaimService;
import dev.driftwood.invocation.host.InvocationAdmission;
import dev.driftwood.invocation.host.RankClock;
import dev.driftwood.invocation.host.WaitingSends;
import dev.driftwood.invocation.host.WorkerPool;
import dev.driftwood.invocation.memory.GuestMemoryPool;
import dev.driftwood.invocation.memory.SpillFolder;
import dev.driftwood.invocation.placement.AttemptTrace;
import dev.driftwood.invocation.placement.FunctionProfiles;
import dev.driftwood.invocation.placement.HotObjects;
import dev.driftwood.invocation.reuse.PrefixSharing;
import dev.driftwood.invocation.tracing.Tracing;
import dev.driftwood.invocation.wire.Code;
import dev.driftwood.invocation.wire.RenditionOrder;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.net.transport.Transport;
import dev.driftwood.store.heat.ObjectHeat;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A function's calls fill the gateway's own node, and no attempt reports to it. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CrowdedGatewayTest {
    private static final Code CODE = Code.getDefaultInstance();

    private final WorkerPool pool = new WorkerPool(1);
    private final AttemptTrace.Stop here = new AttemptTrace.Stop("node", new FunctionProfiles());
    private final HomeClient homes = new MemoryHome().homes();
    private final CompletableFuture<Step> end = new CompletableFuture<>();

    @Test
    void anAsyncCallOfThatFunctionIsRefusedAndNotAccepted(@TempDir Path folder) throws Exception {
        var order = Optional.of(RenditionOrder.newBuilder().setCode(CODE).build());
        var request = new InvocationRequest("id", "", "{}", Grants.of(CODE), order, "", "");
        try (Transport transport = LoneTransport.open();
                var guestMemoryPool =
                        new GuestMemoryPool(new Budget("functions", 1 << 20), new SpillFolder(folder, 0), pool)) {
            crowd(guestMemoryPool);

            assertThat(gateway(transport, guestMemoryPool).invoke(request, Duration.ZERO))
                    .isInstanceOfSatisfying(
                            InvocationReply.Refused.class,
                            refused -> assertThat(refused.reason()).isEqualTo(InvocationReply.Reason.OVERLOADED));
            assertThat(homes.find("id")).isEmpty();
        } finally {
            end.complete(Step.Abandoned.CANCELLED);
        }
    }

    /** A run of the id has left no word, and may have killed its node. */
    @Test
    void soIsAResendOfAnIdThatHasRunEarlyUntilAtLastItIsAcceptedBeforeItRunsAgain(@TempDir Path folder)
            throws Exception {
        Request.Builder send = Request.newBuilder().setId("id").setGateway(LoneTransport.SELF.toString());
        assertThat(new PendingSubmission(homes, send.setSeed(1).build(), () -> Duration.ZERO).countEarlyRun())
                .isTrue();
        var memory = new Budget("functions", 1 << 20);
        try (Transport transport = LoneTransport.open();
                var guestMemoryPool = new GuestMemoryPool(memory, new SpillFolder(folder, 0), pool);
                Budget.Lease place = memory.tryTake(1).orElseThrow()) {
            crowd(guestMemoryPool);
            var clock = new VirtualClock(0);
            Submitter submitter = crowdedSubmitter(transport, guestMemoryPool, clock);
            LongFunction<SendAdmission.Permit> resend = seed -> new SendAdmission.Permit(
                    send.setSeed(seed).build(), clock.nanos(), false, true, Optional.empty(), place);

            assertThat(submitter.submit(resend.apply(2), Duration.ZERO)).isInstanceOf(Submitter.Result.Withdrawn.class);
            assertThat(homes.find("id")).isEmpty();

            clock.sleep(InvocationDeadline.PROMISED_ANSWER);
            var _ = submitter.submit(resend.apply(3), Duration.ZERO);

            assertThat(homes.find("id").map(entry -> entry.getRequest().getSeed()))
                    .contains(3L);
        } finally {
            end.complete(Step.Abandoned.CANCELLED);
        }
    }

    /** Two calls wait for memory, so the third will be held back. */
    private void crowd(GuestMemoryPool guestMemoryPool) throws InterruptedException {
        var waiting = new Semaphore(0);
        Runnable call = () -> {
            Attempt attempt = Attempt.beginEarly(Request.getDefaultInstance(), here);
            attempt.useMemoryLease(guestMemoryPool.newLease(0, () -> 0));
            pool.run(attempt, () -> {
                try (var _ = pool.begin()) {
                    waiting.release();
                    return end.join();
                }
            });
        };
        Thread.startVirtualThread(call);
        Thread.startVirtualThread(call);
        waiting.acquire(2);
        Thread.startVirtualThread(call);
    }

    /** Returns once its node is crowded. It admits every call. It cannot load code, so its attempts are lost. */
    @SuppressWarnings("NullAway")
    private Submitter crowdedSubmitter(Transport transport, GuestMemoryPool guestMemoryPool, MonotonicClock clock) {
        var meters = new SimpleMeterRegistry();
        var admission = new InvocationAdmission(
                new AdmissionController(1, () -> Duration.ZERO, System::nanoTime),
                _ -> Duration.ZERO,
                () -> true,
                new HotObjects(new ObjectHeat(System::nanoTime)),
                meters);
        var sends = new WaitingSends(homes, new Budget("endings", 1 << 20), clock, Runnable::run);
        var claims = new EarlyAttemptClaimService(transport, sends);
        var sharing = new PrefixSharing(false, 0, transport, null, meters);
        var attemptHeartbeats = new AttemptHeartbeats(transport, null, claims, null, pool);
        var host =
                new AttemptExecutor(here, null, null, guestMemoryPool, admission, sharing, attemptHeartbeats, _ -> {});
        while (!host.isCrowdedBy(CODE.getHash())) {
            Thread.onSpinWait();
        }
        return new Submitter(
                homes,
                LookUps.breakerOfOneHealthyShard(),
                host,
                sends,
                null,
                Tracing.OFF,
                new SpeculationBudget(),
                new HedgingAtOnce(),
                new SecondSends(homes, clock),
                clock);
    }

    @SuppressWarnings("NullAway")
    private Invocations gateway(Transport transport, GuestMemoryPool guestMemoryPool) {
        MonotonicClock clock = MonotonicClock.SYSTEM;
        Submitter submitter = crowdedSubmitter(transport, guestMemoryPool, clock);
        var memory = new Budget("waiters", 1 << 20);
        return new Invocations(
                new SendAdmission(
                        LoneTransport.SELF,
                        null,
                        submitter.breaker(),
                        (AttemptExecutor) submitter.host(),
                        memory,
                        Tracing.OFF,
                        () -> false,
                        new RankClock(clock, Instant.EPOCH),
                        clock),
                submitter,
                entry -> entry);
    }
}
