package dev.driftwood.gateway.s3;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.driftwood.gateway.http.BlockInputStream;
import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.PercentEncoding;
import dev.driftwood.gateway.http.Request;
import dev.driftwood.gateway.http.RequestFailure;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CodingErrorAction;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.fileupload2.core.MultipartInput;
import org.apache.commons.fileupload2.core.ParameterParser;

/**
 * A {@code multipart/form-data} body that has been read up to its part named {@code file}. The signature is one of the fields
 * before that, so they come from a stranger.
 *
 * <p>They are limited to the size of a request's head, and are parsed only once that many bytes have arrived. So a stranger who
 * falls silent holds a connection and those bytes, and no memory that another form would wait for.
 */
final class UploadForm {
    static final String FILE = "file";

    private static final int BUFFER_BYTES = 16 * 1024;

    private static final int MAX_PART_HEAD_BYTES = 4096;

    /** S3 allows the fields 20 KiB, and the head of the file's part follows them. */
    private static final int MAX_BYTES_BESIDE_FILE = 20 * 1024 + MAX_PART_HEAD_BYTES;

    private static final int MAX_BOUNDARY_LENGTH = 70;
    private static final int MAX_TYPE_LENGTH = 1024;

    /** Stands for bytes that are not UTF-8. It is half of a surrogate pair, so no text that a page can send has it alone. */
    private static final String UNDECODABLE = String.valueOf(Character.MIN_LOW_SURROGATE);

    /** RFC 8187. Quoted strings match too, without the group, so that nothing within them counts. */
    private static final Pattern ESCAPED_FILE_NAME =
            Pattern.compile("(?i)\"(?:\\\\.|[^\"\\\\])*+\"?|;\\s*filename\\*\\s*=([^;]*)");

    private static final Pattern BADLY_ESCAPED = Pattern.compile("[^ -~]|%(?!\\p{XDigit}{2})");

    private final InputStream body;
    private final MultipartInput parts;
    private final Map<String, String> fields = new HashMap<>();
    private final String fileName;
    private long allowance = MAX_BYTES_BESIDE_FILE;

    UploadForm(Request request) throws IOException {
        String boundary = boundaryIn(request.header("Content-Type").orElse(""));
        var start = new ByteArrayInputStream(request.readStart(MAX_BYTES_BESIDE_FILE));
        body = metered(start, request.body());
        parts = MultipartInput.builder()
                .setInputStream(body)
                .setBoundary(boundary.getBytes(ISO_8859_1))
                .setBufferSize(BUFFER_BYTES)
                .setMaxPartHeaderSize(MAX_PART_HEAD_BYTES)
                .get();
        parts.setHeaderCharset(ISO_8859_1);
        try {
            fileName = readFields();
        } catch (IOException e) {
            throw explain(e);
        }
    }

    /** By their names, in lower case. */
    Map<String, String> fields() {
        return fields;
    }

    /** Without the folders that old browsers put before it. */
    String fileName() {
        return fileName.substring(Math.max(fileName.lastIndexOf('/'), fileName.lastIndexOf('\\')) + 1);
    }

    /**
     * The file's bytes. It throws in place of ending if the form breaks off, or if the file's size is outside the range.
     *
     * @param isInstruction whether a field asks for something. One that follows the file comes too late, and is refused
     */
    InputStream file(long leastBytes, long mostBytes, Predicate<String> isInstruction) {
        allowance = Long.MAX_VALUE;
        InputStream content = parts.newInputStream();
        return new BlockInputStream() {
            private long size;
            private boolean hasEnded;

            @Override
            protected int readBlock(byte[] destination, int offset, int length) throws IOException {
                try {
                    int count = hasEnded ? -1 : content.read(destination, offset, length);
                    size += Math.max(0, count);
                    if (size > mostBytes) {
                        throw ErrorCode.ENTITY_TOO_LARGE.because("The file may have at most " + mostBytes + " bytes.");
                    }
                    if (count < 0 && size < leastBytes) {
                        throw ErrorCode.ENTITY_TOO_SMALL.because(
                                "The file must have at least " + leastBytes + " bytes.");
                    }
                    if (count < 0 && !hasEnded) {
                        skipLaterParts(isInstruction);
                        hasEnded = true;
                    }
                    return count;
                } catch (IOException e) {
                    throw explain(e);
                }
            }
        };
    }

    /** Returns the file's name. */
    private String readFields() throws IOException {
        for (boolean more = parts.skipPreamble(); more; more = parts.readBoundary()) {
            Map<String, String> disposition = readDisposition();
            String name = nameIn(disposition);
            if (name.equals(FILE)) {
                String given = disposition.get("filename");
                return given == null ? "" : given;
            }
            if (fields.put(name, decode(parts.newInputStream().readAllBytes())) != null) {
                throw ErrorCode.INVALID_ARGUMENT.because("The field " + name + " may be given only once.");
            }
        }
        throw ErrorCode.INVALID_ARGUMENT.because("The form needs a field named file, after all the others.");
    }

