package dev.driftwood.gateway.s3;

import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.Request;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.gateway.http.Response;
import java.util.Optional;
import java.util.OptionalLong;

/** A version's id is its first number, in decimal. S3 names one that was written without versioning {@code null}, and the store 0. */
final class VersionIds {
    static final String PARAMETER = "versionId";
    static final String HEADER = "x-amz-version-id";
    static final String DELETE_MARKER = "x-amz-delete-marker";

    private static final String NULL = "null";

    private VersionIds() {}

    static OptionalLong in(Request request) throws RequestFailure {
        return parse(request.target().parameter(PARAMETER));
    }

    static OptionalLong parse(Optional<String> id) throws RequestFailure {
        if (id.isEmpty() || id.get().equals(NULL)) {
            return id.isEmpty() ? OptionalLong.empty() : OptionalLong.of(0);
        }
        if (!id.get().matches("[1-9]\\d{0,18}") || Long.parseUnsignedLong(id.get()) < 0) {
            throw ErrorCode.INVALID_ARGUMENT.because("That is not a version id. ListObjectVersions has them.");
        }
        return OptionalLong.of(Long.parseLong(id.get()));
    }

    static String format(long id) {
        return id == 0 ? NULL : Long.toString(id);
    }

    static Response name(Response response, long id) {
        return id == 0 ? response : response.with(HEADER, id);
    }
}
