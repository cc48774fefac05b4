package dev.driftwood.store;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Deadline;
import dev.driftwood.replication.map.HashRange;
import dev.driftwood.store.catalog.Catalog;
import dev.driftwood.store.catalog.CatalogSection;
import dev.driftwood.store.catalog.CatalogSnapshot;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.peer.ShardClient;
import dev.driftwood.store.wire.BucketRecord;
import dev.driftwood.store.wire.ShardsLeft;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;

/**
 * Small named values that belong to a bucket. They are kept in the bucket's own entry of
 * the {@link Catalog}. So finding that one is not set costs no message, and a bucket that is deleted and made again has none.
 */
public record BucketSettings(Catalog catalog) {
    private static final String NOT_FENCED =
            "the setting is saved, but a shard may still apply writes that were sent under the old one";

    /** The value as it was at most a lease ago. For settings that grant access. */
    public Optional<ByteString> get(String bucket, String name, Deadline deadline) {
        return valueIn(catalog.get(BucketEntries.BUCKETS, bucket, deadline), name);
    }

    /** It may be of any age, and never blocks. */
    public Optional<ByteString> lastKnown(String bucket, String name) {
        return valueIn(catalog.lastKnown().get(BucketEntries.BUCKETS, bucket), name);
    }

    /** Whether this node's copy of the catalog has the bucket. It never blocks. */
    public boolean isKnown(String bucket) {
        return BucketEntries.liveIn(catalog.lastKnown(), bucket).isPresent();
    }

    /** Every value as it is now. */
    public Map<String, ByteString> all(String bucket, Deadline deadline) {
        return BucketEntries.liveIn(catalog.latest(deadline), bucket)
                .map(entry -> entry.value().getSettingsMap())
                .orElse(Map.of());
    }

    public static List<CatalogSection.Entry<BucketRecord>> bucketsIn(CatalogSnapshot catalog) {
        return catalog.list(BucketEntries.BUCKETS).stream()
                .filter(BucketEntries::isLive)
                .toList();
    }

    /** Sets or removes a value, and returns once no node would use the old one. Returns false if there is no such bucket. */
    public boolean set(String bucket, String name, Optional<ByteString> value, Deadline deadline) {
        return update(bucket, name, _ -> value, deadline);
    }

    boolean update(String bucket, String name, UnaryOperator<Optional<ByteString>> change, Deadline deadline) {
        boolean exists = save(bucket, name, (present, _) -> change.apply(present), deadline);
        if (exists) {
            catalog.awaitOldLeases();
        }
        return exists;
    }

    /**
     * Nodes may go on using the old value.
     *
     * @param change is given the present value and the time
     */
    boolean save(
            String bucket,
            String name,
            BiFunction<Optional<ByteString>, Instant, Optional<ByteString>> change,
            Deadline deadline) {
        return catalog.change(deadline, transaction -> {
            Optional<CatalogSection.Entry<BucketRecord>> entry =
                    transaction.get(BucketEntries.BUCKETS, bucket).filter(BucketEntries::isLive);
            entry.ifPresent(found -> {
                BucketRecord.Builder record = found.value().toBuilder().removeSettings(name);
                change.apply(valueIn(entry, name), transaction.now())
                        .ifPresent(bytes -> record.putSettings(name, bytes));
                transaction.put(BucketEntries.BUCKETS, bucket, record.build());
            });
            return entry.isPresent();
        });
    }

    /**
     * Like {@link #set}, but it returns only once every shard refuses the writes that were sent under the old value.
     *
     * @param behindIt see {@link ShardClient#tryToFence}
     */
    boolean setAndFence(
            String bucket,
            String name,
            UnaryOperator<Optional<ByteString>> change,
            ShardClient shards,
            BiConsumer<HashRange, Deadline> behindIt,
            Deadline deadline) {
        Optional<CatalogSection.Entry<BucketRecord>> entry = catalog.change(
                deadline,
                transaction -> transaction
                        .get(BucketEntries.BUCKETS, bucket)
                        .filter(found -> unfencedIn(found).isPresent() && !transaction.predatesRevival(found)));
        if (entry.isEmpty() || !valueIn(entry, name).equals(change.apply(valueIn(entry, name)))) {
            if (!update(bucket, name, change, deadline)) {
                return false;
            }
            try {
                entry = catalog.latest(deadline).get(BucketEntries.BUCKETS, bucket);
            } catch (StoreException.Unavailable failure) {
                throw new StoreException.OutcomeUnknown(NOT_FENCED, failure);
            }
        }
        entry.ifPresent(saved -> fence(saved, shards, behindIt, deadline));
        return true;
    }

    private void fence(
            CatalogSection.Entry<BucketRecord> entry,
            ShardClient shards,
            BiConsumer<HashRange, Deadline> behindIt,
            Deadline deadline) {
        List<HashRange> missed = shards.tryToFence(
                unfencedIn(entry).orElseGet(shards::ranges),
                BucketEntries.BUCKETS.revisionOf(entry),
                behindIt,
                deadline);
        if (missed.isEmpty()) {
            return;
        }
        if (missed.size() <= BucketChangeProgress.MOST) {
            new BucketEntries(catalog).tidy(entry, transaction -> {
                ShardsLeft left = BucketChangeProgress.encode(missed, entry.name(), transaction);
                BucketEntries.put(entry.name(), entry.value().toBuilder().setUnfenced(left), transaction);
            });
        }
        throw new StoreException.OutcomeUnknown(NOT_FENCED, null);
    }

    private static Optional<List<HashRange>> unfencedIn(CatalogSection.Entry<BucketRecord> entry) {
        return BucketChangeProgress.decode(entry.value().getUnfenced(), entry);
    }

    private static Optional<ByteString> valueIn(Optional<CatalogSection.Entry<BucketRecord>> entry, String name) {
        return entry.map(found -> found.value().getSettingsMap().get(name));
    }
}
