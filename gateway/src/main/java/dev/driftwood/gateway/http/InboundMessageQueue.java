package dev.driftwood.gateway.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.DecoderResult;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import java.io.EOFException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Hands what the event loop decoded to the connection's thread, and stops reading the socket while that thread is a
 * window behind. So a connection holds at most two windows, and TCP slows the sender down.
 *
 * <p>The window is narrow until a handler has read some way into a body. A client that has not been admitted costs little.
 * The window counts bytes, and a few bytes can decode into many objects, so those are charged to the {@link ClientMemoryAccount}.
 */
final class InboundMessageQueue extends ChannelInboundHandlerAdapter {
    static final int NARROW_WINDOW_BYTES = 8 * 1024;
    static final int WIDE_WINDOW_BYTES = 128 * 1024;

    /** A body up to this size is not worth a wide window. An upload form's signature comes within it. */
    static final int MAX_NARROW_BODY_BYTES = 4 * NARROW_WINDOW_BYTES;

    /** What a message costs besides its content, so that a flood of empty ones fills the window too. */
    private static final int MESSAGE_BYTES = 256;

    /** A path is kept as it was sent and decoded, and a query also in its parts. */
    private static final int COPIES_OF_TARGET = 4;

    private static final int PARAMETER_BYTES = 96;

    /** A message, and what is held for it until the taker releases that. */
    record Head(HttpObject message, long heldBytes) {}

    private final Channel channel;
    private final ClientMemoryAccount client;
    private final ReentrantLock lock = new ReentrantLock();
    private final Condition arrived = lock.newCondition();
    private final ArrayDeque<Head> messages = new ArrayDeque<>();
    private int queuedBytes;
    private boolean paused;
    private boolean ended;
    private boolean isRefusing;
    private long awaitedSince;
    private boolean isAwaited;
    private boolean isHeadNext;
    private boolean isUnused = true;
    private volatile long awaitedNanos;
    private volatile int windowBytes = NARROW_WINDOW_BYTES;

    InboundMessageQueue(Channel channel, ClientMemoryAccount client) {
        this.client = client;
        this.channel = channel;
        channel.config().setRecvByteBufAllocator(new OneWindowAtATime());
    }

    void setWindow(int bytes) {
        windowBytes = bytes;
    }

    /** A clock that runs only while the client is waited for, and not while what it has sent waits for a busy node. */
    long awaitedNanos() {
        return awaitedNanos;
    }

    /** The next message, which the caller must release. */
    HttpObject take(Duration timeout) throws IOException {
        Head next = take(timeout, false);
        client.release(next.heldBytes());
        return next.message();
    }

    /** Like {@link #take}, for the message that begins a request, which is kept for a while. */
    Head takeHead(Duration timeout) throws IOException {
        return take(timeout, true);
    }

    /** Whether the connection's thread has served all that came, and does nothing until it is handed more. */
    boolean isAwaitingRequest() {
        lock.lock();
        try {
            return (isUnused || (isAwaited && isHeadNext)) && !ended;
        } finally {
            lock.unlock();
        }
    }

    /** For a request that has been answered without that thread. */
    void waitAfresh() {
        lock.lock();
        try {
            awaitedSince = System.nanoTime();
            client.beginWait();
        } finally {
            lock.unlock();
        }
    }

    private Head take(Duration timeout, boolean isHead) throws IOException {
        lock.lock();
        try {
            isHeadNext = isHead;
            isAwaited = messages.isEmpty();
            awaitedSince = System.nanoTime();
            if (isAwaited) {
                client.beginWait();
            }
            while (messages.isEmpty()) {
                long nanos = awaitedSince + timeout.toNanos() - System.nanoTime();
                if (ended) {
                    throw new EOFException("the client closed the connection");
                }
                if (nanos <= 0) {
                    throw new SocketTimeoutException("the client sent nothing for " + timeout.toSeconds() + " s");
                }
                var _ = arrived.awaitNanos(nanos);
            }
            Head next = messages.removeFirst();
            queuedBytes -= cost(next.message());
            if (paused && queuedBytes < windowBytes) {
                paused = false;
                channel.config().setAutoRead(true);
            }
            return next;
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
        } finally {
            client.endWait();
            lock.unlock();
        }
    }

    /** Releases what is queued, and whatever still arrives. */
    void discard() {
        lock.lock();
        try {
            ended = true;
            messages.forEach(queued -> ReferenceCountUtil.release(queued.message()));
            messages.clear();
            arrived.signal();
        } finally {
            lock.unlock();
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object decoded) {
        lock.lock();
        try {
            if (ended || isRefusing || !(decoded instanceof HttpObject message)) {
                ReferenceCountUtil.release(decoded);
                return;
            }
            if (isAwaited) {
                isAwaited = false;
                client.endWait();
                awaitedNanos = awaitedNanos() + System.nanoTime() - awaitedSince;
            }
            isUnused = false;
            messages.addLast(charge(message));
            queuedBytes += cost(messages.getLast().message());
            if (queuedBytes >= windowBytes) {
                paused = true;
                channel.config().setAutoRead(false);
            }
            arrived.signal();
        } finally {
            lock.unlock();
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent) {
            end();
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        end();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        var _ = context.close();
    }

    private void end() {
        lock.lock();
        try {
            ended = true;
            arrived.signal();
        } finally {
            lock.unlock();
        }
    }

    /** A message that ends the connection, in the place of one for which the node has no memory. */
    static HttpObject refusal() {
        var refusal = new DefaultLastHttpContent();
        refusal.setDecoderResult(DecoderResult.failure(RequestFailure.noMemory()));
        return refusal;
    }

    private Head charge(HttpObject message) {
        long bytes = heapBytes(message);
        if (!client.hold(bytes)) {
            ReferenceCountUtil.release(message);
            isRefusing = true;
            return new Head(refusal(), 0);
        }
        if (message instanceof HttpContent part && part.content().isReadable()) {
            client.noteMoved(part.content().readableBytes());
            // However small it is, it would keep the whole buffer that it was read into.
            if (!messages.isEmpty() && part.content().readableBytes() < windowBytes / 4) {
                HttpContent compact = part.copy();
                compact.setDecoderResult(part.decoderResult());
                part.release();
                return new Head(compact, bytes);
            }
        }
        return new Head(message, bytes);
    }

    private static long heapBytes(HttpObject message) {
        return MESSAGE_BYTES
                + switch (message) {
                    case HttpRequest request -> {
                        long parameters = request.uri()
                                .chars()
                                .filter(c -> c == '&')
                                .limit(HttpLimits.PARAMETERS)
                                .count();
                        yield ClientMemoryAccount.bytesOf(request.headers())
                                + (long) COPIES_OF_TARGET * request.uri().length()
                                + PARAMETER_BYTES * parameters;
                    }
                    case LastHttpContent last -> ClientMemoryAccount.bytesOf(last.trailingHeaders());
                    default -> 0;
                };
    }

    private static int cost(HttpObject message) {
        return switch (message) {
            case HttpContent part -> MESSAGE_BYTES + part.content().readableBytes();
            case HttpRequest _ -> NARROW_WINDOW_BYTES / 2;
            default -> MESSAGE_BYTES;
        };
    }

    private final class OneWindowAtATime extends DefaultMaxMessagesRecvByteBufAllocator {
        @Override
        public MaxMessageHandle newHandle() {
            return new MaxMessageHandle() {
                @Override
                public int guess() {
                    return windowBytes;
                }
            };
        }
    }
}
