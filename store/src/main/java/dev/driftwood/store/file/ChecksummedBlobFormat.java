package dev.driftwood.store.file;

import dev.driftwood.store.wire.Ticket;
import java.util.BitSet;
import java.util.zip.CRC32C;

/**
 * The layout of a stored file, version 1. All numbers are big-endian.
 *
 * <pre>
 * 0                                  size              size + 4n
 * +---------+---------+-----+---------+------+-----+------+--------+---------+
 * | block 0 | block 1 | ... | blk n-1 | sum0 | ... | sum  | "DWFL" | version |
 * | 16 KiB  | 16 KiB  |     | shorter | 4    |     | 4    | 4      | 4       |
 * +---------+---------+-----+---------+------+-----+------+--------+---------+
 * </pre>
 *
 * The content comes first and unbroken, so any range of it is one read away, and a writer need not know the size in
 * advance. Readers learn the size from the shard. Each sum is the block's CRC-32C mixed with the file's nonce and the
 * block's number, so sound bytes in the wrong place or the wrong file fail too.
 */
public final class ChecksummedBlobFormat {
    public static final int BLOCK_BYTES = 16 << 10;

    static final long FOOTER = 0x4457464C_00000001L;

    private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

    private ChecksummedBlobFormat() {}

    /** The length on disk of a file with {@code size} bytes of content. */
    public static long lengthOnDisk(long size) {
        return size + blocks(size) * Integer.BYTES + Long.BYTES;
    }

    /** A bit for each block in so many bytes. */
    public static BitSet allBlocksOf(long length) {
        var all = new BitSet();
        all.set(0, Math.toIntExact(blocks(length)));
        return all;
    }

    static long blocks(long size) {
        return Math.ceilDiv(size, BLOCK_BYTES);
    }

    static int sum(CRC32C ofBlock, Ticket ticket, long block) {
        return (int) ofBlock.getValue() ^ Long.hashCode((ticket.getNonce() + block) * GOLDEN_RATIO);
    }
}
