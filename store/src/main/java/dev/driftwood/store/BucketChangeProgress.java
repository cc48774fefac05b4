package dev.driftwood.store;

import dev.driftwood.replication.map.HashRange;
import dev.driftwood.store.catalog.CatalogSection;
import dev.driftwood.store.catalog.CatalogTransaction;
import dev.driftwood.store.wire.BucketRecord;
import dev.driftwood.store.wire.ShardsLeft;
import java.util.List;
import java.util.Optional;

/**
 * In a large cluster some shard is nearly always down. So a request that must reach every shard leaves those that it has missed in its
 * bucket's entry, and its repeat goes on with them. Any other change of the entry makes the list void.
 */
final class BucketChangeProgress {
    /** More than are down at once in a cluster that only suffers restarts. It bounds the size of the bucket's entry. */
    static final int MOST = 32;

    private BucketChangeProgress() {}

    /** For the entry that the transaction is about to write. */
    static ShardsLeft encode(List<HashRange> shards, String bucket, CatalogTransaction transaction) {
        var left = ShardsLeft.newBuilder().setRevision(transaction.nextRevisionOf(BucketEntries.BUCKETS, bucket));
        shards.forEach(shard -> left.addShardsBuilder().setFirst(shard.first()).setLast(shard.last()));
        return left.build();
    }

    static Optional<List<HashRange>> decode(ShardsLeft left, CatalogSection.Entry<BucketRecord> entry) {
        return left.getRevision() != entry.revision()
                ? Optional.empty()
                : Optional.of(left.getShardsList().stream()
                        .map(shard -> new HashRange(shard.getFirst(), shard.getLast()))
                        .toList());
    }
}
