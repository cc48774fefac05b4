package dev.driftwood.invocation;

import dev.driftwood.base.Budget;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.load.Flow;
import dev.driftwood.continuation.RunSupervisor;
import dev.driftwood.invocation.InvocationReply.Reason;
import dev.driftwood.invocation.function.Functions;
import dev.driftwood.invocation.function.Grants;
import dev.driftwood.invocation.home.BlockedSends;
import dev.driftwood.invocation.home.HomeClient;
import dev.driftwood.invocation.home.HomeUnreachable;
import dev.driftwood.invocation.home.InvocationIds;
import dev.driftwood.invocation.home.InvocationNumber;
import dev.driftwood.invocation.home.PendingSubmission;
import dev.driftwood.invocation.home.RequestDigests;
import dev.driftwood.invocation.host.AcceptanceService;
import dev.driftwood.invocation.host.AttemptExecutor;
import dev.driftwood.invocation.host.CompletionNotifier;
import dev.driftwood.invocation.host.ResendThrottle;
import dev.driftwood.invocation.host.SlowStart;
import dev.driftwood.invocation.statistics.InvocationStatistics;
import dev.driftwood.invocation.tracing.Tracing;
import dev.driftwood.invocation.wire.Blocked;
import dev.driftwood.invocation.wire.Code;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.Origin;
import dev.driftwood.invocation.wire.RenditionOrder;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.invocation.wire.Verdict;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.replication.liveness.ShardCircuitBreaker;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.object.StoreException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/** The way in for clients: admits an invocation, starts it here, has its home accept it, and waits for its end. */
public final class Invocations {
    /** What a waiting client costs, beyond its arguments. */
    private static final int WAITER_BYTES = 8 * 1024;

    /** Arguments wait on the heap, as text, in the request, and in the record that home sends back. */
    private static final long ARGUMENT_WEIGHT = 4L * RunSupervisor.HEAP_WEIGHT;

    /** Only the send that was accepted is told of the ending. One that joined it has to ask, so it asks sooner. */
    private static final Duration FIRST_ASK_WHEN_JOINED = Duration.ofMillis(10);

    private static final Duration ASK_INTERVAL = Duration.ofSeconds(1);

    /**
     * An early attempt has claimed its acceptance by this time, because its first report is due. One that has not ended by
     * then is slow or lost, and a hedge may still be on time.
     */
    private static final Duration CLAIM_PATIENCE = Duration.ofMillis(600);

    /** A node that lags hears claims late. Second attempts at work that is only slow would make it lag more. */
    private static final int LAGS_IN_PATIENCE = 8;

    /** Home is asked once more when the wait is over. */
    private static final Duration LAST_ASK_PATIENCE = Duration.ofMillis(500);

    private final NodeId self;
    private final Functions functions;
    private final HomeClient homes;
    private final ShardCircuitBreaker breaker;
    private final BlockedSends blockedSends;
    private final InvocationIdGenerator newIds;
    private final AttemptExecutor host;
    private final AcceptanceService claims;
    private final CompletionNotifier completionNotifier;
    private final InvocationStatistics statistics;
    private final Budget memory;
    private final Tracing tracing;
    private final SlowStart slowStart;
    private final ResendThrottle refusals;
    private final SpeculationBudget speculation = new SpeculationBudget();
    private final SecureRandom seeds = new SecureRandom();

    Invocations(
            NodeId self,
            Functions functions,
            HomeClient homes,
            ShardCircuitBreaker breaker,
            AttemptExecutor host,
            AcceptanceService claims,
            CompletionNotifier completionNotifier,
            InvocationStatistics statistics,
            Budget memory,
            Tracing tracing,
            SlowStart slowStart) {
        this.self = self;
        this.functions = functions;
        this.homes = homes;
        this.breaker = breaker;
        blockedSends = new BlockedSends(breaker);
        newIds = new InvocationIdGenerator(breaker);
        this.host = host;
        this.claims = claims;
        this.completionNotifier = completionNotifier;
        this.statistics = statistics;
        this.memory = memory;
        this.tracing = tracing;
        this.slowStart = slowStart;
        refusals = new ResendThrottle(
                slowStart::isCold,
                memory.part("held refusals", memory.capacityBytes() / 16),
                System::nanoTime,
                time -> Deadline.after(time).pause(time));
    }

