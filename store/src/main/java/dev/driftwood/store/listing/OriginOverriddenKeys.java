package dev.driftwood.store.listing;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Deadline;
import dev.driftwood.store.object.Listing;
import dev.driftwood.store.wire.Scan;
import dev.driftwood.store.wire.Version;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Asks the shards which keys of a bucket its origin no longer answers for. */
public final class OriginOverriddenKeys {

    private final Lister lister;
    private final Listings.Node node;

    OriginOverriddenKeys(Lister lister, Listings.Node node) {
        this.lister = lister;
        this.node = node;
    }

    /** The newest version of each of these keys that has one. A key that was deleted has a delete marker. */
    public Map<String, Version> among(String bucket, List<String> keys, long origin, Deadline deadline) {
        String root = bucket + "/";
        List<ByteString> names =
                keys.stream().map(key -> ByteString.copyFromUtf8(root + key)).toList();
        Scan like = Scan.newBuilder().setPrefix(root).setOrigin(origin).build();
        var known = new HashMap<String, Version>();
        new ObjectExistenceCheck(node.scanner(), node.shards()::of)
                .find(names, like, deadline)
                .forEach((name, entry) -> known.put(name.toStringUtf8().substring(root.length()), entry.getVersion()));
        return known;
    }

    /** Lists the keys that have been deleted while the bucket followed this origin. No index has them, so it asks every shard. */
    public Listing deleted(Listing.Request request, long origin, Deadline deadline) {
        Scan scan = ListingCodec.scanFor(request).toBuilder().setOrigin(origin).build();
        return ListingCodec.listingOf(
                request.bucket(),
                lister.withinBudget(
                        scanner -> ScatterScan.run(scanner, node.shards().ranges(), scan, deadline), deadline));
    }
}
