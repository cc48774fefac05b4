package dev.driftwood.net.tls;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.nio.ByteBuffer;
import java.util.List;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLEngineResult.Status;
import javax.net.ssl.SSLException;

/**
 * Takes a {@link PeerTlsSession}'s place once both ends have proved themselves. Netty encrypts only on the event loop, and waking
 * that costs more than a small message does. Here a sender encrypts on its own thread, and the loop only decrypts. The JDK's
 * engine still makes and checks every record.
 */
public final class TlsRecords extends ByteToMessageDecoder {
    private static final int HEADER_BYTES = 5;
    private static final int LENGTH_AT = 3;

    /** What TLS 1.3 adds to each record, with some to spare. */
    private static final int OVERHEAD_BYTES = 64;

    private static final int PLAIN_BYTES_IN_A_RECORD = 16 << 10;

    private final SSLEngine engine;
    private final Runnable sendNothing;

    /** @param sendNothing must {@link #encrypt} no bytes, and send the result. That is how a key update is answered */
    public TlsRecords(SSLEngine engine, Runnable sendNothing) {
        this.engine = engine;
        this.sendNothing = sendNothing;
    }

    /** One thread at a time may call this, and the results must reach the socket in their order. */
    public ByteBuf encrypt(ByteBuf plain) throws SSLException {
        ByteBuffer source = plain.nioBuffer();
        ByteBuf records = ByteBufAllocator.DEFAULT.directBuffer(
                source.remaining() + OVERHEAD_BYTES * (1 + source.remaining() / PLAIN_BYTES_IN_A_RECORD));
        // The engine wants room for the largest record, however little it is given.
        ByteBuf scratch =
                ByteBufAllocator.DEFAULT.heapBuffer(engine.getSession().getPacketBufferSize());
        try {
            ByteBuffer record = scratch.nioBuffer(0, scratch.capacity());
            SSLEngineResult result;
            do {
                result = requireOk(engine.wrap(source, record.clear()));
                records.writeBytes(record.flip());
            } while (result.bytesProduced() > 0
                    && (source.hasRemaining() || result.getHandshakeStatus() == HandshakeStatus.NEED_WRAP));
            if (source.hasRemaining()) {
                throw new SSLException("the session takes no more bytes: " + result);
            }
            return records;
        } catch (SSLException e) {
            records.release();
            throw e;
        } finally {
            scratch.release();
        }
    }

    /** Each call takes at most one record. */
    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) throws SSLException {
        if (in.readableBytes() < HEADER_BYTES) {
            return;
        }
        int length = HEADER_BYTES + in.getUnsignedShort(in.readerIndex() + LENGTH_AT);
        if (in.readableBytes() < length) {
            return;
        }
        ByteBuffer record = in.readSlice(length).nioBuffer();
        ByteBuf plain = context.alloc().heapBuffer(length);
        out.add(plain);
        // The engine decrypts nothing while it has a key update to send.
        boolean isTaken = decrypt(record, plain);
        if (!isTaken && !decrypt(record, plain)) {
            throw new SSLException("the session takes no more records");
        }
    }

    private boolean decrypt(ByteBuffer record, ByteBuf plain) throws SSLException {
        SSLEngineResult result = requireOk(engine.unwrap(record, plain.nioBuffer(0, plain.capacity())));
        plain.writerIndex(result.bytesProduced());
        if (result.getHandshakeStatus() == HandshakeStatus.NEED_WRAP) {
            sendNothing.run();
        }
        return !record.hasRemaining();
    }

    private static SSLEngineResult requireOk(SSLEngineResult result) throws SSLException {
        if (result.getStatus() != Status.OK) {
            throw new SSLException("the session has ended: " + result);
        }
        return result;
    }
}