    public InvocationIdGenerator newIds() {
        return newIds;
    }

    /** @param wait how long to wait for the end once it is accepted; after that the record is returned as pending */
    public InvocationReply invoke(InvocationRequest request, Duration wait) {
        InvocationReply reply = invoke(request, Optional.empty(), wait);
        if (reply instanceof InvocationReply.Refused refused
                && (refused.reason() == Reason.OVERLOADED || refused.reason() == Reason.UNAVAILABLE)) {
            refusals.await(bytesToWait(request));
        }
        return reply;
    }

    /** Whether an invocation of the function that nobody waits for may be sent now. If so it is counted. It never blocks. */
    public boolean admitBackground(String function) {
        return host.admitBackground(
                functions.lastKnown(function).map(Code::getHash).orElse(""));
    }

    /**
     * @param origin the event that it delivers, if a trigger sends it. It has then passed {@link #admitBackground}, and home
     *     accepts it only while that event is waiting
     */
    public InvocationReply invoke(InvocationRequest request, Optional<Origin> origin, Duration wait) {
        if (!slowStart.tryOpen()) {
            return new InvocationReply.Refused(
                    Reason.OVERLOADED,
                    "this node has just started, and takes load gradually; try again, or try another");
        }
        try {
            InvocationReply reply = invokeNow(request, origin, wait);
            if (reply instanceof InvocationReply.Refused refused && refused.reason() == Reason.OVERLOADED) {
                speculation.sawOverload();
            }
            return reply;
        } finally {
            slowStart.close();
        }
    }

    private InvocationReply invokeNow(InvocationRequest request, Optional<Origin> origin, Duration wait) {
        KeyHash home = InvocationIds.homeOf(request.id());
        if (breaker.isOpen(home)) {
            return new InvocationReply.Refused(
                    Reason.UNAVAILABLE, "the home shard of this id is unavailable; try again later");
        }
        long arrivedAtNanos = System.nanoTime();
        Optional<Code> code;
        var unresolved = new InvocationReply.Refused(
                Reason.UNKNOWN_FUNCTION, "no function is named '" + request.function() + "'; deploy it first");
        try {
            code = request.rendition().map(RenditionOrder::getCode).or(() -> functions.resolve(request.function()));
        } catch (StoreException e) {
            code = Optional.empty();
            unresolved =
                    new InvocationReply.Refused(Reason.UNAVAILABLE, "cannot look the function up: " + e.getMessage());
        }
        Optional<Budget.Lease> lease = memory.tryTake(bytesToWait(request));
        if (lease.isEmpty()) {
            return overloaded();
        }
        try (var _ = lease.get()) {
            return code.isPresent()
                    ? send(describe(request, origin, code.get()), arrivedAtNanos, wait)
                    : joinEarlierSend(request).orElse(unresolved);
        } catch (HomeUnreachable e) {
            var _ = breaker.probe(home);
            String why = String.valueOf(e.getMessage());
            return e.mayApply()
                    ? new InvocationReply.Unknown(why)
                    : new InvocationReply.Refused(Reason.UNAVAILABLE, why);
        }
    }

    private static long bytesToWait(InvocationRequest request) {
        return WAITER_BYTES + ARGUMENT_WEIGHT * request.arguments().length();
    }

    /** The invocation's record, if any send of the id has been accepted. */
    public Optional<InvocationRecord> find(String id) throws HomeUnreachable {
        return homes.find(id).map(InvocationRecord::of);
    }

