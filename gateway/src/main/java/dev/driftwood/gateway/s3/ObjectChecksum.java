package dev.driftwood.gateway.s3;

import dev.driftwood.gateway.auth.BodyDigest;
import dev.driftwood.gateway.http.Request;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.store.object.Metadata;
import dev.driftwood.store.object.ObjectVersion;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * The checksum that an object's bytes were found to match when it was uploaded.
 *
 * @param value in base64. One of the parts' checksums is followed by a hyphen and their number
 */
record ObjectChecksum(BodyDigest kind, String value) {
    static final String ATTRIBUTE = Metadata.CONTENT_ATTRIBUTE_PREFIX + "checksum";
    /** For a part of an unfinished upload, since a listing shows notes and no attributes. */
    private static final String NOTE = Metadata.NOTE_PREFIX + "checksum";

    static final String MODE = "x-amz-checksum-mode";

    private static final int BASE64_GROUP = 4;

    /** Base64 may come without its padding, which some clients cannot read. */
    ObjectChecksum {
        if (!value.contains("-") && !value.contains(",")) {
            value += "=".repeat(Math.floorMod(-value.length(), BASE64_GROUP));
        }
    }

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

    static Map<String, String> noteOf(Request partUpload) {
        return attributeOf(partUpload).values().stream().collect(Collectors.toMap(_ -> NOTE, text -> text));
    }

    static Optional<ObjectChecksum> of(Metadata metadata) throws RequestFailure {
        return parse(metadata, ATTRIBUTE);
    }

    static Optional<ObjectChecksum> ofPart(ObjectVersion part) throws RequestFailure {
        return parse(part.metadata(), NOTE);
    }

    static Optional<ObjectChecksum> parse(Metadata metadata, String entry) throws RequestFailure {
        String[] words = metadata.user().getOrDefault(entry, "").split(" ", 2);
        return words.length < 2
                ? Optional.empty()
                : Optional.of(new ObjectChecksum(BodyDigest.forAlgorithm(words[0]), words[1]));
    }

    Map<String, String> asAttribute() {
        return Map.of(ATTRIBUTE, kind.algorithm() + " " + value);
    }

    void addTo(XmlDocument document) {
        document.add(kind.element(), value);
    }

    boolean isComposite() {
        return value.contains("-");
    }

    String type() {
        return isComposite() ? MultipartChecksums.COMPOSITE : MultipartChecksums.FULL_OBJECT;
    }
}
