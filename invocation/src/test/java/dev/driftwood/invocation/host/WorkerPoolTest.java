package dev.driftwood.invocation.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.base.Budget;
import dev.driftwood.base.VirtualClock;
import dev.driftwood.continuation.Outcome;
import dev.driftwood.continuation.ResourceUsage;
import dev.driftwood.continuation.Step;
import dev.driftwood.invocation.LoneTransport;
import dev.driftwood.invocation.attempt.Attempt;
import dev.driftwood.invocation.commit.WaitingGateways;
import dev.driftwood.invocation.home.AcceptanceTimes;
import dev.driftwood.invocation.memory.GuestMemoryLease;
import dev.driftwood.invocation.memory.GuestMemoryPool;
import dev.driftwood.invocation.memory.SpillFolder;
import dev.driftwood.invocation.placement.AttemptTrace;
import dev.driftwood.invocation.placement.FunctionProfiles;
import dev.driftwood.invocation.placement.LegForecast;
import dev.driftwood.invocation.wire.Code;
import dev.driftwood.invocation.wire.PackedTurns;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.invocation.wire.ShippedAttempt;
import dev.driftwood.invocation.wire.Verdict;
import dev.driftwood.net.transport.Transport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class WorkerPoolTest {
    private final WorkerPool pool = new WorkerPool(1);
    private final CompletableFuture<Step> end = new CompletableFuture<>();
    private final Semaphore started = new Semaphore(0);

    @AfterEach
    void endTheLongOnes() {
        end.complete(Step.Abandoned.CANCELLED);
    }

    @Test
    void aShortTurnDoesNotWaitForLongOnes() throws InterruptedException {
        startEndless(20, Duration.ofSeconds(5));
        started.acquire(3);

        assertThat(pool.run(attempt(Duration.ofMillis(1)), () -> Step.Abandoned.CANCELLED))
                .isNotNull();
        assertThat(pool.waitFor(true)).isZero();
        assertThat(pool.waitFor(false)).isGreaterThan(Duration.ofSeconds(5));
    }

    @Test
    void norForOnesThatWereWronglyExpectedToBeShort() throws InterruptedException {
        startEndless(5, Duration.ofMillis(1));
        started.acquire(5);

        assertThat(pool.run(attempt(Duration.ofMillis(1)), () -> Step.Abandoned.CANCELLED))
                .isNotNull();
    }

    @Test
    void turnsThatComputeFarLongerThanExpectedDoNotAllShareTheCoreAndHoldUpNoOtherFunction() {
        List<Thread> callers = IntStream.range(0, 20)
                .mapToObj(_ -> Thread.startVirtualThread(() -> pool.run(attempt(Duration.ofMillis(1)), () -> {
                    started.release();
                    while (!end.isDone()) {
                        Thread.onSpinWait();
                    }
                    return end.join();
                })))
                .toList();
        awaitQueued(callers);

        // It is due after all of those, so it starts only once each has started or has been held back.
        var _ = runAnotherFunction();
        assertThat(started.availablePermits()).isLessThan(callers.size());
        assertThat(pool.crowding().codes()).containsExactly("");

        end.complete(Step.Abandoned.CANCELLED);
        started.acquireUninterruptibly(callers.size());
    }

    @Test
    @SuppressWarnings("NullAway")
    void anEarlyAttemptThatIsHeldBackTellsItsGatewaySo(@TempDir Path folder) throws Exception {
        awaitQueued(IntStream.range(0, 20)
                .mapToObj(_ -> Thread.startVirtualThread(
                        () -> pool.run(attempt(Duration.ofMillis(1)), () -> computeUntil(new Semaphore(0)))))
                .toList());
        var _ = runAnotherFunction();
        var heldBack = new CompletableFuture<Request>();
        WaitingGateways gateway = (request, first) -> {
            if (first.getBlocked().getWasHeldBack()) {
                heldBack.complete(request);
            }
            return Optional.empty();
        };
        var clock = new VirtualClock(0);
        Attempt early = Attempt.beginEarly(
                Request.getDefaultInstance(), new AttemptTrace.Stop("node", new FunctionProfiles(), _ -> {}, clock));

        try (Transport transport = LoneTransport.open();
                var guestMemoryPool =
                        new GuestMemoryPool(new Budget("functions", 1 << 20), new SpillFolder(folder, 0), pool);
                GuestMemoryLease lease = guestMemoryPool.newLease(0, early::heapBytes)) {
            var attemptHeartbeats = new AttemptHeartbeats(transport, null, gateway, null, pool);
            attemptHeartbeats.add(new LocalAttempt(early, lease));
            clock.sleep(AcceptanceTimes.ASK_AT);
            attemptHeartbeats.send(0);

            assertThat(heldBack).succeedsWithin(Duration.ofSeconds(30)).isEqualTo(early.request());
        }
    }

    @Test
    void thoseThatAreHeldBackAreCarriedAsFarAsTheCallsBeforeThemHaveShownThatTheyWillSoonStart() {
        var mayFinish = new Semaphore(0);
        var finished = new Semaphore(0);
        Set<Attempt> unstarted = ConcurrentHashMap.newKeySet();
        IntStream.range(0, 60).forEach(_ -> unstarted.add(attempt(Duration.ofMillis(1))));
        awaitQueued(List.copyOf(unstarted).stream()
                .map(attempt -> Thread.startVirtualThread(() -> {
                    var _ = pool.run(attempt, () -> {
                        unstarted.remove(attempt);
                        return computeUntil(mayFinish);
                    });
                    finished.release();
                }))
                .toList());
        var _ = runAnotherFunction();

        mayFinish.release(4);
        finished.acquireUninterruptibly(4);
        var _ = runAnotherFunction();

        List<Attempt> waiting = List.copyOf(unstarted);
        WorkerPool.Crowding crowding = pool.crowding();
        assertThat(waiting).anyMatch(crowding::holdsBack);
        assertThat(waiting).filteredOn(attempt -> !crowding.holdsBack(attempt)).hasSizeGreaterThanOrEqualTo(4);
    }

    private Step computeUntil(Semaphore mayFinish) {
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        long leastNanos =
                threads.getCurrentThreadCpuTime() + Duration.ofMillis(60).toNanos();
        while (!end.isDone() && (threads.getCurrentThreadCpuTime() < leastNanos || !mayFinish.tryAcquire())) {
            Thread.onSpinWait();
        }
        return new Step.Finished(new Outcome.Succeeded("", ""), new ResourceUsage(Duration.ZERO, 0, 0, List.of()));
    }

    private Step runAnotherFunction() {
        var request = Request.newBuilder().setCode(Code.newBuilder().setHash("another"));
        Attempt attempt = Attempt.beginEarly(request.build(), new AttemptTrace.Stop("node", new FunctionProfiles()));
        return pool.run(attempt, () -> Step.Abandoned.CANCELLED);
    }

    private static void awaitQueued(List<Thread> callers) {
        while (callers.stream().anyMatch(caller -> caller.getState() != Thread.State.WAITING)) {
            Thread.onSpinWait();
        }
    }

    @Test
    void aFunctionThatBeganEarlierGoesFirstThoughItCameLastAndIsLonger() throws InterruptedException {
        Attempt older = attempt(Duration.ofMillis(400));

        assertThat(firstToRun(attempt(Duration.ofMillis(30)), older)).isSameAs(older);
    }

    @Test
    void aLongTurnGoesBeforeAShorterOneThatHasMoreSlack() throws InterruptedException {
        Attempt longer = attempt(Duration.ofMillis(300));
        Attempt older = sentBefore(longer, Duration.ofMillis(100), attempt(Duration.ofMillis(20)));

        assertThat(firstToRun(older, longer)).isSameAs(longer);
    }

    @Test
    void timeThatACallWaitedForAdmissionIsMadeUpAtTheCores() throws InterruptedException {
        Attempt prompt = attempt(Duration.ofMillis(20));
        Attempt delayed = sentBefore(prompt, Duration.ofMillis(100), attempt(Duration.ofMillis(20)));

        assertThat(firstToRun(prompt, delayed)).isSameAs(delayed);
    }

    @Test
    void aFunctionWithAnOrdinaryQueueIsNotPassedByOthers() throws InterruptedException {
        Attempt queued = attempt(Duration.ofMillis(300));
        Attempt rare = sentBefore(queued, Duration.ofMillis(500), attempt(Duration.ofMillis(20), 7));
        Attempt common = sentBefore(rare, Duration.ofMillis(10), attempt(Duration.ofMillis(20)));

        assertThat(firstToRun(queued, common, rare)).isSameAs(common);
    }

    private static Attempt sentBefore(Attempt other, Duration by, Attempt attempt) {
        attempt.journey()
                .wasAdmittedAfter(by.plusNanos(
                        attempt.journey().beganAtNanos() - other.journey().sentAtNanos()));
        return attempt;
    }

    @Test
    void aTurnPassesMostOfTheQueueThatAnotherFlowHasBuiltBeforeIt() throws InterruptedException {
        var release = new CompletableFuture<Step>();
        fillTheLongLane(release);
        Queue<Attempt> order = new ConcurrentLinkedQueue<>();
        List<Attempt> attempts = Stream.generate(() -> attempt(Duration.ofSeconds(10), 7))
                .limit(20)
                .collect(Collectors.toCollection(ArrayList::new));
        attempts.add(attempt(Duration.ofSeconds(10)));
        List<Thread> callers = new ArrayList<>();
        for (Attempt each : attempts) {
            callers.add(Thread.startVirtualThread(() -> pool.run(each, () -> {
                order.add(each);
                return Step.Abandoned.CANCELLED;
            })));
            awaitQueued(callers);
        }

        release.complete(Step.Abandoned.CANCELLED);
        for (Thread caller : callers) {
            caller.join();
        }

        assertThat(order.stream().limit(4)).contains(attempts.getLast());
    }

    @Test
    void anAttemptThatRivalsQueueBehindGoesBeforeOtherWork() throws InterruptedException {
        Attempt other = attempt(Duration.ofSeconds(5));
        ShippedAttempt shipped = ShippedAttempt.newBuilder()
                .setTurns(PackedTurns.newBuilder().addHeld("box/log"))
                .build();
        var profiles = new FunctionProfiles();
        Attempt holder = Attempt.unpack(shipped, 1, new AttemptTrace.Stop("s0", profiles));
        profiles.learn(
                holder.journey().code(),
                holder.journey().leg(),
                new LegForecast(0, Duration.ofSeconds(5).toNanos()));

        assertThat(firstToRun(other, holder)).isSameAs(holder);
    }

    /** One place becomes free with {@code release}. */
    private void fillTheLongLane(CompletableFuture<Step> release) throws InterruptedException {
        startEndless(2, Duration.ofSeconds(5));
        Thread.startVirtualThread(() -> pool.run(attempt(Duration.ofSeconds(5)), () -> {
            started.release();
            return release.join();
        }));
        started.acquire(3);
    }

    private Attempt firstToRun(Attempt... inOrderOfArrival) throws InterruptedException {
        var release = new CompletableFuture<Step>();
        fillTheLongLane(release);
        var first = new CompletableFuture<Attempt>();
        for (Attempt each : inOrderOfArrival) {
            Thread waiter = Thread.startVirtualThread(() -> pool.run(each, () -> {
                first.complete(each);
                return end.join();
            }));
            while (waiter.getState() != Thread.State.WAITING) {
                Thread.onSpinWait();
            }
        }
        release.complete(Step.Abandoned.CANCELLED);
        return first.join();
    }

    @Test
    void turnsThatWaitForMemoryKeepNobodyFromACore() throws InterruptedException {
        for (int i = 0; i < 10; i++) {
            Thread.startVirtualThread(() -> pool.run(attempt(Duration.ofSeconds(5)), () -> {
                try (var _ = pool.begin()) {
                    started.release();
                    return end.join();
                }
            }));
        }
        started.acquire(10);

        assertThat(pool.waitFor(false)).isZero();
        assertThat(pool.run(attempt(Duration.ofSeconds(5)), () -> Step.Abandoned.CANCELLED))
                .isNotNull();
    }

    @Test
    void whileAFunctionsTurnsWaitForMemoryItsNewRunsDoNotBeginAndFillTheNode(@TempDir Path folder) throws Exception {
        try (var guestMemoryPool =
                new GuestMemoryPool(new Budget("functions", 1 << 20), new SpillFolder(folder, 0), pool)) {
            Supplier<Thread> caller = () -> Thread.startVirtualThread(() -> {
                Attempt attempt = attempt(Duration.ofSeconds(5));
                attempt.useMemoryLease(guestMemoryPool.newLease(0, () -> 0));
                pool.run(attempt, () -> {
                    try (var _ = pool.begin()) {
                        started.release();
                        return end.join();
                    }
                });
            });
            Stream.generate(caller).limit(2).forEach(_ -> {});
            started.acquire(2);
            awaitQueued(Stream.generate(caller).limit(20).toList());

            assertThat(pool.hasRoomToWait()).isFalse();
            assertThat(started.availablePermits()).isZero();
            assertThat(pool.crowding().holdsBack(attempt(Duration.ofSeconds(5))))
                    .isTrue();
            assertThat(pool.crowding().carried()).hasSize(2);
            assertThat(runAnotherFunction()).isNotNull();

            end.complete(Step.Abandoned.CANCELLED);
            started.acquire(20);
            assertThat(pool.hasRoomToWait()).isTrue();
        }
    }

    @Test
    void backgroundWorkIsNoDelayToCallersAndGivesWayToThemAtTheKernel() {
        var backgroundNiceness = new CompletableFuture<Integer>();
        var release = new CompletableFuture<Step>();
        Thread.startVirtualThread(() -> pool.run(inBackground(), () -> {
            backgroundNiceness.complete(niceness());
            return release.join();
        }));
        var _ = backgroundNiceness.join();

        assertThat(pool.waitFor(false)).isZero();
        assertThat(pool.quotedWait()).isPositive();
        var _ = pool.run(attempt(Duration.ofSeconds(5)), () -> {
            assertThat(niceness()).isLessThan(backgroundNiceness.join());
            return Step.Abandoned.CANCELLED;
        });
        release.complete(Step.Abandoned.CANCELLED);
    }

    @Test
    void backgroundWorkWaitsForAnIdleCoreAndIsNotAcceptedMeanwhile() throws InterruptedException {
        startEndless(1, Duration.ofSeconds(5));
        started.acquire();
        Attempt background = inBackground();
        Thread sender = Thread.startVirtualThread(() -> pool.run(background, () -> Step.Abandoned.CANCELLED));
        awaitQueued(List.of(sender));
        // It starts only once the first has lost its place, so the background turn has been passed over.
        startEndless(1, Duration.ofSeconds(5));
        started.acquire();

        assertThat(pool.crowding().holdsBack(background)).isTrue();
        assertThat(pool.isBackgroundBehind()).isTrue();

        end.complete(Step.Abandoned.CANCELLED);
        sender.join();
        assertThat(pool.crowding().holdsBack(background)).isFalse();
    }

    @Test
    void aThreadThatAGuestHasCausedToStartIsNoNicerThanThatGuest() {
        var release = new CompletableFuture<Step>();
        var first = new CompletableFuture<Integer>();
        var second = new CompletableFuture<Integer>();
        Thread.startVirtualThread(() -> pool.run(attempt(Duration.ofSeconds(5)), () -> {
            first.complete(niceness());
            var _ = release.join();
            try (var _ = pool.begin()) {
                return end.join();
            }
        }));
        var _ = first.join();
        awaitQueued(List.of(Thread.startVirtualThread(() -> pool.run(attempt(Duration.ofSeconds(5)), () -> {
            second.complete(niceness());
            return Step.Abandoned.CANCELLED;
        }))));
        release.complete(Step.Abandoned.CANCELLED);

        assertThat(second.join()).isEqualTo(first.join());
    }

    private static int niceness() {
        try {
            String status = Files.readString(Path.of("/proc/thread-self/stat"));
            return Integer.parseInt(
                    status.substring(status.lastIndexOf(')') + 2).split(" ", -1)[16]);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Attempt inBackground() {
        var profiles = new FunctionProfiles();
        Attempt attempt = Attempt.beginEarly(
                Request.newBuilder().setIsBackground(true).build(), new AttemptTrace.Stop("node", profiles));
        profiles.learn(
                attempt.journey().code(),
                attempt.journey().leg(),
                new LegForecast(0, Duration.ofSeconds(5).toNanos()));
        return attempt;
    }

    @Test
    void aNodeThatGetsATenthOfItsCoresKnowsIt() {
        var share = new EffectiveCpuShare();
        for (int turn = 0; turn < 10; turn++) {
            share.observe(Duration.ofMillis(100).toNanos(), (double)
                    Duration.ofSeconds(1).toNanos());
        }
        assertThat(share.value()).isBetween(0.09, 0.11);
    }

    private void startEndless(int count, Duration expected) {
        for (int i = 0; i < count; i++) {
            Thread.startVirtualThread(() -> pool.run(attempt(expected), () -> {
                started.release();
                return end.join();
            }));
        }
    }

    private static Attempt attempt(Duration expected) {
        return attempt(expected, 0);
    }

    private static Attempt attempt(Duration expected, int flow) {
        var granted = Verdict.newBuilder();
        granted.getEntryBuilder().getRequestBuilder().setFlow(flow);
        var functionProfiles = new FunctionProfiles();
        Attempt attempt = Attempt.begin(granted.build(), new AttemptTrace.Stop("node", functionProfiles));
        functionProfiles.learn(
                attempt.journey().code(), attempt.journey().leg(), new LegForecast(0, expected.toNanos()));
        return attempt;
    }
}
