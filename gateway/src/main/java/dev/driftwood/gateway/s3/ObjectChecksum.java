package dev.driftwood.gateway.s3;

import dev.driftwood.gateway.auth.BodyDigest;
import dev.driftwood.gateway.http.Request;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.store.object.Metadata;
import java.util.Map;
import java.util.Optional;

/**
 * The checksum that an object's bytes were found to match when it was uploaded.
 *
 * @param value in base64. One of the parts' checksums is followed by a hyphen and their number
 */
record ObjectChecksum(BodyDigest kind, String value) {
    static final String ATTRIBUTE = Metadata.CONTENT_ATTRIBUTE_PREFIX + "checksum";
    static final String MODE = "x-amz-checksum-mode";

    /** Call it once the body has been read, since the checksum may follow that. */
    static Map<String, String> attributeOf(Request upload) {
        return BodyDigest.CHECKSUMS.stream()
                .flatMap(kind ->
                        upload
                                .header(kind.header())
                                .map(value -> new ObjectChecksum(kind, value).asAttribute())
                                .stream())
                .findFirst()
                .orElse(Map.of());
    }

    static Optional<ObjectChecksum> of(Metadata metadata) throws RequestFailure {
        String[] words = metadata.user().getOrDefault(ATTRIBUTE, "").split(" ", 2);
        return words.length < 2
                ? Optional.empty()
                : Optional.of(new ObjectChecksum(BodyDigest.forAlgorithm(words[0]), words[1]));
    }

    Map<String, String> asAttribute() {
        return Map.of(ATTRIBUTE, kind.algorithm() + " " + value);
    }

    boolean isComposite() {
        return value.contains("-");
    }

    String type() {
        return isComposite() ? MultipartChecksums.COMPOSITE : MultipartChecksums.FULL_OBJECT;
    }
}
