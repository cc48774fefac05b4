package dev.driftwood.net.tls;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import java.util.List;
import java.util.concurrent.Executor;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * TLS with somebody who has proved nothing. Records that hold no data never reach the handlers that bound what a connection
 * holds, and yet the engine keeps them, or answers them whether or not anybody reads. So they are bounded here.
 */
class BoundedTlsSession extends SslHandler {
    /** After the handshake. That is dozens of key updates, and a key lasts for over a hundred gigabytes. */
    private static final int MAX_BYTES_WITHOUT_DATA = 1024;

    /** Null once the other end is trusted. */
    private @Nullable UnfinishedHandshakes handshakes;

    private long bytesWithoutData;
    private boolean hasYieldedData;

    /**
     * @param handshakes null if the other end is trusted from the start
     * @param arithmetic runs the handshake's slow steps
     */
    BoundedTlsSession(SSLEngine engine, @Nullable UnfinishedHandshakes handshakes, Executor arithmetic) {
        super(engine, arithmetic);
        this.handshakes = handshakes;
    }

    /** Lifts the bounds. Call it on the event loop, after the handshake. */
    final void trust() {
        handshakes = null;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) throws Exception {
        UnfinishedHandshakes port = handshakes;
        if (port != null) {
            context.pipeline().addAfter(context.name(), null, new DataDetector());
            var _ = handshakeFuture().addListener(handshake -> {
                if (handshake.isSuccess()) {
                    port.ended(context);
                }
            });
        }
        super.handlerAdded(context);
    }

    @Override
    public void handlerRemoved0(ChannelHandlerContext context) throws Exception {
        if (handshakes != null) {
            handshakes.ended(context);
        }
        super.handlerRemoved0(context);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
        // A slow step reads again when it ends, which can be after the connection has.
        if (context.isRemoved()) {
            ReferenceCountUtil.release(message);
        } else if (handshakes != null
                && !handshakeFuture().isSuccess()
                && message instanceof ByteBuf bytes
                && !handshakes.admit(context, bytes.readableBytes())) {
            bytes.release();
            var _ = context.close();
        } else {
            super.channelRead(context, message);
        }
    }

    /** Each call takes at most one record. */
    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf records, List<Object> decoded) throws SSLException {
        if (bytesWithoutData > MAX_BYTES_WITHOUT_DATA) {
            records.skipBytes(records.readableBytes());
            return;
        }
        boolean counts = handshakes != null && handshakeFuture().isSuccess();
        int before = records.readableBytes();
        hasYieldedData = false;
        super.decode(context, records, decoded);
        if (counts && !hasYieldedData) {
            bytesWithoutData += before - records.readableBytes();
            if (bytesWithoutData > MAX_BYTES_WITHOUT_DATA) {
                var _ = context.close();
            }
        }
    }

    private final class DataDetector extends ChannelInboundHandlerAdapter {
        @Override
        public void channelRead(ChannelHandlerContext context, Object data) {
            hasYieldedData = true;
            context.fireChannelRead(data);
        }
    }
}
