package dev.driftwood.client;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.io.NumberOutput;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.util.RawValue;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.regex.Pattern;

/** Reads and writes the little JSON that the client needs. */
final class JsonText {
    private static final ObjectMapper MAPPER = JsonMapper.builder()
            .disable(JsonWriteFeature.WRITE_HEX_UPPER_CASE)
            .build()
            .registerModule(new SimpleModule().addSerializer(Set.class, new SetWriter()))
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

    private static final Pattern HALF_A_PAIR = Pattern.compile("\\p{Cs}");

    private static final int LEAST_PLAIN_EXPONENT = -6;
    private static final int MOST_PLAIN_EXPONENT = 20;

    private JsonText() {}

    /** Text is taken to be JSON already. */
    static String of(Object arguments) {
        return arguments instanceof String text ? withHalvesEscaped(text) : write(arguments);
    }

    /** Text as it is, and anything else with its members in their own order. */
    static String asGiven(Object arguments) {
        return arguments instanceof String text
                ? text
                : MAPPER.valueToTree(arguments).toString();
    }

    /** Equal values give the same text in every process, since the cluster compares a resend's bytes. */
    static String write(Object value) {
        try {
            return withHalvesEscaped(MAPPER.writeValueAsString(canonical(MAPPER.valueToTree(value))));
        } catch (JsonProcessingException e) {
            throw new IllegalArgumentException(e);
        }
    }

    /** UTF-8 cannot hold half of a surrogate pair. It would be sent as a question mark, and so name another object. */
    private static String withHalvesEscaped(String json) {
        return HALF_A_PAIR
                .matcher(json)
                .replaceAll(half -> "\\\\u" + Integer.toHexString(half.group().charAt(0)));
    }

    private static JsonNode canonical(JsonNode json) {
        if (json.isArray()) {
            ArrayNode elements = MAPPER.createArrayNode();
            json.forEach(element -> elements.add(canonical(element)));
            return elements;
        }
        if (json.isObject()) {
            var members = new TreeMap<String, JsonNode>();
            json.properties().forEach(member -> members.put(member.getKey(), canonical(member.getValue())));
            return MAPPER.createObjectNode().setAll(members);
        }
        return json.isFloatingPointNumber()
                ? MAPPER.getNodeFactory().rawValueNode(new RawValue(asInJavaScript(json)))
                : json;
    }

    /** RFC 8785's form, which the library for Node.js writes too. */
    private static String asInJavaScript(JsonNode number) {
        if (!number.isBigDecimal() && !Double.isFinite(number.doubleValue())) {
            throw new IllegalArgumentException("JSON has no " + number.doubleValue());
        }
        String digits = number.isDouble() ? NumberOutput.toString(number.doubleValue(), true) : number.asText();
        BigDecimal value = new BigDecimal(digits).stripTrailingZeros();
        int exponent = value.precision() - value.scale() - 1;
        return exponent >= LEAST_PLAIN_EXPONENT && exponent <= MOST_PLAIN_EXPONENT
                ? value.toPlainString()
                : value.scaleByPowerOfTen(-exponent).toPlainString() + (exponent < 0 ? "e" : "e+") + exponent;
    }

    static Optional<JsonNode> parse(String text) {
        try {
            return Optional.of(MAPPER.readValue(text, JsonNode.class));
        } catch (JsonProcessingException e) {
            return Optional.empty();
        }
    }

    /** If the arguments are malformed, the cluster will say so. */
    static Optional<String> outputOf(String arguments) {
        return parse(arguments)
                .map(json -> json.at(json.has("output") ? "/output" : "/renditions/0/output")
                        .textValue());
    }

    /** A set that has no order of its own is iterated in another one in each process. */
    private static final class SetWriter extends JsonSerializer<Object> {
        @Override
        public void serialize(Object value, JsonGenerator out, SerializerProvider provider) throws IOException {
            var elements = new ArrayList<Object>((Set<?>) value);
            if (!(value instanceof SortedSet || value instanceof LinkedHashSet)) {
                elements.sort(Comparator.comparing(JsonText::write));
            }
            provider.defaultSerializeValue(elements, out);
        }
    }
}