    /** Its function may have been deleted, or the catalog be out of reach, and a resend must still get its answer. */
    private Optional<InvocationReply> joinEarlierSend(InvocationRequest request) throws HomeUnreachable {
        var digest = RequestDigests.ofRequest(request.function(), request.arguments());
        return homes.find(request.id())
                .filter(entry -> entry.getRequestDigest().equals(digest))
                .map(entry -> new InvocationReply.Accepted(InvocationRecord.of(entry)));
    }

    private InvocationReply send(Request request, long arrivedAtNanos, Duration wait) throws HomeUnreachable {
        Optional<Blocked> knownObstacle = blockedSends.obstacleOf(request);
        // Triggers have been admitted already, as background work.
        boolean isNewWork = knownObstacle.isEmpty() && !request.hasOrigin();
        Optional<Flow> flow = isNewWork ? admit(request) : Optional.empty();
        if (isNewWork ? flow.isEmpty() : knownObstacle.isPresent() && !host.admitQuestion()) {
            return overloaded();
        }
        var send = new PendingSubmission(homes, request, () -> Duration.ofNanos(System.nanoTime() - arrivedAtNanos));
        Deadline overdueAt = Deadline.after(CLAIM_PATIENCE.plus(host.lag().multipliedBy(LAGS_IN_PATIENCE)));
        try (CompletionNotifier.Waiter waiter = completionNotifier.expect(request);
                var _ = claims.expect(send)) {
            if (knownObstacle.isPresent()) {
                send.withdraw(knownObstacle.get());
            } else if ((isWorthStartingEarly(flow, wait) && speculation.mayStartEarly())
                    || mayHaveToBeRefused(request)) {
                startThenAccept(send, overdueAt);
            } else {
                send.acceptFirst().ifPresent(host::start);
            }
            Verdict verdict = send.verdict();
            if (!verdict.hasEntry()) {
                return send.obstacle()
                        .map(obstacle -> refuse(request, obstacle))
                        .orElseGet(() -> new InvocationReply.Refused(Reason.CONFLICT, "its event is not waiting"));
            }
            flow.ifPresent(admitted -> host.observeCommit(admitted, send.commitLatency()));
            var digest = RequestDigests.ofRequest(request.getCode().getFunction(), request.getArguments());
            if (!verdict.getEntry().getRequestDigest().equals(digest)) {
                return new InvocationReply.Refused(
                        Reason.CONFLICT, "this id already names a request with another function or other arguments");
            }
            Deadline deadline = Deadline.after(send.timeToWait(wait));
            if (PendingSubmission.isRunnable(verdict)
                    && overdueAt.remaining().compareTo(wait) < 0
                    && !waiter.hasEndedBy(overdueAt)) {
                hedge(request);
            }
            Entry entry = await(verdict, waiter, deadline);
            if (verdict.getGranted()) {
                speculation.sawNew();
                if (entry.hasEnding()) {
                    // Its announcement may have been lost.
                    statistics.countEnded(entry);
                }
                if (verdict.getEntry().hasEnding()) {
                    // No announcement follows an ending that came with the acceptance.
                    host.learnFrom(entry);
                    tracing.export(entry);
                }
            } else {
                speculation.sawRepeat(Duration.ofNanos(entry.getEnding().getCpuMicros() * 1000));
            }
            return new InvocationReply.Accepted(InvocationRecord.of(entry));
        } finally {
            if (!send.mayBeRunning()) {
                host.forget(request);
            }
        }
    }

    private Optional<Flow> admit(Request request) {
        return host.admit(request);
    }

    /** It delays the reply to a client that does not wait, but a burst that was all accepted at once might never be finished. */
    private boolean isWorthStartingEarly(Optional<Flow> flow, Duration wait) {
        return wait.compareTo(CLAIM_PATIENCE) > 0
                || flow.filter(host::isInBurst).isPresent();
    }

    /**
     * Only running a function shows whether it needs an unavailable shard, or is held back, and only until acceptance can it be
     * refused.
     */
    private boolean mayHaveToBeRefused(Request request) throws HomeUnreachable {
        return (breaker.isAnyOpen() || host.isCrowdedBy(request.getCode().getHash()))
                && homes.find(request.getId()).isEmpty();
    }

