package dev.driftwood.net.transport;

import java.nio.ByteBuffer;

/**
 * A message with raw bytes beside it, which Protocol Buffers never copies or parses.
 *
 * <p>A request's attachment may be any buffer, direct or mapped too. It is read from its position to its limit, is not
 * changed, and is never touched once the call returns. A received attachment wraps a whole array that is the receiver's
 * to keep.
 *
 * @param whenSent for a reply: runs once the transport has finished with the attachment, whether or not it arrived
 */
public record RpcPayload<M>(M message, ByteBuffer attachment, Runnable whenSent) {
    private static final ByteBuffer NOTHING = ByteBuffer.allocate(0);

    public RpcPayload(M message, ByteBuffer attachment) {
        this(message, attachment, () -> {});
    }

    public static <M> RpcPayload<M> of(M message) {
        return new RpcPayload<>(message, NOTHING);
    }
}
