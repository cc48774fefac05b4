package dev.driftwood.store.shard;

import dev.driftwood.store.object.Absence;
import dev.driftwood.store.object.CopyMark;
import dev.driftwood.store.object.Metadata;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.ObjectVersion;
import dev.driftwood.store.wire.Version;
import java.time.Instant;
import java.util.Optional;

/** A version as callers see it. */
public final class VersionCodec {
    private VersionCodec() {}

    public static ObjectVersion decode(ObjectName name, Version version) {
        return new ObjectVersion(
                name,
                version.getNumber(),
                version.getSize(),
                version.getEtag(),
                Instant.ofEpochMilli(version.getModifiedMillis()),
                Instant.ofEpochMilli(version.getEarlierModifiedMillis()),
                new Metadata(version.getContentType(), version.getUserMetadataMap()),
                new ObjectVersion.Place(
                        KeyHistory.idOf(version),
                        KeyHistory.firstNumberOf(version),
                        version.getNoncurrentMillis(),
                        version.getIsDeleteMarker(),
                        version.getHasHistory(),
                        version.getHadPredecessor(),
                        new Absence(
                                version.getAbsence().getFromMillis(),
                                version.getAbsence().getUntilMillis()),
                        version.getIsCopy()
                                ? Optional.of(new CopyMark(
                                        version.getCopyNote().getMark(),
                                        version.getCopyNote().getOwnAttributesList()))
                                : Optional.empty()));
    }
}