    private InvocationReply refuse(Request request, Blocked obstacle) {
        if (obstacle.getWasHeldBack()) {
            return overloaded();
        } else if (obstacle.getIsOverloaded()) {
            return new InvocationReply.Refused(
                    Reason.OVERLOADED, "the disks that hold " + obstacle.getName() + " are too busy; try again later");
        }
        blockedSends.remember(request, obstacle);
        // Another node may have found the shard down. This one has to learn it too, to spare the next send.
        var _ = breaker.probe(new KeyHash(obstacle.getKeyHash()));
        return new InvocationReply.Refused(
                Reason.UNAVAILABLE, "the shard of " + obstacle.getName() + " is unavailable; try again later");
    }

    private void startThenAccept(PendingSubmission send, Deadline overdueAt) throws HomeUnreachable {
        host.startEarly(send.request());
        while (!send.awaitClaim(overdueAt)) {
            boolean isHeldBack = host.isCrowdedBy(send.request().getCode().getHash());
            if (!isHeldBack || Thread.currentThread().isInterrupted() || !send.deferOrRefuse()) {
                var _ = send.acceptFirst();
                return;
            }
        }
    }

    /**
     * Starts a rival to an attempt that is overdue, in case that is lost, or is stuck on a slow node or disk. Home lets only
     * one history of writes through, as with any two attempts. A hedge is background work: when the cluster is busy,
     * attempts are slow because they queue, and doubling them would only lengthen the queue.
     */
    private void hedge(Request request) {
        String code = request.getCode().getHash();
        Duration cpu = host.usualCpu(code);
        if (cpu.isPositive() && host.admitBackground(code) && speculation.tryHedge(cpu)) {
            host.startHedge(request);
        }
    }

    private Entry await(Verdict accepted, CompletionNotifier.Waiter waiter, Deadline deadline) {
        Entry entry = accepted.getEntry();
        Duration interval = accepted.getGranted() ? ASK_INTERVAL : FIRST_ASK_WHEN_JOINED;
        try {
            while (!entry.hasEnding() && !deadline.hasPassed()) {
                Entry known = entry;
                entry = waiter.await(deadline.atMost(interval)).orElseGet(() -> askHome(known, deadline));
                interval = Collections.min(List.of(interval.multipliedBy(3).dividedBy(2), ASK_INTERVAL));
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        return entry;
    }

    /** After a long pause of this node the record may have expired, and its id may name another invocation. */
    private Entry askHome(Entry known, Deadline deadline) {
        try {
            String id = known.getRequest().getId();
            return breaker.mayAnswer(InvocationIds.homeOf(id)) && host.admitQuestion()
                    ? homes.find(id, deadline.remaining().plus(LAST_ASK_PATIENCE))
                            .filter(found -> InvocationNumber.of(found).equals(InvocationNumber.of(known)))
                            .orElse(known)
                    : known;
        } catch (HomeUnreachable _) {
            return known;
        }
    }

    private Request describe(InvocationRequest request, Optional<Origin> origin, Code code) {
        Request.Builder described = Request.newBuilder();
        origin.ifPresent(described::setOrigin);
        request.rendition().map(RenditionOrder::getCapture).ifPresent(described::setCapture);
        return described
                .setId(request.id())
                .setCode(Grants.of(code).within(request.callersGrants()).applyTo(code))
                .setArguments(request.arguments())
                .setAccount(request.account())
                .setSeed(seeds.nextLong())
                .setTimeMillis(System.currentTimeMillis())
                .setGateway(self.toString())
                .setTraceparent(tracing.isOn() ? request.traceparent() : "")
                .build();
    }

    private static InvocationReply overloaded() {
        return new InvocationReply.Refused(
                Reason.OVERLOADED, "this node has all the work that it can finish in time; try again, or try another");
    }
}
