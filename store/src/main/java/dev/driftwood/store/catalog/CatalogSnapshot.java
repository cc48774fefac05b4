package dev.driftwood.store.catalog;

import com.google.protobuf.MessageLite;
import dev.driftwood.replication.RecoveryEpoch;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.catalog.CatalogSection.Entry;
import dev.driftwood.store.wire.CatalogState;
import dev.driftwood.store.wire.SegmentRevision;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** An immutable copy of the catalog. Each segment in it was committed, though not necessarily at the same moment. */
public final class CatalogSnapshot {
    static final CatalogSnapshot EMPTY = new CatalogSnapshot(IntStream.range(0, CatalogPartition.COUNT)
            .mapToObj(CatalogPartition::empty)
            .toList());

    private final List<CatalogPartition> segments;

    private CatalogSnapshot(List<CatalogPartition> segments) {
        this.segments = segments;
    }

    public <T extends MessageLite> Optional<Entry<T>> get(CatalogSection<T> section, String name) {
        String key = section.keyOf(name);
        return Optional.ofNullable(segment(CatalogPartition.numberFor(key))
                        .entries()
                        .getEntriesMap()
                        .get(key))
                .map(stored -> section.decode(name, stored));
    }

    /** The section's entries in the order of their names. */
    public <T extends MessageLite> List<Entry<T>> list(CatalogSection<T> section) {
        String prefix = section.keyOf("");
        return segments.stream()
                .flatMap(segment -> segment.entries().getEntriesMap().entrySet().stream())
                .filter(stored -> stored.getKey().startsWith(prefix))
                .map(stored -> section.decode(stored.getKey().substring(prefix.length()), stored.getValue()))
                .sorted(Comparator.comparing(Entry::name))
                .toList();
    }

    /** The state of the segment from which {@link #get} answers for this name. Its revision rises with every change. */
    public SegmentRevision revisionFor(CatalogSection<?> section, String name) {
        return revisionOf(segment(CatalogPartition.numberFor(section.keyOf(name))));
    }

    /** The state of every segment. */
    public List<SegmentRevision> revisions() {
        return segments.stream().map(CatalogSnapshot::revisionOf).toList();
    }

    /** Whether it has nothing that was lost before that era of the primary. */
    public boolean hasReached(RecoveryEpoch era) {
        return segments.stream().allMatch(segment -> segment.revision() >= era.firstIndex());
    }

    private static SegmentRevision revisionOf(CatalogPartition segment) {
        return SegmentRevision.newBuilder()
                .setSegment(segment.number())
                .setRevision(segment.revision())
                .addAllEraEnds(segment.entries().getEraEndsList())
                .build();
    }

    /** Tags are partly random, so only equal copies have equal digests. */
    long digest() {
        ByteBuffer states = ByteBuffer.allocate(2 * Long.BYTES * segments.size());
        segments.forEach(segment -> states.putLong(segment.revision()).putLong(segment.tag()));
        return KeyHash.of(states.array()).value();
    }

    CatalogPartition segment(int number) {
        return segments.get(number);
    }

    long bytes() {
        return segments.stream()
                .mapToLong(segment -> segment.entries().getSerializedSize())
                .sum();
    }

    /** This snapshot with those of the given segments that are newer than its own. */
    CatalogSnapshot merge(List<CatalogPartition> offered) {
        var merged = new ArrayList<>(segments);
        for (CatalogPartition segment : offered) {
            if (segment.revision() > merged.get(segment.number()).revision()) {
                merged.set(segment.number(), segment);
            }
        }
        return new CatalogSnapshot(List.copyOf(merged));
    }

    /** The segments of its present era or a later one that the primary has not got, if it was asked after this snapshot was taken. */
    List<CatalogPartition> undoneAt(CatalogState primary) {
        return segments.stream()
                .filter(segment -> segment.revision() >= primary.getLeastNewRevision())
                .filter(segment -> segment.revision() >= primary.getRevisions(segment.number())
                        && segment.tag() != primary.getTags(segment.number()))
                .toList();
    }

    /** The segments that a mirror has a later tag for, but no higher revision. Within an era only a restore can do that. */
    List<CatalogPartition> supersededAt(CatalogState mirror) {
        return segments.stream()
                .filter(segment -> RecoveryEpoch.of(segment.revision())
                        .equals(RecoveryEpoch.of(mirror.getRevisions(segment.number()))))
                .filter(segment -> segment.revision() >= mirror.getRevisions(segment.number())
                        && segment.tag() < mirror.getTags(segment.number()))
                .toList();
    }

    /** This snapshot with another segment in the place of that one, if it still has it. */
    CatalogSnapshot replace(CatalogPartition undone, CatalogPartition instead) {
        return new CatalogSnapshot(segments.stream()
                .map(segment -> segment.equals(undone) ? instead : segment)
                .toList());
    }

    /** The segments that a group in this state lacks. */
    List<CatalogPartition> newerThan(CatalogState state) {
        return segments.stream()
                .filter(segment -> segment.revision() > state.getRevisions(segment.number()))
                .toList();
    }

    /** The numbers of the segments for which a group in this state has something newer. */
    List<Integer> olderThan(CatalogState state) {
        return segments.stream()
                .filter(segment -> segment.revision() < state.getRevisions(segment.number()))
                .map(CatalogPartition::number)
                .toList();
    }
}
