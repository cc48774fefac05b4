package dev.driftwood.gateway.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.SocketChannel;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** Answers a connection for which there is no memory with 503. It needs no thread, and keeps nothing that it reads. */
final class RefusedConnection extends SimpleChannelInboundHandler<Object> {
    private static final byte[] REFUSAL = ("HTTP/1.1 503 Service Unavailable\r\nRetry-After: "
                    + RequestFailure.RETRY_AFTER_SECONDS + "\r\nContent-Length: 0\r\nConnection: close\r\n\r\n")
            .getBytes(US_ASCII);

    /** Unless its client closes it first. Closing with unread input could destroy the answer on its way. */
    private static final Duration LIFE = Duration.ofSeconds(5);

    private boolean isAnswered;

    private RefusedConnection() {}

    static void refuse(SocketChannel channel) {
        channel.config().setAllowHalfClosure(false);
        channel.pipeline().addLast(new RefusedConnection());
        var end = channel.eventLoop()
                .schedule(
                        () -> {
                            var _ = channel.close();
                        },
                        LIFE.toNanos(),
                        TimeUnit.NANOSECONDS);
        var _ = channel.closeFuture().addListener(_ -> end.cancel(false));
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, Object bytes) {
        if (!isAnswered) {
            isAnswered = true;
            var _ = context.writeAndFlush(Unpooled.wrappedBuffer(REFUSAL));
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        var _ = context.close();
    }
}
