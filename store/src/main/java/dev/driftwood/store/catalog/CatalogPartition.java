package dev.driftwood.store.catalog;

import dev.driftwood.replication.Messages;
import dev.driftwood.store.wire.CatalogEntries;
import dev.driftwood.store.wire.CatalogSegment;
import java.util.concurrent.ThreadLocalRandom;

/**
 * The entries whose names hash to one of a fixed number of parts. A segment is the unit of replication: it is always
 * sent whole, and the higher revision wins. So there is no log of changes to trim, and a removal leaves no tombstone.
 */
record CatalogPartition(int number, long revision, long tag, CatalogEntries entries) {
    static final int COUNT = 64;
    /** With {@link #COUNT}, this bounds the catalog at 8 MiB, which is about 40,000 typical entries. */
    static final int MAX_BYTES = 128 << 10;
    /** The most that one command or reply carries, besides its last segment. */
    static final int BATCH_BYTES = 512 << 10;

    static CatalogPartition empty(int number) {
        return new CatalogPartition(number, 0, 0, CatalogEntries.getDefaultInstance());
    }

    /** The language fixes how a string's hash code is computed, so every node and every release agrees on this. */
    static int numberFor(String key) {
        return Math.floorMod(key.hashCode(), COUNT);
    }

    /** Keys that differ only in their last character are in successive segments. */
    static String nameOfSlot(int slot) {
        return slot / COUNT + Character.toString('0' + slot % COUNT);
    }

    static CatalogPartition of(CatalogSegment wire) {
        return new CatalogPartition(
                wire.getNumber(),
                wire.getRevision(),
                wire.getTag(),
                Messages.parse(CatalogEntries.parser(), wire.getEntries()));
    }

    /** The same entries, as the first revision of a later era. */
    CatalogPartition carriedOverTo(long firstRevision) {
        return new CatalogPartition(
                number,
                firstRevision,
                tagAfter(tag),
                entries.toBuilder().addEraEnds(revision).build());
    }

    /** The random part tells two histories apart. */
    static long tagAfter(long earlier) {
        return earlier + ThreadLocalRandom.current().nextLong(1, 1000);
    }

    CatalogSegment toWire() {
        return CatalogSegment.newBuilder()
                .setNumber(number)
                .setRevision(revision)
                .setTag(tag)
                .setEntries(entries.toByteString())
                .build();
    }
}
