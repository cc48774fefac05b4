package dev.driftwood.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.DecoderResult;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.timeout.ReadTimeoutException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Decodes requests, and passes on as a failed one a request whose head the client dribbles out. */
final class TimedRequestDecoder extends HttpRequestDecoder {
    private final Duration headTimeout;
    private boolean inBody;
    private @Nullable Future<?> headDeadline;

    TimedRequestDecoder(Duration headTimeout) {
        super(new HttpDecoderConfig()
                .setMaxInitialLineLength(HttpLimits.REQUEST_LINE_BYTES)
                .setMaxHeaderSize(HttpLimits.HEADER_BYTES)
                .setMaxChunkSize(Inbox.WIDE_WINDOW_BYTES));
        this.headTimeout = headTimeout;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf bytes, List<Object> decoded) throws Exception {
        boolean inHead = !inBody && bytes.isReadable();
        int alreadyDecoded = decoded.size();
        super.decode(context, bytes, decoded);
        for (Object message : decoded.subList(alreadyDecoded, decoded.size())) {
            inHead &= !(message instanceof HttpRequest);
            inBody = !(message instanceof LastHttpContent);
            cancelDeadline();
        }
        if (inHead && headDeadline == null) {
            headDeadline =
                    context.executor().schedule(() -> giveUp(context), headTimeout.toNanos(), TimeUnit.NANOSECONDS);
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) throws Exception {
        super.channelInactive(context);
        cancelDeadline();
    }

    private void giveUp(ChannelHandlerContext context) {
        HttpMessage unfinished = createInvalidMessage();
        unfinished.setDecoderResult(DecoderResult.failure(ReadTimeoutException.INSTANCE));
        context.fireChannelRead(unfinished);
    }

    private void cancelDeadline() {
        if (headDeadline != null) {
            headDeadline.cancel(false);
            headDeadline = null;
        }
    }
}
