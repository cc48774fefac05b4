package dev.driftwood.store.catalog;

import com.google.protobuf.MessageLite;
import dev.driftwood.store.catalog.CatalogSection.Entry;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.wire.CatalogEntries;
import dev.driftwood.store.wire.CatalogEntry;
import dev.driftwood.store.wire.CatalogInstall;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Reads and writes of the catalog that take effect together, and only if nothing that was read has changed meanwhile.
 * Reads do not see the transaction's own writes. It belongs to one thread.
 */
public final class CatalogTransaction {
    /** It keeps the command that commits a transaction within the size that a group accepts. */
    private static final int MAX_SEGMENTS_WRITTEN = CatalogPartition.BATCH_BYTES / CatalogPartition.MAX_BYTES;

    private final CatalogSnapshot base;
    private final long leastNewRevision;
    private final Instant now;
    private final Map<Integer, Long> expectedRevisions = new HashMap<>();
    private final Map<Integer, CatalogEntries.Builder> written = new TreeMap<>();
    private final Set<Integer> grown = new HashSet<>();

    CatalogTransaction(CatalogSnapshot base, long leastNewRevision, Instant now) {
        this.base = base;
        this.leastNewRevision = leastNewRevision;
        this.now = now;
    }

    public <T extends MessageLite> Optional<Entry<T>> get(CatalogSection<T> section, String name) {
        dependOn(CatalogPartition.numberFor(section.keyOf(name)));
        return base.get(section, name);
    }

    /** A transaction that lists a section conflicts with every other change. */
    public <T extends MessageLite> List<Entry<T>> list(CatalogSection<T> section) {
        IntStream.range(0, CatalogPartition.COUNT).forEach(this::dependOn);
        return base.list(section);
    }

    /**
     * An unused one of so many names that are spread evenly over the segments, in the segment that has the most room. A section
     * that others than the owner may write has only such names, so that nobody can crowd its entries into one segment.
     */
    public Optional<String> freeSlot(CatalogSection<?> section, int slots) {
        return IntStream.range(0, slots)
                .mapToObj(CatalogPartition::nameOfSlot)
                .filter(name -> get(section, name).isEmpty())
                .min(Comparator.comparingInt(name -> base.segment(CatalogPartition.numberFor(section.keyOf(name)))
                        .entries()
                        .getSerializedSize()));
    }

    /** Whether the primary has been revived since the entry was written, and so may have lost a later change of it. */
    public boolean predatesRevival(Entry<?> entry) {
        return entry.revision() < leastNewRevision;
    }

    /** When the entries that it writes say that they were modified. */
    public Instant now() {
        return Instant.ofEpochMilli(now.toEpochMilli());
    }

    /** What {@link #put} would return. */
    public long nextRevisionOf(CatalogSection<?> section, String name) {
        return nextRevision(CatalogPartition.numberFor(section.keyOf(name)));
    }

    /** Returns the entry's new revision. */
    public <T extends MessageLite> long put(CatalogSection<T> section, String name, T value) {
        String key = section.keyOf(name);
        long revision = nextRevisionOf(section, name);
        if (get(section, name)
                .filter(old -> old.value().getSerializedSize() >= value.getSerializedSize())
                .isEmpty()) {
            grown.add(CatalogPartition.numberFor(key));
        }
        edit(key)
                .putEntries(
                        key,
                        CatalogEntry.newBuilder()
                                .setValue(value.toByteString())
                                .setRevision(revision)
                                .setModifiedMillis(now.toEpochMilli())
                                .build());
        return revision;
    }

    /** Returns whether there was such an entry. */
    public <T extends MessageLite> boolean remove(CatalogSection<T> section, String name) {
        boolean exists = get(section, name).isPresent();
        if (exists) {
            edit(section.keyOf(name)).removeEntries(section.keyOf(name));
        }
        return exists;
    }

    /** Entries may always be removed, or given a value that is no larger, so a full catalog can be emptied. */
    List<CatalogPartition> changedSegments() {
        var changed = new ArrayList<CatalogPartition>();
        written.forEach((number, entries) ->
                changed.add(new CatalogPartition(number, nextRevision(number), nextTag(number), entries.build())));
        for (CatalogPartition segment : changed) {
            int before = base.segment(segment.number()).entries().getSerializedSize();
            if (grown.contains(segment.number())
                    && segment.entries().getSerializedSize() > Math.max(CatalogPartition.MAX_BYTES, before)) {
                throw new StoreException.DiskFull("the catalog is full: delete some functions, keys or buckets");
            }
        }
        return changed;
    }

    CatalogInstall commandFor(List<CatalogPartition> changed) {
        return CatalogInstall.newBuilder()
                .addAllSegments(changed.stream().map(CatalogPartition::toWire).toList())
                .putAllExpectedRevisions(expectedRevisions)
                .build();
    }

    private CatalogEntries.Builder edit(String key) {
        int number = CatalogPartition.numberFor(key);
        dependOn(number);
        if (!written.containsKey(number) && written.size() == MAX_SEGMENTS_WRITTEN) {
            throw new IllegalStateException("a transaction may write " + MAX_SEGMENTS_WRITTEN + " entries");
        }
        return written.computeIfAbsent(number, _ -> base.segment(number).entries().toBuilder());
    }

    private void dependOn(int number) {
        expectedRevisions.put(number, base.segment(number).revision());
    }

    private long nextRevision(int number) {
        return Math.max(base.segment(number).revision() + 1, leastNewRevision);
    }

    /** It rises with the revision whatever the clocks say. */
    private long nextTag(int number) {
        long micros = TimeUnit.MILLISECONDS.toMicros(now.toEpochMilli());
        return CatalogPartition.tagAfter(Math.max(base.segment(number).tag(), micros));
    }
}
