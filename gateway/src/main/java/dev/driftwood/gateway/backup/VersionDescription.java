package dev.driftwood.gateway.backup;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.driftwood.store.object.Absence;
import dev.driftwood.store.object.Condition;
import dev.driftwood.store.object.CopyMark;
import dev.driftwood.store.object.Metadata;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.ObjectVersion;
import dev.driftwood.store.object.Original;
import dev.driftwood.store.object.PutRequest;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * All of a version but its bytes.
 *
 * @param versionId 0 if it was written without versioning
 * @param number by which its bytes can be read
 * @param noncurrentMillis when another version took its place, or 0
 * @param copyOf has one entry if it is a copy from an origin
 */
record VersionDescription(
        String key,
        long versionId,
        long number,
        boolean isDeleteMarker,
        long size,
        String etag,
        long modifiedMillis,
        long noncurrentMillis,
        boolean hadPredecessor,
        long absentFromMillis,
        long absentUntilMillis,
        String contentType,
        Map<String, String> metadata,
        List<CopyMark> copyOf) {

    /** For a body that is a description or has one as its {@code version}. The tools of 0.3.0 send no {@code copy_of}. */
    static void addDefaults(JsonNode body) {
        if ((body.has("version") ? body.get("version") : body) instanceof ObjectNode version && version.has("etag")) {
            version.putIfAbsent("copy_of", version.arrayNode());
        }
    }

    static VersionDescription of(ObjectVersion version) {
        return new VersionDescription(
                version.name().key(),
                version.place().id(),
                version.version(),
                version.place().isDeleteMarker(),
                version.size(),
                version.etag(),
                version.modified().toEpochMilli(),
                version.place().noncurrentMillis(),
                version.place().hadPredecessor(),
                version.place().absence().fromMillis(),
                version.place().absence().untilMillis(),
                version.metadata().contentType(),
                version.metadata().user(),
                version.place().copy().stream().toList());
    }

    /**
     * It takes the key's next number, and has an id if the bucket's versioning gives one. It has an old date, so it says that it was not
     * there all along.
     *
     * @param earliestMillis the date of the delete marker that it follows, or 0
     */
    PutRequest toPutInUse(ObjectName name, Condition condition, long earliestMillis) {
        Instant modified = Instant.ofEpochMilli(Math.max(modifiedMillis, earliestMillis));
        return new PutRequest(
                name,
                new Metadata(contentType, metadata),
                condition,
                Map::of,
                Optional.of(new Original(
                        etag,
                        modified,
                        true,
                        false,
                        0,
                        earliestMillis == 0 ? 0 : Absence.UNTIL_ITS_PUT,
                        new Absence(modified.toEpochMilli(), Absence.UNTIL_ITS_PUT),
                        Optional.empty())));
    }

    PutRequest toPut(String bucket, Condition condition, long newNumber, long replacedMillis) {
        return new PutRequest(
                ObjectName.of(bucket, key),
                new Metadata(contentType, metadata),
                condition,
                Map::of,
                Optional.of(new Original(
                        etag,
                        Instant.ofEpochMilli(modifiedMillis),
                        versionId != 0,
                        isDeleteMarker,
                        newNumber,
                        replacedMillis,
                        new Absence(absentFromMillis, absentUntilMillis),
                        copyOf.stream().findFirst())));
    }
}
