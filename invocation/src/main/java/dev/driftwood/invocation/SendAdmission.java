package dev.driftwood.invocation;

import dev.driftwood.base.Budget;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.continuation.RunSupervisor;
import dev.driftwood.invocation.InvocationReply.Reason;
import dev.driftwood.invocation.function.FunctionSettings;
import dev.driftwood.invocation.function.Functions;
import dev.driftwood.invocation.function.Grants;
import dev.driftwood.invocation.home.InvocationIds;
import dev.driftwood.invocation.home.UnavailableShardRefusals;
import dev.driftwood.invocation.host.AttemptExecutor;
import dev.driftwood.invocation.host.RankClock;
import dev.driftwood.invocation.tracing.Tracing;
import dev.driftwood.invocation.wire.Blocked;
import dev.driftwood.invocation.wire.Code;
import dev.driftwood.invocation.wire.Origin;
import dev.driftwood.invocation.wire.RenditionOrder;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.replication.liveness.ShardCircuitBreaker;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.object.StoreException;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/** Decides whether this node takes a send, and makes its request. Nothing has been proposed to a home when it says no. */
final class SendAdmission {
    /** What a waiting client costs, beyond its arguments. */
    private static final int WAITER_BYTES = 8 * 1024;

    /** Arguments wait on the heap, as text, in the request, and in the record that home sends back. */
    private static final long ARGUMENT_WEIGHT = 4L * RunSupervisor.HEAP_WEIGHT;

    sealed interface Answer {}

    record Admitted(Permit permit) implements Answer {}

    record Rejected(Reason reason, String message) implements Answer {}

    /** Its function may have been deleted, or the catalog be out of reach, and a resend must still get its answer. */
    record WithoutFunction(Reason reason, String message, Budget.Lease place) implements Answer {}

    /**
     * @param isNewWork whether a client has sent it, and it may run
     * @param knownObstacle what stopped the same send before. If that is present, the send may only join its id's invocation
     */
    record Permit(
            Request request,
            long arrivedAtNanos,
            boolean isNewWork,
            boolean mayBeAResend,
            Optional<Blocked> knownObstacle,
            Budget.Lease place)
            implements AutoCloseable {
        @Override
        public void close() {
            place.close();
        }
    }

    static final Rejected OVERLOADED = new Rejected(Reason.OVERLOADED, Invocations.FULL);

    private final NodeId self;
    private final Functions functions;
    private final ShardCircuitBreaker breaker;
    private final UnavailableShardRefusals blockedSends;
    private final AttemptExecutor host;
    private final Budget memory;
    private final Tracing tracing;
    private final BooleanSupplier isGettingReady;
    private final RankClock ranks;
    private final MonotonicClock clock;
    private final SecureRandom seeds = new SecureRandom();

    SendAdmission(
            NodeId self,
            Functions functions,
            ShardCircuitBreaker breaker,
            AttemptExecutor host,
            Budget memory,
            Tracing tracing,
            BooleanSupplier isGettingReady,
            RankClock ranks,
            MonotonicClock clock) {
        this.self = self;
        this.functions = functions;
        this.breaker = breaker;
        blockedSends = new UnavailableShardRefusals(breaker);
        this.host = host;
        this.memory = memory;
        this.tracing = tracing;
        this.isGettingReady = isGettingReady;
        this.ranks = ranks;
        this.clock = clock;
    }

    /** The caller must close the permit or the place in the answer. */
    Answer admit(InvocationRequest request, Optional<Origin> origin) {
        if (isGettingReady.getAsBoolean() && !request.isPartOfAdmittedCall()) {
            return new Rejected(
                    Reason.OVERLOADED, "this node has just started, and is warming up; try again, or try another");
        }
        if (breaker.isOpen(InvocationIds.homeOf(request.id()))) {
            return new Rejected(Reason.UNAVAILABLE, "the home shard of this id is unavailable; try again later");
        }
        Budget.Lease place = memory.tryTake(bytesToWait(request)).orElse(null);
        if (place == null) {
            return OVERLOADED;
        }
        Answer answer = OVERLOADED;
        try {
            answer = resolveAndAdmit(request, origin, place);
            return answer;
        } finally {
            if (answer instanceof Rejected) {
                place.close();
            }
        }
    }

