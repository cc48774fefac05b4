package dev.driftwood.gateway.s3;

import dev.driftwood.base.Deadline;
import dev.driftwood.base.HashAlgorithm;
import dev.driftwood.gateway.auth.BodyDigest;
import dev.driftwood.gateway.auth.Caller;
import dev.driftwood.gateway.http.EntityTags;
import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.Request;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.gateway.http.Response;
import dev.driftwood.gateway.route.Api;
import dev.driftwood.store.object.Bucket;
import dev.driftwood.store.object.Condition;
import dev.driftwood.store.object.Metadata;
import dev.driftwood.store.object.MultipartCompletion;
import dev.driftwood.store.object.MultipartId;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.ObjectVersion;
import dev.driftwood.store.object.PutRequest;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.object.WriteResult;
import java.io.IOException;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Multipart uploads. Completing one is a single write that makes its parts' files the object's, so that appears whole or not
 * at all, and no byte is copied. That write is also what ends the upload, so it cannot end twice.
 */
final class MultipartUploads {
    static final String OBJECT_SIZE = "x-amz-mp-object-size";

    private static final long MIN_PART_BYTES = 5L << 20;

    /** A part as it was named, and its version, beside the text of its elements. */
    private static final int PART_MEMORY_BYTES = 600;

    private static final XmlRequest.Schema COMPLETION = new XmlRequest.Schema(
            "CompleteMultipartUpload",
            Set.of(),
            "Part",
            Stream.concat(
                            Stream.of("PartNumber", "ETag"),
                            BodyDigest.CHECKSUMS.stream().map(BodyDigest::element))
                    .collect(Collectors.toUnmodifiableSet()),
            MultipartStaging.MAX_PARTS);

    private final S3StoreAdapter storage;
    private final MultipartStaging staging;
    private final CopyOperations copies;

    /** By the upload's id, and whether the store failed it. Each has a request under way, which bounds them. */
    private final Map<String, CompletableFuture<Boolean>> completing = new ConcurrentHashMap<>();

    /** A part as the completing request names it. */
    private record NamedPart(int number, String etag, Map<String, String> elements) {}

    MultipartUploads(S3StoreAdapter storage, MultipartStaging staging) {
        this.storage = storage;
        this.staging = staging;
        this.copies = new CopyOperations(storage);
    }

    Response create(ObjectName name, Request request, Caller caller) throws RequestFailure {
        MultipartChecksums.requireSupported(request);
        Metadata metadata = ObjectHeaders.toMetadata(request).with(MultipartChecksums.noteOf(request));
        Deadline deadline = Api.deadline();
        Bucket bucket = storage.requireBucket(name.bucket(), deadline);
        Response created = XmlDocument.about("InitiateMultipartUploadResult", name)
                .add("UploadId", staging.create(bucket, name, metadata, caller, deadline))
                .toResponse();
        return MultipartChecksums.nameWanted(created, metadata);
    }

    Response putPart(ObjectName name, Request request, Caller caller) throws IOException {
        Deadline deadline = Api.deadline();
        var put = new PutRequest(
                partName(name, request, caller), Metadata.NONE, Condition.ALWAYS, () -> ObjectChecksum.noteOf(request));
        WriteResult.Written part = storage.upload(put, request, deadline);
        return ObjectHeaders.confirmChecksums(Response.empty(200).with("ETag", EntityTags.quote(part.etag())), request);
    }

    Response copyPart(ObjectName name, Request request, Caller caller) throws IOException {
        Deadline deadline = Api.deadline();
        ObjectName part = partName(name, request, caller);
        ObjectSlice source = CopySource.open(storage, request, caller, deadline);
        var put = new PutRequest(part, SelfCopyInParts.notesOn(request, source, name), Condition.ALWAYS);
        return CopySource.result("CopyPartResult", copies.copy(request, put, source, deadline));
    }

