package dev.driftwood.net.transport;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.CorruptedFrameException;
import java.io.IOException;
import java.util.List;

/**
 * Cuts a connection's bytes into frames. The handshake agrees on the protocol's version, which covers this layout.
 *
 * <pre>
 * +-----------------------------+--------------+---------------+---------+
 * | length of the rest: 4 bytes | kind: 1 byte | call: 8 bytes | payload |
 * +-----------------------------+--------------+---------------+---------+
 * </pre>
 *
 * A request or a reply is one HEAD and as many BODY frames as it takes. Frames of different calls interleave, so a large
 * attachment holds a small call up by a few frames at most. A call with a negative number gets no reply.
 */
final class FrameDecoder extends ByteToMessageDecoder {
    static final byte HANDSHAKE = 1;
    static final byte HEAD = 2;
    static final byte BODY = 3;
    /** The sender gave up halfway through the body. */
    static final byte ABANDON = 4;

    /** A heartbeat. It is answered by an empty reply to call 0. */
    static final byte PING = 5;

    /** A large request is still arriving. */
    static final byte PONG = 6;

    static final int HEADER_BYTES = Integer.BYTES + Byte.BYTES + Long.BYTES;
    static final int MAX_PAYLOAD_BYTES = 128 * 1024;
    private static final int MAX_STRANGER_PAYLOAD_BYTES = 1024;

    private int maxPayloadBytes = MAX_STRANGER_PAYLOAD_BYTES;

    /** Lifts the limit on what a peer may make this node buffer, once it has proved itself. */
    void trust() {
        maxPayloadBytes = MAX_PAYLOAD_BYTES;
    }

    static ByteBuf writeHeader(ByteBuf out, byte kind, long call, int payloadBytes) {
        return out.writeInt(HEADER_BYTES - Integer.BYTES + payloadBytes)
                .writeByte(kind)
                .writeLong(call);
    }

    static ByteBuf write(ByteBuf out, byte kind, long call, MessageLite payload) {
        encode(payload, writeHeader(out, kind, call, payload.getSerializedSize()));
        return out;
    }

    /** Returns the message's size. */
    static int encode(MessageLite message, ByteBuf out) {
        int bytes = message.getSerializedSize();
        try {
            message.writeTo(
                    CodedOutputStream.newInstance(out.ensureWritable(bytes).nioBuffer(out.writerIndex(), bytes)));
        } catch (IOException e) {
            throw new IllegalStateException("a message is larger than it says", e);
        }
        out.writerIndex(out.writerIndex() + bytes);
        return bytes;
    }

    /** Yields each frame from its kind onwards. */
    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
        if (in.readableBytes() < Integer.BYTES) {
            return;
        }
        int length = in.getInt(in.readerIndex());
        long payloadBytes = (long) length + Integer.BYTES - HEADER_BYTES;
        if (payloadBytes < 0 || payloadBytes > maxPayloadBytes) {
            in.skipBytes(in.readableBytes());
            throw new CorruptedFrameException("a frame claims " + length + " bytes");
        }
        if (in.readableBytes() >= Integer.BYTES + length) {
            out.add(in.skipBytes(Integer.BYTES).readRetainedSlice(length));
        }
    }
}
