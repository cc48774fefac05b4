package dev.driftwood.store.listing;

import static java.util.stream.Collectors.groupingBy;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.store.catalog.Catalog;
import dev.driftwood.store.catalog.CatalogSnapshot;
import dev.driftwood.store.index.BucketIndexes;
import dev.driftwood.store.index.IndexGone;
import dev.driftwood.store.index.NameIndex;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.peer.BucketIds;
import dev.driftwood.store.peer.ShardClient;
import dev.driftwood.store.shard.RecentDeletions;
import dev.driftwood.store.wire.Scan;
import dev.driftwood.store.wire.SegmentRevision;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Removes the names of deleted objects from indexes. It follows the deletions in the shards that this node leads. Listings report the names
 * that it has missed, such as those of writes that failed.
 *
 * <p><b>Why no object loses its name.</b> The name's shard is first made to refuse the writes that were admitted before some revision of the
 * catalog. It then shows that it has no such object, and no row that could become one. So only a write of that revision or a later one can
 * make the object. Its writer adds the name with that revision, either before the removal, which then leaves the name, or after it.
 */
final class IndexPruner {
    /** A round may change the catalog, which every node then fetches. */
    static final Duration INTERVAL = Duration.ofMinutes(1);

    private static final int BATCH = 1000;
    private static final int MAX_REPORTED = 4 * BATCH;
    private static final Logger log = LoggerFactory.getLogger(IndexPruner.class);

    private final BucketIndexes indexes;
    private final Catalog catalog;
    private final ShardClient shards;
    private final Listings.Node node;
    private final MonotonicClock clock;
    private final Set<ByteString> reported = ConcurrentHashMap.newKeySet();

    /** For each shard that this node leads, the serial of the last deletion that has been dealt with. */
    private final Map<ShardId, Long> prunedThrough = new HashMap<>();

    private Optional<Work> due = Optional.empty();

    /**
     * What one round has found, and leaves to the next. By then another node has often made the later revision that it needs.
     *
     * @param catalog as late as any that admitted one of those deletions
     */
    private record Work(Map<ShardId, Long> lastSerials, List<ByteString> reported, CatalogSnapshot catalog) {}

    IndexPruner(BucketIndexes indexes, Listings.Node node, MonotonicClock clock) {
        this.indexes = indexes;
        this.catalog = node.catalog();
        this.shards = node.shards();
        this.node = node;
        this.clock = clock;
    }

    /** Any thread may call this. It never blocks. */
    void report(ByteString name) {
        if (reported.size() < MAX_REPORTED) {
            // The name shares its memory with the whole reply that it came in.
            reported.add(ByteString.copyFrom(name.toByteArray()));
        }
    }

    /** For one thread. */
    void run() {
        due.ifPresent(this::prune);
        due = Optional.empty();
        if (indexes.indexedBuckets().isEmpty()) {
            reported.clear();
            return;
        }
        Map<ShardId, Long> lastSerials = new HashMap<>();
        shards.here().stream()
                .filter(shards::isLedHere)
                .forEach(shard -> shards.readHere(
                                shard, (view, _) -> view.state().getLastSerial())
                        .ifPresent(serial -> lastSerials.put(shard, serial)));
        prunedThrough.keySet().retainAll(lastSerials.keySet());
        if (!lastSerials.equals(prunedThrough) || !reported.isEmpty()) {
            due = Optional.of(new Work(lastSerials, List.copyOf(reported), catalog.latest(patience())));
            reported.clear();
        }
    }

    private void prune(Work work) {
        Map<String, SegmentRevision> fences = new HashMap<>();
        Function<String, SegmentRevision> fenceOf =
                bucket -> fences.computeIfAbsent(bucket, _ -> fenceAfter(work.catalog(), bucket));
        work.lastSerials().forEach((shard, last) -> {
            while (prunedThrough.getOrDefault(shard, -1L) < last) {
                long after = prunedThrough.getOrDefault(shard, 0L);
                Optional<RecentDeletions> batch =
                        shards.readHere(shard, (view, _) -> view.deletions(after, last, BATCH));
                if (batch.isEmpty() || !tryToPrune(batch.get().names(), fenceOf)) {
                    return;
                }
                prunedThrough.put(shard, batch.get().throughSerial());
            }
        });
        var _ = tryToPrune(work.reported(), fenceOf);
    }

    private SegmentRevision fenceAfter(CatalogSnapshot passed, String bucket) {
        SegmentRevision fence = indexes.revisionAfter(passed, bucket, patience());
        // Safety does not need this. By then new writes have that revision, so the fence turns few away.
        catalog.awaitOldLeases();
        return fence;
    }

    private boolean tryToPrune(List<ByteString> names, Function<String, SegmentRevision> fenceOf) {
        try {
            names.stream()
                    .collect(groupingBy(name -> BucketIds.bucketOf(name.toStringUtf8())))
                    .forEach((bucket, ofBucket) -> {
                        for (NameIndex index : indexes.in(catalog.lastKnown(), bucket)) {
                            List<ByteString> covered = ofBucket.stream()
                                    .filter(name -> index.covers(name.toStringUtf8()))
                                    .distinct()
                                    .toList();
                            if (!covered.isEmpty()) {
                                removeDead(index, covered, fenceOf.apply(bucket));
                            }
                        }
                    });
            return true;
        } catch (StoreException | IndexGone failure) {
            log.debug("Some names stay in an index for now: {}", failure.getMessage());
            return false;
        }
    }

    private void removeDead(NameIndex index, List<ByteString> names, SegmentRevision fence) {
        Scan anyTrace = Scan.newBuilder()
                .setPrefix(index.bucket() + "/")
                .setWithHistory(true)
                .build();
        Set<ByteString> alive = new ObjectExistenceCheck(node.scannerBehind(fence), shards::of)
                .find(names, anyTrace, patience())
                .keySet();
        index.remove(names.stream().filter(name -> !alive.contains(name)).toList(), fence.getRevision(), patience());
    }

    private Deadline patience() {
        return Deadline.after(clock, IndexBuilder.PATIENCE);
    }
}
