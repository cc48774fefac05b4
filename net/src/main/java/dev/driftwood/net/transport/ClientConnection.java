package dev.driftwood.net.transport;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.TimeoutScheduler;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.wire.Head;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The end of a connection that dialled, and makes calls.
 *
 * <p>While the peer owes it anything, it watches for silence: first it pings, and at last it
 * closes, so that the next call dials afresh rather than wait for TCP's backed-off retransmissions. Silence is counted
 * in ticks, not by the clock, so that this process's own pause is not held against the peer. An idle connection has no
 * timer and no traffic. The ticks also end calls at their deadlines, so a caller needs no timer of its own.
 */
final class ClientConnection extends PeerConnection {
    /** A deadline nearer than this could fall before the next tick. */
    private static final long IMMINENT_NANOS = 2 * ReplyTimeoutTimer.TICK.toNanos();

    private static final int TICKS_TO_PING = 2;
    private static final int TICKS_TO_STALL = 6;
    private static final int TICKS_TO_CLOSE = 20;

    private final NodeId node;
    private final Peer peer;
    private final ReplyTimeoutTimer ticker;
    private final SchedulingDelayMonitor schedulingDelayMonitor;
    private final PeerTable table;
    private final AtomicLong lastCall = new AtomicLong();
    private final Map<Long, Call> calls = new ConcurrentHashMap<>();
    private final AtomicBoolean watching = new AtomicBoolean();
    private volatile boolean owesAnswer;
    private int silentTicks;

    /** Written by the event loop, and read by the caller once {@code ended} is complete. */
    private static final class Call {
        /** False if its time ran out. */
        final CompletableFuture<Boolean> ended = new CompletableFuture<>();

        final Deadline patience;
        final Deadline deadline;
        volatile boolean endsWhenLate;
        Head head = Head.getDefaultInstance();
        long repliedAt;

        @Nullable
        MessageAssembler reply;

        Call(Deadline patience, Deadline deadline) {
            this.patience = patience;
            this.deadline = deadline;
        }

        boolean isImminent() {
            return deadline.remainingNanos() < IMMINENT_NANOS;
        }

        boolean isAnswered() {
            return reply != null && reply.isWhole();
        }

        boolean isArriving() {
            return reply != null && !reply.isWhole();
        }

        void expire() {
            ended.complete(false);
        }
    }

    ClientConnection(
            Channel channel,
            NodeId node,
            Peer peer,
            ReplyTimeoutTimer ticker,
            SchedulingDelayMonitor schedulingDelayMonitor,
            PeerTable table) {
        super(channel);
        this.node = node;
        this.peer = peer;
        this.ticker = ticker;
        this.schedulingDelayMonitor = schedulingDelayMonitor;
        this.table = table;
    }

    boolean isOpen() {
        return channel.isActive();
    }

    <Q extends MessageLite, R extends MessageLite> RpcPayload<R> call(
            Rpc<Q, R> rpc, RpcPayload<Q> request, Deadline patience, Deadline deadline) throws CallFailed {
        var call = new Call(patience, deadline);
        long id = register(rpc, call);
        try {
            if (!send(id, headOf(rpc, deadline), request, patience)) {
                throw notSent(rpc);
            }
            boolean isInTime = awaitEnd(call);
            if (isInTime && call.isAnswered()) {
                schedulingDelayMonitor.waitedHere(System.nanoTime() - call.repliedAt);
            }
            return outcome(rpc, call, isInTime);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new CallFailed.NoReply(describe(rpc, "interrupted"));
        } finally {
            calls.remove(id);
        }
    }

    /** Returns nothing, and has sent nothing, if sending would have to wait. */
    <Q extends MessageLite, R extends MessageLite> Optional<CompletableFuture<R>> tryCall(
            Rpc<Q, R> rpc, Q request, Deadline deadline) {
        var call = new Call(deadline, deadline);
        long id = register(rpc, call);
        if (!trySend(id, headOf(rpc, deadline), request)) {
            calls.remove(id);
            return Optional.empty();
        }
        if (call.isImminent()) {
            Future<?> alarm =
                    TimeoutScheduler.schedule(() -> Thread.startVirtualThread(call::expire), deadline.remainingNanos());
            var _ = call.ended.thenRun(() -> alarm.cancel(false));
        }
        var reply = new CompletableFuture<R>();
        var _ = call.ended.thenAccept(isInTime -> {
            calls.remove(id);
            try {
                reply.complete(outcome(rpc, call, isInTime).message());
            } catch (CallFailed failure) {
                reply.completeExceptionally(failure);
            }
        });
        return Optional.of(reply);
    }

    <Q extends MessageLite> void tell(Rpc<Q, ?> rpc, Q request, Deadline deadline) throws CallFailed.NotSent {
        // With no reply, the ticks ping, and so a dead connection is still found out.
        expectAnswer();
        if (!send(-lastCall.incrementAndGet(), headOf(rpc, deadline), RpcPayload.of(request), deadline)) {
            throw notSent(rpc);
        }
    }

