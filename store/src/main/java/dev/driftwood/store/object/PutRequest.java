package dev.driftwood.store.object;

import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Everything about a streamed put but its body.
 *
 * @param completion present if the body is joined from the parts of a multipart upload
 * @param trailer further entries of the metadata, which are asked for once the body has ended
 */
public record PutRequest(
        ObjectName name,
        Metadata metadata,
        Condition condition,
        Optional<Completion> completion,
        Supplier<Map<String, String>> trailer) {
    private static final Supplier<Map<String, String>> NO_TRAILER = Map::of;

    /**
     * If the upload has ended already, the put changes nothing, and has the result of that end.
     *
     * @param bucketId of the bucket in which the upload was begun
     * @param etag to use in place of the body's MD5
     */
    public record Completion(MultipartId upload, long bucketId, String etag) {}

    public Optional<String> etag() {
        return completion.map(Completion::etag);
    }

    public PutRequest(ObjectName name, Metadata metadata, Condition condition, Optional<Completion> completion) {
        this(name, metadata, condition, completion, NO_TRAILER);
    }

    public PutRequest(ObjectName name, Metadata metadata, Condition condition) {
        this(name, metadata, condition, Optional.empty());
    }
}
