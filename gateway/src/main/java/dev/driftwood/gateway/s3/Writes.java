package dev.driftwood.gateway.s3;

import dev.driftwood.gateway.auth.Caller;
import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.Request;
import dev.driftwood.gateway.http.Response;
import dev.driftwood.store.object.Condition;
import dev.driftwood.store.object.Metadata;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.PutRequest;
import dev.driftwood.store.object.WriteResult;
import java.io.IOException;

/** Makes a new version of an object, from a request's body or from another object. */
final class Writes {
    static final String DIRECTIVE = "x-amz-metadata-directive";

    private final Storage storage;
    private final Copies copies;

    Writes(Storage storage) {
        this.storage = storage;
        this.copies = new Copies(storage);
    }

    Response put(ObjectName name, Request request, Caller caller) throws IOException {
        WriteResult.Written written = storage.upload(
                name, request, ObjectHeaders.toMetadata(request), Preconditions.forWrite(request, name, caller));
        return ObjectHeaders.confirmChecksums(ObjectHeaders.describe(Response.empty(200), written), request);
    }

    Response copy(ObjectName name, Request request, Caller caller) throws IOException {
        Condition condition = Preconditions.forWrite(request, name, caller);
        // HTTP libraries add a content type unasked, so that alone is no sign that new metadata was meant.
        if (!request.headers().contains(DIRECTIVE)
                && !ObjectHeaders.toMetadata(request).user().isEmpty()) {
            throw ErrorCode.INVALID_REQUEST.because("A copy takes new metadata only with " + DIRECTIVE + ": REPLACE.");
        }
        Slice source = CopySource.open(storage, request);
        Metadata metadata = switch (request.header(DIRECTIVE).orElse("COPY")) {
            case "COPY" -> source.object().metadata();
            case "REPLACE" -> ObjectHeaders.toMetadata(request);
            default -> throw ErrorCode.INVALID_ARGUMENT.because("The metadata directive is COPY or REPLACE.");
        };
        Copies.Copied copied = copies.copy(request, new PutRequest(name, metadata, condition), source);
        return ObjectHeaders.describe(CopySource.result("CopyObjectResult", copied), copied.written());
    }
}
