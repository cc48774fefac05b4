package dev.driftwood.invocation;

import dev.driftwood.base.Budget;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.invocation.InvocationReply.Reason;
import dev.driftwood.invocation.function.Grants;
import dev.driftwood.invocation.home.AcceptanceTimes;
import dev.driftwood.invocation.home.HomeUnreachable;
import dev.driftwood.invocation.wire.Code;
import dev.driftwood.invocation.wire.ForwardedCall;
import dev.driftwood.invocation.wire.ForwardedReply;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.CallFailed;
import dev.driftwood.net.transport.Rpc;
import dev.driftwood.net.transport.TrafficClass;
import dev.driftwood.net.transport.Transport;
import dev.driftwood.replication.map.MapCache;
import dev.driftwood.replication.map.Member;
import dev.driftwood.store.object.StoreException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;

/**
 * Has a peer take each call that this node would refuse, unless the peers are full too. So a node that is cold or slow runs
 * as many calls as it ends in time, and no client pays for that. Thread-safe.
 *
 * <p>Why this is safe: a refused send never runs, so the peer's is the only one, as if the client had gone there itself. The
 * client is told of a refusal only if the peer has refused too, or cannot have had the call.
 */
public final class CallForwarder {
    private static final Rpc<ForwardedCall, ForwardedReply> FORWARD =
            Rpc.of("invocation.forward", TrafficClass.CONTINUATION, ForwardedCall.parser(), ForwardedReply.parser());

    /** A later refusal has used up too much of the time within which a send must be accepted. */
    private static final Duration LATEST_REFUSAL = Duration.ofMillis(500);

    /** A peer's refusal shows a full cluster, in which forwarding would only make refusals dearer. */
    private static final Duration PAUSE_AFTER_REFUSAL = Duration.ofSeconds(10);

    private static final Duration PAUSE_WHILE_RETURNING = Duration.ofMillis(200);

    private final Transport transport;
    private final MapCache maps;
    private final Invocations invocations;
    private final Budget memory;
    private final MonotonicClock clock;
    private volatile Deadline pausedUntil;
    private volatile long forwardedAt;

    CallForwarder(Transport transport, MapCache maps, Invocations invocations, Budget memory, MonotonicClock clock) {
        this.transport = transport;
        this.maps = maps;
        this.invocations = invocations;
        this.memory = memory;
        this.clock = clock;
        pausedUntil = Deadline.after(clock, Duration.ZERO);
        forwardedAt = clock.nanos();
        transport.serve(FORWARD, (call, _) -> take(call));
    }

    /** Like {@link Invocations#invoke}, for a call that computes no rendition. */
    public InvocationReply invoke(InvocationRequest request, Duration wait) {
        long arrivedAt = clock.nanos();
        InvocationReply own = invocations.invoke(request, wait);
        if (!(own instanceof InvocationReply.Refused refused)
                || refused.reason() != Reason.OVERLOADED
                || !mayForward()) {
            return own;
        }
        Duration spent = Duration.ofNanos(clock.nanos() - arrivedAt);
        return anyWellPeer()
                .filter(_ -> spent.compareTo(LATEST_REFUSAL) < 0)
                .flatMap(peer -> forward(peer, request, wait.minus(spent)))
                .orElse(own);
    }

    /** Like {@link Invocations#screenFor}, but it passes the calls that a peer may take. */
    public Predicate<String> screenFor(String function, Grants callersGrants, boolean isBackground) {
        Predicate<String> refuses = invocations.screenFor(function, callersGrants, isBackground);
        return arguments -> !mayForward() && refuses.test(arguments);
    }

    private boolean mayForward() {
        return pausedUntil.hasPassed();
    }

    private void pause() {
        pausedUntil = Deadline.after(clock, transport.isReturning() ? PAUSE_WHILE_RETURNING : PAUSE_AFTER_REFUSAL);
    }

    /** Whether peers have taken calls from this node within that time, and have room for more. */
    public boolean hasNeededPeersWithin(Duration time) {
        return pausedUntil.hasPassed() && clock.nanos() - forwardedAt < time.toNanos();
    }

