package dev.driftwood.store;

import static dev.driftwood.store.BucketEntries.BUCKETS;
import static dev.driftwood.store.BucketEntries.isLive;
import static dev.driftwood.store.BucketEntries.isUnchanged;
import static dev.driftwood.store.BucketEntries.liveIn;
import static dev.driftwood.store.BucketEntries.put;
import static dev.driftwood.store.wire.BucketState.CLOSING;
import static dev.driftwood.store.wire.BucketState.DELETED;
import static dev.driftwood.store.wire.BucketState.OPEN;

import dev.driftwood.base.Deadline;
import dev.driftwood.replication.map.HashRange;
import dev.driftwood.store.ObjectStore.BucketRemoval;
import dev.driftwood.store.catalog.Catalog;
import dev.driftwood.store.catalog.CatalogSection.Entry;
import dev.driftwood.store.catalog.CatalogTransaction;
import dev.driftwood.store.listing.BucketEmptinessCheck;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.wire.BucketRecord;
import dev.driftwood.store.wire.ShardsLeft;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * A bucket is an entry in the {@link Catalog}. Thread-safe.
 *
 * <pre>
 * absent --> OPEN --> CLOSING --> DELETED --> absent
 *             ^----------'
 * </pre>
 *
 * <p><b>Why a deleted bucket has no objects.</b> Every write names the revision of the catalog's segment in which its
 * writer found the bucket open. A deletion marks the bucket as closing, and has every shard refuse writes that name an
 * earlier revision. Those that name a later one have seen the mark or its removal. So while the entry is unchanged no write
 * can apply, however old it is and whoever sends it. The deletion then waits for the transactions that have rows in it, lists it, and deletes it only if it is empty
 * and the entry is still unchanged. A revival can lose a mark's removal, so a mark from before one is made anew. No clock takes part. A fence is for a whole segment, so that a shard keeps a fixed number
 * of them. Writers to the segment's other buckets read the catalog again, and go on.
 *
 * <p><b>Why the shards need not be well at one moment.</b> What a shard has shown stays true while the mark stays. So a deletion that some
 * shards have not answered leaves the mark, with a list of those, and the next asks only them.
 *
 * <p><b>Why a revived shard lets no late write in.</b> It may have lost fences, so it takes no write to a bucket until it has been
 * given the revisions that the catalog had after the revival. A mark is published before its fence is set, so those are as high.
 *
 * <p><b>Why it shows no object of a deleted bucket.</b> It may have lost deletes too, so each version has its bucket's id, and one from
 * before the revival counts only in the bucket that has that id.
 *
 * <p><b>Why a crash leaves it whole or gone.</b> One change of the entry decides. Until then the bucket exists with all of its
 * settings, and anybody may remove the mark, which a writer does after a short wait.
 *
 * <p><b>Why an old policy never covers a new bucket.</b> A name is free only once its deletion has outlasted every lease.
 */
final class Buckets {
    private static final Duration RETRY_PAUSE = Duration.ofMillis(20);

    private final BucketEmptinessCheck emptiness;
    private final Catalog catalog;
    private final BucketEntries entries;
    private final SecureRandom random = new SecureRandom();

    Buckets(BucketEmptinessCheck emptiness, Catalog catalog) {
        this.emptiness = emptiness;
        this.catalog = catalog;
        this.entries = new BucketEntries(catalog);
    }

    boolean create(String bucket, Deadline deadline) {
        // Some clients create their bucket before every upload, which must not depend on the map's group.
        if (liveIn(catalog.latest(deadline), ObjectName.checkBucket(bucket))
                .filter(entry -> !entry.value().getIsUnpublished())
                .isPresent()) {
            return false;
        }
        long id = random.nextLong();
        Entry<BucketRecord> found = catalog.change(deadline, transaction -> addIfAbsent(bucket, id, transaction));
        while (!isLive(found)) {
            catalog.awaitOldLeases();
            Entry<BucketRecord> deleted = found;
            catalog.change(
                    deadline, transaction -> isUnchanged(deleted, transaction) && transaction.remove(BUCKETS, bucket));
            found = catalog.change(deadline, transaction -> addIfAbsent(bucket, id, transaction));
        }
        if (found.value().getIsUnpublished()) {
            notePublished(found);
        }
        return found.value().getId() == id;
    }

    private static Entry<BucketRecord> addIfAbsent(String bucket, long id, CatalogTransaction transaction) {
        return transaction
                .get(BUCKETS, bucket)
                .orElseGet(() -> put(
                        bucket,
                        BucketRecord.newBuilder()
                                .setId(id)
                                .setState(OPEN)
                                .setIsUnpublished(true)
                                .setIsExclusive(true)
                                .setCreatedMillis(transaction.now().toEpochMilli()),
                        transaction));
    }

    private void notePublished(Entry<BucketRecord> entry) {
        entries.tidy(
                entry,
                transaction -> put(entry.name(), entry.value().toBuilder().clearIsUnpublished(), transaction));
    }

