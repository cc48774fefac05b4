package dev.driftwood.store.index;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Concurrently;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.LastResult;
import dev.driftwood.replication.GroupCalls;
import dev.driftwood.store.catalog.Catalog;
import dev.driftwood.store.catalog.CatalogSection;
import dev.driftwood.store.catalog.CatalogSnapshot;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.peer.BucketIds;
import dev.driftwood.store.wire.BucketRecord;
import dev.driftwood.store.wire.BucketState;
import dev.driftwood.store.wire.IndexId;
import dev.driftwood.store.wire.IndexMode;
import dev.driftwood.store.wire.IndexRecord;
import dev.driftwood.store.wire.SegmentRevision;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntSupplier;
import java.util.function.ObjLongConsumer;

/**
 * The indexes of every bucket, as the catalog describes them. Thread-safe.
 *
 * <pre>
 * absent --> BUILDING --> READY --> RETIRING --> absent
 * </pre>
 *
 * <p><b>Why a ready index has every object's name.</b> A writer adds its name to each index in the revision of the catalog that admits
 * it, before it sends its write. The builder has every shard refuse writes from revisions that lack the index, and then adds all that
 * those have stored or staged. An index leaves the catalog only when no lease can still show it as ready. A revival can lose names or bring
 * objects back, so an index from before one is not read, and is built anew.
 */
public final class BucketIndexes {
    /** Each costs one walk through the bucket, and some room in the catalog. */
    private static final int MAX_FOLDER_SHAPES = 16;

    private static final int MAX_REMEMBERED = 2048;
    private static final Duration RETRY_PAUSE = Duration.ofMillis(100);

    private final Catalog catalog;
    private final CatalogSection<BucketRecord> buckets;
    private final RangeCalls calls;
    private final IntSupplier lastRevival;
    private final RangeCache cache = new RangeCache();
    private final LastResult<CatalogSnapshot, List<String>> indexedBuckets = new LastResult<>(this::findIndexedBuckets);

    /** A name leaves an index only once its shard refuses the revision that added it, so a busy key is added once for each revision. */
    private final Set<Announcement> announced = ConcurrentHashMap.newKeySet();

    private record Announcement(String name, long generation, long revision) {}

    /** @param lastRevival of any group of the cluster, as far as this node knows */
    public BucketIndexes(
            Catalog catalog, CatalogSection<BucketRecord> buckets, GroupCalls groups, IntSupplier lastRevival) {
        this.catalog = catalog;
        this.buckets = buckets;
        this.calls = new RangeCalls(groups);
        this.lastRevival = lastRevival;
    }

    /** An index that has every name with this prefix that was saved before this call. It never blocks. */
    public Optional<NameIndex> readyFor(String prefix) {
        return catalog.leased().stream()
                .flatMap(leased -> in(leased, BucketIds.bucketOf(prefix)).stream())
                .filter(index -> stateOf(index.record()) == IndexRecord.State.READY && index.covers(prefix))
                .findFirst();
    }

    public IndexRecord.State stateOf(IndexRecord index) {
        return predatesRevival(index) ? IndexRecord.State.RETIRING : index.getState();
    }

    /**
     * Call it before writes that this revision of the catalog has admitted, with their bucket's entry in that revision.
     *
     * @param names at least one
     */
    public void announce(List<String> names, BucketRecord bucket, long revision, Deadline deadline) {
        Concurrently.forEach(
                bucket.getIndexesList().stream()
                        .map(record -> open(BucketIds.bucketOf(names.getFirst()), record))
                        .filter(index -> names.stream().anyMatch(index::covers))
                        .toList(),
                MAX_FOLDER_SHAPES,
                index -> announce(names, index, revision, deadline));
    }

