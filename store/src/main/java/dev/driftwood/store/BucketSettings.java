package dev.driftwood.store;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Deadline;
import dev.driftwood.store.catalog.Catalog;
import dev.driftwood.store.catalog.CatalogSection;
import dev.driftwood.store.wire.BucketRecord;
import java.util.Optional;

/**
 * Small named values that belong to a bucket, which the store never interprets. They are kept in the bucket's own entry of
 * the {@link Catalog}. So finding that one is not set costs no message, and a bucket that is deleted and made again has none.
 */
public record BucketSettings(Catalog catalog) {
    /** The value as it was at most a lease ago. For settings that grant access. */
    public Optional<ByteString> get(String bucket, String name, Deadline deadline) {
        return valueIn(catalog.get(BucketEntries.BUCKETS, bucket, deadline), name);
    }

    /** It may be of any age, and never blocks. */
    public Optional<ByteString> lastKnown(String bucket, String name) {
        return valueIn(catalog.lastKnown().get(BucketEntries.BUCKETS, bucket), name);
    }

    /** Sets or removes a value, and returns once no node would use the old one. Returns false if there is no such bucket. */
    public boolean set(String bucket, String name, Optional<ByteString> value, Deadline deadline) {
        boolean exists = catalog.change(deadline, transaction -> {
            Optional<CatalogSection.Entry<BucketRecord>> entry =
                    transaction.get(BucketEntries.BUCKETS, bucket).filter(BucketEntries::isLive);
            entry.ifPresent(found -> {
                BucketRecord.Builder record = found.value().toBuilder().removeSettings(name);
                value.ifPresent(bytes -> record.putSettings(name, bytes));
                transaction.put(BucketEntries.BUCKETS, bucket, record.build());
            });
            return entry.isPresent();
        });
        if (exists) {
            catalog.awaitOldLeases();
        }
        return exists;
    }

    private static Optional<ByteString> valueIn(Optional<CatalogSection.Entry<BucketRecord>> entry, String name) {
        return entry.map(found -> found.value().getSettingsMap().get(name));
    }
}
