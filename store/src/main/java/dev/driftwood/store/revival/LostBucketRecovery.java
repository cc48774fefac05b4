package dev.driftwood.store.revival;

import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.store.BucketEntries;
import dev.driftwood.store.ObjectStore;
import dev.driftwood.store.catalog.Catalog;
import dev.driftwood.store.object.Condition;
import dev.driftwood.store.object.Metadata;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.Original;
import dev.driftwood.store.object.PutRequest;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.object.WriteResult;
import dev.driftwood.store.read.VersionChannel;
import dev.driftwood.store.shard.KeyHistory;
import dev.driftwood.store.shard.OrphanedObjects;
import dev.driftwood.store.shard.VersionCodec;
import dev.driftwood.store.wire.BucketSighting;
import dev.driftwood.store.wire.Version;
import dev.driftwood.store.wire.Versioning;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Saves the objects of a bucket whose creation a revival has lost, by copying them to the bucket {@code recovered-ID}. That
 * has no policy, so they never come under that of a later bucket with the lost one's name. A copy keeps its ETag and its time, and its
 * version if its shard still can give that out.
 */
record LostBucketRecovery(ObjectStore store, Catalog catalog, MonotonicClock clock) {
    private static final Logger log = LoggerFactory.getLogger(LostBucketRecovery.class);
    private static final Duration PATIENCE = Duration.ofSeconds(10);
    private static final int COPIES_COMPARED = 64;

    /** Returns whether the object is in that bucket now. Every holder may do this at once, since only the first copy counts. A noncurrent version may be kept twice. */
    boolean recover(String object, Version version) {
        ObjectName name = ObjectName.parse(object);
        // Only the primary knows of a creation that is not published yet, and even an empty change begins by reading
        // it.
        var _ = catalog.change(Deadline.after(clock, PATIENCE), _ -> true);
        BucketSighting bucket = BucketEntries.sightIn(catalog.lastKnown(), name.bucket());
        if (!OrphanedObjects.isHidden(version, bucket) || OrphanedObjects.isOfADeletedBucket(version, bucket)) {
            return false;
        }
        if (version.getIsDeleteMarker()) {
            return true;
        }
        boolean isCurrent = version.getNoncurrentMillis() == 0;
        var copy = ObjectName.of(
                "recovered-" + HexFormat.of().toHexDigits(version.getBucketId()) + (isCurrent ? "" : "-versions"),
                name.key());
        if (store.createBucket(copy.bucket(), Deadline.after(clock, PATIENCE))) {
            log.warn("A revival has lost the bucket {}. Its objects are moved to {}", name.bucket(), copy.bucket());
        }
        if (!isCurrent && store.versioning().lastKnown(copy.bucket()) != Versioning.ENABLED) {
            var _ = store.versioning().set(copy.bucket(), true, Deadline.after(clock, PATIENCE));
        }
        long number = isCurrent ? version.getNumber() : KeyHistory.firstNumberOf(version);
        // A key's numbers only rise, and those of the copy's shard may be past this one.
        return copy(name, version, copy, number) instanceof WriteResult.Written
                || hasCopy(version, copy)
                || copy(name, version, copy, 0) instanceof WriteResult.Written
                || hasCopy(version, copy);
    }

    private boolean hasCopy(Version version, ObjectName copy) {
        Deadline deadline = Deadline.after(clock, PATIENCE);
        return version.getNoncurrentMillis() == 0
                ? store.open(copy, deadline).isPresent()
                : store.versioning().before(copy, Long.MAX_VALUE, COPIES_COMPARED, deadline).stream()
                        .anyMatch(kept -> kept.etag().equals(version.getEtag())
                                && kept.metadata().user().equals(version.getUserMetadataMap())
                                && kept.modified().toEpochMilli() == version.getModifiedMillis());
    }

    /** @param number 0 for the next */
    private WriteResult copy(ObjectName name, Version version, ObjectName copy, long number) {
        var request = new PutRequest(
                copy,
                new Metadata(version.getContentType(), version.getUserMetadataMap()),
                version.getNoncurrentMillis() == 0 ? Condition.ABSENT : Condition.ALWAYS,
                Map::of,
                Optional.of(new Original(
                        version.getEtag(),
                        Instant.ofEpochMilli(version.getModifiedMillis()),
                        true,
                        false,
                        number,
                        0,
                        VersionCodec.decode(name, version).place().absence(),
                        Optional.empty())));
        try (var body = new VersionChannel(
                store.reader(name, KeyHistory.firstNumberOf(version)),
                version.getSize(),
                () -> Deadline.after(clock, PATIENCE))) {
            return store.put(request, body, PATIENCE);
        } catch (IOException e) {
            throw new StoreException.Unavailable("cannot read " + name, e);
        }
    }
}
