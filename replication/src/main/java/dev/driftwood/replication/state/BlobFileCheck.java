package dev.driftwood.replication.state;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/**
 * Checks one of RocksDB's blob files, for which its Java binding has no call. Numbers are little-endian.
 *
 * <pre>
 * header   magic 4, version 4, column family 4, flags 1, compression 1, times of expiry 16
 * record   key's length 8, value's length 8, 8 more, sum of those 4, sum of key and value 4, key, value
 * footer   magic 4, count of records 8, 16 more, sum of those 4
 * </pre>
 */
final class BlobFileCheck {
    private static final int MAGIC = 2_395_959;
    private static final int HEADER_BYTES = 30;
    private static final int RECORD_HEADER_BYTES = 32;
    private static final int FOOTER_BYTES = 32;
    private static final int BUFFER_BYTES = 256 << 10;

    /** The header has no checksum, but is the same in every file that these databases write. */
    private static final ByteBuffer HEADER = ByteBuffer.allocate(HEADER_BYTES)
            .order(LITTLE_ENDIAN)
            .putInt(0, MAGIC)
            .putInt(4, 1)
            .put(13, RocksMemoryBudget.BLOB_COMPRESSION.getValue());

    private BlobFileCheck() {}

    /** @throws IOException if that cannot be told */
    static boolean isSound(Path path) throws IOException {
        try (var in = new DataInputStream(new BufferedInputStream(Files.newInputStream(path), BUFFER_BYTES))) {
            if (!next(in, HEADER_BYTES).equals(HEADER)) {
                return false;
            }
            long records = 0;
            for (long left = Files.size(path) - HEADER_BYTES - FOOTER_BYTES; left > 0; records++) {
                ByteBuffer header = next(in, RECORD_HEADER_BYTES);
                if (sum(header.slice(0, 24)) != header.getInt(24)) {
                    return false;
                }
                int length = Math.toIntExact(header.getLong(0) + header.getLong(8));
                if (sum(next(in, length)) != header.getInt(28)) {
                    return false;
                }
                left -= RECORD_HEADER_BYTES + length;
            }
            ByteBuffer footer = next(in, FOOTER_BYTES);
            return sum(footer.slice(0, 28)) == footer.getInt(28) && footer.getLong(4) == records;
        } catch (EOFException | NoSuchFileException _) {
            return false;
        } catch (IOException failure) {
            if (DamagedReplicaException.isUnreadable(failure)) {
                return false;
            }
            throw failure;
        }
    }

    private static ByteBuffer next(DataInputStream in, int length) throws IOException {
        byte[] bytes = new byte[length];
        in.readFully(bytes);
        return ByteBuffer.wrap(bytes).order(LITTLE_ENDIAN);
    }

    /** RocksDB stores a CRC-32C rotated and offset, so that data which contains sums has good sums too. */
    private static int sum(ByteBuffer bytes) {
        var crc = new CRC32C();
        crc.update(bytes);
        return Integer.rotateRight((int) crc.getValue(), 15) + 0xa282ead8;
    }
}