    Predicate<String> screenFor(String function, Grants callersGrants, boolean isBackground) {
        Optional<Request> like = functions
                .lastKnown(function)
                .map(code -> Request.newBuilder()
                        .setCode(Grants.of(code).within(callersGrants).applyTo(code))
                        .setIsBackground(isBackground)
                        .build());
        return arguments -> like.isPresent()
                && (isGettingReady.getAsBoolean()
                        || host.screensOut(
                                like.get().toBuilder().setArguments(arguments).build()));
    }

    /** Whether an invocation of the function that nobody waits for may be sent now. If so it is counted. It never blocks. */
    boolean admitBackground(String function) {
        return host.admitBackground(
                functions.lastKnown(function).map(Code::getHash).orElse(""));
    }

    /** For a send that was admitted, and whose function met the obstacle before it was accepted. */
    Rejected rejectFor(Request request, Blocked obstacle) {
        if (obstacle.getWasHeldBack()) {
            return OVERLOADED;
        } else if (obstacle.getIsOverloaded()) {
            return new Rejected(
                    Reason.OVERLOADED, "the disks that hold " + obstacle.getName() + " are too busy; try again later");
        }
        blockedSends.remember(request, obstacle);
        // Another node may have found the shard down. This one has to learn it too, to spare the next send.
        var _ = breaker.probe(new KeyHash(obstacle.getKeyHash()));
        return new Rejected(
                Reason.UNAVAILABLE, "the shard of " + obstacle.getName() + " is unavailable; try again later");
    }

    static long bytesToWait(InvocationRequest request) {
        return WAITER_BYTES + ARGUMENT_WEIGHT * request.arguments().length();
    }

    private Answer resolveAndAdmit(InvocationRequest request, Optional<Origin> origin, Budget.Lease place) {
        long arrivedAtNanos = clock.nanos();
        Optional<Code> code;
        try {
            code = request.code().or(() -> functions.resolve(request.function()));
        } catch (StoreException e) {
            return new WithoutFunction(Reason.UNAVAILABLE, "cannot look the function up: " + e.getMessage(), place);
        }
        if (code.isEmpty()) {
            return new WithoutFunction(
                    Reason.UNKNOWN_FUNCTION,
                    "no function is named '" + request.function() + "'; deploy it first",
                    place);
        }
        Request described = describe(request, origin, code.get());
        Optional<Blocked> knownObstacle = blockedSends.obstacleOf(described);
        boolean isOfAClient = origin.isEmpty() && !request.isPartOfAdmittedCall();
        boolean isNewWork = isOfAClient && knownObstacle.isEmpty();
        Optional<Request> admitted = isOfAClient ? host.admit(described, this::pause) : Optional.of(described);
        if (origin.isPresent()) {
            host.countBackground(described);
        }
        admitted.filter(this::waitsElsewhere).ifPresent(host::noteWaitsElsewhere);
        return admitted.isPresent()
                ? new Admitted(new Permit(
                        admitted.get(), arrivedAtNanos, isNewWork, request.mayBeAResend(), knownObstacle, place))
                : OVERLOADED;
    }

    private boolean waitsElsewhere(Request request) {
        return FunctionSettings.mayFetch(request.getCode())
                || breaker.isOnlySlow(InvocationIds.homeOf(request.getId()));
    }

    private void pause(Duration time) {
        var _ = Deadline.after(clock, time).pause(time);
    }

    private Request describe(InvocationRequest request, Optional<Origin> origin, Code code) {
        Request.Builder described = Request.newBuilder();
        origin.ifPresent(described::setOrigin);
        request.step().ifPresent(step -> described.setStep(step.toBuilder().clearCode()));
        request.rendition().map(RenditionOrder::getCapture).ifPresent(described::setCapture);
        long timeMillis = InstantSource.system().millis();
        return described
                .setId(request.id())
                .setCode(Grants.of(code).within(request.callersGrants()).applyTo(code))
                .setArguments(request.arguments())
                .setAccount(request.account())
                .setNotify(request.handling().notifyUrl())
                .setIsBackground(request.handling().isBackground())
                .setIsAsync(request.handling().isAsync())
                .setSeed(seeds.nextLong())
                .setTimeMillis(timeMillis)
                .setRankOffsetMillis(ranks.millis() - timeMillis)
                .setGateway(self.toString())
                .setTraceparent(tracing.isOn() ? request.traceparent() : "")
                .build();
    }
}
