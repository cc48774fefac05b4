package dev.driftwood.store.shard;

import static java.util.stream.Collectors.joining;

import dev.driftwood.store.object.Metadata;
import dev.driftwood.store.wire.Version;
import java.util.stream.Stream;

/** The entries of a version's metadata that describe its bytes, and so must go when those change. */
public final class ContentDigests {
    private static final String RCLONE_MD5 = "x-amz-meta-md5chksum";
    private static final String S3CMD_ATTRIBUTES = "x-amz-meta-s3cmd-attrs";

    private ContentDigests() {}

    /** For an ETag with a hyphen, rclone and s3cmd believe the MD5 that they have put in the metadata instead. */
    public static Version.Builder removeFrom(Version version) {
        Version.Builder rest = version.toBuilder().removeUserMetadata(RCLONE_MD5);
        version.getUserMetadataMap().keySet().stream()
                .filter(entry -> entry.startsWith(Metadata.CONTENT_ATTRIBUTE_PREFIX))
                .forEach(rest::removeUserMetadata);
        if (rest.containsUserMetadata(S3CMD_ATTRIBUTES)) {
            String others = Stream.of(
                            rest.getUserMetadataOrThrow(S3CMD_ATTRIBUTES).split("/"))
                    .filter(attribute -> !attribute.startsWith("md5:"))
                    .collect(joining("/"));
            return others.isEmpty()
                    ? rest.removeUserMetadata(S3CMD_ATTRIBUTES)
                    : rest.putUserMetadata(S3CMD_ATTRIBUTES, others);
        }
        return rest;
    }
}