    BucketRemoval delete(String bucket, Deadline deadline) {
        do {
            Optional<Entry<BucketRecord>> seen = catalog.latest(deadline).get(BUCKETS, ObjectName.checkBucket(bucket));
            if (seen.isEmpty()) {
                return BucketRemoval.NO_SUCH_BUCKET;
            }
            // The usual refusal should hold up no writer.
            if (isLive(seen.get())
                    && uncheckedShardsOf(seen.get()).isEmpty()
                    && emptiness.findsAnObject(
                            bucket, deadline.atMost(deadline.remaining().dividedBy(3)))) {
                return BucketRemoval.NOT_EMPTY;
            }
            Optional<Entry<BucketRecord>> closing = close(bucket, deadline);
            if (closing.filter(BucketEntries::isLive).isEmpty()) {
                // This may be the repeat of a call that deleted it a moment ago, and was cut off.
                closing.ifPresent(this::freeName);
                return BucketRemoval.NO_SUCH_BUCKET;
            }
            Optional<BucketRemoval> removal = decide(closing.get(), deadline);
            if (removal.isPresent()) {
                return removal.get();
            }
        } while (deadline.pause(RETRY_PAUSE));
        throw new StoreException.Unavailable("the bucket was in use whenever it was about to be deleted", null);
    }

    private Optional<Entry<BucketRecord>> close(String bucket, Deadline deadline) {
        try {
            return catalog.change(
                    deadline,
                    transaction -> transaction
                            .get(BUCKETS, bucket)
                            .map(entry -> isLive(entry) && !isMarked(entry, transaction)
                                    ? put(bucket, entry.value().toBuilder().setState(CLOSING), transaction)
                                    : entry));
        } catch (StoreException.OutcomeUnknown failure) {
            catalog.lastKnown()
                    .get(BUCKETS, bucket)
                    .filter(BucketEntries::isLive)
                    .ifPresent(entries::reopen);
            throw new StoreException.Unavailable(String.valueOf(failure.getMessage()), failure);
        }
    }

    /** A mark from before a revival may have been removed in a change that was lost, but that a writer has seen. */
    private static boolean isMarked(Entry<BucketRecord> entry, CatalogTransaction transaction) {
        return entry.value().getState() == CLOSING && !transaction.predatesRevival(entry);
    }

    /** Returns nothing if somebody else changed the entry first. */
    private Optional<BucketRemoval> decide(Entry<BucketRecord> closing, Deadline deadline) {
        BucketEmptinessCheck.Result result;
        try {
            List<HashRange> shards = uncheckedShardsOf(closing).orElseGet(emptiness::allShards);
            result = emptiness.behindFence(closing.name(), BUCKETS.revisionOf(closing), shards, deadline);
            if (result.foundAnObject()) {
                entries.reopen(closing);
                return Optional.of(BucketRemoval.NOT_EMPTY);
            }
            if (result.unchecked().isEmpty()) {
                return markDeleted(closing, deadline) ? Optional.of(BucketRemoval.REMOVED) : Optional.empty();
            }
        } catch (StoreException failure) {
            entries.reopen(closing);
            throw failure;
        }
        leaveToTheNextDeletion(closing, result.unchecked());
        throw new StoreException.Unavailable(
                result.unchecked().size()
                        + " of the shards did not say in time whether they have objects of the bucket",
                null);
    }

    private void leaveToTheNextDeletion(Entry<BucketRecord> closing, List<HashRange> unchecked) {
        if (unchecked.size() > BucketChangeProgress.MOST) {
            entries.reopen(closing);
            return;
        }
        entries.tidy(closing, transaction -> {
            if (isMarked(closing, transaction)) {
                ShardsLeft left = BucketChangeProgress.encode(unchecked, closing.name(), transaction);
                put(closing.name(), closing.value().toBuilder().setUnchecked(left), transaction);
            }
        });
    }

    private static Optional<List<HashRange>> uncheckedShardsOf(Entry<BucketRecord> entry) {
        return BucketChangeProgress.decode(entry.value().getUnchecked(), entry);
    }

    /** Returns whether this call deleted the bucket. If so, no node believes in it any more. */
    private boolean markDeleted(Entry<BucketRecord> closing, Deadline deadline) {
        BucketRecord.Builder deleted =
                BucketRecord.newBuilder().setState(DELETED).setId(random.nextLong());
        var isProposed = new AtomicBoolean();
        Optional<Entry<BucketRecord>> after = catalog.change(deadline, transaction -> {
            if (!isUnchanged(closing, transaction) || !isMarked(closing, transaction)) {
                return transaction.get(BUCKETS, closing.name());
            }
            isProposed.set(true);
            return Optional.of(put(closing.name(), deleted, transaction));
        });
        Optional<Long> id = after.map(entry -> entry.value().getId());
        if (id.equals(Optional.of(deleted.getId()))) {
            freeName(after.orElseThrow());
            return true;
        }
        // A commit that was in doubt for long may have been followed by another caller's freeing of the name.
        if (isProposed.get()
                && after.filter(entry -> !isLive(entry)
                                || entry.value().getId() == closing.value().getId())
                        .isEmpty()) {
            throw new StoreException.OutcomeUnknown("the bucket has been deleted, by this request or by another", null);
        }
        return false;
    }

    private void freeName(Entry<BucketRecord> deleted) {
        catalog.awaitOldLeases();
        entries.tidy(deleted, transaction -> transaction.remove(BUCKETS, deleted.name()));
    }
}
