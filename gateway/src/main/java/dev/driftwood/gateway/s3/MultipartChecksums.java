package dev.driftwood.gateway.s3;

import dev.driftwood.gateway.auth.BodyDigest;
import dev.driftwood.gateway.auth.CrcConcatenation;
import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.Request;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.gateway.http.Response;
import dev.driftwood.store.object.Metadata;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The checksums that a client gives when it completes a multipart upload: one for each part, and one for the whole
 * object. They are checked against those that the parts were uploaded with. Bytes are read only if those cannot tell.
 */
final class MultipartChecksums {
    static final String ALGORITHM = "x-amz-checksum-algorithm";
    static final String TYPE = "x-amz-checksum-type";

    /** A checksum of the object's bytes. */
    static final String FULL_OBJECT = "FULL_OBJECT";

    /** A checksum of the parts' checksums, which may be followed by a hyphen and their number. */
    static final String COMPOSITE = "COMPOSITE";

    /** In an upload's metadata: the algorithm that its creation asked for, a space, and the type. */
    private static final String WANTED = Metadata.NOTE_PREFIX + "wanted-checksum";

    private final List<ObjectSlice> parts;
    private final Digester digester;

    interface Digester {
        byte[] digest(BodyDigest kind, List<ObjectSlice> slices) throws RequestFailure;
    }

    MultipartChecksums(List<ObjectSlice> parts, Digester digester) {
        this.parts = parts;
        this.digester = digester;
    }

    /** Refuses an upload that announces checksums of a kind that could not be checked. */
    static void requireSupported(Request request) throws RequestFailure {
        Optional<String> algorithm = request.header(ALGORITHM);
        if (algorithm.isPresent()) {
            BodyDigest.forAlgorithm(algorithm.get());
        }
        if (!Set.of(FULL_OBJECT, COMPOSITE).contains(request.header(TYPE).orElse(COMPOSITE))) {
            throw ErrorCode.INVALID_ARGUMENT.because(TYPE + " is " + FULL_OBJECT + " or " + COMPOSITE + ".");
        }
    }

    /** What an upload remembers of the request that creates it. */
    static Map<String, String> noteOf(Request creation) throws RequestFailure {
        if (creation.header(ALGORITHM).isEmpty()) {
            return Map.of();
        }
        BodyDigest kind = BodyDigest.forAlgorithm(creation.header(ALGORITHM).orElseThrow());
        return Map.of(
                WANTED,
                kind.algorithm() + " "
                        + creation.header(TYPE).orElse(kind == BodyDigest.CRC_64_NVME ? FULL_OBJECT : COMPOSITE));
    }

    /** The reply to an upload's creation repeats the algorithm and the type that it will use. */
    static Response nameWanted(Response created, Metadata upload) {
        String[] wanted = upload.user().getOrDefault(WANTED, "").split(" ", 2);
        return wanted.length < 2 ? created : created.with(ALGORITHM, wanted[0]).with(TYPE, wanted[1]);
    }

    /** The object's metadata, with the checksum that the completion gives, or else the one that the upload was created for. */
    Metadata applyTo(Metadata upload, Request completion, List<Map<String, String>> elements) throws RequestFailure {
        Map<String, String> kept = verify(completion, elements);
        if (upload.user().containsKey(WANTED)) {
            String[] wanted = upload.user().getOrDefault(WANTED, "").split(" ", 2);
            BodyDigest kind = BodyDigest.forAlgorithm(wanted[0]);
            if (completion.header(kind.header()).isEmpty()) {
                kept = compute(kind, completion.header(TYPE).orElse(wanted[1]));
            }
        }
        return upload.with(Map.of(WANTED, "")).with(kept);
    }

    private Map<String, String> compute(BodyDigest kind, String type) throws RequestFailure {
        if (type.equals(FULL_OBJECT)) {
            return new ObjectChecksum(kind, Base64.getEncoder().encodeToString(ofTheObject(kind))).asAttribute();
        }
        List<byte[]> ofParts = new ArrayList<>();
        for (ObjectSlice part : parts) {
            ofParts.add(ofPart(kind, part));
        }
        return compositeAttributes(kind, ofParts);
    }

