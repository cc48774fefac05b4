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

/** The metadata that a commit's puts take from other versions. The commit expects it unchanged, so it undoes no change of a tag. */
final class InheritedMetadata {
    private final Map<ObjectName, Version> sources = new HashMap<>();

    InheritedMetadata(ChangeSet set, StagedRowResolver rows, ShardPort shards, Deadline deadline) {
        List<ObjectName> names = set.changes().stream()
                .flatMap(change -> change.metadataFrom().stream())
                .map(Change.MetadataSource::name)
                .distinct()
                .toList();
        shards.inParallel(
                        names, name -> Map.entry(name, rows.look(name, deadline).getVersion()))
                .forEach(found -> sources.put(found.getKey(), found.getValue()));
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
