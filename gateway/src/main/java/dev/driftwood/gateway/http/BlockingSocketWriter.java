package dev.driftwood.gateway.http;

import dev.driftwood.base.Deadline;
import dev.driftwood.base.TimeoutScheduler;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.nio.AbstractNioChannel.NioUnsafe;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.channels.GatheringByteChannel;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Writes to a connection as if it were a blocking socket. Nothing queues up behind a slow client. */
final class BlockingSocketWriter {
    private static final int USUAL_HEAD_BYTES = 512;

    /** A connection may hold this much after its handler has given its memory back. */
    private static final int MAX_POSTED_BYTES = InboundMessageQueue.NARROW_WINDOW_BYTES + USUAL_HEAD_BYTES;

    /** How often a long wait looks at how much the client has taken. */
    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(1);

    private final Channel channel;
    private final ClientMemoryAccount client;

    /** Null if bytes must be encrypted on their way. */
    private final @Nullable GatheringByteChannel bareSocket;

    private final Duration stall;
    private ChannelFuture sent;

    /** Of the bytes that were last posted, those for which the client has yet to get credit. */
    private long uncreditedBytes;

    BlockingSocketWriter(Channel channel, ClientMemoryAccount client, Duration stall) {
        this.client = client;
        this.channel = channel;
        this.bareSocket = channel.pipeline().get(SslHandler.class) == null
                        && channel.unsafe() instanceof NioUnsafe nio
                        && nio.ch() instanceof GatheringByteChannel socket
                ? socket
                : null;
        this.stall = stall;
        this.sent = channel.newSucceededFuture();
    }

    /** Returns or throws only once Netty has let go of the messages, so they may borrow the caller's memory. */
    void send(Object... messages) throws IOException {
        drain();
        for (Object message : messages) {
            uncreditedBytes += message instanceof ByteBuf bytes ? bytes.readableBytes() : 0;
        }
        for (int i = 0; i < messages.length - 1; i++) {
            var _ = channel.write(messages[i], channel.voidPromise());
        }
        sent = channel.writeAndFlush(messages[messages.length - 1]);
        drain();
    }

    /**
     * Like {@link #send}, for bytes that need no framing. This thread gives the socket what it has room for, while they
     * are still in this core's cache, and troubles the event loop only with the rest.
     */
    @SuppressWarnings("ThreadPriorityCheck") // Virtual threads are never pre-empted.
    void sendAsTheyAre(ByteBuffer bytes) throws IOException {
        drain();
        if (bytes.isDirect() && bareSocket != null) {
            client.noteMoved(bareSocket.write(bytes));
        }
        if (bytes.hasRemaining()) {
            send(Unpooled.wrappedBuffer(bytes));
        } else {
            // A client that keeps up would otherwise never make this thread give way to the others.
            Thread.yield();
        }
    }

    /**
     * Sends a response whose body is one piece, which it only borrows. This thread gives it to the socket, which nearly always
     * has room, so the event loop need not be woken. It does not wait for a small remainder.
     */
    void sendWhole(HttpResponse head, ByteBuffer body) throws IOException {
        ByteBuf encoded = Unpooled.buffer(USUAL_HEAD_BYTES);
        ((WholeResponseEncoder) encoding().handler()).encodeHead(head, encoded);
        sendWhole(encoded.nioBuffer(), body);
    }

    /** Likewise, with a head that is encoded already. */
    void sendWhole(ByteBuffer head, ByteBuffer body) throws IOException {
        drain();
        ByteBuffer[] parts = {head, body.duplicate()};
        if (bareSocket != null) {
            client.noteMoved(bareSocket.write(parts));
        }
        int left = parts[0].remaining() + parts[1].remaining();
        if (left > MAX_POSTED_BYTES) {
            uncreditedBytes += left;
            sent = encoding().writeAndFlush(Unpooled.wrappedBuffer(parts));
            drain();
        } else if (left > 0) {
            sent = encoding()
                    .writeAndFlush(Unpooled.buffer(left).writeBytes(parts[0]).writeBytes(parts[1]));
        }
    }

    private ChannelHandlerContext encoding() throws IOException {
        return Optional.ofNullable(channel.pipeline().context(WholeResponseEncoder.class))
                .orElseThrow(() -> new IOException("the client is gone"));
    }

    /** If so, a small response can be sent without waiting. */
    boolean isDrained() {
        return sent.isSuccess();
    }

    /** Waits until the socket has taken everything. */
    void drain() throws IOException {
        if (!sent.isDone() && !isSentInTime()) {
            channel.close().awaitUninterruptibly();
            sent.awaitUninterruptibly();
            throw new SocketTimeoutException("the client read too little for " + stall.toSeconds() + " s");
        }
        if (!sent.isSuccess()) {
            throw new IOException("the client is gone", sent.cause());
        }
        creditAllBut(0);
    }

    private boolean isSentInTime() {
        var done = new CompletableFuture<Boolean>();
        sent.addListener(_ -> done.complete(true));
        client.beginWait();
        try {
            Deadline end = Deadline.after(stall);
            var _ = TimeoutScheduler.await(done, end.atMost(PROGRESS_INTERVAL));
            while (!sent.isDone() && !end.hasPassed()) {
                Long unsent =
                        channel.eventLoop().submit(this::flushWhatFits).await().getNow();
                client.endWait();
                creditAllBut(unsent == null ? uncreditedBytes : unsent);
                client.beginWait();
                var _ = sent.await(end.atMost(PROGRESS_INTERVAL).remainingNanos(), TimeUnit.NANOSECONDS);
            }
            return sent.isDone();
        } catch (RejectedExecutionException _) {
            // The server has closed.
            return sent.isDone();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            return false;
        } finally {
            client.endWait();
        }
    }

    /**
     * Runs on the event loop, and returns the bytes that are left. The kernel reports room only once a third of its buffer is
     * free, which can be more than a client that keeps up takes in ten seconds.
     */
    private long flushWhatFits() {
        if (channel.unsafe() instanceof NioUnsafe nio) {
            nio.forceFlush();
        }
        ChannelOutboundBuffer queued = channel.unsafe().outboundBuffer();
        return queued == null ? 0 : queued.totalPendingWriteBytes() - queued.currentProgress();
    }

    private void creditAllBut(long unsentBytes) {
        if (unsentBytes < uncreditedBytes) {
            client.noteMoved(uncreditedBytes - unsentBytes);
            uncreditedBytes = unsentBytes;
        }
    }

    /** Sends an empty response that announces the end of the connection. */
    void sendLast(HttpResponseStatus status) throws IOException {
        var response = new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status);
        response.headers().set(HttpHeaderNames.CONTENT_LENGTH, 0);
        response.headers().set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
        response.headers().set(HttpExchange.ID_HEADER, HttpExchange.newId());
        if (status.equals(HttpResponseStatus.SERVICE_UNAVAILABLE)) {
            response.headers().set(HttpHeaderNames.RETRY_AFTER, RequestFailure.RETRY_AFTER_SECONDS);
        }
        send(response);
    }
}
