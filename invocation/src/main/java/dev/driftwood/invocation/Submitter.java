package dev.driftwood.invocation;

import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.invocation.function.FunctionSettings;
import dev.driftwood.invocation.home.AcceptanceTimes;
import dev.driftwood.invocation.home.HomeClient;
import dev.driftwood.invocation.home.HomeUnreachable;
import dev.driftwood.invocation.home.InvocationIds;
import dev.driftwood.invocation.home.InvocationNumber;
import dev.driftwood.invocation.home.PendingSubmission;
import dev.driftwood.invocation.home.RequestDigests;
import dev.driftwood.invocation.home.SecondSends;
import dev.driftwood.invocation.host.AttemptWatch;
import dev.driftwood.invocation.host.GatewayNode;
import dev.driftwood.invocation.host.WaitingSends;
import dev.driftwood.invocation.placement.HedgeRule;
import dev.driftwood.invocation.statistics.InvocationStatistics;
import dev.driftwood.invocation.tracing.Tracing;
import dev.driftwood.invocation.wire.Blocked;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.PackedEarlyStart;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.invocation.wire.Verdict;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.replication.liveness.ShardCircuitBreaker;
import java.time.Duration;
import java.util.Collections;
import java.util.List;

/** Sees one admitted send through: starts it here, has its home accept it, and waits for its end. Thread-safe. */
record Submitter(
        HomeClient homes,
        ShardCircuitBreaker breaker,
        GatewayNode host,
        WaitingSends sends,
        InvocationStatistics statistics,
        Tracing tracing,
        SpeculationBudget speculation,
        AttemptWatch watch,
        SecondSends secondSends,
        MonotonicClock clock) {
    /** Only the send that was accepted is told of the ending. One that joined it has to ask, so it asks sooner. */
    private static final Duration FIRST_ASK_WHEN_JOINED = Duration.ofMillis(10);

    private static final Duration ASK_INTERVAL = Duration.ofSeconds(1);

    /** A client that waits no longer than this is not waiting for the end. */
    private static final Duration SHORT_WAIT = Duration.ofMillis(600);

    /** Home is asked once more when the wait is over. */
    private static final Duration LAST_ASK_PATIENCE = Duration.ofMillis(500);

    sealed interface Result {
        /** @param entry that of the send's id, which another send may have made */
        record Recorded(Entry entry) implements Result {}

        record Withdrawn(Blocked obstacle) implements Result {}

        record Denied(String why) implements Result {}
    }

    Result submit(SendAdmission.Permit permit, Duration wait) throws HomeUnreachable {
        Request request = permit.request();
        var send =
                new PendingSubmission(homes, request, () -> Duration.ofNanos(clock.nanos() - permit.arrivedAtNanos()));
        try (WaitingSends.Waiter waiter = sends.expect(send)) {
            // Only from here on does its own age show a standstill.
            homes.requireNoLongStandstill();
            if (breaker.isOnlySlow(InvocationIds.homeOf(request.getId()))) {
                send.noteSlowHome();
            }
            boolean startsEarly = startsEarly(permit, send, wait);
            Deadline overdueAt = Deadline.after(clock, HedgeRule.FIRST_LOOK);
            boolean mayAwaitCommit = startsEarly && mayAwaitCommit(request, wait);
            Runnable ifOverdue = () -> hedgeIfBehind(send, waiter, mayAwaitCommit);
            waiter.ifAttemptIsLost(node -> hedge(send, waiter, mayAwaitCommit, node, true));
            if (startsEarly) {
                send.runThenAccept(host, mayAwaitCommit, overdueAt, ifOverdue);
            } else if (permit.knownObstacle().isPresent()) {
                send.withdraw(permit.knownObstacle().get());
            } else {
                send.acceptThenRun(host);
            }
            Verdict verdict = send.verdict();
            if (!verdict.hasEntry()) {
                return send.obstacle()
                        .<Result>map(Result.Withdrawn::new)
                        .orElseGet(() -> new Result.Denied("its event is not waiting"));
            }
            var digest = RequestDigests.ofRequest(request.getCode().getFunction(), request.getArguments());
            if (!verdict.getEntry().getRequestDigest().equals(digest)) {
                return new Result.Denied("this id already names a request with another function or other arguments");
            }
            Deadline deadline = Deadline.after(clock, send.timeToWait(wait));
            if (PendingSubmission.isRunnable(verdict)
                    && !overdueAt.hasPassed()
                    && overdueAt.remaining().compareTo(wait) < 0
                    && waiter.await(overdueAt).isEmpty()) {
                hedgeIfBehind(send, waiter, false);
            }
            Entry entry = await(verdict, waiter, deadline);
            if (entry.hasEnding() && waiter.isHedged()) {
                watch.stopAll(request);
            }
            learnFrom(verdict, entry);
            return new Result.Recorded(entry);
        } finally {
            if (!send.mayBeRunning()) {
                host.forget(request);
            }
        }
    }

    private void learnFrom(Verdict accepted, Entry entry) {
        if (!accepted.getGranted()) {
            return;
        }
        speculation.sawNew();
        if (entry.hasEnding()) {
            // Its announcement may have been lost.
            statistics.countEnded(entry);
        }
        if (accepted.getEntry().hasEnding()) {
            // No announcement follows an ending that came with the acceptance.
            host.learnFrom(entry);
            tracing.export(entry);
        }
    }

    /** Accepting each send first would leave no way to refuse it. */
    private boolean startsEarly(SendAdmission.Permit permit, PendingSubmission send, Duration wait)
            throws HomeUnreachable {
        // The breaker is asked first, since that is also what makes it probe the shards that no call has met.
        return permit.knownObstacle().isEmpty()
                && !FunctionSettings.mayFetch(permit.request().getCode())
                && (breaker.isAnyOpen() || isWorthStartingEarly(permit, wait) || mayHaveToBeRefused(permit.request()))
                && (!permit.mayBeAResend() || secondSends.countEarlyRun(send, isHeldBack(permit.request())));
    }

    private static boolean waitsForTheEnd(Duration wait) {
        return wait.compareTo(SHORT_WAIT) > 0;
    }

    /** It delays the reply to a client that does not wait, but a burst that was all accepted at once might never be finished. */
    private boolean isWorthStartingEarly(SendAdmission.Permit permit, Duration wait) {
        return waitsForTheEnd(wait) || (permit.isNewWork() && host.isInBurst(permit.request()));
    }

    /**
     * Only running a function shows whether it needs an unavailable shard, or is held back, and only until acceptance can it be
     * refused.
     */
    private boolean mayHaveToBeRefused(Request request) {
        return breaker.waitsForSlowDisk(InvocationIds.homeOf(request.getId())) || isHeldBack(request);
    }

    private boolean isHeldBack(Request request) {
        String code = request.getCode().getHash();
        return host.isCrowdedBy(code) || host.hasRivals(code);
    }

    /** A client that hardly waits may have to act before its function can end, so only rivals for its keys delay its reply. */
    private boolean mayAwaitCommit(Request request, Duration wait) {
        return wait.compareTo(AcceptanceTimes.ASK_AT) >= 0
                || request.hasOrigin()
                || host.hasRivals(request.getCode().getHash());
    }

    private void hedgeIfBehind(PendingSubmission send, WaitingSends.Waiter waiter, boolean mayAwaitCommit) {
        Duration cpu = host.usualCpu(send.request().getCode().getHash());
        if (mayBeHedged(send.request(), cpu) && speculation.canAfford(cpu)) {
            watch.whenBehind(waiter, cpu, node -> hedge(send, waiter, mayAwaitCommit, node, false));
        }
    }

    private boolean mayBeHedged(Request request, Duration usualCpu) {
        return usualCpu.isPositive() && !FunctionSettings.mayFetch(request.getCode()) && !isHeldBack(request);
    }

    /**
     * Starts a rival to an attempt that is lost, or is stuck on a slow node or disk. Home lets only one of them commit, as with any two
     * attempts.
     *
     * @param isLost whether the attempt's node has fallen silent. The hedge then doubles nothing, and so needs no budget
     */
    private void hedge(
            PendingSubmission send,
            WaitingSends.Waiter waiter,
            boolean mayAwaitCommit,
            NodeId stuckAt,
            boolean isLost) {
        Request request = send.request();
        Duration cpu = host.usualCpu(request.getCode().getHash());
        if (mayBeHedged(request, cpu)
                && waiter.takeHedge(() -> (isLost || speculation.tryHedge(cpu)) && host.admitRetry(cpu))
                && send.prepareHedge()) {
            if (!isLost) {
                send.noteRival();
            }
            host.startHedge(
                    request,
                    send.age(),
                    PackedEarlyStart.newBuilder()
                            .setMayAwaitCommit(mayAwaitCommit)
                            .build(),
                    stuckAt);
        }
    }

    private Entry await(Verdict accepted, WaitingSends.Waiter waiter, Deadline deadline) {
        Entry entry = accepted.getEntry();
        Duration interval = accepted.getGranted() ? ASK_INTERVAL : FIRST_ASK_WHEN_JOINED;
        while (!entry.hasEnding()
                && !deadline.hasPassed()
                && !Thread.currentThread().isInterrupted()) {
            Entry known = entry;
            entry = waiter.await(deadline.atMost(interval)).orElseGet(() -> askHome(known, deadline));
            interval = Collections.min(List.of(interval.multipliedBy(3).dividedBy(2), ASK_INTERVAL));
        }
        return entry;
    }

    /** After a long pause of this node the record may have expired, and its id may name another invocation. */
    private Entry askHome(Entry known, Deadline deadline) {
        try {
            String id = known.getRequest().getId();
            return breaker.mayAnswer(InvocationIds.homeOf(id))
                    ? homes.find(id, deadline.remaining().plus(LAST_ASK_PATIENCE))
                            .filter(found -> InvocationNumber.of(found).equals(InvocationNumber.of(known)))
                            .orElse(known)
                    : known;
        } catch (HomeUnreachable _) {
            return known;
        }
    }
}
