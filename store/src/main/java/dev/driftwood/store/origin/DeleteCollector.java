package dev.driftwood.store.origin;

import com.google.protobuf.ByteString;
import dev.driftwood.base.PeriodicTask;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.OutcomeUnknown;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.store.BucketOrigins;
import dev.driftwood.store.catalog.Catalog;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.shard.OriginDeletes;
import dev.driftwood.store.wire.Command;
import dev.driftwood.store.wire.ForgetDeletes;
import dev.driftwood.store.wire.SegmentRevision;
import java.time.Duration;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Drops the {@link OriginDeletes} of the shards that this node leads, once their bucket no longer remembers them. */
record DeleteCollector(Origins.Node node) implements PeriodicTask.Round {

    static final Duration INTERVAL = Duration.ofMinutes(1);

    private static final Logger log = LoggerFactory.getLogger(DeleteCollector.class);

    @Override
    public void run() {
        var ended = new HashSet<Long>();
        for (ShardId shard : node.shards().here()) {
            try {
                collect(shard, ended);
            } catch (NotApplied | OutcomeUnknown | StoreException failure) {
                log.debug("The deletes of {} are left to the next round: {}", shard, failure.getMessage());
            }
        }
    }

    /** @param ended the origins that no node lists any more */
    private void collect(ShardId shard, Set<Long> ended) throws NotApplied, OutcomeUnknown {
        Catalog catalog = node.store().catalog();
        for (Optional<OriginDeletes.Batch> next = after(shard, ByteString.EMPTY); next.isPresent(); ) {
            OriginDeletes.Batch batch = next.get();
            String bucket =
                    ObjectName.parse(batch.names().getFirst().toStringUtf8()).bucket();
            SegmentRevision seen = BucketOrigins.revisionFor(bucket, catalog.recent(node.patience()));
            if (seen.getOrigin() != batch.origin() && seen.getRevision() > batch.revision()) {
                if (ended.add(batch.origin())) {
                    // The change that ended it may not have been published, and an empty one publishes it.
                    catalog.change(node.patience(), _ -> true);
                    catalog.awaitOldLeases();
                }
                var forget = ForgetDeletes.newBuilder()
                        .setOrigin(batch.origin())
                        .setSeenIn(seen)
                        .addAllNames(batch.names());
                var _ = node.shards()
                        .propose(
                                shard,
                                Command.newBuilder().setForgetDeletes(forget).build(),
                                node.patience());
                next = after(shard, batch.lastRow());
            } else {
                next = after(shard, batch.pastItsOrigin());
            }
        }
    }

    private Optional<OriginDeletes.Batch> after(ShardId shard, ByteString row) {
        return node.shards().isLedHere(shard)
                ? node.shards()
                        .readHere(shard, (view, _) -> view.originDeletesAfter(row))
                        .flatMap(batch -> batch)
                : Optional.empty();
    }
}
