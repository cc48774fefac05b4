package dev.driftwood.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers a flood on the event loop. A request like one of the {@link RecentRefusals} goes to its {@link QuickRefusal}
 * first, so most wake no thread, and are neither routed, authenticated nor parsed.
 *
 * <p>Replies stay in order and bounded, since it answers only while the connection's thread is waiting for a request and the socket has
 * taken all earlier replies. A request is kept only until the end of the read that brought its head.
 */
final class RepeatedRefusals extends ChannelInboundHandlerAdapter {
    private final RecentRefusals recent;
    private final InboundMessageQueue inbox;
    private final BlockingSocketWriter outbox;
    private final BooleanSupplier isLast;
    private @Nullable HttpRequest kept;

    RepeatedRefusals(
            RecentRefusals recent, InboundMessageQueue inbox, BlockingSocketWriter outbox, BooleanSupplier isLast) {
        this.recent = recent;
        this.inbox = inbox;
        this.outbox = outbox;
        this.isLast = isLast;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (kept != null && message instanceof LastHttpContent body && refuse(kept, body)) {
            kept = null;
            body.release();
            return;
        }
        passOn(context);
        if (message instanceof HttpRequest head && recent.hasAny()) {
            kept = head;
        } else {
            context.fireChannelRead(message);
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        passOn(context);
        context.fireChannelReadComplete();
    }

    private void passOn(ChannelHandlerContext context) {
        HttpRequest head = kept;
        kept = null;
        if (head != null) {
            context.fireChannelRead(head);
        }
    }

    private boolean refuse(HttpRequest head, LastHttpContent body) {
        if (!isPlain(head, body) || isLast.getAsBoolean() || !inbox.isAwaitingRequest() || !outbox.isDrained()) {
            return false;
        }
        Optional<RecentRefusals.Refusal> first = recent.like(head);
        Optional<byte[]> reply = first.flatMap(refusal -> refusal.judge()
                .of(
                        name -> Optional.ofNullable(head.headers().get(name)),
                        body.content().toString(UTF_8)));
        reply.ifPresent(bytes -> send(first.orElseThrow().headFor(bytes), bytes));
        return reply.isPresent();
    }

    private static boolean isPlain(HttpRequest head, LastHttpContent body) {
        return head.decoderResult().isSuccess()
                && body.decoderResult().isSuccess()
                && head.protocolVersion().equals(HttpVersion.HTTP_1_1)
                && !head.headers().containsValue(HttpHeaderNames.CONNECTION, "close", true);
    }

    private void send(ByteBuffer head, byte[] body) {
        inbox.waitAfresh();
        try {
            outbox.sendWhole(head, ByteBuffer.wrap(body));
        } catch (IOException _) {
            // The client is gone, which the next read shows.
        }
    }
}