    /**
     * Returns the attributes that the object keeps.
     *
     * @param elements what the request says about each of the parts
     */
    private Map<String, String> verify(Request request, List<Map<String, String>> elements) throws RequestFailure {
        Map<String, String> kept = Map.of();
        for (BodyDigest kind : BodyDigest.CHECKSUMS) {
            List<byte[]> ofParts = verifyParts(kind, elements);
            Optional<String> whole = request.header(kind.header());
            boolean isFull = kind == BodyDigest.CRC_64_NVME || request.headers().contains(TYPE, FULL_OBJECT, false);
            if (whole.isPresent() && !isComposite(request, kind, whole.get(), ofParts, parts.size())) {
                if (!MessageDigest.isEqual(kind.decode(whole.get()), ofTheObject(kind))) {
                    throw mismatch("The object");
                }
                kept = new ObjectChecksum(kind, whole.get()).asAttribute();
            } else if (ofParts.size() == parts.size() && !isFull) {
                kept = compositeAttributes(kind, ofParts);
            }
        }
        return kept;
    }

    private List<byte[]> verifyParts(BodyDigest kind, List<Map<String, String>> elements) throws RequestFailure {
        List<byte[]> given = new ArrayList<>();
        for (int i = 0; i < parts.size(); i++) {
            String value = elements.get(i).get(kind.element());
            if (value != null) {
                given.add(kind.decode(value.strip()));
                if (!MessageDigest.isEqual(given.getLast(), ofPart(kind, parts.get(i)))) {
                    throw mismatch("Part " + elements.get(i).get("PartNumber"));
                }
            }
        }
        return given;
    }

    private byte[] ofPart(BodyDigest kind, ObjectSlice part) throws RequestFailure {
        Optional<ObjectChecksum> known =
                ObjectChecksum.ofPart(part.object()).filter(checksum -> checksum.kind() == kind);
        return known.isPresent() ? kind.decode(known.get().value()) : digester.digest(kind, List.of(part));
    }

    private byte[] ofTheObject(BodyDigest kind) throws RequestFailure {
        Optional<CrcConcatenation> crc = CrcConcatenation.of(kind);
        if (crc.isEmpty()) {
            return digester.digest(kind, parts);
        }
        for (ObjectSlice part : parts) {
            crc.get().append(ofPart(kind, part), part.length());
        }
        return crc.get().value();
    }

    private static Map<String, String> compositeAttributes(BodyDigest kind, List<byte[]> ofParts) {
        Base64.Encoder base64 = Base64.getEncoder();
        var attributes = new HashMap<>(
                new ObjectChecksum(kind, base64.encodeToString(compositeOf(kind, ofParts)) + "-" + ofParts.size())
                        .asAttribute());
        attributes.put(
                ObjectParts.CHECKSUMS,
                kind.algorithm() + " "
                        + ofParts.stream().map(base64::encodeToString).collect(Collectors.joining(",")));
        return attributes;
    }

    private static byte[] compositeOf(BodyDigest kind, List<byte[]> ofParts) {
        MessageDigest composite = kind.start();
        ofParts.forEach(composite::update);
        return composite.digest();
    }

    /** Whether the value is the right composite checksum. Throws if it was meant as one and is wrong. */
    private static boolean isComposite(Request request, BodyDigest kind, String value, List<byte[]> ofParts, int parts)
            throws RequestFailure {
        String type = request.header(TYPE).orElse(value.contains("-") ? COMPOSITE : "either");
        if (type.equals(FULL_OBJECT)) {
            return false;
        }
        byte[] given = kind.decode(value.replaceFirst("-" + parts + "$", ""));
        boolean isRight = ofParts.size() == parts && MessageDigest.isEqual(compositeOf(kind, ofParts), given);
        if (!isRight && type.equals(COMPOSITE)) {
            throw mismatch("The list of the parts' checksums");
        }
        return isRight;
    }

    private static RequestFailure mismatch(String what) {
        return ErrorCode.BAD_DIGEST.because(what + " does not match its checksum. Nothing was written.");
    }
}
