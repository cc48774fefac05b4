package dev.driftwood.gateway.s3;

import dev.driftwood.store.object.ObjectName;

/**
 * What a path names: the service, a bucket or an object. Parts that it does not name are empty. A bucket that no client
 * may use, such as the system's own, never gets this far.
 */
record S3Resource(String bucket, String key) {
    static S3Resource of(String path) {
        if (path.equals("/")) {
            return new S3Resource("", "");
        }
        String[] parts = path.substring(1).split("/", 2);
        return new S3Resource(ObjectName.checkBucket(parts[0]), parts.length == 2 ? parts[1] : "");
    }

    ObjectName object() {
        return ObjectName.of(bucket, key);
    }
}
