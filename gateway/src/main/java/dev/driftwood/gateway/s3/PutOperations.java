package dev.driftwood.gateway.s3;

import dev.driftwood.base.Deadline;
import dev.driftwood.gateway.auth.Caller;
import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.Request;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.gateway.http.Response;
import dev.driftwood.gateway.route.Api;
import dev.driftwood.store.object.Condition;
import dev.driftwood.store.object.Metadata;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.PutRequest;
import dev.driftwood.store.object.WriteResult;
import java.io.IOException;
import java.util.Map;

/** Makes a new version of an object, from a request's body or from another object. */
final class PutOperations {
    static final String DIRECTIVE = "x-amz-metadata-directive";

    private static final int MAX_SELF_COPIES = 5;

    private final S3StoreAdapter storage;
    private final CopyOperations copies;

    PutOperations(S3StoreAdapter storage) {
        this.storage = storage;
        this.copies = new CopyOperations(storage);
    }

    Response put(ObjectName name, Request request, Caller caller) throws IOException {
        // s3fs sends that with a file whose times or mode it has changed.
        if (!request.header(DIRECTIVE).orElse("REPLACE").equals("REPLACE")) {
            throw ErrorCode.NOT_IMPLEMENTED.because(
                    "A put always replaces metadata, so " + DIRECTIVE + " can only be REPLACE.");
        }
        WriteResult.Written written = storage.upload(
                name,
                request,
                ObjectHeaders.toMetadata(request),
                Preconditions.forWrite(request, name, caller),
                Api.deadline());
        return ObjectHeaders.confirmChecksums(ObjectHeaders.describe(Response.empty(200), written), request);
    }

    Response copy(ObjectName name, Request request, Caller caller) throws IOException {
        Condition condition = Preconditions.forWrite(request, name, caller, storage.store());
        // HTTP libraries add a content type unasked, so that alone is no sign that new metadata was meant.
        if (!request.headers().contains(DIRECTIVE)
                && !ObjectHeaders.withoutNotes(ObjectHeaders.toMetadata(request))
                        .isEmpty()) {
            throw ErrorCode.INVALID_REQUEST.because("A copy takes new metadata only with " + DIRECTIVE + ": REPLACE.");
        }
        Deadline deadline = Api.deadline();
        ObjectSlice named = CopySource.open(storage, request, caller, deadline);
        boolean replacesMetadata = request.header(DIRECTIVE).orElse("").equals("REPLACE");
        // A version with an id stays, so copying it restores it, even if it is the current one.
        boolean restores = !named.object().place().isLatest()
                || (CopySource.versionIn(request).orElse(0) != 0 && !replacesMetadata);
        if (restores || !named.object().name().equals(name)) {
            return copy(request, putFor(name, request, condition, named), named, deadline);
        }
        // Tools move by a copy and a delete. As in S3, only this keeps an object that is moved to where it is.
        if (!replacesMetadata) {
            throw ErrorCode.INVALID_REQUEST.because(
                    "A copy onto itself needs " + DIRECTIVE + ": REPLACE, or it would change nothing.");
        }
        // That is how tools change metadata. It may replace only the version that it copies, or it would undo a write.
        for (int tries = 0; tries < MAX_SELF_COPIES && (tries == 0 || !deadline.hasPassed()); tries++) {
            ObjectSlice source = tries == 0 ? named : CopySource.open(storage, request, caller, deadline);
            Preconditions.require(condition, source.object());
            PutRequest put = putFor(
                    name, request, new Condition.VersionIs(source.object().version()), source);
            try {
                return copy(request, replacesTags(request) ? put : put.keeping(Tags.ATTRIBUTE), source, deadline);
            } catch (RequestFailure failure) {
                if (failure.code() != ErrorCode.PRECONDITION_FAILED) {
                    throw failure;
                }
            }
        }
        throw ErrorCode.SERVICE_UNAVAILABLE.because(
                "The object changed while it was copied onto itself. The copy was not applied: send it again.");
    }

    private static PutRequest putFor(ObjectName name, Request request, Condition condition, ObjectSlice source)
            throws RequestFailure {
        Metadata metadata = switch (request.header(DIRECTIVE).orElse("COPY")) {
            case "COPY" -> source.object().metadata();
            case "REPLACE" -> ObjectHeaders.toMetadata(request);
            default -> throw ErrorCode.INVALID_ARGUMENT.because("The metadata directive is COPY or REPLACE.");
        };
        return new PutRequest(
                name, metadata.with(attributesOfCopy(request, source.object().metadata())), condition);
    }

    private static boolean replacesTags(Request request) {
        return request.headers().contains("x-amz-tagging-directive", "REPLACE", false);
    }

    private Response copy(Request request, PutRequest put, ObjectSlice source, Deadline deadline) throws IOException {
        CopyOperations.Copied copied = copies.copy(request, put, source, deadline);
        Response response = ObjectHeaders.describe(CopySource.result("CopyObjectResult", copied), copied.written());
        long sourceId = source.object().place().id();
        return sourceId == 0 ? response : response.with(CopySource.HEADER + "-version-id", sourceId);
    }

    /** A copy is one part with the same bytes, and its tags have a directive of their own. */
    private static Map<String, String> attributesOfCopy(Request request, Metadata source) throws RequestFailure {
        boolean replacesTags = replacesTags(request);
        Tags sent = Tags.inHeaderOf(request);
        if (!replacesTags && !sent.pairs().isEmpty()) {
            throw ErrorCode.INVALID_REQUEST.because(
                    "A copy takes new tags only with x-amz-tagging-directive: REPLACE.");
        }
        boolean isOfParts =
                ObjectChecksum.of(source).filter(ObjectChecksum::isComposite).isPresent();
        return Map.of(
                Tags.ATTRIBUTE,
                (replacesTags ? sent : Tags.of(source)).encode(),
                ObjectParts.ATTRIBUTE,
                "",
                ObjectParts.CHECKSUMS,
                "",
                ObjectChecksum.ATTRIBUTE,
                isOfParts ? "" : source.user().getOrDefault(ObjectChecksum.ATTRIBUTE, ""));
    }
}
