package dev.driftwood.gateway.http;

import com.google.protobuf.ByteString;
import io.netty.buffer.Unpooled;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** An exchange whose handler is running, as other threads see it. Thread-safe. */
final class UnfinishedExchange {
    private final HttpExchange exchange;
    private final SocketChannel channel;
    private final InboundMessageQueue inbox;
    private final Duration linger;
    private boolean isTakenOver;
    private boolean hasEnded;

    UnfinishedExchange(HttpExchange exchange, SocketChannel channel, InboundMessageQueue inbox, Duration linger) {
        this.exchange = exchange;
        this.channel = channel;
        this.inbox = inbox;
        this.linger = linger;
    }

    /** Does nothing if a response has begun. Otherwise the handler can read and send no more, and this ends the connection. */
    synchronized void answerInstead(Function<HttpExchange, Response> errors) {
        if (hasEnded || !exchange.claim()) {
            return;
        }
        isTakenOver = true;
        // Closing with unread input would reset the connection, and could destroy the response on its way.
        inbox.discard();
        channel.config().setAutoRead(true);
        // Wording an error may wait, and other exchanges must be taken over meanwhile.
        Thread.startVirtualThread(() -> {
            var _ = channel.writeAndFlush(last(errors.apply(exchange))).addListener(_ -> {
                var _ = channel.shutdownOutput();
            });
        });
        var _ = channel.eventLoop()
                .schedule(
                        () -> {
                            var _ = channel.close();
                        },
                        linger.toNanos(),
                        TimeUnit.NANOSECONDS);
    }

    synchronized boolean isSettled() {
        return isTakenOver || hasEnded;
    }

    void cutShortUnlessSettled() {
        if (!isSettled()) {
            channel.close().awaitUninterruptibly();
        }
    }

    /** Its handler has returned. Returns whether it was answered in that one's place, so that the connection must be left alone. */
    synchronized boolean end() {
        hasEnded = true;
        return isTakenOver;
    }

    private DefaultFullHttpResponse last(Response error) {
        ByteString body = error.bodyInMemory().orElseThrow();
        var whole = new DefaultFullHttpResponse(
                HttpVersion.HTTP_1_1,
                HttpResponseStatus.valueOf(error.status()),
                exchange.method().equals("HEAD") ? Unpooled.EMPTY_BUFFER : Unpooled.wrappedBuffer(body.toByteArray()));
        whole.headers()
                .set(error.headers())
                .set(HttpExchange.ID_HEADER, exchange.id())
                .set("Content-Length", body.size())
                .set("Connection", "close");
        return whole;
    }
}
