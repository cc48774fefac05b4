package dev.driftwood.gateway.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.driftwood.gateway.auth.Caller;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.gateway.http.RequestTarget;
import dev.driftwood.gateway.http.Response;
import dev.driftwood.gateway.route.Api;
import dev.driftwood.store.object.Listing;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.ObjectVersion;
import java.time.Instant;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.UnaryOperator;

/** Lists unfinished multipart uploads and their parts, for clients that resume or clean up. */
final class UploadListings {
    /** The page that is being gathered, and the page of the store's listing that it comes from. */
    static final int PARTS_BYTES = 1 << 20;

    private static final int UPLOADS_BYTES = 4 << 20;

    private static final String AFTER_EVERY_ID = "g";
    private static final Comparator<Listed> ORDER = Comparator.comparing(
                    (Listed entry) -> entry.key().getBytes(UTF_8), Arrays::compareUnsigned)
            .thenComparing(Listed::id);

    /** An upload, or a common prefix, which has no id. */
    private record Listed(String key, String id, Instant created) {
        static Listed of(MultipartUpload upload, String prefix, String delimiter) {
            String key = upload.target().key();
            int at = delimiter.isEmpty() ? -1 : key.indexOf(delimiter, prefix.length());
            return at < 0
                    ? new Listed(key, upload.id(), upload.created())
                    : new Listed(key.substring(0, at + delimiter.length()), "", Instant.EPOCH);
        }
    }

    private final S3StoreAdapter storage;
    private final MultipartStaging staging;

    UploadListings(S3StoreAdapter storage, MultipartStaging staging) {
        this.storage = storage;
        this.staging = staging;
    }

    Response parts(ObjectName name, RequestTarget query, Caller caller) throws RequestFailure {
        int limit = ListOperations.count(query, "max-parts", Listing.MAX_ENTRIES, Listing.MAX_ENTRIES);
        int marker = ListOperations.count(query, "part-number-marker", 0, MultipartStaging.MAX_PARTS);
        MultipartUpload upload;
        List<ObjectVersion> found;
        try (var _ = storage.acrossShards().admit(PARTS_BYTES)) {
            upload = staging.require(name, query.parameter("uploadId").orElseThrow(), caller);
            var byNumber = new TreeMap<Integer, ObjectVersion>();
            staging.parts(upload, marker)
                    .takeWhile(_ -> byNumber.size() <= limit)
                    .forEachOrdered(part -> byNumber.put(MultipartStaging.partNumber(part), part));
            found = List.copyOf(byNumber.values());
        }
        List<ObjectVersion> page = found.stream().limit(limit).toList();

        var document = XmlDocument.about("ListPartsResult", name)
                .add("UploadId", upload.id())
                .add("PartNumberMarker", marker)
                .add("NextPartNumberMarker", page.isEmpty() ? marker : MultipartStaging.partNumber(page.getLast()))
                .add("MaxParts", limit)
                .add("IsTruncated", found.size() > limit);
        for (ObjectVersion part : page) {
            document.begin("Part")
                    .add("PartNumber", MultipartStaging.partNumber(part))
                    .describe(part);
            ObjectChecksum.ofPart(part).ifPresent(checksum -> checksum.addTo(document));
            document.end();
        }
        return document.toResponse();
    }

    /** By key, and the uploads of one key by age. */
    Response uploads(String bucket, RequestTarget query, Caller caller) throws RequestFailure {
        int limit = ListOperations.count(query, "max-uploads", Listing.MAX_ENTRIES, Listing.MAX_ENTRIES);
        UnaryOperator<String> encoding = ListOperations.encodingOfKeys(query);
        SortedSet<Listed> found = firstEntries(bucket, query, caller, limit + 1);
        List<Listed> page = found.stream().limit(limit).toList();
        var document = XmlDocument.of("ListMultipartUploadsResult")
                .add("Bucket", bucket)
                .repeat("Prefix", encoding.apply(query.parameter("prefix").orElse("")))
                .add("MaxUploads", limit)
                .add("IsTruncated", found.size() > limit);
        query.parameter("delimiter").ifPresent(delimiter -> document.repeat("Delimiter", encoding.apply(delimiter)));
        query.parameter("encoding-type").ifPresent(type -> document.add("EncodingType", type));
        if (!page.isEmpty()) {
            document.add("NextKeyMarker", encoding.apply(page.getLast().key()));
            document.add("NextUploadIdMarker", page.getLast().id());
        }
        page.stream()
                .filter(entry -> !entry.id().isEmpty())
                .forEach(upload -> document.begin("Upload")
                        .add("Key", encoding.apply(upload.key()))
                        .add("UploadId", upload.id())
                        .addOwner()
                        .addOwnerAs("Initiator")
                        .add("StorageClass", "STANDARD")
                        .add("Initiated", upload.created())
                        .end());
        page.stream()
                .filter(entry -> entry.id().isEmpty())
                .forEach(common -> document.begin("CommonPrefixes")
                        .add("Prefix", encoding.apply(common.key()))
                        .end());
        return document.toResponse();
    }

    /** Uploads are stored by age, so all are looked at, and only the first by key are kept. */
    private SortedSet<Listed> firstEntries(String bucket, RequestTarget query, Caller caller, int count)
            throws RequestFailure {
        String prefix = query.parameter("prefix").orElse("");
        String delimiter = query.parameter("delimiter").orElse("");
        String afterId =
                query.parameter("upload-id-marker").filter(id -> !id.isEmpty()).orElse(AFTER_EVERY_ID);
        var after = new Listed(query.parameter("key-marker").orElse(""), afterId, Instant.EPOCH);
        long bucketId = storage.requireBucket(bucket, Api.deadline()).id();
        var first = new TreeSet<>(ORDER);
        try (var _ = storage.acrossShards().admit(UPLOADS_BYTES)) {
            staging.uploads()
                    .filter(upload -> upload.target().bucket().equals(bucket) && upload.bucketId() == bucketId)
                    .filter(upload -> upload.target().key().startsWith(prefix) && upload.isVisibleTo(caller))
                    .forEach(upload -> {
                        Listed entry = Listed.of(upload, prefix, delimiter);
                        boolean fits = first.size() < count || ORDER.compare(entry, first.last()) < 0;
                        if (fits
                                && ORDER.compare(entry, after) > 0
                                && !first.contains(entry)
                                && !staging.hasEnded(upload.id())) {
                            first.add(entry);
                            if (first.size() > count) {
                                first.removeLast();
                            }
                        }
                    });
        }
        return first;
    }
}
