package dev.driftwood.net.transport;

import com.google.protobuf.Empty;
import com.google.protobuf.MessageLite;
import dev.driftwood.base.Budget;
import dev.driftwood.base.Deadline;
import dev.driftwood.net.transport.wire.Head;
import dev.driftwood.net.transport.wire.Status;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** The end of a connection that listened. It admits requests against their lane's budget, and sends the replies. */
final class ServerConnection extends PeerConnection {
    /** On a full link the caller's pings queue behind its own upload, so progress is signalled unasked. */
    private static final Duration PROGRESS_INTERVAL = Duration.ofMillis(500);

    private static final int MAX_REASON_LENGTH = 2000;

    /** In place of a wait, for a request that needed no thread. A zero would make a busy node's mean wait look short. */
    static final long NO_WAIT_FOR_A_THREAD = -1;

    private final Handshake.Party caller;
    private final RpcHandlerRegistry services;
    private final Map<Long, Request> arriving = new HashMap<>();
    private Deadline nextProgress = Deadline.after(PROGRESS_INTERVAL);

    private interface Answer {
        RpcPayload<? extends MessageLite> get() throws CallFailed;
    }

    private record Request(RpcService<?, ?> service, RpcCaller caller, MessageAssembler body, Budget.Lease room) {}

    ServerConnection(Channel channel, Handshake.Party caller, RpcHandlerRegistry services) {
        super(channel);
        this.caller = caller;
        this.services = services;
    }

    @Override
    void onHead(long call, Head head) {
        onAbandon(call);
        try {
            var service = services.named(head.getRpc());
            services.checkIsWelcome(caller, service.rpc());
            var room = services.admit(service.rpc(), bodyBytes(head));
            var deadline = Deadline.after(Duration.ofNanos(head.getTimeoutNanos()));
            var from = new RpcCaller(caller.node(), caller.address(), deadline);
            arriving.put(call, new Request(service, from, new MessageAssembler(head), room));
        } catch (CallFailed.Refused refusal) {
            refuseAtOnce(call, refusal);
        }
    }

    @Override
    void onBody(long call, ByteBuf payload) {
        Request request = arriving.get(call);
        if (request != null) {
            request.body().add(payload);
            if (request.body().isWhole()) {
                arriving.remove(call);
                start(call, request);
                return;
            }
        }
        if (nextProgress.hasPassed()) {
            nextProgress = Deadline.after(PROGRESS_INTERVAL);
            signal(FrameDecoder.PONG, 0);
        }
    }

    @Override
    void onAbandon(long call) {
        Request request = arriving.remove(call);
        if (request != null) {
            request.room().close();
        }
    }

    @Override
    void onSignOfLife() {}

    @Override
    void onPing() {
        if (channel.isWritable()) {
            signal(0, head(NO_WAIT_FOR_A_THREAD).build());
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        arriving.values().forEach(request -> request.room().close());
        arriving.clear();
    }

    private void start(long call, Request request) {
        if (request.service().onLoop().isPresent()) {
            answerOnLoop(call, request);
            return;
        }
        long arrivedAt = System.nanoTime();
        services.run(request.service().rpc(), () -> answer(call, request, System.nanoTime() - arrivedAt), () -> {
            request.room().close();
            refuseAtOnce(call, CallFailed.Refused.busy("it is too far behind with its work"));
        });
    }

    private void answerOnLoop(long call, Request request) {
        var _ = request.service().answerOnLoop(request.body(), request.caller()).whenComplete((reply, failure) -> {
            if (failure == null
                    && !services.isCharged(request.service().rpc(), reply)
                    && (call < 0 || trySend(call, head(NO_WAIT_FOR_A_THREAD), reply))) {
                request.room().close();
                return;
            }
            Thread.startVirtualThread(() -> reply(call, request, NO_WAIT_FOR_A_THREAD, () -> {
                if (failure != null) {
                    throw request.service().failureOf(failure);
                }
                return RpcPayload.of(reply);
            }));
        });
    }

    private void answer(long call, Request request, long waitedNanos) {
        services.lag().waitedHere(waitedNanos);
        // A node that did all the work whose callers have gone might never catch up. A late append still helps.
        if (request.caller().deadline().hasPassed() && request.service().rpc().lane() != TrafficClass.CONSENSUS) {
            request.room().close();
        } else {
            reply(call, request, waitedNanos, () -> request.service().answer(request.body(), request.caller()));
        }
    }

    private void reply(long call, Request request, long waitedNanos, Answer answer) {
        Deadline deadline = request.caller().deadline();
        try (var _ = request.room()) {
            RpcPayload<? extends MessageLite> reply = answer.get();
            try (var _ = services.admitReply(request.service().rpc(), reply.message())
                    .orElse(null)) {
                sendIfWanted(call, head(waitedNanos), reply, deadline);
            } finally {
                reply.whenSent().run();
            }
        } catch (CallFailed failure) {
            sendIfWanted(call, headOf(failure, waitedNanos), RpcPayload.of(Empty.getDefaultInstance()), deadline);
        }
    }

    private void sendIfWanted(
            long call, Head.Builder head, RpcPayload<? extends MessageLite> reply, Deadline deadline) {
        var _ = call < 0 || send(call, head, reply, deadline);
    }

    private Head.Builder head(long waitedNanos) {
        return services.report().setWaitedNanos(waitedNanos);
    }

    /** The event loop may not wait for room. A caller that is not reading goes without, and times out. */
    private void refuseAtOnce(long call, CallFailed.Refused refusal) {
        if (call >= 0 && channel.isWritable()) {
            signal(call, headOf(refusal, 0).build());
        }
    }

    private Head.Builder headOf(CallFailed failure, long waitedNanos) {
        Status status = failure instanceof CallFailed.Refused refusal
                ? (refusal.isBusy() ? Status.BUSY : Status.REFUSED)
                : Status.CRASHED;
        String reason = String.valueOf(failure.getMessage());
        return head(waitedNanos)
                .setStatus(status)
                .setReason(reason.substring(0, Math.min(reason.length(), MAX_REASON_LENGTH)));
    }
}
