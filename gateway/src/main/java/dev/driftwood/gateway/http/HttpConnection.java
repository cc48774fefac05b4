package dev.driftwood.gateway.http;

import io.netty.channel.Channel;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.timeout.ReadTimeoutException;
import io.netty.util.AttributeKey;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One connection's life: its requests, one after another, on a thread of its own. */
final class HttpConnection implements Runnable {
    private static final Logger log = LoggerFactory.getLogger(HttpConnection.class);
    private static final AttributeKey<Boolean> IDLE = AttributeKey.valueOf("idle");
    private static final AttributeKey<UnfinishedExchange> UNFINISHED = AttributeKey.valueOf("unfinished");

    private final SocketChannel channel;
    private final ClientMemoryAccount client;
    private final InboundMessageQueue inbox;
    private final BlockingSocketWriter outbox;
    private final RecentRefusals refusals;
    private final HttpLimits limits;
    private final HttpHandler handler;
    private final BooleanSupplier isFinishing;
    private boolean isTakenOver;

    HttpConnection(
            SocketChannel channel,
            ClientMemoryAccount client,
            InboundMessageQueue inbox,
            HttpLimits limits,
            HttpHandler handler,
            RecentRefusals refusals,
            BooleanSupplier isFinishing) {
        this.isFinishing = isFinishing;
        this.channel = channel;
        this.client = client;
        this.inbox = inbox;
        this.outbox = new BlockingSocketWriter(channel, client, limits.stall());
        this.refusals = refusals;
        channel.pipeline().addLast(new RepeatedRefusals(refusals, inbox, outbox, isFinishing), inbox);
        this.limits = limits;
        this.handler = handler;
    }

    /** Whether it is waiting for a request. */
    static boolean isIdle(Channel channel) {
        return Boolean.TRUE.equals(channel.attr(IDLE).get());
    }

    static Optional<UnfinishedExchange> unfinishedOn(Channel channel) {
        return Optional.ofNullable(channel.attr(UNFINISHED).get());
    }

    @Override
    public void run() {
        try {
            boolean reusable = true;
            while (reusable) {
                reusable = serveNext();
            }
            if (!isTakenOver) {
                linger();
            }
        } catch (IOException e) {
            log.debug("closing the connection from {}: {}", channel.remoteAddress(), e.toString());
        } catch (RuntimeException e) {
            log.error("a request from {} failed unexpectedly", channel.remoteAddress(), e);
        } finally {
            inbox.discard();
            client.close();
            if (!isTakenOver) {
                var _ = channel.close();
            }
        }
    }

    private boolean serveNext() throws IOException {
        channel.attr(IDLE).set(true);
        InboundMessageQueue.Head head = inbox.takeHead(limits.idle());
        channel.attr(IDLE).set(false);
        client.beginRequest(head.heldBytes());
        try {
            return serve(head.message());
        } finally {
            client.endRequest();
        }
    }

    private boolean serve(HttpObject head) throws IOException {
        if (!(head instanceof HttpRequest request) || head.decoderResult().isFailure()) {
            HttpResponseStatus status = switch (head.decoderResult().cause()) {
                case TooLongHttpLineException _ -> HttpResponseStatus.REQUEST_URI_TOO_LONG;
                case TooLongHttpHeaderException _ -> HttpResponseStatus.REQUEST_HEADER_FIELDS_TOO_LARGE;
                case ReadTimeoutException _ -> HttpResponseStatus.REQUEST_TIMEOUT;
                case RequestFailure noRoom ->
                    HttpResponseStatus.valueOf(noRoom.code().status());
                case null, default -> HttpResponseStatus.BAD_REQUEST;
            };
            ReferenceCountUtil.release(head);
            outbox.sendLast(status);
            return false;
        }
        var body = new RequestBody(request, inbox, outbox, limits);
        try {
            boolean isEncrypted = channel.pipeline().get(SslHandler.class) != null;
            var exchange = new HttpExchange(request, isEncrypted, body, outbox, client, isFinishing);
            handle(exchange);
            exchange.repeatableRefusal().ifPresent(refusal -> refusals.add(request, refusal));
            return exchange.leavesConnectionReusable();
        } finally {
            body.release();
        }
    }

    private void handle(HttpExchange exchange) throws IOException {
        var unfinished = new UnfinishedExchange(exchange, channel, inbox, limits.linger());
        channel.attr(UNFINISHED).set(unfinished);
        try {
            handler.handle(exchange);
        } finally {
            channel.attr(UNFINISHED).set(null);
            isTakenOver = unfinished.end();
        }
    }

    /** Closing with unread input would reset the connection, and could destroy the response on its way. */
    private void linger() throws IOException {
        outbox.drain();
        var _ = channel.shutdownOutput();
        long end = System.nanoTime() + limits.linger().toNanos();
        for (long left = limits.linger().toNanos(); left > 0; left = end - System.nanoTime()) {
            ReferenceCountUtil.release(inbox.take(Duration.ofNanos(left)));
        }
    }
}
