package dev.driftwood.net.transport;

import com.google.protobuf.MessageLite;
import dev.driftwood.base.Budget;
import dev.driftwood.base.Deadline;
import dev.driftwood.net.transport.wire.Head;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.function.IntFunction;
import javax.net.ssl.SSLException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What the two ends of an authenticated connection share: sending payloads frame by frame, and sorting the frames that
 * arrive. Senders block on their own threads. Frames are read on the channel's event loop, which never blocks.
 */
abstract sealed class PeerConnection extends SimpleChannelInboundHandler<ByteBuf>
        permits ClientConnection, ServerConnection {
    private static final Logger log = LoggerFactory.getLogger(PeerConnection.class);

    /** Smaller frames are made on the heap, which costs a virtual thread far less than the pool does. */
    private static final int POOLED_FROM_BYTES = 4096;

    private static final int MAX_PARCEL_BYTES = 1 << 30;

    final Channel channel;
    private final SocketWriter socketWriter;

    PeerConnection(Channel channel) {
        this.channel = channel;
        this.socketWriter = new SocketWriter(channel);
    }

    abstract void onHead(long call, Head head);

    abstract void onBody(long call, ByteBuf payload);

    abstract void onAbandon(long call);

    abstract void onPing();

    /** Follows every frame, of whatever kind. */
    abstract void onSignOfLife();

    static long bodyBytes(Head head) {
        return Integer.toUnsignedLong(head.getMessageBytes()) + Integer.toUnsignedLong(head.getAttachmentBytes());
    }

    /**
     * Copies the payload to the socket as fast as the peer reads it.
     *
     * @return false if the deadline or the connection's end came first, so that the peer will never have it whole
     */
    final boolean send(long call, Head.Builder draft, RpcPayload<? extends MessageLite> parcel, Deadline deadline) {
        return send(call, draft, parcel, bytes -> socketWriter.awaitRoom(bytes, deadline));
    }

    private boolean send(
            long call,
            Head.Builder draft,
            RpcPayload<? extends MessageLite> parcel,
            IntFunction<Optional<Budget.Lease>> takeRoom) {
        int messageBytes = parcel.message().getSerializedSize();
        // Nearly every message fits in its first frame, and is encoded straight into that.
        boolean fits = messageBytes <= FrameDecoder.MAX_PAYLOAD_BYTES;
        var message = ByteBuffer.wrap(fits ? new byte[0] : parcel.message().toByteArray());
        var attachment = parcel.attachment().slice();
        Head head = draft.setMessageBytes(messageBytes)
                .setAttachmentBytes(attachment.remaining())
                .build();
        long left = bodyBytes(head);
        if (left > MAX_PARCEL_BYTES) {
            throw new IllegalArgumentException("a parcel of " + left + " bytes is over the limit");
        }
        for (boolean first = true; first || left > 0; first = false) {
            int payloadBytes = (int) Math.min(left, FrameDecoder.MAX_PAYLOAD_BYTES);
            int bytes = FrameDecoder.HEADER_BYTES
                    + payloadBytes
                    + (first ? FrameDecoder.HEADER_BYTES + head.getSerializedSize() : 0);
            var room = takeRoom.apply(bytes);
            if (room.isEmpty()) {
                if (!first) {
                    signal(FrameDecoder.ABANDON, call);
                }
                return false;
            }
            ByteBuf out = buffer(bytes);
            if (first) {
                FrameDecoder.write(out, FrameDecoder.HEAD, call, head);
            }
            FrameDecoder.writeHeader(out, FrameDecoder.BODY, call, payloadBytes);
            int fromMessage =
                    first && fits ? FrameDecoder.encode(parcel.message(), out) : copy(message, out, payloadBytes);
            copy(attachment, out, payloadBytes - fromMessage);
            socketWriter.write(out, room);
            left -= payloadBytes;
        }
        return true;
    }

    /** Sends the message only if that takes no waiting: it fits in one frame, and the peer is reading. */
    final boolean trySend(long call, Head.Builder draft, MessageLite message) {
        return message.getSerializedSize() <= FrameDecoder.MAX_PAYLOAD_BYTES
                && send(call, draft, RpcPayload.of(message), socketWriter::tryTakeRoom);
    }

    /** Sends a frame that has no payload, without waiting. */
    final void signal(byte kind, long call) {
        socketWriter.write(
                FrameDecoder.writeHeader(buffer(FrameDecoder.HEADER_BYTES), kind, call, 0), Optional.empty());
    }

    /** Sends a head with an empty body, without waiting. */
    final void signal(long call, Head head) {
        ByteBuf out = FrameDecoder.write(
                buffer(2 * FrameDecoder.HEADER_BYTES + head.getSerializedSize()), FrameDecoder.HEAD, call, head);
        socketWriter.write(FrameDecoder.writeHeader(out, FrameDecoder.BODY, call, 0), Optional.empty());
    }

    private ByteBuf buffer(int bytes) {
        return bytes < POOLED_FROM_BYTES
                ? Unpooled.wrappedBuffer(new byte[bytes]).clear()
                : channel.alloc().directBuffer(bytes);
    }

    final void close() {
        var _ = channel.close();
    }

    @Override
    protected final void channelRead0(ChannelHandlerContext context, ByteBuf frame) throws IOException {
        byte kind = frame.readByte();
        long call = frame.readLong();
        switch (kind) {
            case FrameDecoder.HEAD -> {
                var head = Head.parseFrom(frame.nioBuffer());
                if (bodyBytes(head) > MAX_PARCEL_BYTES) {
                    throw new IOException("a parcel claims " + bodyBytes(head) + " bytes");
                }
                onHead(call, head);
            }
            case FrameDecoder.BODY -> onBody(call, frame);
            case FrameDecoder.ABANDON -> onAbandon(call);
            case FrameDecoder.PING -> onPing();
            case FrameDecoder.PONG -> {}
            default -> throw new IOException("a frame of unknown kind " + kind);
        }
        onSignOfLife();
    }

    @Override
    public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (cause instanceof IOException || cause.getCause() instanceof SSLException) {
            log.debug("Closing the connection with {}: {}", channel.remoteAddress(), cause.toString());
        } else {
            log.warn("Closing the connection with {}", channel.remoteAddress(), cause);
        }
        close();
    }

    private static int copy(ByteBuffer source, ByteBuf target, int atMost) {
        int bytes = Math.min(source.remaining(), atMost);
        if (bytes > 0) {
            target.writeBytes(source.slice(source.position(), bytes));
            source.position(source.position() + bytes);
        }
        return bytes;
    }
}
