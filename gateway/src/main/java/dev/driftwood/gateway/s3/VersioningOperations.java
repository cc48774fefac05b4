package dev.driftwood.gateway.s3;

import dev.driftwood.base.Deadline;
import dev.driftwood.gateway.auth.Caller;
import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.HttpDates;
import dev.driftwood.gateway.http.Request;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.gateway.http.Response;
import dev.driftwood.gateway.route.Api;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.ObjectVersion;
import dev.driftwood.store.wire.Versioning;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;

/** Sets a bucket's versioning, and finds the version that a request names if its sender may have it. */
record VersioningOperations(S3StoreAdapter storage) {
    private static final String ROOT = "VersioningConfiguration";

    Response get(String bucket) throws RequestFailure {
        Deadline deadline = Api.deadline();
        storage.requireBucket(bucket, deadline);
        Versioning state = storage.store().versioning().get(bucket, deadline);
        var document = XmlDocument.of(ROOT);
        return (state == Versioning.UNVERSIONED
                        ? document
                        : document.add("Status", state == Versioning.ENABLED ? "Enabled" : "Suspended"))
                .toResponse();
    }

    boolean isEnabledIn(String bucket) {
        return storage.store().versioning().get(bucket, Api.deadline()) == Versioning.ENABLED;
    }

    Response put(String bucket, Request request) throws IOException {
        XmlElement document = XmlElement.parse(
                request.readBody(BucketSetting.MAX_DOCUMENT_BYTES), ROOT, Map.of(ROOT, Set.of("Status", "MfaDelete")));
        if (document.find("MfaDelete")
                .filter(mfa -> !mfa.text().strip().equals("Disabled"))
                .isPresent()) {
            throw ErrorCode.NOT_IMPLEMENTED.because(
                    "Driftwood does not support MfaDelete. Deleting a version is a right of a key.");
        }
        String status = document.require("Status").text().strip();
        if (!Set.of("Enabled", "Suspended").contains(status)) {
            throw XmlRequest.malformed("Status is Enabled or Suspended");
        }
        if (!storage.store().versioning().set(bucket, status.equals("Enabled"), Api.deadline())) {
            throw S3StoreAdapter.noSuchBucket(bucket);
        }
        return Response.empty(200);
    }

    /** Whoever may read the object may name its current version. Without the right, nothing is told of any other. */
    ObjectVersion open(ObjectName name, OptionalLong asked, Caller caller, Deadline deadline) throws RequestFailure {
        if (inBucket(name, asked, deadline).isEmpty()) {
            return storage.open(name, deadline);
        }
        Optional<ObjectVersion> found = storage.store().versioning().open(name, asked.getAsLong(), deadline);
        if (found.filter(version -> version.place().isLatest()).isEmpty()) {
            caller.requireReadVersions(name.toString());
        }
        ObjectVersion version = found.orElseThrow(
                () -> ErrorCode.NO_SUCH_VERSION.because("The object " + name + " has no such version."));
        if (version.place().isDeleteMarker()) {
            throw describeMarker(ErrorCode.METHOD_NOT_ALLOWED.because("That version is a delete marker."), version)
                    .with("Allow", "DELETE")
                    .with("Last-Modified", HttpDates.format(version.modified()));
        }
        return version;
    }

    /** In a bucket that never had versioning, the id {@code null} means the same as none, and needs no further right. */
    OptionalLong inBucket(ObjectName name, OptionalLong asked, Deadline deadline) throws RequestFailure {
        if (asked.isEmpty() || storage.store().versioning().get(name.bucket(), deadline) != Versioning.UNVERSIONED) {
            return asked;
        }
        if (asked.getAsLong() != 0) {
            storage.requireBucket(name.bucket(), deadline);
            throw ErrorCode.INVALID_ARGUMENT.because("This bucket has no versioning, so the only version id is null.");
        }
        return OptionalLong.empty();
    }

    static RequestFailure describeMarker(RequestFailure failure, ObjectVersion marker) {
        return failure.with(VersionIds.DELETE_MARKER, "true")
                .with(VersionIds.HEADER, VersionIds.format(marker.place().id()));
    }
}
