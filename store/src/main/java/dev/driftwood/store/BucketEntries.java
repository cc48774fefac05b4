package dev.driftwood.store;

import static dev.driftwood.store.wire.BucketState.DELETED;
import static dev.driftwood.store.wire.BucketState.OPEN;

import dev.driftwood.base.Deadline;
import dev.driftwood.replication.RecoveryEpoch;
import dev.driftwood.store.catalog.Catalog;
import dev.driftwood.store.catalog.CatalogSection;
import dev.driftwood.store.catalog.CatalogSection.Entry;
import dev.driftwood.store.catalog.CatalogSnapshot;
import dev.driftwood.store.catalog.CatalogTransaction;
import dev.driftwood.store.object.Bucket;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.peer.BucketIds;
import dev.driftwood.store.wire.BucketRecord;
import dev.driftwood.store.wire.BucketSighting;
import dev.driftwood.store.wire.OriginRecord;
import dev.driftwood.store.wire.SegmentRevision;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The buckets' entries in the {@link Catalog}. {@link Buckets} says how they may change. */
public record BucketEntries(Catalog catalog) implements BucketIds {
    static final CatalogSection<BucketRecord> BUCKETS = new CatalogSection<>("buckets", BucketRecord.parser());

    private static final Logger log = LoggerFactory.getLogger(BucketEntries.class);

    /** For a change that somebody else will make if it fails. */
    private static final Duration TIDYING_PATIENCE = Duration.ofSeconds(1);

    static boolean isLive(Entry<BucketRecord> entry) {
        return entry.value().getState() != DELETED;
    }

    Optional<Bucket> find(String bucket, Deadline deadline) {
        return unlessDeleted(catalog.get(BUCKETS, ObjectName.checkBucket(bucket), deadline), deadline)
                .map(BucketEntries::describe);
    }

    @Override
    public BucketSighting sight(String bucket, Deadline deadline) {
        CatalogSnapshot snapshot = catalog.leased()
                .filter(leased -> liveIn(leased, bucket).isPresent())
                .orElseGet(() -> catalog.latest(deadline));
        return sightIn(snapshot, bucket);
    }

    @Override
    public BucketSighting sightOrLastKnown(String bucket, Deadline deadline) {
        catalog.renewIfQuick(deadline);
        return sightIn(catalog.lastKnown(), bucket);
    }

    @Override
    public List<SegmentRevision> revisionsSince(RecoveryEpoch era, Deadline deadline) {
        CatalogSnapshot latest = catalog.latest(deadline);
        if (!latest.hasReached(era)) {
            throw new StoreException.Unavailable("the catalog's mirrors have yet to hear of a revival", null);
        }
        return latest.revisions();
    }

    @Override
    public long lastKnownId(String bucket) {
        return idIn(catalog.lastKnown(), bucket);
    }

    private static long idIn(CatalogSnapshot snapshot, String bucket) {
        return liveIn(snapshot, bucket).map(entry -> entry.value().getId()).orElse(0L);
    }

    public static BucketSighting sightIn(CatalogSnapshot snapshot, String bucket) {
        return BucketSighting.newBuilder()
                .setId(idIn(snapshot, bucket))
                .setSeenIn(revisionFor(bucket, snapshot))
                .build();
    }

    static SegmentRevision revisionFor(String bucket, CatalogSnapshot snapshot) {
        Optional<BucketRecord> record = liveIn(snapshot, bucket).map(Entry::value);
        return snapshot.revisionFor(BUCKETS, bucket).toBuilder()
                .setNameFreedInEra(record.map(BucketRecord::getNameFreedInEra).orElse(0))
                .setIsExclusive(record.map(BucketRecord::getIsExclusive).orElse(true))
                .setOrigin(record.flatMap(BucketOrigins::recordIn)
                        .filter(BucketOrigins::remembersDeletes)
                        .map(OriginRecord::getId)
                        .orElse(0L))
                .setHadOrigin(record.flatMap(BucketOrigins::recordIn)
                        .filter(OriginRecord::getIsDone)
                        .isPresent())
                .build();
    }

    /** It renews the lease if it can, and otherwise answers from what this node has seen. */
    boolean exists(String bucket, Deadline deadline) {
        return bucket.equals(ObjectName.SYSTEM_BUCKET)
                || unlessDeleted(catalog.getOrLastKnown(BUCKETS, ObjectName.checkBucket(bucket), deadline), deadline)
                        .isPresent();
    }

    /** A name may have been used again since this node saw it deleted. */
    private Optional<Entry<BucketRecord>> unlessDeleted(Optional<Entry<BucketRecord>> seen, Deadline deadline) {
        return seen.flatMap(entry -> isLive(entry) ? seen : liveIn(catalog.latest(deadline), entry.name()));
    }

    List<Bucket> list(Deadline deadline) {
        return catalog.latest(deadline).list(BUCKETS).stream()
                .filter(BucketEntries::isLive)
                .map(BucketEntries::describe)
                .toList();
    }

    void reopen(Entry<BucketRecord> entry) {
        tidy(
                entry,
                transaction -> put(
                        entry.name(), entry.value().toBuilder().setState(OPEN).clearUnchecked(), transaction));
    }

    /** Makes the change if the entry is still as it was, and if the catalog can be changed now. */
    void tidy(Entry<BucketRecord> entry, Consumer<CatalogTransaction> change) {
        try {
            catalog.change(Deadline.after(TIDYING_PATIENCE), transaction -> {
                if (isUnchanged(entry, transaction)) {
                    change.accept(transaction);
                }
                return true;
            });
        } catch (StoreException failure) {
            log.debug(
                    "The entry of {} is left to the next request that needs it: {}",
                    entry.name(),
                    failure.getMessage());
        }
    }

    static Optional<Entry<BucketRecord>> liveIn(CatalogSnapshot snapshot, String bucket) {
        return snapshot.get(BUCKETS, bucket).filter(BucketEntries::isLive);
    }

    static boolean isUnchanged(Entry<BucketRecord> entry, CatalogTransaction transaction) {
        return transaction.get(BUCKETS, entry.name()).map(Entry::revision).equals(Optional.of(entry.revision()));
    }

    static Entry<BucketRecord> put(String bucket, BucketRecord.Builder record, CatalogTransaction transaction) {
        BucketRecord value = record.build();
        return new Entry<>(bucket, value, transaction.put(BUCKETS, bucket, value), transaction.now());
    }

    private static Bucket describe(Entry<BucketRecord> entry) {
        return new Bucket(
                entry.name(),
                entry.value().getId(),
                Instant.ofEpochMilli(entry.value().getCreatedMillis()));
    }
}
