package dev.driftwood.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers a flood on the event loop. Once a connection has had a refusal, requests like that one go to its {@link QuickRefusal}
 * first, so most wake no thread, and are neither routed, authenticated nor parsed.
 *
 * <p>Replies stay in order and bounded, since it answers only while the connection's thread is waiting for a request and the socket has
 * taken all earlier replies. A request is kept only until the end of the read that brought its head.
 */
final class RepeatedRefusals extends ChannelInboundHandlerAdapter {
    /** After that a key or a function may have changed, so a request goes the whole way again. */
    private static final Duration MEMORY = Duration.ofSeconds(10);

    /** Nothing is charged for remembering so much. */
    private static final int MAX_LIKENESS_CHARS = 1024;

    private record Precedent(String likeness, QuickRefusal refusal, Deadline forgottenAt) {}

    private final InboundMessageQueue inbox;
    private final BlockingSocketWriter outbox;
    private final BooleanSupplier isLast;
    private volatile @Nullable Precedent precedent;
    private @Nullable HttpRequest kept;

    RepeatedRefusals(InboundMessageQueue inbox, BlockingSocketWriter outbox, BooleanSupplier isLast) {
        this.inbox = inbox;
        this.outbox = outbox;
        this.isLast = isLast;
    }

    void remember(HttpRequest refused, QuickRefusal refusal) {
        String likeness = likenessOf(refused);
        if (likeness.length() <= MAX_LIKENESS_CHARS) {
            precedent = new Precedent(likeness, refusal, Deadline.after(MonotonicClock.SYSTEM, MEMORY));
        }
    }

    private static String likenessOf(HttpRequest head) {
        HttpHeaders headers = head.headers();
        return head.method() + " " + head.uri() + "\n" + headers.get(HttpHeaderNames.HOST) + "\n"
                + headers.get(HttpHeaderNames.AUTHORIZATION) + "\n" + headers.get("Prefer");
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (kept != null && message instanceof LastHttpContent body && refuse(kept, body)) {
            kept = null;
            body.release();
            return;
        }
        passOn(context);
        if (precedent != null && message instanceof HttpRequest head) {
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
        Precedent last = precedent;
        if (last == null || last.forgottenAt().hasPassed()) {
            precedent = null;
            return false;
        }
        if (!isPlain(head, body)
                || isLast.getAsBoolean()
                || !last.likeness().equals(likenessOf(head))
                || !inbox.isAwaitingRequest()
                || !outbox.isDrained()) {
            return false;
        }
        Optional<Response> refusal = last.refusal()
                .of(name -> Optional.ofNullable(head.headers().get(name)), body.content().toString(UTF_8));
        refusal.ifPresent(this::send);
        return refusal.isPresent();
    }

    private static boolean isPlain(HttpRequest head, LastHttpContent body) {
        return head.decoderResult().isSuccess()
                && body.decoderResult().isSuccess()
                && head.protocolVersion().equals(HttpVersion.HTTP_1_1)
                && !head.headers().containsValue(HttpHeaderNames.CONNECTION, "close", true);
    }

    private void send(Response response) {
        HttpHeaders headers = response.headers()
                .set("Date", HttpDates.format(Instant.now()))
                .set(HttpExchange.ID_HEADER, HttpExchange.newId())
                .set("Content-Length", response.body().length());
        inbox.waitAfresh();
        try {
            outbox.sendWhole(
                    new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(response.status()), headers),
                    response.bodyInMemory().orElseThrow().asReadOnlyByteBuffer());
        } catch (IOException _) {
            // The client is gone, which the next read shows.
        }
    }
}