    private void announce(List<String> names, NameIndex index, long revision, Deadline deadline) {
        List<Announcement> due = names.stream()
                .filter(index::covers)
                .map(name -> new Announcement(name, index.id().getGeneration(), revision))
                .filter(announcement -> !announced.contains(announcement))
                .toList();
        if (due.isEmpty()) {
            return;
        }
        try {
            index.add(
                    due.stream()
                            .map(each -> ByteString.copyFromUtf8(each.name()))
                            .toList(),
                    revision,
                    deadline);
            if (announced.size() + due.size() > MAX_REMEMBERED) {
                announced.clear();
            }
            due.stream().limit(MAX_REMEMBERED).forEach(announced::add);
        } catch (IndexGone gone) {
            // A reader may go on trusting the index for as long as the catalog has it.
            while (!isDropped(index.id(), catalog.latest(deadline))) {
                if (!deadline.pause(RETRY_PAUSE)) {
                    throw new StoreException.Unavailable(String.valueOf(gone.getMessage()), gone);
                }
            }
        }
    }

    /** The bucket's entry as it is now, or nothing if there is no such bucket. */
    public Optional<BucketRecord> describe(String bucket, Deadline deadline) {
        return catalog.latest(deadline)
                .get(buckets, bucket)
                .map(CatalogSection.Entry::value)
                .filter(BucketIndexes::exists);
    }

    /** Returns false if there is no such bucket. The indexes follow in the background. */
    public boolean setMode(String bucket, IndexMode mode, Deadline deadline) {
        return update(bucket, deadline, (record, revision) -> reconcile(record.setIndexMode(mode), revision));
    }

    /** Begins an index of the keys in folders of this shape, if the bucket's mode allows one. */
    public void coverFolders(String bucket, String shape, Deadline deadline) {
        update(bucket, deadline, (record, revision) -> {
            if (mayCover(record.build(), shape)) {
                begin(record, shape, revision);
            }
        });
    }

    /** Whether {@link #coverFolders} is expected to do anything. It never blocks. */
    public boolean mayCoverFolders(String bucket, String shape) {
        return catalog.lastKnown()
                .get(buckets, bucket)
                .filter(entry -> mayCover(entry.value(), shape))
                .isPresent();
    }

    /** Removes the indexes that are not wanted, and replaces those that a revival has spoilt. */
    public void reconcile(String bucket, Deadline deadline) {
        if (in(catalog.lastKnown(), bucket).stream()
                .noneMatch(index -> stateOf(index.record()) == IndexRecord.State.RETIRING)) {
            return;
        }
        List<IndexRecord> marked = new ArrayList<>();
        // Even if this changes nothing, it publishes the marks.
        update(bucket, deadline, (record, revision) -> {
            reconcile(record, revision);
            marked.clear();
            record.getIndexesList().stream().filter(BucketIndexes::isRetiring).forEach(marked::add);
        });
        catalog.awaitOldLeases();
        update(bucket, deadline, (record, _) -> {
            var kept = new ArrayList<>(record.getIndexesList());
            kept.removeAll(marked);
            record.clearIndexes().addAllIndexes(kept);
        });
    }

    /** Does nothing unless the index's record is still as the caller saw it. Either way the catalog is published. */
    public void replace(NameIndex index, IndexRecord next, Deadline deadline) {
        update(index.bucket(), deadline, (record, _) -> {
            int place = record.getIndexesList().indexOf(index.record());
            if (place >= 0) {
                record.setIndexes(place, next);
            }
        });
    }

    /** By this node's copy of the catalog, which may be of any age. */
    public List<String> indexedBuckets() {
        return indexedBuckets.of(catalog.lastKnown());
    }

    public List<NameIndex> in(CatalogSnapshot snapshot, String bucket) {
        return snapshot.get(buckets, bucket).stream()
                .flatMap(entry -> entry.value().getIndexesList().stream())
                .map(record -> open(bucket, record))
                .toList();
    }

    /** Whether the index has left the catalog. A copy that is older than the index cannot show that. */
    boolean isDropped(IndexId index, CatalogSnapshot snapshot) {
        return revisionIn(snapshot, index.getBucket()).getRevision() >= index.getGeneration()
                && in(snapshot, index.getBucket()).stream()
                        .noneMatch(kept -> kept.id().equals(index));
    }