    private long register(Rpc<?, ?> rpc, Call call) {
        long id = lastCall.incrementAndGet();
        call.endsWhenLate = rpc.endsWhenLate();
        calls.put(id, call);
        expectAnswer();
        return id;
    }

    private static Head.Builder headOf(Rpc<?, ?> rpc, Deadline deadline) {
        return Head.newBuilder().setRpc(rpc.name()).setTimeoutNanos(deadline.remainingNanos());
    }

    private CallFailed.NotSent notSent(Rpc<?, ?> rpc) {
        return new CallFailed.NotSent(describe(rpc, isOpen() ? "it is not reading" : "the connection closed"));
    }

    /** Returns false if the deadline came first. */
    private static boolean awaitEnd(Call call) throws InterruptedException {
        try {
            return call.isImminent() ? call.ended.get(call.deadline.remainingNanos(), NANOSECONDS) : call.ended.get();
        } catch (TimeoutException | ExecutionException _) {
            return false;
        }
    }

    /** See {@link Rpc#endsWhenLate}. */
    void noteLate() {
        calls.values().stream().filter(call -> call.endsWhenLate).forEach(Call::expire);
    }

    /** Asks for a sign of life, and for the peer's report. */
    void ping() {
        expectAnswer();
        signal(FrameDecoder.PING, 0);
    }

    private <R extends MessageLite> RpcPayload<R> outcome(Rpc<?, R> rpc, Call call, boolean isInTime)
            throws CallFailed {
        if (!isInTime) {
            throw new CallFailed.NoReply(describe(rpc, "no reply in time"));
        }
        if (call.reply == null || !call.reply.isWhole()) {
            throw new CallFailed.NoReply(describe(rpc, "the connection or the reply broke off"));
        }
        if (call.head.getWaitedNanos() != ServerConnection.NO_WAIT_FOR_A_THREAD) {
            schedulingDelayMonitor.waitedAtPeer(call.head.getWaitedNanos());
        }
        return switch (call.head.getStatus()) {
            case ANSWERED -> {
                try {
                    yield call.reply.open(rpc.replies());
                } catch (InvalidProtocolBufferException _) {
                    throw new CallFailed.NoReply(describe(rpc, "the reply is malformed"));
                }
            }
            case REFUSED -> throw new CallFailed.Refused(call.head.getReason());
            case BUSY -> throw CallFailed.Refused.busy(call.head.getReason());
            case CRASHED, UNRECOGNIZED -> throw new CallFailed.NoReply(describe(rpc, call.head.getReason()));
        };
    }

    private String describe(Rpc<?, ?> rpc, String problem) {
        return rpc.name() + " to " + node.name() + ": " + problem;
    }

    @Override
    void onHead(long id, Head head) {
        table.reported(node, head);
        Call call = calls.get(id);
        if (call != null && call.reply == null) {
            call.head = head;
            call.reply = new MessageAssembler(head);
        }
    }

    @Override
    void onBody(long id, ByteBuf payload) {
        Call call = calls.get(id);
        if (call != null && call.reply != null) {
            call.reply.add(payload);
            if (call.reply.isWhole()) {
                call.repliedAt = System.nanoTime();
                call.ended.complete(true);
            }
        }
    }

    @Override
    void onAbandon(long id) {
        Call call = calls.get(id);
        if (call != null) {
            call.ended.complete(true);
        }
    }

    @Override
    void onSignOfLife() {
        silentTicks = 0;
        owesAnswer = false;
        table.heard(node);
    }

    @Override
    void onPing() {}

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        peer.noteFailure();
        calls.values().forEach(call -> call.ended.complete(true));
    }

    private void expectAnswer() {
        owesAnswer = true;
        table.expectAnswer(node);
        if (watching.compareAndSet(false, true)) {
            ticker.watch(this);
        }
    }

    void tick() {
        watching.set(false);
        if (!isOpen() || (!owesAnswer && calls.isEmpty())) {
            silentTicks = 0;
            return;
        }
        boolean isBackedUp =
                silentTicks < TICKS_TO_STALL && calls.values().stream().anyMatch(Call::isArriving);
        for (Call call : calls.values()) {
            if (call.patience.hasPassed() && !isBackedUp) {
                call.expire();
            } else if (call.isImminent()) {
                var _ = channel.eventLoop().schedule(call::expire, call.deadline.remainingNanos(), NANOSECONDS);
            }
        }
        silentTicks++;
        if (silentTicks == TICKS_TO_PING) {
            signal(FrameDecoder.PING, 0);
        } else if (silentTicks == TICKS_TO_CLOSE) {
            close();
        }
        expectAnswer();
    }
}
