package dev.driftwood.store.file;

import static dev.driftwood.store.file.ChecksummedBlobFormat.BLOCK_BYTES;

import dev.driftwood.store.wire.Ticket;
import java.nio.ByteBuffer;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/** Watches a file's content go by, and makes what follows it in {@link ChecksummedBlobFormat}. For one thread. */
public final class BlockChecksums {
    private final Ticket ticket;
    private final CRC32C blockCrc = new CRC32C();
    private final IntStream.Builder sums = IntStream.builder();
    private long size;

    /** Where the last block ends that has its sum. */
    private long endedAt;

    public BlockChecksums(Ticket ticket) {
        this.ticket = ticket;
    }

    /** Leaves the buffer's position where it is. */
    public void add(ByteBuffer bytes) {
        for (int at = bytes.position(); at < bytes.limit(); ) {
            int length = (int) Math.min(bytes.limit() - at, BLOCK_BYTES - size % BLOCK_BYTES);
            blockCrc.update(bytes.slice(at, length));
            at += length;
            size += length;
            if (size % BLOCK_BYTES == 0) {
                endBlock();
            }
        }
    }

    /** Adds zeros in place of a whole block that nobody has, with a sum that they fail. */
    public void addLostBlock(ByteBuffer zeros) {
        var crc = new CRC32C();
        crc.update(zeros.duplicate());
        addDamagedBlock(zeros.remaining(), ~ChecksummedBlobFormat.sum(crc, ticket, size / BLOCK_BYTES));
    }

    /** Adds a whole block that keeps the sum which it had. */
    public void addDamagedBlock(int length, int sum) {
        size += length;
        sums.add(sum);
        endedAt = size;
    }

    /** How much content there has been. */
    public long size() {
        return size;
    }

    /** Ends the content, and returns its checksums and the footer. */
    public ByteBuffer trailer() {
        if (size > endedAt) {
            endBlock();
        }
        ByteBuffer trailer = ByteBuffer.allocate((int) (ChecksummedBlobFormat.lengthOnDisk(size) - size));
        sums.build().forEachOrdered(trailer::putInt);
        return trailer.putLong(ChecksummedBlobFormat.FOOTER).flip();
    }

    private void endBlock() {
        sums.add(ChecksummedBlobFormat.sum(blockCrc, ticket, ChecksummedBlobFormat.blocks(size) - 1));
        blockCrc.reset();
        endedAt = size;
    }
}
