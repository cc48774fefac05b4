package dev.driftwood.store.object;

/** How a write ended, for good. Only {@link Written} changed anything. */
public sealed interface WriteResult {
    /**
     * Saved on a majority. A delete takes a version too, with size 0 and an empty ETag, even if the key was absent. Only while
     * its shard has no room does a delete of an absent key write nothing, and give version 0.
     *
     * @param versionId of the version or delete marker that was made, or deleted for good
     */
    record Written(long version, long size, String etag, long versionId, boolean isDeleteMarker)
            implements WriteResult {
        /** In a bucket without versioning. */
        public Written(long version, long size, String etag) {
            this(version, size, etag, 0, false);
        }
    }

    /** @param keyExists whether the key had an object when the condition was checked */
    record ConditionFailed(boolean keyExists) implements WriteResult {}

    record Rejected(Reason reason) implements WriteResult {}

    /** Its {@link WriteId} was settled, or its multipart upload was aborted, before it applied. It never will apply. */
    record Barred() implements WriteResult {}

    /**
     * Only for a write with a {@link WriteId}: it is below its writer's mark. This send did nothing, and what earlier
     * sends did is no longer remembered.
     */
    record Forgotten() implements WriteResult {}

    enum Reason {
        NO_SUCH_BUCKET("the bucket does not exist"),
        TOO_LARGE("the object would be larger than 5 GiB"),
        OBJECT_DELETED("the object has been deleted"),
        /** A commit finds this, and no shard does. */
        OVERTAKEN(
                "another may have made it from a later state of what this workflow read or listed before a checkpoint");

        private final String message;

        Reason(String message) {
            this.message = message;
        }

        public String message() {
            return message;
        }
    }
}
