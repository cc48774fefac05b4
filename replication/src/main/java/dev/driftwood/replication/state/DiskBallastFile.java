package dev.driftwood.replication.state;

import java.io.FileOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A file of zeros, which keeps its room from everything else on the machine. */
record DiskBallastFile(Path path, long wholeBytes) {
    private static final Logger log = LoggerFactory.getLogger(DiskBallastFile.class);
    private static final int BLOCK_BYTES = 1 << 20;

    long bytes() {
        return path.toFile().length();
    }

    long missingBytes() {
        return Math.max(0, wholeBytes - bytes());
    }

    void refill() throws IOException {
        try (var out = new FileOutputStream(path.toFile(), true)) {
            byte[] block = new byte[BLOCK_BYTES];
            for (long left = missingBytes(); left > 0; left -= BLOCK_BYTES) {
                out.write(block, 0, (int) Math.min(left, BLOCK_BYTES));
            }
        }
    }

    /** Gives up that much, or what is left. */
    void release(long bytes) {
        try (var file = new RandomAccessFile(path.toFile(), "rw")) {
            file.setLength(Math.max(0, file.length() - bytes));
        } catch (IOException e) {
            log.warn("Cannot shorten {}: {}", path, e.toString());
        }
    }
}
