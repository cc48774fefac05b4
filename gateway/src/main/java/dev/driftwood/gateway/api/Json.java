package dev.driftwood.gateway.api;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.util.JsonRecyclerPools;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.cfg.EnumFeature;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.gateway.http.Response;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** Records become JSON with names in snake case, and enums in lower case. */
public final class Json {
    static final String CONTENT_TYPE = "application/json";

    /** By default each thread keeps 16 KiB of buffers, and every connection has a thread. */
    private static final int IDLE_BUFFER_SETS = 64;

    private static final ObjectMapper MAPPER = JsonMapper.builder(JsonFactory.builder()
                    .recyclerPool(JsonRecyclerPools.newBoundedPool(IDLE_BUFFER_SETS))
                    .build())
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enable(EnumFeature.WRITE_ENUMS_TO_LOWERCASE)
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .build();

    /** The {@code error} of every reply that has one. */
    record Problem(String code, String message) {
        static Problem of(RequestFailure failure) {
            return new Problem(failure.code().name().toLowerCase(Locale.ROOT), failure.explanation());
        }
    }

    private Json() {}

    public static Response response(int status, Object value) {
        return Response.of(status, CONTENT_TYPE, bytes(value));
    }

    public static Response error(RequestFailure failure) {
        return failure.toResponse(CONTENT_TYPE, bytes(Map.of("error", Problem.of(failure))));
    }

    static byte[] bytes(Object value) {
        try {
            return MAPPER.writeValueAsBytes(value);
        } catch (JsonProcessingException e) {
            throw new IllegalStateException(e);
        }
    }

    public static <T> T parse(byte[] body, Class<T> type) throws RequestFailure {
        return type.cast(parse(body, MAPPER.readerFor(type)));
    }

    /** No field may be missing or null. */
    public static <T> T parseComplete(byte[] body, Class<T> type) throws RequestFailure {
        return type.cast(parse(
                body,
                MAPPER.readerFor(type)
                        .with(
                                DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES,
                                DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES)));
    }

    /** The same, for a type to which a later release has added fields. */
    public static <T> T parseComplete(byte[] body, Class<T> type, Consumer<JsonNode> addDefaults)
            throws RequestFailure {
        JsonNode tree = exactTree(body);
        requireWholeCharacters(tree);
        addDefaults.accept(tree);
        return parseComplete(bytes(tree), type);
    }

    private static Object parse(byte[] body, ObjectReader reader) throws RequestFailure {
        requireWholeCharacters(exactTree(body));
        try {
            return Optional.ofNullable(reader.with(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                            .<Object>readValue(wellFormed(body)))
                    .orElseThrow(() -> ErrorCode.INVALID_ARGUMENT.because("The body must be a JSON object."));
        } catch (JsonProcessingException e) {
            throw ErrorCode.INVALID_ARGUMENT.because("The body does not fit: " + e.getOriginalMessage());
        }
    }

    /** JSON can escape half of a surrogate pair. It would be stored as a question mark, which in a policy matches anything. */
    public static void requireWholeCharacters(JsonNode value) throws RequestFailure {
        if (!StandardCharsets.UTF_8.newEncoder().canEncode(value.toString())) {
            throw ErrorCode.INVALID_ARGUMENT.because(
                    "A string has half of a surrogate pair, which is not Unicode text.");
        }
    }

    /** The body as a tree, in which no number has been rounded. */
    public static JsonNode exactTree(byte[] body) throws RequestFailure {
        try {
            return MAPPER.reader()
                    .with(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
                    .without(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
                    .readTree(unambiguous(body));
        } catch (JsonProcessingException | NumberFormatException e) {
            throw ErrorCode.INVALID_ARGUMENT.because("The body does not fit: " + e.getMessage());
        }
    }

    /** The object that well-formed arguments name as their {@code output}, which by convention is written last. */
    static Optional<String> outputOf(String arguments) {
        try {
            JsonNode json = MAPPER.readTree(arguments);
            return Optional.ofNullable(json.at(json.has("output") ? "/output" : "/renditions/0/output")
                    .textValue());
        } catch (JsonProcessingException e) {
            throw new IllegalArgumentException("the arguments were not checked", e);
        }
    }

    /** The text of a body of JSON. Parsers disagree on which of two fields with one name counts, so that is refused. */
    public static String unambiguous(byte[] body) throws RequestFailure {
        String text = wellFormed(body);
        try {
            var _ = MAPPER.reader()
                    .with(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                    .readTree(text);
            return text;
        } catch (JsonProcessingException e) {
            throw ErrorCode.INVALID_ARGUMENT.because("The body does not fit: " + e.getOriginalMessage());
        }
    }

    /** The text of a body that is exactly one JSON value in UTF-8, without a byte order mark. */
    private static String wellFormed(byte[] body) throws RequestFailure {
        try {
            String text = StandardCharsets.UTF_8
                    .newDecoder()
                    .decode(ByteBuffer.wrap(body))
                    .toString()
                    .replaceFirst("^\uFEFF", "");
            if (MAPPER.readTree(text).isMissingNode()) {
                throw ErrorCode.MALFORMED_JSON.because("The body holds no JSON value.");
            }
            return text;
        } catch (CharacterCodingException e) {
            throw ErrorCode.MALFORMED_JSON.because("The body is not UTF-8.");
        } catch (JsonProcessingException e) {
            throw ErrorCode.MALFORMED_JSON.because("The body is not JSON: " + e.getOriginalMessage());
        }
    }
}
