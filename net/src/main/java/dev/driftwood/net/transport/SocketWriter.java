package dev.driftwood.net.transport;

import dev.driftwood.base.Budget;
import dev.driftwood.base.Deadline;
import dev.driftwood.net.tls.TlsRecords;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.nio.AbstractNioChannel;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.RejectedExecutionException;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * The sending half of a connection. A sender writes to the socket itself if it can, since waking the event loop costs
 * more than a small message does. That includes encrypting it. What the socket has no room for goes to the event loop,
 * which flushes all that has gathered at once. Thread-safe.
 *
 * <p>Frames never mix: a sender touches the socket only while the event loop has nothing left to write, and all that
 * the loop writes has passed through one queue.
 */
final class SocketWriter {
    /** All that a peer which has stopped reading can cost, beyond the kernel's buffers. */
    private static final int MAX_UNSENT_BYTES = 4 * FrameDecoder.MAX_PAYLOAD_BYTES;

    private final Channel channel;
    private final WritableByteChannel socket;

    private final Budget unsent = new Budget("unsent frames", MAX_UNSENT_BYTES);
    private List<Queued> queue = new ArrayList<>();
    private int unwritten;

    /** Under TLS, from the event loop's next task on. What is queued before then is still in plain text. */
    private @Nullable TlsRecords records;

    private record Queued(ByteBuf frames, Optional<Budget.Lease> room) {}

    /** Call it on the event loop, at the end of the handshake. */
    SocketWriter(Channel channel) {
        this.channel = channel;

        socket = (WritableByteChannel) ((AbstractNioChannel) channel).unsafe().ch();
        SslHandler session = channel.pipeline().get(SslHandler.class);
        if (session != null) {
            // It is in the middle of a record now.
            channel.eventLoop().execute(() -> takeOver(session));
        }
        // The handshake's last message may not have left yet.
        enqueue(new Queued(Unpooled.EMPTY_BUFFER, Optional.empty()));
    }

    /** Waits until the peer has read enough for so many more bytes. Empty if the deadline or the end comes first. */
    Optional<Budget.Lease> awaitRoom(int bytes, Deadline deadline) {
        return ifStillOpen(unsent.take(bytes, deadline));
    }

    Optional<Budget.Lease> tryTakeRoom(int bytes) {
        return ifStillOpen(unsent.tryTake(bytes));
    }

    private Optional<Budget.Lease> ifStillOpen(Optional<Budget.Lease> room) {
        if (channel.isActive()) {
            return room;
        }
        room.ifPresent(Budget.Lease::close);
        return Optional.empty();
    }

    /** Takes over whole frames, and the room that was taken for them. Never waits for the peer. */
    synchronized void write(ByteBuf frames, Optional<Budget.Lease> room) {
        var queued = encrypted(new Queued(frames, room));
        if (unwritten == 0 && writeNow(socket, queued.frames())) {
            discard(queued);
        } else {
            enqueue(queued);
        }
    }

    private void takeOver(SslHandler session) {
        var direct = new TlsRecords(session.engine(), () -> write(Unpooled.EMPTY_BUFFER, Optional.empty()));
        synchronized (this) {
            records = direct;
            queue.replaceAll(this::encrypted);
        }
        if (session.equals(channel.pipeline().get(SslHandler.class))) {
            channel.pipeline().replace(session, null, direct);
        }
    }

    /** If that fails, nothing is sent and the connection closes. */
    private Queued encrypted(Queued plain) {
        if (records == null) {
            return plain;
        }
        try {
            return new Queued(records.encrypt(plain.frames()), plain.room());
        } catch (SSLException _) {
            var _ = channel.close();
            return new Queued(Unpooled.EMPTY_BUFFER, plain.room());
        } finally {
            plain.frames().release();
        }
    }

    /** Returns whether nothing is left of them. After a failure the event loop meets the same, and closes. */
    private static boolean writeNow(WritableByteChannel socket, ByteBuf frames) {
        try {
            ByteBuffer bytes = frames.internalNioBuffer(frames.readerIndex(), frames.readableBytes());
            return !frames.skipBytes(socket.write(bytes)).isReadable();
        } catch (IOException _) {
            return false;
        }
    }

    private synchronized void enqueue(Queued queued) {
        unwritten++;
        queue.add(queued);
        if (queue.size() == 1) {
            try {
                channel.eventLoop().execute(this::flush);
            } catch (RejectedExecutionException _) {
                takeQueue().forEach(SocketWriter::discard);
            }
        }
    }

    private void flush() {
        for (Queued queued : takeQueue()) {
            var _ = channel.write(queued.frames()).addListener(_ -> written(queued));
        }
        channel.flush();
    }

    private synchronized List<Queued> takeQueue() {
        List<Queued> taken = queue;
        queue = new ArrayList<>();
        return taken;
    }

    private synchronized void written(Queued queued) {
        unwritten--;
        queued.room().ifPresent(Budget.Lease::close);
    }

    private static void discard(Queued queued) {
        queued.frames().release();
        queued.room().ifPresent(Budget.Lease::close);
    }
}
