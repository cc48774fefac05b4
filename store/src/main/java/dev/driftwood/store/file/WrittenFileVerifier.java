package dev.driftwood.store.file;

import dev.driftwood.store.wire.StoredFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/**
 * Checks a file that has just been written. It reads through the page cache, where those bytes are: a direct read would have the
 * kernel write them all out first, past the {@link SyncByteLimiter}.
 */
final class WrittenFileVerifier {
    /** Other writers get the thread after so many bytes. */
    private static final int TURN_BYTES = 4 << 20;

    private static final ThreadLocal<ByteBuffer> BUFFER =
            ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(Frame.BYTES));

    private WrittenFileVerifier() {}

    static void verify(DiskWriters writers, Path path, StoredFile file, Runnable afterEachStep) throws IOException {
        var sums = new BlockChecksums(file.getTicket());
        try (FileChannel channel = FileChannel.open(path)) {
            DiskWriters.Write<Boolean> turn = () -> {
                for (long end = Math.min(file.getSize(), sums.size() + TURN_BYTES); sums.size() < end; ) {
                    int length = (int) Math.min(Frame.BYTES, end - sums.size());
                    sums.add(fill(BUFFER.get().clear().limit(length), channel, path));
                    afterEachStep.run();
                }
                if (sums.size() < file.getSize()) {
                    return false;
                }
                ByteBuffer trailer = sums.trailer();
                if (!fill(ByteBuffer.allocate(trailer.remaining()), channel, path)
                                .equals(trailer)
                        || channel.position() != channel.size()) {
                    throw new DamagedFileException(path, "it fails its checksums");
                }
                return true;
            };
            for (boolean isDone = false; !isDone; ) {
                isDone = writers.run(turn, ChecksumVerifyingFile::endless, _ -> {});
            }
        }
    }

    private static ByteBuffer fill(ByteBuffer buffer, FileChannel channel, Path path) throws IOException {
        while (buffer.hasRemaining()) {
            if (channel.read(buffer) < 0) {
                throw new DamagedFileException(path, "it is too short");
            }
        }
        return buffer.flip();
    }
}
