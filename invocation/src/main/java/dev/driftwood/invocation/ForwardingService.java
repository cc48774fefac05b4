package dev.driftwood.invocation;

import dev.driftwood.base.Budget;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.invocation.InvocationReply.Reason;
import dev.driftwood.invocation.function.Grants;
import dev.driftwood.invocation.home.AcceptanceTimes;
import dev.driftwood.invocation.home.HomeUnreachable;
import dev.driftwood.invocation.home.InvocationDeadline;
import dev.driftwood.invocation.wire.Code;
import dev.driftwood.invocation.wire.Entry;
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

/** Carries calls between the {@link CallForwarder}s of neighbours, each with its id and exactly its caller's rights. */
record ForwardingService(
        Transport transport,
        AwaitedForwards awaited,
        MapCache maps,
        Invocations invocations,
        Budget memory,
        MonotonicClock clock)
        implements CallForwarder.Peers {
    private static final Rpc<ForwardedCall, ForwardedReply> FORWARD = Rpc.of(
                    "invocation.forward", TrafficClass.CONTINUATION, ForwardedCall.parser(), ForwardedReply.parser())
            .endingWhenLate();

    /** The memory that a waiting call has taken covers this much. */
    private static final int MOST_BYTES_OF_A_RECORD = 8 << 10;

    /** A peer that is alive answers sooner, as it would its own client, and one that is not turns late. */
    private static final Duration PATIENCE = InvocationDeadline.PROMISED_ANSWER.plus(AcceptanceTimes.TIME_TO_ACCEPT);

    void deliverTo(CallForwarder forwarder) {
        transport.serve(
                FORWARD,
                (call, sender) -> pack(forwarder.take(
                        unpack(call),
                        Duration.ofMillis(call.getWaitMillis()),
                        () -> awaited.isFresh(sender.node(), call.getId()))));
    }

    @Override
    public List<NodeId> well() {
        return maps.current().neighboursOf(transport.self()).stream()
                .filter(member -> !member.lost())
                .map(Member::id)
                .filter(peer -> !transport.watch(peer).isLate() && !transport.isSwamped(peer))
                .toList();
    }

    @Override
    public boolean areQuicker() {
        // A node with a slow disk computes as well as any, and one that is returning needs calls to warm up.
        return transport.isSlow(transport.self())
                && !transport.hasSlowDisk(transport.self())
                && !transport.isReturning();
    }

    @Override
    public InvocationReply send(NodeId peer, InvocationRequest request, Duration wait) throws CallFailed {
        try (var _ = memory.tryTake(SendAdmission.bytesToWait(request))
                        .orElseThrow(() -> new CallFailed.NotSent("this node has no memory for it"));
                var _ = awaited.begin(request.id())) {
            Deadline deadline = Deadline.after(clock, PATIENCE);
            return unpack(transport.call(peer, FORWARD, pack(request, wait), deadline), request.id());
        }
    }

    private InvocationReply unpack(ForwardedReply reply, String id) {
        if (reply.hasEntry()) {
            return new InvocationReply.Accepted(reply.getEntry());
        } else if (reply.getIsUnknown()) {
            return new InvocationReply.Unknown(reply.getMessage());
        } else if (!reply.getRefusedAs().isEmpty()) {
            return new InvocationReply.Refused(Reason.valueOf(reply.getRefusedAs()), reply.getMessage());
        }
        try {
            // The record is large, and a look-up has the means to pay for that.
            return invocations
                    .findEntry(id)
                    .<InvocationReply>map(InvocationReply.Accepted::new)
                    .orElseGet(() -> new InvocationReply.Unknown("its record has just expired"));
        } catch (HomeUnreachable | StoreException e) {
            return new InvocationReply.Unknown(String.valueOf(e.getMessage()));
        }
    }

    static ForwardedReply pack(InvocationReply answer) {
        ForwardedReply.Builder reply = ForwardedReply.newBuilder();
        return (switch (answer) {
                    case InvocationReply.Accepted(Entry entry) ->
                        entry.getSerializedSize() <= MOST_BYTES_OF_A_RECORD ? reply.setEntry(entry) : reply;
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
                .setWaitMillis(wait.toMillis())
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
