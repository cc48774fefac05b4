package dev.driftwood.store.listing;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Deadline;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.store.object.Bucket;
import dev.driftwood.store.object.Listing;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.ObjectVersion;
import dev.driftwood.store.shard.VersionCodec;
import dev.driftwood.store.wire.DeletedAfter;
import dev.driftwood.store.wire.Scan;
import dev.driftwood.store.wire.Scanned;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Finds what one bucket's kept deletes have removed: for each key the version that was deleted first after some time, or else last before
 * it. No index has their names, so a page asks every shard.
 */
public final class DeletedObjects {
    private final Lister lister;
    private final Supplier<ClusterMap> maps;
    private final String bucket;
    private final DeletedAfter wanted;

    /**
     * @param version with all of its metadata. It became noncurrent when it was deleted, and can be read by its number
     * @param lastDeleted the number of the version that the key's last delete removed
     */
    public record Deleted(ObjectVersion version, long lastDeleted) {}

    /**
     * @param next the key to go on after. A page that has one may still be empty
     * @param droppedMillis deletes up to this date, of any bucket, may no longer be kept
     */
    public record Page(List<Deleted> objects, Optional<String> next, long droppedMillis) {}

    DeletedObjects(Lister lister, Supplier<ClusterMap> maps, Bucket bucket, long afterMillis) {
        this(
                lister,
                maps,
                bucket.name(),
                DeletedAfter.newBuilder()
                        .setBucketId(bucket.id())
                        .setMillis(afterMillis)
                        .build());
    }

    private DeletedObjects(Lister lister, Supplier<ClusterMap> maps, String bucket, DeletedAfter wanted) {
        this.lister = lister;
        this.maps = maps;
        this.bucket = bucket;
        this.wanted = wanted;
    }

    /** Also those of the buckets that had its name before. They may have been other people's. */
    public DeletedObjects withEarlierBuckets() {
        return new DeletedObjects(
                lister,
                maps,
                bucket,
                wanted.toBuilder().setWithEarlierBuckets(true).build());
    }

    public Page list(String prefix, String after, int limit, Deadline deadline) {
        Scan scan = scanFor(prefix, after, limit).build();
        Scanned scanned = lister.withinBudget(
                scanner -> ScatterScan.run(scanner, maps.get().ranges(), scan, deadline), deadline);
        return new Page(
                objectsIn(scanned), ListingCodec.listingOf(bucket, scanned).next(), scanned.getDroppedDeleteMillis());
    }

    public Optional<Deleted> find(String key, Deadline deadline) {
        ObjectName name = ObjectName.of(bucket, key);
        Scan scan = scanFor("", "", 1)
                .addNames(ByteString.copyFromUtf8(name.toString()))
                .build();
        return objectsIn(lister.withinBudget(scanner -> scanner.scan(name.hash(), scan, deadline), deadline)).stream()
                .findAny();
    }

    private Scan.Builder scanFor(String prefix, String after, int limit) {
        return ListingCodec.scanFor(new Listing.Request(bucket, prefix, "", after, limit)).toBuilder()
                .setDeleted(wanted);
    }

    private static List<Deleted> objectsIn(Scanned scanned) {
        return scanned.getEntriesList().stream()
                .filter(entry -> entry.getVersion().getNumber() != 0)
                .map(entry -> new Deleted(
                        VersionCodec.decode(ObjectName.ofStored(entry.getName().toStringUtf8()), entry.getVersion()),
                        entry.getVersion().getLastDeleted()))
                .toList();
    }
}
