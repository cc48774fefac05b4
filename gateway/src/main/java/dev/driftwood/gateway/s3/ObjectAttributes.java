package dev.driftwood.gateway.s3;

import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.HttpDates;
import dev.driftwood.gateway.http.Request;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.gateway.http.Response;
import dev.driftwood.store.object.Listing;
import dev.driftwood.store.object.ObjectVersion;
import java.util.List;
import java.util.Map;

/** Answers GetObjectAttributes. */
final class ObjectAttributes {
    static final String WANTED = "x-amz-object-attributes";
    static final String MAX_PARTS = "x-amz-max-parts";
    static final String MARKER = "x-amz-part-number-marker";

    private static final List<String> NAMES = List.of("ETag", "Checksum", "ObjectParts", "StorageClass", "ObjectSize");

    private ObjectAttributes() {}

    static Response describe(ObjectVersion object, Request request) throws RequestFailure {
        List<String> wanted = List.of(request.header(WANTED).orElse("").split(" ?, ?", -1));
        if (!NAMES.containsAll(wanted)) {
            throw ErrorCode.INVALID_ARGUMENT.because(WANTED + " lists some of " + NAMES + ".");
        }
        int limit =
                ListOperations.count(MAX_PARTS, request.header(MAX_PARTS), Listing.MAX_ENTRIES, Listing.MAX_ENTRIES);
        int marker = ListOperations.count(MARKER, request.header(MARKER), 0, MultipartStaging.MAX_PARTS);
        var document = XmlDocument.of("GetObjectAttributesResponse");
        Map<String, Object> plain =
                Map.of("ETag", object.etag(), "StorageClass", "STANDARD", "ObjectSize", object.size());
        wanted.stream()
                .distinct()
                .filter(plain::containsKey)
                .forEach(name -> document.add(name, plain.getOrDefault(name, "")));
        if (wanted.contains("Checksum")) {
            // Here S3 leaves the number of parts out.
            ObjectChecksum.of(object.metadata())
                    .ifPresent(checksum -> document.begin("Checksum")
                            .add(checksum.kind().element(), checksum.value().split("-", 2)[0])
                            .add("ChecksumType", checksum.type())
                            .end());
        }
        List<Long> sizes = ObjectParts.sizesIn(object);
        if (wanted.contains("ObjectParts") && !sizes.isEmpty()) {
            int last = Math.min(sizes.size(), marker + limit);
            document.begin("ObjectParts")
                    .add("PartsCount", sizes.size())
                    .add("PartNumberMarker", marker)
                    .add("NextPartNumberMarker", last)
                    .add("MaxParts", limit)
                    .add("IsTruncated", last < sizes.size());
            List<ObjectChecksum> checksums = ObjectParts.checksumsIn(object);
            for (int number = marker + 1; number <= last; number++) {
                document.begin("Part").add("PartNumber", number).add("Size", sizes.get(number - 1));
                if (!checksums.isEmpty()) {
                    checksums.get(number - 1).addTo(document);
                }
                document.end();
            }
        }
        return VersionIds.name(document.toResponse(), object.place().id())
                .with("Last-Modified", HttpDates.format(object.modified()));
    }
}