    Response complete(ObjectName name, Request request, Caller caller) throws IOException {
        Condition condition = Preconditions.forWrite(request, name, caller);
        MultipartChecksums.requireSupported(request);
        List<NamedPart> named = namedParts(request);
        // A client that tires of waiting sends it again. That would only slow the first, whose end it then finds.
        var done = new CompletableFuture<Boolean>();
        CompletableFuture<Boolean> earlier;
        while ((earlier = completing.putIfAbsent(uploadId(request), done)) != null) {
            // Sends that each waited for the store in turn would get their errors ever later.
            if (earlier.join()) {
                throw ErrorCode.SERVICE_UNAVAILABLE.because(
                        "This request did nothing. It waited for another completion of the upload, which the store did not confirm. Send it again.");
            }
        }
        boolean hasStoreFailed = false;
        try {
            return complete(name, request, caller, condition, named);
        } catch (StoreException e) {
            hasStoreFailed = true;
            throw e;
        } finally {
            completing.remove(uploadId(request));
            done.complete(hasStoreFailed);
        }
    }

    private Response complete(
            ObjectName name, Request request, Caller caller, Condition condition, List<NamedPart> named)
            throws IOException {
        String etag = etagOf(named);

        MultipartUpload upload;
        List<ObjectSlice> parts;
        try {
            upload = staging.require(name, uploadId(request), caller, Api.deadline());
            request.hold(ObjectHeaders.heapBytes(upload.metadata()));
            parts = pin(upload, named);
        } catch (RequestFailure missing) {
            // Another send of this completion may have ended the upload, and removed its parts.
            WriteResult end = staging.endSeenBy(caller, name, uploadId(request), Api.deadline())
                    .orElseThrow(() -> missing);
            WriteResult.Written first = S3StoreAdapter.written(name, end);
            // Only the object has the checksum, so that is gone once the object has been replaced.
            Metadata kept = storage.store()
                    .open(name, Api.deadline())
                    .filter(object -> object.version() == first.version())
                    .map(ObjectVersion::metadata)
                    .orElse(Metadata.NONE);
            return completed(request, name, etag, first, kept);
        }
        requireAnnouncedSize(request, parts);
        Condition guarded = SelfCopyInParts.condition(
                upload, parts, condition, () -> storage.store().open(name, Api.deadline()));
        request.hold(DeleteOperations.bytesWhileDeleting(parts.size()));
        Metadata metadata = new MultipartChecksums(
                        parts, (kind, slices) -> storage.digest(kind, slices, Api.deadline()))
                .applyTo(
                        upload.metadata(),
                        request,
                        named.stream().map(NamedPart::elements).toList());
        var put = new PutRequest(name, metadata.with(ObjectParts.attributeOf(parts)), guarded);
        List<ObjectVersion> linked = new ArrayList<>();
        for (ObjectSlice part : parts) {
            linked.add(besideTheTarget(upload, part));
        }
        WriteResult.Written written = storage.complete(
                new MultipartCompletion(put, MultipartId.parse(upload.id()), upload.bucketId(), etag, linked),
                Api.deadline());
        staging.remove(
                upload,
                () -> Stream.concat(linked.stream(), parts.stream().map(ObjectSlice::object))
                        .distinct());
        return completed(request, name, etag, written, metadata);
    }

    Response abort(ObjectName name, Request request, Caller caller) throws RequestFailure {
        try (var _ = storage.acrossShards()
                .admit(UploadListings.PARTS_BYTES + DeleteOperations.bytesWhileDeleting(MultipartStaging.MAX_PARTS))) {
            staging.abort(name, uploadId(request), caller);
        }
        return Response.empty(204);
    }

    private ObjectName partName(ObjectName name, Request request, Caller caller) throws RequestFailure {
        int number = partNumber(request.target().parameter("partNumber").orElseThrow());
        return MultipartStaging.partName(staging.require(name, uploadId(request), caller), number);
    }

    private List<NamedPart> namedParts(Request request) throws IOException {
        try (var _ = XmlRequest.admit(storage.admission(), request, 0)) {
            var parts = new ArrayList<NamedPart>();
            for (Map<String, String> item : XmlRequest.read(request, COMPLETION).items()) {
                int number = partNumber(item.getOrDefault("PartNumber", "").strip());
                String etag = EntityTags.unquote(item.getOrDefault("ETag", ""));
                if (!etag.matches("[0-9a-f]{32}")) {
                    throw invalidPart(number);
                }
                if (!parts.isEmpty() && parts.getLast().number() >= number) {
                    throw ErrorCode.INVALID_PART_ORDER.because("List the parts in ascending order, each once.");
                }
                parts.add(new NamedPart(number, etag, item));
            }
            long characters = parts.stream()
                    .flatMap(part -> part.elements().values().stream())
                    .mapToLong(String::length)
                    .sum();
            request.hold((long) PART_MEMORY_BYTES * parts.size() + Character.BYTES * characters);
            return parts;
        }
    }

