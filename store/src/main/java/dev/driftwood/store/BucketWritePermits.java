package dev.driftwood.store;

import static dev.driftwood.store.BucketEntries.liveIn;
import static dev.driftwood.store.wire.BucketState.OPEN;

import dev.driftwood.base.Deadline;
import dev.driftwood.store.catalog.Catalog;
import dev.driftwood.store.catalog.CatalogSection.Entry;
import dev.driftwood.store.catalog.CatalogSnapshot;
import dev.driftwood.store.index.BucketIndexes;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.origin.Origins;
import dev.driftwood.store.wire.BucketRecord;
import dev.driftwood.store.wire.FetchRequest.Reach;
import dev.driftwood.store.wire.SegmentRevision;
import dev.driftwood.store.wire.Versioning;
import dev.driftwood.store.write.BucketGate;
import dev.driftwood.store.write.BucketGate.Pass;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** The writers' side of the protocol in {@link Buckets}: a pass comes only from a state in which the bucket is open. */
final class BucketWritePermits implements BucketGate {
    /** How long a writer leaves a deletion to decide, before it opens the bucket again. */
    private static final Duration WRITERS_PATIENCE = Duration.ofSeconds(1);

    private static final Duration RETRY_PAUSE = Duration.ofMillis(20);

    private final Catalog catalog;
    private final BucketEntries entries;
    private final BucketIndexes indexes;

    private final Supplier<Origins> origins;

    BucketWritePermits(Catalog catalog, BucketIndexes indexes, Supplier<Origins> origins) {
        this.origins = origins;
        this.indexes = indexes;
        this.catalog = catalog;
        this.entries = new BucketEntries(catalog);
    }

    @Override
    public boolean exists(String bucket, Deadline deadline) {
        return entries.exists(bucket, deadline);
    }

    @Override
    public long idOf(String bucket, Deadline deadline) {
        return entries.sightOrLastKnown(bucket, deadline).getId();
    }

    @Override
    public Optional<Pass> admit(String bucket, Deadline deadline) {
        if (bucket.equals(ObjectName.SYSTEM_BUCKET)) {
            return Optional.of(new SystemPass());
        }
        return exists(bucket, deadline)
                ? awaitOpen(bucket, catalog.lastKnown(), 0, deadline).map(Pass.class::cast)
                : Optional.empty();
    }

    /** @param refused a revision that a shard has refused. Only a revived catalog may still be at it, until it is changed */
    private Optional<BucketPass> awaitOpen(String bucket, CatalogSnapshot first, long refused, Deadline deadline) {
        Deadline turn = Deadline.after(WRITERS_PATIENCE);
        for (CatalogSnapshot snapshot = first; ; snapshot = catalog.latest(deadline)) {
            Optional<Entry<BucketRecord>> entry = liveIn(snapshot, bucket);
            if (entry.isEmpty()) {
                return Optional.empty();
            }
            SegmentRevision revision = BucketEntries.revisionFor(bucket, snapshot);
            if (entry.get().value().getState() == OPEN && revision.getRevision() > refused) {
                return Optional.of(new BucketPass(bucket, entry.get().value(), revision));
            }
            if (!deadline.pause(RETRY_PAUSE)) {
                throw new StoreException.Unavailable("a request to delete the bucket has yet to be decided", null);
            }
            if (turn.hasPassed()) {
                entries.reopen(entry.get());
            }
        }
    }

    private final class BucketPass implements Pass {
        private final String bucket;
        private final BucketRecord record;
        private final SegmentRevision revision;

        BucketPass(String bucket, BucketRecord record, SegmentRevision revision) {
            this.bucket = bucket;
            this.record = record;
            this.revision = revision;
        }

        @Override
        public long bucketId() {
            return record.getId();
        }

        @Override
        public void announce(List<String> names, Deadline deadline) {
            indexes.announce(names, record, revision.getRevision(), deadline);
        }

        @Override
        public Versioning versioning() {
            return BucketVersioning.of(record);
        }

        @Override
        public Optional<SegmentRevision> admittedBy() {
            return Optional.of(revision);
        }

        @Override
        public void copyFromOrigin(String name, Reach reach, Deadline deadline) {
            origins.get().copy(ObjectName.parse(name), reach, deadline);
        }

        @Override
        public boolean bucketStillExists(Deadline deadline) {
            return entries.find(bucket, deadline).isPresent();
        }

        @Override
        public Optional<Pass> renew(Deadline deadline) {
            Optional<BucketPass> next = awaitOpen(bucket, catalog.latest(deadline), revision.getRevision(), deadline);
            // Its sender may have meant the old bucket, whose policy was another, or may know only the new one.
            if (next.filter(pass -> pass.bucketId() != bucketId()).isPresent()) {
                throw new StoreException.Unavailable("the bucket has been deleted and made again", null);
            }
            return next.map(Pass.class::cast);
        }

        @Override
        public List<SegmentRevision> latestFences(Deadline deadline) {
            return catalog.latest(deadline).revisions();
        }
    }

    private record SystemPass() implements Pass {
        @Override
        public long bucketId() {
            return 0;
        }

        @Override
        public Versioning versioning() {
            return Versioning.UNVERSIONED;
        }

        @Override
        public void announce(List<String> names, Deadline deadline) {}

        @Override
        public Optional<SegmentRevision> admittedBy() {
            return Optional.empty();
        }

        @Override
        public boolean bucketStillExists(Deadline deadline) {
            return true;
        }

        @Override
        public Optional<Pass> renew(Deadline deadline) {
            throw new IllegalStateException("the system's bucket is never fenced");
        }

        @Override
        public List<SegmentRevision> latestFences(Deadline deadline) {
            throw new IllegalStateException("the system's bucket is never fenced");
        }
    }
}
