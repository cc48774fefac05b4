package dev.driftwood.gateway.auth;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.driftwood.base.HashAlgorithm;
import dev.driftwood.gateway.http.BlockInputStream;
import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.RequestFailure;
import java.io.IOException;
import java.io.InputStream;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * The content of an {@code aws-chunked} body. Bytes are passed on before their chunk's signature is checked, so that no
 * chunk is held in memory; the stream reaches its end only if every signature was good.
 *
 * <pre>
 * SIZE-IN-HEX[;chunk-signature=HEX] CRLF  DATA CRLF      any number of times
 * 0[;chunk-signature=HEX] CRLF
 * [NAME:VALUE CRLF]                                      a trailing checksum
 * [x-amz-trailer-signature:HEX CRLF]
 * CRLF
 * </pre>
 */
final class AwsChunkedStream extends BlockInputStream {
    private static final int MAX_LINE_BYTES = 256;
    private static final int MAX_TRAILER_LINES = 8;
    private static final String TRAILER_SIGNATURE = "x-amz-trailer-signature";
    private static final Pattern CHUNK_HEAD = Pattern.compile("([0-9a-fA-F]{1,12})(?:;chunk-signature=(\\w+))?");

    private final InputStream source;
    private final long declaredLength;
    private final Optional<SignatureChain> chain;
    private final String announcedTrailer;
    private final MessageDigest chunkDigest = HashAlgorithm.SHA_256.begin();
    private final Map<String, String> trailers = new LinkedHashMap<>();
    private String chunkSignature = "";
    private long leftInChunk;
    private long announced;
    private boolean ended;

    /** The length is -1 if the client did not declare it. Without a chain, chunks are not signed. */
    AwsChunkedStream(InputStream source, long declaredLength, Optional<SignatureChain> chain, String announcedTrailer) {
        this.source = source;
        this.declaredLength = declaredLength;
        this.chain = chain;
        this.announcedTrailer = announcedTrailer;
    }

    /** A trailer's value, once the stream has ended. */
    String trailer(String name) throws RequestFailure {
        return Optional.ofNullable(trailers.get(name)).orElseThrow(() -> malformed("it lacks the trailer " + name));
    }

    @Override
    protected int readBlock(byte[] destination, int offset, int length) throws IOException {
        if (leftInChunk == 0 && !ended) {
            beginChunk();
        }
        if (ended) {
            return -1;
        }
        int count = source.read(destination, offset, (int) Math.min(length, leftInChunk));
        if (count < 0) {
            throw malformed("it ends inside a chunk");
        }
        if (chain.isPresent()) {
            chunkDigest.update(destination, offset, count);
        }
        leftInChunk -= count;
        if (leftInChunk == 0) {
            verifyChunk();
            if (!readLine().equals(Optional.of(""))) {
                throw malformed("a chunk is not as long as it says");
            }
        }
        return count;
    }

    private void beginChunk() throws IOException {
        var head = CHUNK_HEAD.matcher(readLine().orElse(""));
        if (!head.matches()) {
            throw malformed("a chunk does not start with its size");
        }
        leftInChunk = Long.parseLong(head.group(1), 16);
        chunkSignature = String.valueOf(head.group(2));
        announced += leftInChunk;
        if (declaredLength >= 0 && (leftInChunk == 0 ? announced != declaredLength : announced > declaredLength)) {
            throw malformed("its length is not x-amz-decoded-content-length");
        }
        if (leftInChunk == 0) {
            verifyChunk();
            readTrailers();
            ended = true;
        }
    }

    private void verifyChunk() throws RequestFailure {
        if (chain.isPresent()) {
            chain.get().verifyChunk(HexFormat.of().formatHex(chunkDigest.digest()), chunkSignature);
        }
    }

    private void readTrailers() throws IOException {
        int lines = 0;
        for (Optional<String> line = readLine(); line.isPresent(); line = readLine()) {
            if (++lines > MAX_TRAILER_LINES) {
                throw malformed("it goes on after its last chunk");
            }
            String[] halves = line.get().split(":", 2);
            if (halves.length == 2) {
                trailers.put(halves[0].toLowerCase(Locale.ROOT), halves[1].strip());
            }
        }
        String signature = String.valueOf(trailers.remove(TRAILER_SIGNATURE));
        if (!trailers.keySet().stream().allMatch(announcedTrailer::equalsIgnoreCase)) {
            throw malformed("it has a trailer that x-amz-trailer did not announce");
        }
        if (chain.isPresent() && !trailers.isEmpty()) {
            var signed = new StringBuilder();
            trailers.forEach((name, value) -> signed.append(name + ":" + value + "\n"));
            chain.get()
                    .verifyTrailer(SignatureHashes.sha256Hex(signed.toString().getBytes(ISO_8859_1)), signature);
        }
    }

    /** The next line without its ending, or nothing at the end of the body. */
    private Optional<String> readLine() throws IOException {
        var line = new StringBuilder();
        for (int b = source.read(); b != '\n'; b = source.read()) {
            if (b < 0) {
                return Optional.empty();
            }
            if (line.length() == MAX_LINE_BYTES) {
                throw malformed("a line is too long");
            }
            line.append((char) b);
        }
        return Optional.of(line.toString().stripTrailing());
    }

    private static RequestFailure malformed(String how) {
        return ErrorCode.INCOMPLETE_BODY.because("The aws-chunked body is malformed: " + how + ".");
    }
}
