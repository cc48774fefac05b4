package dev.driftwood.store.object;

import java.util.List;

/**
 * A put that makes an object of an upload's parts, and copies none of their bytes. If the upload has ended already, it changes
 * nothing, and has the result of that end.
 *
 * @param bucketId of the bucket in which the upload was begun
 * @param parts objects that are {@linkplain ObjectName#systemAt kept with} the target. They can be deleted afterwards
 */
public record MultipartCompletion(
        PutRequest put, MultipartId upload, long bucketId, String etag, List<ObjectVersion> parts) {
    public MultipartCompletion {
        if (!parts.stream()
                .allMatch(part -> part.name().hash().equals(put.name().hash()))) {
            throw new IllegalArgumentException("a split could separate " + put.name() + " from its parts");
        }
    }
}
