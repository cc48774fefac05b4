package dev.driftwood.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.time.Duration;

/**
 * A request's body, read off the socket as it is asked for. It ends only where the client said that it would: a body
 * that breaks off throws.
 */
final class RequestBody extends BlockInputStream {
    /** An unread body up to this size is read and dropped, which is cheaper than a new connection. */
    private static final int MAX_SKIPPED_BYTES = InboundMessageQueue.NARROW_WINDOW_BYTES;

    private final InboundMessageQueue inbox;
    private final BlockingSocketWriter outbox;
    private final HttpLimits limits;
    private final long declaredLength;
    private boolean awaitsContinue;
    private volatile boolean complete;
    private boolean broken;
    private long bytesRead;
    private ByteBuf part = Unpooled.EMPTY_BUFFER;

    RequestBody(HttpRequest request, InboundMessageQueue inbox, BlockingSocketWriter outbox, HttpLimits limits) {
        this.inbox = inbox;
        this.outbox = outbox;
        this.limits = limits;
        this.declaredLength = HttpUtil.isTransferEncodingChunked(request) ? -1 : HttpUtil.getContentLength(request, 0L);
        this.awaitsContinue = HttpUtil.is100ContinueExpected(request);
    }

    /** The length that the client announced, or -1 for a chunked body. */
    long declaredLength() {
        return declaredLength;
    }

    /** Whether all of it has come off the socket. Any thread may ask. */
    boolean isComplete() {
        return complete;
    }

    long awaitedNanos() {
        return inbox.awaitedNanos();
    }

    @Override
    protected int readBlock(byte[] destination, int offset, int length) throws IOException {
        if (awaitsContinue) {
            awaitsContinue = false;
            outbox.send(new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
        }
        if (bytesRead > InboundMessageQueue.MAX_NARROW_BODY_BYTES) {
            inbox.setWindow(InboundMessageQueue.WIDE_WINDOW_BYTES);
        }
        while (!part.isReadable()) {
            if (complete) {
                return -1;
            }
            advance(limits.stall());
        }
        int count = Math.min(length, part.readableBytes());
        part.readBytes(destination, offset, count);
        bytesRead += count;
        return count;
    }

    /** Moves past what the handler left unread, if that is cheap. False if the connection cannot be used again. */
    boolean skipRest() {
        if (complete || broken || awaitsContinue || declaredLength < 0 || declaredLength > MAX_SKIPPED_BYTES) {
            return complete;
        }
        long end = System.nanoTime() + limits.skip().toNanos();
        try {
            while (!complete) {
                advance(declaredLength == 0 ? limits.stall() : Duration.ofNanos(end - System.nanoTime()));
            }
            return true;
        } catch (RequestFailure e) {
            return false;
        }
    }

    void release() {
        part.release();
        part = Unpooled.EMPTY_BUFFER;
        inbox.setWindow(InboundMessageQueue.NARROW_WINDOW_BYTES);
    }

    private void advance(Duration timeout) throws RequestFailure {
        part.release();
        part = Unpooled.EMPTY_BUFFER;
        try {
            HttpObject message = inbox.take(timeout);
            if (message.decoderResult().cause() instanceof RequestFailure noMemory) {
                throw noMemory;
            }
            if (broken
                    || !(message instanceof HttpContent content)
                    || message.decoderResult().isFailure()) {
                ReferenceCountUtil.release(message);
                throw new IOException("its chunked encoding is malformed");
            }
            part = content.content();
            complete = content instanceof LastHttpContent;
        } catch (RequestFailure noMemory) {
            broken = true;
            throw noMemory;
        } catch (IOException e) {
            broken = true;
            ErrorCode code =
                    e instanceof SocketTimeoutException ? ErrorCode.REQUEST_TIMEOUT : ErrorCode.INCOMPLETE_BODY;
            throw code.because("The body broke off: " + e.getMessage() + ". Nothing was written.");
        }
    }
}
