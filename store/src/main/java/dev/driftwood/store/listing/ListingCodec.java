package dev.driftwood.store.listing;

import dev.driftwood.store.object.Listing;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.ObjectVersion;
import dev.driftwood.store.shard.VersionCodec;
import dev.driftwood.store.wire.Scan;
import dev.driftwood.store.wire.Scanned;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Between a listing as callers see it, with keys, and a scan as shards see it, with whole names. */
final class ListingCodec {
    private ListingCodec() {}

    static Scan scanFor(Listing.Request request) {
        return Scan.newBuilder()
                .setPrefix(request.bucket() + "/" + request.prefix())
                .setDelimiter(request.delimiter())
                .setAfter(request.bucket() + "/" + request.after())
                .setWithHistory(request.withHistory())
                .setLimit(request.limit())
                .build();
    }

    static Listing listingOf(String bucket, Scanned scanned) {
        List<ObjectVersion> objects = new ArrayList<>();
        List<String> commonPrefixes = new ArrayList<>();
        String key = "";
        for (Scanned.Entry entry : scanned.getEntriesList()) {
            key = entry.getName().substring(bucket.length() + 1).toStringUtf8();
            if (entry.hasVersion()) {
                objects.add(VersionCodec.decode(new ObjectName(bucket, key), entry.getVersion()));
            } else {
                commonPrefixes.add(key);
            }
        }
        return new Listing(objects, commonPrefixes, Optional.of(key).filter(_ -> scanned.getMore()));
    }
}
