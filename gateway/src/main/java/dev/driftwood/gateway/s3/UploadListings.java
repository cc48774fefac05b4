package dev.driftwood.gateway.s3;

import dev.driftwood.gateway.auth.Caller;
import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.gateway.http.RequestTarget;
import dev.driftwood.gateway.http.Response;
import dev.driftwood.gateway.route.Api;
import dev.driftwood.store.object.Listing;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.ObjectVersion;
import java.util.List;
import java.util.function.UnaryOperator;

/** Lists unfinished multipart uploads and their parts, for clients that resume or clean up. */
final class UploadListings {
    /** The page that is being gathered, and the page of the store's listing that it comes from. */
    static final int PARTS_BYTES = 1 << 20;

    private static final int UPLOADS_BYTES = 4 << 20;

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
            found = staging.parts(upload, marker).limit(limit + 1L).toList();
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
                    .describe(part)
                    .end();
        }
        return document.toResponse();
    }

    /** Oldest first, where S3 sorts by key. So the upload's id alone marks where a page ends. */
    Response uploads(String bucket, RequestTarget query, Caller caller) throws RequestFailure {
        int limit = ListOperations.count(query, "max-uploads", Listing.MAX_ENTRIES, Listing.MAX_ENTRIES);
        String prefix = query.parameter("prefix").orElse("");
        UnaryOperator<String> encoding = ListOperations.encodingOfKeys(query);
        String afterId = query.parameter("upload-id-marker").orElse("");
        if (afterId.isEmpty() && !query.parameter("key-marker").orElse("").isEmpty()) {
            throw ErrorCode.NOT_IMPLEMENTED.because("Uploads are listed by age, so key-marker needs upload-id-marker.");
        }
        long bucketId = storage.requireBucket(bucket, Api.deadline()).id();
        List<MultipartUpload> found;
        try (var _ = storage.acrossShards().admit(UPLOADS_BYTES)) {
            found = staging.uploads(afterId)
                    .filter(upload -> upload.target().bucket().equals(bucket) && upload.bucketId() == bucketId)
                    .filter(upload -> upload.target().key().startsWith(prefix) && upload.isVisibleTo(caller))
                    .filter(upload -> !staging.hasEnded(upload.id()))
                    .limit(limit + 1L)
                    .toList();
        }
        List<MultipartUpload> page = found.stream().limit(limit).toList();

        var document = XmlDocument.of("ListMultipartUploadsResult")
                .add("Bucket", bucket)
                .repeat("Prefix", encoding.apply(prefix))
                .add("MaxUploads", limit)
                .add("IsTruncated", found.size() > limit);
        query.parameter("encoding-type").ifPresent(type -> document.add("EncodingType", type));
        if (!page.isEmpty()) {
            document.add("NextKeyMarker", encoding.apply(page.getLast().target().key()));
            document.add("NextUploadIdMarker", page.getLast().id());
        }
        for (MultipartUpload upload : page) {
            document.begin("Upload")
                    .add("Key", encoding.apply(upload.target().key()))
                    .add("UploadId", upload.id());
            document.add("Initiated", upload.created()).end();
        }
        return document.toResponse();
    }
}
