package dev.driftwood.store.catalog;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import dev.driftwood.replication.Messages;
import dev.driftwood.store.wire.CatalogEntry;
import dev.driftwood.store.wire.SegmentRevision;
import java.time.Instant;

/**
 * One kind of entry in the {@link Catalog}, declared as a constant by the code that owns that kind.
 *
 * @param name is stored with every entry, so it never changes
 */
public record CatalogSection<T extends MessageLite>(String name, Parser<T> parser) {
    /**
     * @param revision rises whenever the entry is written, and is never used twice for one name, even after a removal
     * @param modified by the writer's clock, for people to read: nothing is ordered by it
     */
    public record Entry<T>(String name, T value, long revision, Instant modified) {}

    /** The state of its segment in which the entry was written. */
    public SegmentRevision revisionOf(Entry<T> entry) {
        return SegmentRevision.newBuilder()
                .setSegment(CatalogPartition.numberFor(keyOf(entry.name())))
                .setRevision(entry.revision())
                .build();
    }

    String keyOf(String entryName) {
        return name + "/" + entryName;
    }

    Entry<T> decode(String entryName, CatalogEntry stored) {
        return new Entry<>(
                entryName,
                Messages.parse(parser, stored.getValue()),
                stored.getRevision(),
                Instant.ofEpochMilli(stored.getModifiedMillis()));
    }
}
