package dev.driftwood.store.file;

import static dev.driftwood.store.file.ChecksummedBlobFormat.BLOCK_BYTES;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.IntBuffer;

/** The sums at the end of one file, read a few thousand at a time, so that one reader's requests share them. Thread-safe. */
final class StoredChecksumReader {
    private static final int SUMS_PER_READ = 2048;

    private final long fileSize;
    private IntBuffer sums = IntBuffer.allocate(0);
    private long firstBlock;

    StoredChecksumReader(long fileSize) {
        this.fileSize = fileSize;
    }

    /** Reads no more than it must, which may avoid a bad sector. */
    int of(long block, DirectFile file) throws IOException {
        ByteBuffer sum = file.read(fileSize + block * Integer.BYTES, Integer.BYTES);
        return sum.remaining() == Integer.BYTES ? sum.getInt() : 0;
    }

    synchronized int[] of(Frame frame, DirectFile file) throws IOException {
        long first = frame.offset / BLOCK_BYTES;
        int[] wanted = new int[(int) ChecksummedBlobFormat.blocks(frame.length)];
        if (first < firstBlock || first + wanted.length > firstBlock + sums.limit()) {
            long from = first - first % SUMS_PER_READ;
            long to = Math.min(
                    ChecksummedBlobFormat.blocks(fileSize), Math.max(from + SUMS_PER_READ, first + wanted.length));
            IntBuffer read = file.read(fileSize + from * Integer.BYTES, (int) (to - from) * Integer.BYTES)
                    .asIntBuffer();
            if (from + read.limit() < first + wanted.length) {
                throw new DamagedFileException(frame.source, "it is too short");
            }
            sums = read;
            firstBlock = from;
        }
        sums.get((int) (first - firstBlock), wanted);
        return wanted;
    }
}
