package dev.driftwood.gateway.s3;

import dev.driftwood.base.Deadline;
import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.gateway.http.RequestTarget;
import dev.driftwood.gateway.http.Response;
import dev.driftwood.store.BucketVersioning;
import dev.driftwood.store.object.Listing;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.ObjectVersion;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.UnaryOperator;

/** Answers ListObjectVersions. */
record VersionListing(BucketVersioning versioning, Listing.Request keys, RequestTarget query) {
    Response page(Deadline deadline) throws RequestFailure {
        Optional<String> marker = query.parameter("version-id-marker").filter(id -> !id.isEmpty());
        UnaryOperator<String> encoding = ListOperations.encodingOfKeys(query);
        List<BucketVersioning.Entry> found = keys.limit() == 0
                ? List.of()
                : versioning.list(keys, placeOf(VersionIds.parse(marker), deadline), deadline);
        List<BucketVersioning.Entry> page = found.subList(0, Math.min(found.size(), keys.limit()));
        XmlDocument document = ListOperations.begin("ListVersionsResult", keys, query, found.size() > page.size())
                .repeat("KeyMarker", encoding.apply(keys.after()))
                .add("VersionIdMarker", marker.orElse(""));
        if (found.size() > page.size()) {
            document.add("NextKeyMarker", encoding.apply(page.getLast().key()));
            // Only a number still tells where to go on if the client has deleted that version.
            boolean isWithinKey = page.getLast().key().equals(found.getLast().key());
            page.getLast()
                    .version()
                    .map(ObjectVersion::place)
                    .ifPresent(last -> document.add(
                            "NextVersionIdMarker", VersionIds.format(isWithinKey ? last.firstNumber() : last.id())));
        }
        page.forEach(entry ->
                entry.version().ifPresent(version -> add(document, encoding.apply(entry.key()), version)));
        page.stream()
                .filter(entry -> entry.version().isEmpty())
                .forEach(entry -> document.begin("CommonPrefixes")
                        .add("Prefix", encoding.apply(entry.key()))
                        .end());
        return document.toResponse();
    }

    private OptionalLong placeOf(OptionalLong id, Deadline deadline) throws RequestFailure {
        if (id.isPresent() && keys.after().isEmpty()) {
            throw ErrorCode.INVALID_ARGUMENT.because("A version-id-marker needs a key-marker.");
        }
        if (id.isEmpty() || !keys.withHistory()) {
            return OptionalLong.empty();
        }
        return id.getAsLong() != 0
                ? id
                : versioning.open(ObjectName.of(keys.bucket(), keys.after()), 0, deadline).stream()
                        .mapToLong(version -> version.place().firstNumber())
                        .findAny();
    }

    private static void add(XmlDocument document, String key, ObjectVersion version) {
        ObjectVersion.Place place = version.place();
        document.begin(place.isDeleteMarker() ? "DeleteMarker" : "Version")
                .add("Key", key)
                .add("VersionId", VersionIds.format(place.id()))
                .add("IsLatest", place.isLatest());
        if (place.isDeleteMarker()) {
            document.add("LastModified", version.modified());
        } else {
            document.describe(version).add("StorageClass", "STANDARD");
        }
        document.addOwner().end();
    }
}
