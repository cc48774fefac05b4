package dev.driftwood.replication.witness;

import dev.driftwood.base.ChecksummedFile;
import dev.driftwood.base.FatalError;
import dev.driftwood.base.Libc;
import dev.driftwood.replication.state.OutOfSpaceException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A small value that is replaced often. A write costs one sync and no new space, so it works on a full disk. There are
 * two slots, written in turn, so that a torn write leaves the value before it. Not thread-safe.
 *
 * <pre>
 * slot, 32 KiB:  | CRC-32C of the rest: 4 | format: 4 | sequence: 8 | length: 4 | value |
 * </pre>
 *
 * <p>If there is room, the slot has the same again from its next page on. Otherwise a flipped bit would pass for a torn write.
 */
final class DoubleBufferedFile implements AutoCloseable {
    private static final int FORMAT = 1;
    private static final int SLOT_BYTES = 32 << 10;
    private static final int FILE_BYTES = 2 * SLOT_BYTES;
    private static final int HEADER_BYTES = 20;
    private static final int PAGE_BYTES = 4 << 10;

    private final Path path;
    private final String writingMode;
    private @Nullable RandomAccessFile writing;
    private boolean hasFullSize;
    private long sequence;
    private byte[] value = new byte[0];

    DoubleBufferedFile(Path path) throws IOException {
        this(path, "rwd");
    }

    /** For a file in memory, whose writes need no sync. */
    static DoubleBufferedFile inMemory(Path path) throws IOException {
        return new DoubleBufferedFile(path, "rw");
    }

    /** It writes nothing, so that a disk which takes no writes can still tell what it holds. */
    private DoubleBufferedFile(Path path, String writingMode) throws IOException {
        this.path = path;
        this.writingMode = writingMode;
        if (Files.notExists(path)) {
            return;
        }
        try (var file = new RandomAccessFile(path.toFile(), "r")) {
            Libc.dropCleanPages(path);
            // A power cut or a full disk can leave a new file short. What it does hold still counts.
            byte[] slots = Arrays.copyOf(Files.readAllBytes(path), FILE_BYTES);
            // A write syncs only its own range, and a killed process may not even have done that.
            file.getFD().sync();
            ChecksummedFile.syncFolder(path.resolveSibling(""));
            hasFullSize = file.length() >= FILE_BYTES;
            for (int page = 0; page < FILE_BYTES; page += PAGE_BYTES) {
                adoptIfNewer(ByteBuffer.wrap(slots, page, SLOT_BYTES - page % SLOT_BYTES)
                        .slice());
            }
        }
    }

    /** Takes all the room that it will ever need. */
    void allocate() throws IOException {
        if (hasFullSize) {
            return;
        }
        try (var file = new RandomAccessFile(path.toFile(), "rw")) {
            file.seek(file.length());
            file.write(new byte[(int) Math.max(0, FILE_BYTES - file.length())]);
            file.getFD().sync();
        }
        ChecksummedFile.syncFolder(path.resolveSibling(""));
        hasFullSize = true;
    }

    /** Empty if nothing was ever written, or both slots are damaged. */
    Optional<byte[]> value() {
        return sequence == 0 ? Optional.empty() : Optional.of(value);
    }

    /**
     * Returns once the value would survive a power cut.
     *
     * @throws IOException if the disk has refused it. The value before it stands, and the next write goes to the same slot
     */
    void write(byte[] next) throws IOException {
        if (next.length > SLOT_BYTES - HEADER_BYTES) {
            throw FatalError.stop(next.length + " bytes do not fit in " + path, null);
        }
        allocate();
        var slot = ByteBuffer.allocate(HEADER_BYTES + next.length);
        slot.putInt(0).putInt(FORMAT).putLong(sequence + 1).putInt(next.length).put(next);
        slot.putInt(0, checksum(slot, next.length));
        try {
            if (writing == null) {
                writing = new RandomAccessFile(path.toFile(), writingMode);
            }
            writing.seek((sequence + 1) % 2 * SLOT_BYTES);
            writing.write(twiceIfItFits(slot.array()));
        } catch (IOException e) {
            if (OutOfSpaceException.isShownBy(e)) {
                throw e;
            }
            throw FatalError.stop("cannot sync " + path, e);
        }
        sequence++;
        value = next;
    }

    @Override
    public void close() {
        try {
            if (writing != null) {
                writing.close();
            }
        } catch (IOException e) {
            throw FatalError.stop("cannot close " + path, e);
        }
    }

    private static byte[] twiceIfItFits(byte[] once) {
        int second = Math.ceilDiv(once.length, PAGE_BYTES) * PAGE_BYTES;
        return second + once.length > SLOT_BYTES
                ? once
                : ByteBuffer.allocate(second + once.length)
                        .put(once)
                        .put(second, once)
                        .array();
    }

    private void adoptIfNewer(ByteBuffer slot) throws IOException {
        int checksum = slot.getInt();
        int format = slot.getInt();
        long written = slot.getLong();
        int length = slot.getInt();
        if (written <= sequence || length < 0 || length > slot.remaining() || checksum != checksum(slot, length)) {
            return;
        }
        if (format != FORMAT) {
            throw new IOException(path + " has format " + format + ". Run the release that wrote it");
        }
        sequence = written;
        value = Arrays.copyOfRange(
                slot.array(), slot.arrayOffset() + HEADER_BYTES, slot.arrayOffset() + HEADER_BYTES + length);
    }

    private static int checksum(ByteBuffer slot, int length) {
        var crc = new CRC32C();
        crc.update(slot.slice(Integer.BYTES, HEADER_BYTES - Integer.BYTES + length));
        return (int) crc.getValue();
    }
}