    /** A published revision of the bucket's segment that is later than the snapshot's. It makes one if there is none. */
    public SegmentRevision revisionAfter(CatalogSnapshot snapshot, String bucket, Deadline deadline) {
        long passed = revisionIn(snapshot, bucket).getRevision();
        long next = catalog.change(
                deadline,
                transaction -> transaction
                        .get(buckets, bucket)
                        .map(entry -> entry.revision() > passed || entry.value().getState() != BucketState.OPEN
                                ? entry.revision()
                                : transaction.put(buckets, bucket, entry.value()))
                        .orElse(0L));
        return revisionIn(snapshot, bucket).toBuilder().setRevision(next).build();
    }

    public SegmentRevision revisionThatMade(NameIndex index) {
        return revisionIn(catalog.lastKnown(), index.bucket()).toBuilder()
                .setRevision(index.record().getGeneration())
                .build();
    }

    private SegmentRevision revisionIn(CatalogSnapshot snapshot, String bucket) {
        return snapshot.revisionFor(buckets, bucket);
    }

    private void reconcile(BucketRecord.Builder bucket, long revision) {
        for (IndexRecord.Builder index : bucket.getIndexesBuilderList()) {
            IndexMode wantedBy =
                    index.getFolderShape().isEmpty() ? IndexMode.INDEX_MODE_FULL : IndexMode.INDEX_MODE_AUTO;
            if (wantedBy != bucket.getIndexMode() || predatesRevival(index.build())) {
                index.setState(IndexRecord.State.RETIRING);
            }
        }
        if (bucket.getIndexMode() == IndexMode.INDEX_MODE_FULL && !has(bucket.build(), "")) {
            begin(bucket, "", revision);
        }
    }

    private void begin(BucketRecord.Builder bucket, String shape, long revision) {
        bucket.addIndexes(IndexRecord.newBuilder()
                .setGeneration(revision)
                .setFolderShape(shape)
                .setState(IndexRecord.State.BUILDING)
                .setRevival(lastRevival.getAsInt()));
    }

    /** @param edit is also given the revision that the entry will have if it changes */
    private boolean update(String bucket, Deadline deadline, ObjLongConsumer<BucketRecord.Builder> edit) {
        return catalog.change(deadline, transaction -> {
            Optional<BucketRecord> found = transaction
                    .get(buckets, bucket)
                    .map(CatalogSection.Entry::value)
                    .filter(BucketIndexes::exists);
            found.ifPresent(before -> {
                BucketRecord.Builder after = before.toBuilder();
                edit.accept(after, transaction.nextRevisionOf(buckets, bucket));
                if (!after.build().equals(before)) {
                    transaction.put(buckets, bucket, after.build());
                }
            });
            return found.isPresent();
        });
    }

    private List<String> findIndexedBuckets(CatalogSnapshot snapshot) {
        return snapshot.list(buckets).stream()
                .filter(entry -> entry.value().getIndexesCount() > 0)
                .map(CatalogSection.Entry::name)
                .toList();
    }

    private NameIndex open(String bucket, IndexRecord record) {
        return new NameIndex(calls, cache, bucket, record);
    }

    private boolean predatesRevival(IndexRecord index) {
        return index.getRevival() < lastRevival.getAsInt();
    }

    private static boolean mayCover(BucketRecord bucket, String shape) {
        return bucket.getIndexMode() == IndexMode.INDEX_MODE_AUTO
                && bucket.getIndexesCount() < MAX_FOLDER_SHAPES
                && !has(bucket, shape);
    }

    private static boolean has(BucketRecord bucket, String shape) {
        return bucket.getIndexesList().stream()
                .anyMatch(index -> index.getFolderShape().equals(shape) && !isRetiring(index));
    }

    private static boolean isRetiring(IndexRecord index) {
        return index.getState() == IndexRecord.State.RETIRING;
    }

    private static boolean exists(BucketRecord bucket) {
        return bucket.getState() != BucketState.DELETED;
    }
}