    private void skipLaterParts(Predicate<String> isInstruction) throws IOException {
        allowance = MAX_BYTES_BESIDE_FILE;
        while (parts.readBoundary()) {
            String name = nameIn(readDisposition());
            if (name.equals(FILE) || isInstruction.test(name)) {
                throw ErrorCode.INVALID_ARGUMENT.because("The field " + name + " must not follow the file.");
            }
            parts.discardBodyData();
        }
        // A checksum of the whole body is compared at its end.
        body.transferTo(OutputStream.nullOutputStream());
    }

    private Map<String, String> readDisposition() throws IOException {
        for (String line :
                decode(parts.readHeaders().getBytes(ISO_8859_1)).lines().toList()) {
            String[] header = line.split(":", 2);
            if (header.length == 2 && header[0].equalsIgnoreCase("Content-Disposition")) {
                Map<String, String> disposition = parametersOf(header[1]);
                String parsed = disposition.get("filename");
                if (parsed != null) {
                    disposition.put("filename", exactFileName(parsed, header[1]));
                }
                return disposition;
            }
        }
        return Map.of();
    }

    /**
     * The parser decodes {@code filename*} and RFC 2047's words leniently, and lets a later {@code filename} override the
     * first. And it leaves the backslash with which many libraries escape a quote, which would pass for the end of a folder's name.
     */
    private static String exactFileName(String parsed, String disposition) throws RequestFailure {
        Optional<String> escaped = ESCAPED_FILE_NAME
                .matcher(disposition)
                .results()
                .flatMap(match -> Stream.ofNullable(match.group(1)))
                .findFirst();
        if (escaped.isEmpty()) {
            boolean isGarbled = disposition.contains("=?") && parsed.contains("\uFFFD");
            return isGarbled ? UNDECODABLE : parsed.replace("\\\"", "\"");
        }
        String name = Objects.requireNonNullElse(
                parametersOf("filename*=" + escaped.get()).get("filename"), parsed);
        boolean isGarbled = BADLY_ESCAPED.matcher(escaped.get()).find()
                || (name.contains("\uFFFD") && !isExactlyInUtf8(name, escaped.get()));
        return isGarbled ? UNDECODABLE : name;
    }

    private static boolean isExactlyInUtf8(String name, String escaped) {
        try {
            return PercentEncoding.decode(escaped.strip()).endsWith("'" + name);
        } catch (RequestFailure _) {
            return false;
        }
    }

    /** A page may send its own fields in any encoding, and the name of a file that is stored under another. */
    private static String decode(byte[] bytes) throws IOException {
        return UTF_8.newDecoder()
                .onMalformedInput(CodingErrorAction.REPLACE)
                .replaceWith(UNDECODABLE)
                .decode(ByteBuffer.wrap(bytes))
                .toString();
    }

    /** For what is stored. Different bytes that are not UTF-8 would all become the same text. */
    static String requireText(String field, String value) throws RequestFailure {
        if (!UTF_8.newEncoder().canEncode(value)) {
            throw ErrorCode.INVALID_ARGUMENT.because(
                    "The form's " + field + " is not UTF-8. Give the form accept-charset=UTF-8.");
        }
        return value;
    }

    private static String boundaryIn(String contentType) throws RequestFailure {
        if (contentType.length() > MAX_TYPE_LENGTH) {
            throw malformed("its Content-Type may have " + MAX_TYPE_LENGTH + " bytes");
        }
        Map<String, String> type = parametersOf(contentType);
        String boundary = type.get("boundary");
        if (!type.containsKey("multipart/form-data") || boundary == null || boundary.length() > MAX_BOUNDARY_LENGTH) {
            throw malformed("it must be multipart/form-data, with a boundary");
        }
        return boundary;
    }

    private static String nameIn(Map<String, String> disposition) throws RequestFailure {
        String name = disposition.get("name");
        if (name == null) {
            throw malformed("a part has no name");
        }
        return name.toLowerCase(Locale.ROOT);
    }

    private InputStream metered(ByteArrayInputStream start, InputStream rest) {
        return new BlockInputStream() {
            @Override
            protected int readBlock(byte[] destination, int offset, int length) throws IOException {
                if (allowance <= 0) {
                    throw ErrorCode.FORM_TOO_LARGE.because("The fields beside the file may have 20 KiB in all.");
                }
                int count = (start.available() > 0 ? start : rest).read(destination, offset, length);
                allowance -= Math.max(0, count);
                return count;
            }
        };
    }

    private static Map<String, String> parametersOf(String header) throws RequestFailure {
        var parser = new ParameterParser();
        parser.setLowerCaseNames(true);
        try {
            return parser.parse(header, ';');
        } catch (IllegalArgumentException | IndexOutOfBoundsException _) {
            throw malformed("a parameter of a header is badly encoded");
        }
    }

    private static RequestFailure explain(IOException thrown) {
        if (thrown instanceof RequestFailure failure) {
            return failure;
        }
        return thrown.getCause() instanceof RequestFailure failure
                ? failure
                : malformed(String.valueOf(thrown.getMessage()));
    }

    private static RequestFailure malformed(String how) {
        return ErrorCode.MALFORMED_POST_REQUEST.because("The form is not valid: " + how + ". Nothing was written.");
    }
}
