package dev.driftwood.store;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Deadline;
import dev.driftwood.replication.Messages;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.catalog.Catalog;
import dev.driftwood.store.catalog.CatalogSection.Entry;
import dev.driftwood.store.catalog.CatalogSnapshot;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.peer.ShardClient;
import dev.driftwood.store.wire.BucketRecord;
import dev.driftwood.store.wire.OriginRecord;
import dev.driftwood.store.wire.SegmentRevision;
import java.security.SecureRandom;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;

/** Keeps each bucket's origin as one of its {@link BucketSettings}. The record outlives the following. */
public record BucketOrigins(Catalog catalog, ShardClient shards, InstantSource wallClock) {

    public static final String SETTING = "origin";

    /**
     * A bucket that follows already, or did until a removal, keeps its deletes. One that is done with this very origin stays so until they
     * are {@linkplain #forget forgotten}, since it has remembered none since.
     *
     * @return the record as it is then, once every read and write obeys it. Nothing if there is no such bucket
     */
    public Optional<OriginRecord> set(String bucket, OriginRecord wanted, Deadline deadline) {
        OriginRecord fresh = wanted.toBuilder()
                .setId(draw())
                .setRequest(draw())
                .setSpell(draw())
                .setCopyMark(KeyHash.of(sourceOf(wanted)).value())
                .build();
        var saved = new AtomicReference<>(Optional.<OriginRecord>empty());
        boolean exists = change(
                bucket,
                present -> saved.updateAndGet(
                        _ -> Optional.of(present.map(old -> succeed(old, fresh)).orElse(fresh))),
                deadline);
        return Objects.requireNonNull(saved.get()).filter(_ -> exists);
    }

    /** Copies from another store become the bucket's own. While it follows, a new endpoint for the same bucket is taken for the same store. */
    private OriginRecord succeed(OriginRecord old, OriginRecord fresh) {
        boolean isSameSource = sourceOf(old).equals(sourceOf(fresh));
        boolean isSameName = old.getBucket().equals(fresh.getBucket());
        if (!remembersDeletes(old) && !old.getIsForgotten() && isSameSource) {
            return old;
        }
        return fresh.toBuilder()
                .setId((!old.getIsDone() || (old.getIsPaused() && isSameName) ? old : fresh).getId())
                .setCopyMark((isSameSource || (!old.getIsDone() && isSameName) ? old : fresh).getCopyMark())
                .setSpell((isSameSource && !old.getIsDone() && old.getSpell() != 0 ? old : fresh).getSpell())
                .setLacksUntilMillis(Math.max(old.getLacksUntilMillis(), old.getIsPaused() ? wallClock.millis() : 0))
                .setUpgradedMillis(old.getUpgradedMillis())
                .build();
    }

    /** Unless every object has been copied, the bucket goes on remembering deletes, in case it follows again. */
    public boolean remove(String bucket, Deadline deadline) {
        return change(
                bucket,
                present -> present.map(
                        old -> removed(old).setIsPaused(remembersDeletes(old)).build()),
                deadline);
    }

    /** Removes the origin and the deletes. If it is followed again, it answers for every key that is absent here. */
    public boolean forget(String bucket, Deadline deadline) {
        return change(
                bucket,
                present -> present.map(old -> removed(old).setIsForgotten(true).build()),
                deadline);
    }

    private OriginRecord.Builder removed(OriginRecord old) {
        return ended(old, old.getIsDone() ? 0 : wallClock.millis()).setIsRemoved(true);
    }

    /**
     * Ends the following and drops the keys, unless the origin has been set anew.
     *
     * @param lacksUntilMillis as in the record
     */
    public void finish(String bucket, OriginRecord copied, long lacksUntilMillis, Deadline deadline) {
        var _ = change(
                bucket,
                present -> present.map(
                        now -> now.equals(copied) ? ended(now, lacksUntilMillis).build() : now),
                deadline);
    }

    private static OriginRecord.Builder ended(OriginRecord origin, long lacksUntilMillis) {
        return origin.toBuilder()
                .setIsDone(true)
                .clearIsPaused()
                .setLacksUntilMillis(Math.max(origin.getLacksUntilMillis(), lacksUntilMillis))
                .clearAccessKey()
                .clearSealedSecretKey();
    }

    /** What a backup has of a bucket's origin, if that is still needed. */
    public static Optional<OriginRecord> forABackup(BucketRecord bucket) {
        return recordIn(bucket)
                .filter(BucketOrigins::remembersDeletes)
                .map(origin ->
                        ended(origin, 0).setIsRemoved(true).setIsPaused(true).build());
    }

    public static boolean remembersDeletes(OriginRecord origin) {
        return !origin.getIsDone() || origin.getIsPaused();
    }

    /** Gives the records of V51 what they lack. A pass that V51 began then counts for nothing. */
    public void upgradeRecords(Deadline deadline) {
        BucketSettings.bucketsIn(catalog.lastKnown()).stream()
                .filter(entry -> recordIn(entry.value())
                        .filter(origin -> origin.getRequest() == 0)
                        .isPresent())
                .forEach(entry -> new BucketSettings(catalog)
                        .update(
                                entry.name(),
                                SETTING,
                                stored -> stored.map(
                                        value -> upgraded(decode(value)).toByteString()),
                                deadline));
    }

    private OriginRecord upgraded(OriginRecord stored) {
        return stored.getRequest() != 0
                ? stored
                : stored.toBuilder()
                        .setRequest(draw())
                        .setUpgradedMillis(wallClock.millis())
                        .build();
    }

    private static long draw() {
        return new SecureRandom().nextLong(1, Long.MAX_VALUE);
    }

    private boolean change(String bucket, UnaryOperator<Optional<OriginRecord>> change, Deadline deadline) {
        return new BucketSettings(catalog)
                .setAndFence(
                        bucket,
                        SETTING,
                        stored -> change.apply(stored.map(value -> upgraded(decode(value))))
                                .map(OriginRecord::toByteString),
                        shards,
                        (_, _) -> {},
                        deadline);
    }

    public static String sourceOf(OriginRecord origin) {
        return origin.getEndpoint() + "/" + origin.getBucket();
    }

    /** As it is now, even if it is done. */
    public Optional<OriginRecord> describe(String bucket, Deadline deadline) {
        return last(bucket, deadline).filter(origin -> !origin.getIsRemoved());
    }

    /** The same, even if it has been removed. */
    public Optional<OriginRecord> last(String bucket, Deadline deadline) {
        return Optional.ofNullable(
                        new BucketSettings(catalog).all(bucket, deadline).get(SETTING))
                .map(value -> upgraded(decode(value)));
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
        return recordIn(bucket).filter(origin -> !origin.getIsDone());
    }

    static Optional<OriginRecord> recordIn(BucketRecord bucket) {
        return Optional.ofNullable(bucket.getSettingsMap().get(SETTING)).map(BucketOrigins::decode);
    }

    private static OriginRecord decode(ByteString stored) {
        return Messages.parse(OriginRecord.parser(), stored);
    }
}
