package dev.driftwood.lab.bench.store;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.WritableByteChannel;
import java.util.SplittableRandom;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;

/** An object of incompressible bytes, which are made again from their seed whenever they are needed. */
record SeededContent(String name, long seed, int size, long crc) {
    private static final int PIECE_BYTES = 256 * 1024;

    static SeededContent generate(String name, long seed, int size) {
        var crc = new CRC32C();
        try {
            write(seed, size, Channels.newChannel(new CheckedOutputStream(OutputStream.nullOutputStream(), crc)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return new SeededContent(name, seed, size, crc.getValue());
    }

    void writeTo(WritableByteChannel sink) throws IOException {
        write(seed, size, sink);
    }

    private static void write(long seed, int size, WritableByteChannel sink) throws IOException {
        var random = new SplittableRandom(seed);
        ByteBuffer piece = ByteBuffer.allocate(PIECE_BYTES);
        for (int left = size; left > 0; left -= PIECE_BYTES) {
            for (piece.clear(); piece.hasRemaining(); ) {
                piece.putLong(random.nextLong());
            }
            for (piece.flip().limit(Math.min(left, PIECE_BYTES)); piece.hasRemaining(); ) {
                sink.write(piece);
            }
        }
    }
}
