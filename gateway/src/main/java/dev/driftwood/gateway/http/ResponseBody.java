package dev.driftwood.gateway.http;

import com.google.protobuf.ByteString;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;

/** A response body on its way out. Each write blocks until the socket has taken it, and only borrows its bytes. */
public final class ResponseBody {

    /** A body that is in memory is sent in pieces, because Netty copies what it is given. */
    static final int PIECE_BYTES = 64 << 10;

    /** Gives the response's head, after which no other response can be chosen. */
    interface Head {
        HttpResponse get() throws IOException;
    }

    private final BlockingSocketWriter outbox;
    private final Head head;
    private final long length;
    private long sent;
    private boolean hasBegunChunks;

    ResponseBody(BlockingSocketWriter outbox, Head head, long length) {
        this.outbox = outbox;
        this.head = head;
        this.length = length;
    }

    public void write(ByteBuffer bytes) throws IOException {
        if (length == Response.UNKNOWN_LENGTH) {
            sendChunk(bytes);
        } else if (sent == 0 && bytes.remaining() == length) {
            sent = length;
            outbox.sendWhole(head.get(), bytes);
        } else if (sent > 0 && bytes.remaining() < length - sent) {
            sent += bytes.remaining();
            outbox.sendAsTheyAre(bytes.duplicate());
        } else {
            send(Unpooled.wrappedBuffer(bytes), bytes.remaining());
        }
    }

    void writeWhole(ByteString body) throws IOException {
        if (body.size() <= PIECE_BYTES) {
            write(body.asReadOnlyByteBuffer());
            return;
        }
        for (int at = 0; at < body.size(); at += PIECE_BYTES) {
            ByteString piece = body.substring(at, Math.min(body.size(), at + PIECE_BYTES));
            send(Unpooled.wrappedBuffer(piece.toByteArray()), piece.size());
        }
    }

    /** Follows the writer's last piece, and returns whether the body is complete. */
    boolean finish() throws IOException {
        if (length != Response.UNKNOWN_LENGTH) {
            return isComplete();
        }
        sendChunk(ByteBuffer.allocate(0));
        outbox.send(LastHttpContent.EMPTY_LAST_CONTENT);
        return true;
    }

    private boolean isComplete() {
        return sent == length;
    }

    private void sendChunk(ByteBuffer bytes) throws IOException {
        if (!hasBegunChunks) {
            hasBegunChunks = true;
            outbox.send(head.get());
        }
        if (bytes.hasRemaining()) {
            outbox.send(Unpooled.wrappedBuffer(bytes));
        }
    }

    private void send(Object piece, long bytes) throws IOException {
        if (bytes == 0 || bytes > length - sent) {
            throw new IllegalStateException(bytes + " more bytes after " + sent + " of a body of " + length);
        }
        var messages = new ArrayList<>(3);
        if (sent == 0) {
            messages.add(head.get());
        }
        messages.add(piece);
        sent += bytes;
        if (isComplete()) {
            messages.add(LastHttpContent.EMPTY_LAST_CONTENT);
        }
        outbox.send(messages.toArray());
    }
}