    /** Pinned versions cannot change under the completion, whatever the client uploads meanwhile. */
    private List<ObjectSlice> pin(MultipartUpload upload, List<NamedPart> named) throws RequestFailure {
        var slices = new ArrayList<ObjectSlice>();
        for (NamedPart part : named) {
            ObjectVersion stored = staging.openPart(upload, part.number(), Api.deadline())
                    .filter(version -> version.etag().equals(part.etag()))
                    .orElseThrow(() -> invalidPart(part.number()));
            if (stored.size() < MIN_PART_BYTES && !part.equals(named.getLast())) {
                throw ErrorCode.ENTITY_TOO_SMALL.because("Each part but the last needs " + MIN_PART_BYTES + " bytes.");
            }
            slices.add(ObjectSlice.whole(stored));
        }
        return slices;
    }

    /** A part of format V37 may be in any shard, and has to be copied. That must not replace one that is uploaded meanwhile. */
    private ObjectVersion besideTheTarget(MultipartUpload upload, ObjectSlice part) throws IOException {
        ObjectVersion stored = part.object();
        ObjectName name = MultipartStaging.partName(upload, MultipartStaging.partNumber(stored));
        if (name.equals(stored.name())) {
            return stored;
        }
        var _ = storage.copy(new PutRequest(name, stored.metadata(), Condition.ABSENT), part, Api.transferDeadline());
        return storage.store()
                .open(name, Api.deadline())
                .filter(copy -> copy.etag().equals(stored.etag()))
                .orElseThrow(() -> invalidPart(MultipartStaging.partNumber(stored)));
    }

    private static void requireAnnouncedSize(Request request, List<ObjectSlice> parts) throws RequestFailure {
        String size =
                Long.toString(parts.stream().mapToLong(ObjectSlice::length).sum());
        if (!request.header(OBJECT_SIZE).orElse(size).equals(size)) {
            throw ErrorCode.INVALID_REQUEST.because(
                    "The parts have " + size + " bytes, which is not " + OBJECT_SIZE + ".");
        }
    }

    /** S3's rule: the MD5 of the parts' MD5s, and their number. */
    private static String etagOf(List<NamedPart> parts) {
        MessageDigest md5 = HashAlgorithm.MD5.begin();
        parts.forEach(part -> md5.update(HexFormat.of().parseHex(part.etag())));
        return HexFormat.of().formatHex(md5.digest()) + "-" + parts.size();
    }

    /** The upload may have been completed by another request, from other parts. */
    private static Response completed(
            Request request, ObjectName name, String etag, WriteResult.Written written, Metadata metadata)
            throws RequestFailure {
        if (!written.etag().equals(etag)) {
            throw MultipartStaging.noSuchUpload();
        }
        XmlDocument result = XmlDocument.about("CompleteMultipartUploadResult", name)
                .add("Location", request.target().urlOf(name.bucket(), name.key()))
                .add("ETag", EntityTags.quote(written.etag()));
        ObjectChecksum.of(metadata).ifPresent(checksum -> checksum.addTo(result.add("ChecksumType", checksum.type())));
        return ObjectHeaders.describe(result.toResponse(), written);
    }

    private static String uploadId(Request request) {
        return request.target().parameter("uploadId").orElseThrow();
    }

    static int partNumber(String text) throws RequestFailure {
        int number = text.matches("\\d{1,5}") ? Integer.parseInt(text) : 0;
        if (number < 1 || number > MultipartStaging.MAX_PARTS) {
            throw ErrorCode.INVALID_ARGUMENT.because(
                    "Parts are numbered from 1 to " + MultipartStaging.MAX_PARTS + ".");
        }
        return number;
    }

    private static RequestFailure invalidPart(int number) {
        return ErrorCode.INVALID_PART.because("Part " + number + " was not uploaded, or has another ETag.");
    }
}
