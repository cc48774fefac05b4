package dev.driftwood.net.transport;

import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import dev.driftwood.net.transport.wire.Head;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;

/** A request or reply being put together from its frames, straight into the arrays that its receiver will get. */
final class MessageAssembler {
    private final ByteBuffer message;
    private final ByteBuffer attachment;

    MessageAssembler(Head head) {
        this.message = ByteBuffer.allocate(head.getMessageBytes());
        this.attachment = ByteBuffer.allocate(head.getAttachmentBytes());
    }

    void add(ByteBuf payload) {
        fill(message, payload);
        fill(attachment, payload);
        if (payload.isReadable()) {
            throw new IllegalArgumentException("a body is longer than its head said");
        }
    }

    boolean isWhole() {
        return !message.hasRemaining() && !attachment.hasRemaining();
    }

    <M> RpcPayload<M> open(Parser<M> parser) throws InvalidProtocolBufferException {
        return new RpcPayload<>(
                SharedBytes.parse(parser, unsafeWrap(message.array())), ByteBuffer.wrap(attachment.array()));
    }

    private static void fill(ByteBuffer target, ByteBuf source) {
        int bytes = Math.min(target.remaining(), source.readableBytes());
        source.readBytes(target.slice(target.position(), bytes));
        target.position(target.position() + bytes);
    }
}
