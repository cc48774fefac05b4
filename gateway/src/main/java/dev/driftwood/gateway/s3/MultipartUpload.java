package dev.driftwood.gateway.s3;

import dev.driftwood.gateway.auth.Caller;
import dev.driftwood.store.object.Metadata;
import dev.driftwood.store.object.ObjectName;
import java.time.Instant;

/**
 * A multipart upload that has been created: the object that it will write, and with what metadata.
 *
 * @param bucketId of the bucket in which it was begun. A later one of that name knows nothing of it
 * @param creator an access key
 */
record MultipartUpload(
        String id, ObjectName target, long bucketId, Metadata metadata, String creator, Instant created) {
    /** The ETags of its parts are hashes of their content, which a key that may only write must not learn of others. */
    boolean isVisibleTo(Caller caller) {
        return creator.equals(caller.accessKey()) || caller.grants().mayRead(target.toString());
    }
}
