package dev.driftwood.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.DecoderResult;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.timeout.ReadTimeoutException;
import io.netty.util.AsciiString;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decodes requests, and passes on as a failed one a request whose head the client dribbles out. The headers of a message that is
 * not yet whole are charged to the {@link ClientMemoryAccount}.
 */
final class TimedRequestDecoder extends HttpRequestDecoder {
    private final Duration headTimeout;
    private final ClientMemoryAccount client;
    private int headers;
    private long unfinishedBytes;

    /** Netty never shrinks the buffer into which it copies each line. */
    private long lineBufferBytes;

    private boolean inBody;
    private @Nullable Future<?> headDeadline;

    TimedRequestDecoder(Duration headTimeout, ClientMemoryAccount client) {
        super(new HttpDecoderConfig()
                .setMaxInitialLineLength(HttpLimits.REQUEST_LINE_BYTES)
                .setMaxHeaderSize(HttpLimits.HEADER_BYTES)
                .setMaxChunkSize(InboundMessageQueue.WIDE_WINDOW_BYTES));
        this.headTimeout = headTimeout;
        this.client = client;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf bytes, List<Object> decoded) throws Exception {
        boolean inHead = !inBody && bytes.isReadable();
        int alreadyDecoded = decoded.size();
        int headersBefore = headers;
        long textBytes = bytes.readableBytes();
        super.decode(context, bytes, decoded);
        textBytes -= bytes.readableBytes();
        for (Object message : decoded.subList(alreadyDecoded, decoded.size())) {
            inHead &= !(message instanceof HttpRequest);
            inBody = !(message instanceof LastHttpContent);
            textBytes -= message instanceof HttpContent part ? part.content().readableBytes() : 0;
            cancelDeadline();
        }
        if (!charge(textBytes, headers - headersBefore, decoded.size() > alreadyDecoded)) {
            cancelDeadline();
            decoded.add(InboundMessageQueue.refusal());
            bytes.skipBytes(bytes.readableBytes());
            context.pipeline().remove(this);
            return;
        }
        if (inHead && headDeadline == null) {
            headDeadline =
                    context.executor().schedule(() -> giveUp(context), headTimeout.toNanos(), TimeUnit.NANOSECONDS);
        }
    }

    @Override
    protected AsciiString splitHeaderName(byte[] line, int start, int length) {
        if (++headers > HttpLimits.HEADERS) {
            throw new TooLongHttpHeaderException("more than " + HttpLimits.HEADERS + " headers");
        }
        return super.splitHeaderName(line, start, length);
    }

    /** The {@link InboundMessageQueue} takes over the charge for a message that is whole. */
    private boolean charge(long textBytes, int newHeaders, boolean isWhole) {
        long growth = Math.max(0, Math.min(textBytes, HttpLimits.HEADER_BYTES) - lineBufferBytes);
        lineBufferBytes += growth;
        if (isWhole) {
            client.release(unfinishedBytes);
            unfinishedBytes = 0;
            headers = 0;
        }
        long added =
                isWhole || headers == 0 ? 0 : textBytes + (long) newHeaders * ClientMemoryAccount.HEADER_OVERHEAD_BYTES;
        unfinishedBytes += added;
        return growth + added == 0 || client.hold(growth + added);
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
