package dev.driftwood.store.commit;

import dev.driftwood.base.Deadline;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.shard.ContentDigests;
import dev.driftwood.store.wire.MetadataEntries;
import dev.driftwood.store.wire.Version;
import dev.driftwood.store.wire.VersionOrBuilder;
import dev.driftwood.store.wire.Write;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Gatherers;

/** The metadata that a commit's puts take from other versions. The commit expects it unchanged, so it undoes no change of a tag. */
final class InheritedMetadata {
    /** Ten tags of the greatest length take 34 KiB once they are encoded, and the other headers 9 KiB. */
    private static final int LARGEST_BYTES = 48 << 10;

    /** It is kept once, and is twice in its write, which is copied as it is sent. */
    private static final int COPIES = 4;

    private static final int LOADED_AT_ONCE = 32;

    private final Map<ObjectName, Version> sources = new HashMap<>();

    InheritedMetadata(ChangeSet set, StagedRowResolver rows, ShardPort shards, Deadline deadline) {
        List<ObjectName> names = set.changes().stream()
                .flatMap(change -> change.metadataFrom().stream())
                .map(Change.MetadataSource::name)
                .distinct()
                .toList();
        names.stream().gather(Gatherers.windowFixed(LOADED_AT_ONCE)).forEachOrdered(some -> {
            long mostBytes = (long) some.size() * LARGEST_BYTES;
            set.memory().take(mostBytes);
            long bytes = 0;
            for (var found : shards.inParallel(
                    some,
                    name -> Map.entry(name, metadataOf(rows.look(name, deadline).getVersion())))) {
                sources.put(found.getKey(), found.getValue());
                bytes += found.getValue().getSerializedSize();
            }
            set.memory().take(COPIES * bytes - mostBytes);
        });
    }

    private static Version metadataOf(Version whole) {
        return Version.newBuilder()
                .setContentType(whole.getContentType())
                .putAllUserMetadata(whole.getUserMetadataMap())
                .build();
    }

    void noteIn(Change change, Write.Builder write) {
        change.metadataFrom().ifPresent(from -> {
            Version source = Objects.requireNonNull(sources.get(from.name()));
            VersionOrBuilder kept = from.hasSameBytes() ? source : ContentDigests.removeFrom(source);
            write.setContentType(kept.getContentType()).putAllUserMetadata(kept.getUserMetadataMap());
        });
        Version copied = sources.get(change.name());
        if (copied != null) {
            write.getExpectedBuilder()
                    .setMetadata(MetadataEntries.newBuilder().putAllEntries(copied.getUserMetadataMap()));
        }
    }
}
