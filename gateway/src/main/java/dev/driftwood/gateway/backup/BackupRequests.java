package dev.driftwood.gateway.backup;

import dev.driftwood.base.Deadline;
import dev.driftwood.base.load.AdmissionFlow;
import dev.driftwood.gateway.api.Endpoint;
import dev.driftwood.gateway.api.Json;
import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.Request;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.store.ObjectStore;
import dev.driftwood.store.object.Bucket;
import java.io.ByteArrayOutputStream;
import java.io.IOException;

/** What the requests of a backup and of a restore have in common. */
final class BackupRequests {
    private static final int MAX_LINE_BYTES = 2 << 20;

    private BackupRequests() {}

    /** Live calls go first. */
    static Endpoint.Action inBackground(Endpoint.Action action) {
        return Endpoint.admitted(AdmissionFlow.BACKGROUND, action);
    }

    static Bucket requireBucket(ObjectStore store, String bucket, Deadline deadline) throws RequestFailure {
        return store.bucket(bucket, deadline)
                .orElseThrow(() -> ErrorCode.NO_SUCH_BUCKET.because("The bucket " + bucket + " does not exist."));
    }

    /** Such a body is one line of JSON, and then the bytes that it describes. */
    static <T> T readFirstLine(Request request, Class<T> type) throws IOException {
        var line = new ByteArrayOutputStream();
        for (int next = request.body().read();
                next >= 0 && next != '\n';
                next = request.body().read()) {
            if (line.size() == MAX_LINE_BYTES) {
                throw Request.tooLarge(MAX_LINE_BYTES);
            }
            line.write(next);
        }
        return Json.parseComplete(line.toByteArray(), type, VersionDescription::addDefaults);
    }
}
