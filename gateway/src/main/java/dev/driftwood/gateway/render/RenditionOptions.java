package dev.driftwood.gateway.render;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.util.JsonRecyclerPools;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.POJONode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.fasterxml.jackson.databind.util.RawValue;
import dev.driftwood.continuation.RenditionArguments;
import dev.driftwood.gateway.api.Json;
import dev.driftwood.gateway.auth.RenditionUrl;
import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.PercentEncoding;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.gateway.http.RequestTarget;
import dev.driftwood.store.object.ObjectName;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;

/**
 * The function's arguments that a URL gives. A value that is JSON is taken as JSON, numbers with commas between them are a
 * list, and anything else is a string. They are sorted by name, so their order in the URL makes no other rendition.
 */
record RenditionOptions(SortedMap<String, JsonNode> values) {
    private static final ObjectMapper MAPPER = JsonMapper.builder(JsonFactory.builder()
                    .recyclerPool(JsonRecyclerPools.sharedBoundedPool())
                    .build())
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS, DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
            .build();

    private static final int MAX_DEPTH = 64;
    private static final String FORMAT = "format";
    private static final Pattern MAY_BE_JSON = Pattern.compile("[-\\d\"\\[{].*|true|false|null", Pattern.DOTALL);
    private static final Pattern NUMBERS = Pattern.compile("[-\\d.]+,[-\\d.,]+");

    static RenditionOptions of(RequestTarget target) throws RequestFailure {
        var options = new RenditionOptions(new TreeMap<>());
        for (RequestTarget.Parameter parameter : target.parameters()) {
            if (!RenditionUrl.PARAMETERS.contains(parameter.name())) {
                options.add(parameter.name(), typed(parameter.value()));
            }
        }
        return options;
    }

    static RenditionOptions of(ObjectNode arguments) throws RequestFailure {
        var options = new RenditionOptions(new TreeMap<>());
        for (Map.Entry<String, JsonNode> argument : arguments.properties()) {
            options.add(argument.getKey(), argument.getValue());
        }
        return options;
    }

    boolean negotiatesFormat() {
        return "auto".equals(format());
    }

    RenditionOptions withFormat(String format) {
        return with(FORMAT, format);
    }

    RenditionOptions with(String name, String value) {
        var others = new TreeMap<>(values);
        others.put(name, TextNode.valueOf(value));
        return new RenditionOptions(others);
    }

    String outputFor(ObjectName source) {
        return RenditionArguments.outputFor(source.toString(), format());
    }

    String argumentsFor(ObjectName source) {
        ObjectNode arguments =
                MAPPER.createObjectNode().put("source", source.toString()).put("output", outputFor(source));
        return arguments.setAll(values).toString();
    }

    /** Each option as {@code NAME=VALUE&}, such that {@link #of(RequestTarget)} gives it back. */
    String toQuery() {
        var query = new StringBuilder();
        values.forEach((name, value) -> {
            String text = value.isTextual() && typed(value.asText()).equals(value) ? value.asText() : value.toString();
            query.append(PercentEncoding.encode(name))
                    .append('=')
                    .append(PercentEncoding.encode(text))
                    .append('&');
        });
        return query.toString();
    }

    private String format() {
        return values.containsKey(FORMAT) ? values.get(FORMAT).asText() : "";
    }

    private void add(String name, JsonNode value) throws RequestFailure {
        if (name.equals("source") || name.equals("output") || RenditionUrl.PARAMETERS.contains(name)) {
            throw ErrorCode.INVALID_ARGUMENT.because("A rendition cannot have the option " + name + ".");
        }
        if (isDeeperThan(value, MAX_DEPTH)) {
            throw ErrorCode.INVALID_ARGUMENT.because("The option " + name + " may be nested " + MAX_DEPTH + " deep.");
        }
        Json.requireWholeCharacters(MAPPER.createArrayNode().add(name).add(value));
        // A request keeps its options while it waits for the function, and a tree can take forty times as much as its
        // text.
        JsonNode kept = value.isContainerNode() ? new POJONode(new RawValue(value.toString())) : value;
        if (values.put(name, kept) != null) {
            throw ErrorCode.INVALID_ARGUMENT.because("The option " + name + " may be given only once.");
        }
    }

    private static boolean isDeeperThan(JsonNode value, int depth) {
        for (JsonNode member : value) {
            if (depth == 0 || isDeeperThan(member, depth - 1)) {
                return true;
            }
        }
        return false;
    }

    private static JsonNode typed(String text) {
        try {
            return MAY_BE_JSON.matcher(text).matches()
                    ? MAPPER.readTree(NUMBERS.matcher(text).matches() ? "[" + text + "]" : text)
                    : TextNode.valueOf(text);
        } catch (JsonProcessingException | NumberFormatException _) {
            return TextNode.valueOf(text);
        }
    }
}
