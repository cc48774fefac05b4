package dev.driftwood.gateway.api;

import com.fasterxml.jackson.databind.JsonNode;
import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.store.object.InvalidNameException;
import dev.driftwood.store.object.ObjectName;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * The checked body of a request that makes a trigger.
 *
 * @param prefix has a slash after its bucket
 * @param arguments a JSON object, written afresh so that no escape hides a placeholder
 */
record TriggerRequest(String prefix, String function, String arguments) {
    /** Every node keeps every trigger in memory. */
    static final int MAX_BODY_BYTES = 8 << 10;

    private static final Set<String> FIELDS = Set.of("prefix", "function", "arguments");
    private static final Pattern LONE_SURROGATE = Pattern.compile("\\p{Cs}");

    static TriggerRequest parse(byte[] body) throws RequestFailure {
        JsonNode root = Json.exactTree(body);
        if (!root.isObject()) {
            throw invalid("The body must be a JSON object with a prefix, a function and its arguments.");
        }
        for (var field : root.properties()) {
            if (!FIELDS.contains(field.getKey())) {
                throw invalid("A trigger has a prefix, a function and arguments, but no '" + field.getKey() + "'.");
            }
        }
        JsonNode arguments = root.path("arguments");
        if (!arguments.isMissingNode() && !arguments.isObject()) {
            throw invalid("'arguments' must be a JSON object.");
        }
        return new TriggerRequest(
                checkPrefix(text(root, "prefix")),
                text(root, "function"),
                arguments.isObject() ? rewritten(arguments) : "{}");
    }

    String bucket() {
        return prefix.substring(0, prefix.indexOf('/'));
    }

    /** {@link Json#bytes} would escape whole surrogate pairs too, and so triple the room that a trigger can take. */
    private static String rewritten(JsonNode arguments) {
        return LONE_SURROGATE
                .matcher(arguments.toString())
                .replaceAll(lone -> "\\\\u%04X".formatted((int) lone.group().charAt(0)));
    }

    private static String text(JsonNode root, String field) throws RequestFailure {
        if (!root.path(field).isTextual()) {
            throw invalid("'" + field + "' is needed, and must be a string.");
        }
        return root.path(field).textValue();
    }

    /** A bucket's name alone stands for that bucket, and not for others whose names begin with it. */
    private static String checkPrefix(String text) throws RequestFailure {
        String prefix = text.contains("/") ? text : text + "/";
        if (prefix.endsWith("*")) {
            throw invalid("'prefix' is a prefix already: write it without its star.");
        }
        try {
            ObjectName.parse(prefix.indexOf('/') == prefix.length() - 1 ? prefix + "key" : prefix);
            return prefix;
        } catch (InvalidNameException e) {
            throw invalid("'prefix' must be BUCKET/START: " + e.getMessage() + ".");
        }
    }

    private static RequestFailure invalid(String why) {
        return ErrorCode.INVALID_ARGUMENT.because(why);
    }
}
