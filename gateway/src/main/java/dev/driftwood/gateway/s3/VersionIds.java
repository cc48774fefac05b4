package dev.driftwood.gateway.s3;

import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.RequestFailure;
import java.util.Optional;

/** A bucket without versioning has one version of each object, which S3 names {@code null}. */
final class VersionIds {
    static final String PARAMETER = "versionId";
    static final String CURRENT = "null";

    private VersionIds() {}

    static void requireCurrent(Optional<String> id) throws RequestFailure {
        if (!id.orElse(CURRENT).equals(CURRENT)) {
            throw ErrorCode.INVALID_ARGUMENT.because("This bucket has no versioning, so the only version id is null.");
        }
    }
}
