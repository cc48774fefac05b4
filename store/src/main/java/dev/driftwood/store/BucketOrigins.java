package dev.driftwood.store;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Deadline;
import dev.driftwood.replication.Messages;
import dev.driftwood.store.catalog.Catalog;
import dev.driftwood.store.catalog.CatalogSection.Entry;
import dev.driftwood.store.catalog.CatalogSnapshot;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.peer.ShardClient;
import dev.driftwood.store.wire.BucketRecord;
import dev.driftwood.store.wire.OriginRecord;
import dev.driftwood.store.wire.SegmentRevision;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** Keeps each bucket's origin as one of its {@link BucketSettings}. */
public record BucketOrigins(Catalog catalog, ShardClient shards) {

    public static final String SETTING = "origin";

    /**
     * A bucket that follows already keeps its deletes. One that is done with this very origin stays so, since a repeated request would
     * otherwise bring deleted keys back.
     *
     * @return false if there is no such bucket, and otherwise once every read and write obeys it
     */
    public boolean set(String bucket, OriginRecord wanted, Deadline deadline) {
        long newId = new SecureRandom().nextLong(1, Long.MAX_VALUE);
        return change(
                bucket,
                present -> present.filter(
                                old -> old.getIsDone() && sourceOf(old).equals(sourceOf(wanted)))
                        .or(() -> Optional.of(wanted.toBuilder()
                                .setId(present.filter(old -> !old.getIsDone())
                                        .map(OriginRecord::getId)
                                        .orElse(newId))
                                .build())),
                deadline);
    }

    public boolean remove(String bucket, Deadline deadline) {
        return change(bucket, _ -> Optional.empty(), deadline);
    }

    /** Ends the following and drops the keys, unless the origin has been set anew. */
    public void finish(String bucket, OriginRecord copied, Deadline deadline) {
        OriginRecord done = copied.toBuilder()
                .setIsDone(true)
                .clearAccessKey()
                .clearSealedSecretKey()
                .build();
        var _ = change(bucket, present -> present.map(now -> now.equals(copied) ? done : now), deadline);
    }

    private boolean change(String bucket, UnaryOperator<Optional<OriginRecord>> change, Deadline deadline) {
        return new BucketSettings(catalog)
                .setAndFence(
                        bucket,
                        SETTING,
                        stored ->
                                change.apply(stored.map(BucketOrigins::decode)).map(OriginRecord::toByteString),
                        shards,
                        (_, _) -> {},
                        deadline);
    }

    public static String sourceOf(OriginRecord origin) {
        return origin.getEndpoint() + "/" + origin.getBucket();
    }

    /** As it is now, even if it is done. */
    public Optional<OriginRecord> describe(String bucket, Deadline deadline) {
        return Optional.ofNullable(
                        new BucketSettings(catalog).all(bucket, deadline).get(SETTING))
                .map(BucketOrigins::decode);
    }

    /** As it was at most a lease ago, or as last known if the catalog cannot be read. It usually costs no message. */
    public Optional<OriginRecord> followed(String bucket, Deadline deadline) {
        if (bucket.equals(ObjectName.SYSTEM_BUCKET)) {
            return Optional.empty();
        }
        return catalog.leased()
                .map(leased -> leased.get(BucketEntries.BUCKETS, bucket))
                .orElseGet(() -> catalog.getOrLastKnown(BucketEntries.BUCKETS, bucket, deadline))
                .map(Entry::value)
                .flatMap(BucketOrigins::followedBy);
    }

    /** By bucket. */
    public static Map<String, OriginRecord> followedIn(CatalogSnapshot snapshot) {
        var followed = new HashMap<String, OriginRecord>();
        BucketSettings.bucketsIn(snapshot)
                .forEach(entry -> followedBy(entry.value()).ifPresent(origin -> followed.put(entry.name(), origin)));
        return followed;
    }

    /** What a write to the bucket would show to its shard. */
    public static SegmentRevision revisionFor(String bucket, CatalogSnapshot snapshot) {
        return BucketEntries.revisionFor(bucket, snapshot);
    }

    static Optional<OriginRecord> followedBy(BucketRecord bucket) {
        return Optional.ofNullable(bucket.getSettingsMap().get(SETTING))
                .map(BucketOrigins::decode)
                .filter(origin -> !origin.getIsDone());
    }

    private static OriginRecord decode(ByteString stored) {
        return Messages.parse(OriginRecord.parser(), stored);
    }
}
