package dev.driftwood.gateway.s3;

import dev.driftwood.gateway.auth.BodyDigest;
import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.Request;
import dev.driftwood.gateway.http.RequestFailure;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ReadableByteChannel;
import java.security.MessageDigest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The checksums that a client gives when it completes a multipart upload: one for each part, and one for the whole
 * object. Completing reads every part anyway, so they are checked against those bytes, before the write commits.
 */
final class MultipartChecksums {
    static final String ALGORITHM = "x-amz-checksum-algorithm";
    static final String TYPE = "x-amz-checksum-type";

    /** A checksum of the object's bytes. */
    static final String FULL_OBJECT = "FULL_OBJECT";

    /** A checksum of the parts' checksums, which may be followed by a hyphen and their number. */
    static final String COMPOSITE = "COMPOSITE";

    /** For each algorithm that is used, the ranges that are still to be checked, in order. */
    private final List<ArrayDeque<Expected>> queues = new ArrayList<>();

    private Optional<ObjectChecksum> ofTheObject = Optional.empty();
    private long position;

    /** The bytes from {@code start} up to {@code end} must have this digest. */
    @SuppressWarnings("ArrayRecordComponent")
    private record Expected(long start, long end, MessageDigest digest, byte[] value, String what) {}

    /** @param elements what the request says about each of the parts */
    MultipartChecksums(Request request, List<Map<String, String>> elements, List<ObjectSlice> parts)
            throws RequestFailure {
        for (BodyDigest kind : BodyDigest.CHECKSUMS) {
            var ofParts = new ArrayDeque<Expected>();
            long start = 0;
            for (int i = 0; i < parts.size(); i++) {
                long end = start + parts.get(i).length();
                String value = elements.get(i).get(kind.element());
                if (value != null) {
                    String what = "Part " + elements.get(i).get("PartNumber");
                    ofParts.add(new Expected(start, end, kind.start(), kind.decode(value.strip()), what));
                }
                start = end;
            }
            queues.add(ofParts);
            Optional<String> whole = request.header(kind.header());
            if (whole.isPresent() && !isComposite(request, kind, whole.get(), ofParts, parts.size())) {
                var ofObject = new Expected(0, start, kind.start(), kind.decode(whole.get()), "The object");
                queues.add(new ArrayDeque<>(List.of(ofObject)));
                ofTheObject = Optional.of(new ObjectChecksum(kind, whole.get()));
            } else if (ofParts.size() == parts.size()
                    && kind != BodyDigest.CRC_64_NVME
                    && !request.headers().contains(TYPE, FULL_OBJECT, false)) {
                String composite = Base64.getEncoder().encodeToString(compositeOf(kind, ofParts));
                ofTheObject = Optional.of(new ObjectChecksum(kind, composite + "-" + parts.size()));
            }
        }
    }

    /** What the object keeps, if its bytes pass. */
    Map<String, String> attribute() {
        return ofTheObject.map(ObjectChecksum::asAttribute).orElse(Map.of());
    }

    private static byte[] compositeOf(BodyDigest kind, ArrayDeque<Expected> ofParts) {
        MessageDigest composite = kind.start();
        ofParts.forEach(part -> composite.update(part.value()));
        return composite.digest();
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

    /** The same bytes, which reach their end only if every checksum was right. */
    ReadableByteChannel verifying(ReadableByteChannel source) {
        return new ReadableByteChannel() {
            @Override
            public int read(ByteBuffer into) throws IOException {
                int from = into.position();
                int count = source.read(into);
                advance(into.slice(from, Math.max(count, 0)));
                return count;
            }

            @Override
            public boolean isOpen() {
                return source.isOpen();
            }

            @Override
            public void close() throws IOException {
                source.close();
            }
        };
    }

    private void advance(ByteBuffer bytes) throws RequestFailure {
        long end = position + bytes.remaining();
        for (ArrayDeque<Expected> queue : queues) {
            while (!queue.isEmpty() && queue.getFirst().start() <= end) {
                Expected next = queue.getFirst();
                long from = Math.max(next.start(), position);
                next.digest().update(bytes.slice((int) (from - position), (int) (Math.min(next.end(), end) - from)));
                if (next.end() > end) {
                    break;
                }
                if (!MessageDigest.isEqual(queue.removeFirst().digest().digest(), next.value())) {
                    throw mismatch(next.what());
                }
            }
        }
        position = end;
    }

    /** Whether the value is the right composite checksum. Throws if it was meant as one and is wrong. */
    private static boolean isComposite(
            Request request, BodyDigest kind, String value, ArrayDeque<Expected> ofParts, int parts)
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
