package dev.driftwood.store.index;

import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.wire.IndexId;

/**
 * A range's id is also the hash that decides its shard. Stored data depends on this layout.
 *
 * <pre>
 * 2 bits   the quarter of all hashes that its copy of the index keeps to, so that the copies are on different shards
 * 61 bits  a hash of its origin
 * 1 bit    0 for the first range of a list, which exists without having been created
 * </pre>
 */
final class RangeIds {
    private static final int QUARTER_SHIFT = Long.SIZE - 2;

    private RangeIds() {}

    static long firstOf(IndexId index, int partition, int copy, int level) {
        String list = index.getBucket() + "/" + index.getGeneration() + "/" + partition;
        return within(KeyHash.of(list).value() + copy, list + "/" + copy + "/" + level) & ~1L;
    }

    static long childOf(long parent, int split) {
        return within(parent >>> QUARTER_SHIFT, parent + "/" + split) | 1;
    }

    static boolean isFirst(long id) {
        return (id & 1) == 0;
    }

    private static long within(long quarter, String origin) {
        return (quarter << QUARTER_SHIFT) | (KeyHash.of(origin).value() >>> 2);
    }
}