    private Optional<NodeId> anyWellPeer() {
        List<NodeId> well = maps.current().neighboursOf(transport.self()).stream()
                .filter(member -> !member.lost())
                .map(Member::id)
                .filter(peer -> !transport.watch(peer).isLate() && !transport.isSwamped(peer))
                .toList();
        if (well.isEmpty()) {
            pause();
            return Optional.empty();
        }
        return Optional.of(well.get(ThreadLocalRandom.current().nextInt(well.size())));
    }

    /** Empty if no send of it can have been accepted there. */
    private Optional<InvocationReply> forward(NodeId peer, InvocationRequest request, Duration wait) {
        try (Budget.Lease place =
                memory.tryTake(SendAdmission.bytesToWait(request)).orElse(null)) {
            if (place == null) {
                return Optional.empty();
            }
            forwardedAt = clock.nanos();
            Deadline deadline = Deadline.after(clock, wait.plus(AcceptanceTimes.TIME_TO_ACCEPT));
            return Optional.of(replyOf(transport.call(peer, FORWARD, pack(request, wait), deadline), request.id()));
        } catch (CallFailed e) {
            pause();
            return e.mayHaveRun()
                    ? Optional.of(new InvocationReply.Unknown(String.valueOf(e.getMessage())))
                    : Optional.empty();
        }
    }

    private InvocationReply replyOf(ForwardedReply reply, String id) {
        if (reply.getIsUnknown()) {
            return new InvocationReply.Unknown(reply.getMessage());
        } else if (!reply.getRefusedAs().isEmpty()) {
            Reason reason = Reason.valueOf(reply.getRefusedAs());
            if (reason == Reason.OVERLOADED) {
                pause();
            }
            return new InvocationReply.Refused(reason, reply.getMessage());
        }
        try {
            // A record can be large, and a look-up has the means to pay for that.
            return invocations
                    .find(id)
                    .<InvocationReply>map(InvocationReply.Accepted::new)
                    .orElseGet(() -> new InvocationReply.Unknown("its record has just expired"));
        } catch (HomeUnreachable | StoreException e) {
            return new InvocationReply.Unknown(String.valueOf(e.getMessage()));
        }
    }

    private ForwardedReply take(ForwardedCall call) {
        ForwardedReply.Builder reply = ForwardedReply.newBuilder();
        return (switch (invocations.invoke(unpack(call), Duration.ofMillis(call.getWaitMillis()))) {
                    case InvocationReply.Accepted _ -> reply;
                    case InvocationReply.Refused(Reason reason, String message) ->
                        reply.setRefusedAs(reason.name()).setMessage(message);
                    case InvocationReply.Unknown(String message) ->
                        reply.setIsUnknown(true).setMessage(message);
                })
                .build();
    }

    static ForwardedCall pack(InvocationRequest request, Duration wait) {
        ForwardedCall.Builder call = ForwardedCall.newBuilder();
        request.step().ifPresent(call::setStep);
        return call.setId(request.id())
                .setCode(request.callersGrants()
                        .applyTo(Code.newBuilder()
                                .setFunction(request.function())
                                .build()))
                .setArguments(request.arguments())
                .setTraceparent(request.traceparent())
                .setAccount(request.account())
                .setIsBackground(request.handling().isBackground())
                .setNotifyUrl(request.handling().notifyUrl())
                .setHasFreshId(request.handling().hasFreshId())
                .setWaitMillis(Math.max(0, wait.toMillis()))
                .build();
    }

    static InvocationRequest unpack(ForwardedCall call) {
        return new InvocationRequest(
                call.getId(),
                call.getCode().getFunction(),
                call.getArguments(),
                Grants.of(call.getCode()),
                Optional.empty(),
                call.getTraceparent(),
                call.getAccount(),
                new InvocationRequest.Handling(
                        call.getIsBackground(), call.getWaitMillis() == 0, call.getNotifyUrl(), call.getHasFreshId()),
                Optional.of(call.getStep()).filter(_ -> call.hasStep()));
    }
}
