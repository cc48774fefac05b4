package dev.driftwood.store.catalog;

import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.map.GroupRecipient;
import dev.driftwood.replication.map.KeyHash;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The groups that hold the catalog, and how many of them a read or a write needs. Every read quorum shares a group with
 * every write quorum.
 *
 * <p>A mirror is a fixed position among the key hashes, and so is kept by whichever shard has that position. Moving,
 * splitting and repairing shards therefore needs no reconfiguration here. In a small cluster, one shard keeps several.
 */
final class CatalogQuorums {
    /** The group that orders all changes. */
    static final GroupRecipient PRIMARY = GroupId.MAP;

    private static final int MIRROR_COUNT = 24;
    /** Reads matter more than writes, so they need only a third of the mirrors, and writes need the rest and one more. */
    static final int MIRRORS_TO_READ = 8;

    static final int MIRRORS_TO_WRITE = MIRROR_COUNT - MIRRORS_TO_READ + 1;

    /** They are evenly spaced. Stored data depends on these positions, so they never change. */
    static final List<KeyHash> MIRRORS = IntStream.range(0, MIRROR_COUNT)
            .mapToObj(i -> new KeyHash(Long.MIN_VALUE + (2 * i + 1) * Long.divideUnsigned(-1L, 2 * MIRROR_COUNT)))
            .toList();

    static final List<GroupRecipient> ALL =
            Stream.concat(Stream.of(PRIMARY), MIRRORS.stream()).toList();

    private CatalogQuorums() {}

    static boolean isReadQuorum(Set<GroupRecipient> groups) {
        return groups.contains(PRIMARY) || groups.size() >= MIRRORS_TO_READ;
    }
}
