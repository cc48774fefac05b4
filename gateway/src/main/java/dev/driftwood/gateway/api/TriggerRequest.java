package dev.driftwood.gateway.api;

import static dev.driftwood.gateway.api.LikelyTypoCheck.AS_WRITTEN;

import com.fasterxml.jackson.databind.JsonNode;
import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.invocation.wire.TriggerDefinition;
import dev.driftwood.store.object.InvalidNameException;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.wire.EventFilter;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * The checked body of a request that makes a trigger or a job.
 *
 * @param filter its prefix has a slash after its bucket
 * @param fields the body, of which {@link #applyTo} takes what it has
 */
record TriggerRequest(EventFilter filter, JsonNode fields) {
    /** Every node keeps every trigger in memory. */
    static final int MAX_BODY_BYTES = 8 << 10;

    static final List<String> OF_A_TRIGGER = List.of(
            "prefix", "function", "arguments", "on", "suffixes", "existing", "rate", "notify", "workflow", AS_WRITTEN);
    static final List<String> OF_A_JOB =
            List.of("prefix", "function", "arguments", "on", "suffixes", "rate", "notify", "workflow", AS_WRITTEN);
    private static final List<String> OF_A_CHANGE =
            List.of("function", "arguments", "rate", "notify", "workflow", AS_WRITTEN);

    /** A walk has a copy of the suffixes, and the whole must fit a slot of the catalog. */
    private static final int MAX_LIST_BYTES = 1024;

    private static final Pattern SUFFIX = Pattern.compile("[^*\\p{Cs}]{1,32}");
    private static final Pattern CHANGE = Pattern.compile("write|delete");
    private static final double LEAST_RATE = 0.01;
    private static final double GREATEST_RATE = 1e9;
    private static final Pattern LONE_SURROGATE = Pattern.compile("\\p{Cs}");

    static TriggerRequest parse(byte[] body, List<String> allowed) throws RequestFailure {
        JsonNode root = checked(body, allowed);
        var _ = text(root, "function");
        List<String> changes = root.has("on") ? texts(root, "on", CHANGE, "\"write\" or \"delete\"") : List.of("write");
        if (changes.isEmpty()) {
            throw invalid("'on' needs \"write\", \"delete\" or both.");
        }
        if (!root.path(AS_WRITTEN).booleanValue()) {
            LikelyTypoCheck.refuseInPrefix("prefix", text(root, "prefix"));
        }
        EventFilter filter = EventFilter.newBuilder()
                .setPrefix(checkPrefix(text(root, "prefix")))
                .addAllSuffixes(texts(root, "suffixes", SUFFIX, "1 to 32 characters without a star, such as \".jpg\""))
                .setSkipsWrites(!changes.contains("write"))
                .setTakesDeletes(changes.contains("delete"))
                .build();
        return new TriggerRequest(filter, root).withoutMistakes();
    }

    /** For a request that changes a job, and leaves out what is to stay. */
    static TriggerRequest parseChange(byte[] body, EventFilter ofTheJob) throws RequestFailure {
        JsonNode root = checked(body, OF_A_CHANGE);
        if (root.size() == (root.has(AS_WRITTEN) ? 1 : 0)) {
            throw invalid("Nothing would change. Give 'function', 'arguments', 'rate' or 'notify'.");
        }
        return new TriggerRequest(ofTheJob, root).withoutMistakes();
    }

    private TriggerRequest withoutMistakes() throws RequestFailure {
        if (!fields.path(AS_WRITTEN).booleanValue()) {
            for (JsonNode suffix : fields.path("suffixes")) {
                LikelyTypoCheck.refuseInSuffix(suffix.textValue());
            }
            LikelyTypoCheck.refuseInArguments(fields.path("arguments"), bucket());
            LikelyTypoCheck.refusePlaceholders("notify", fields.path("notify"));
        }
        return this;
    }

    private static JsonNode checked(byte[] body, List<String> allowed) throws RequestFailure {
        JsonNode root = Json.exactTree(body);
        if (!root.isObject()) {
            throw invalid("The body must be a JSON object. Its fields are " + allowed + ".");
        }
        for (var field : root.properties()) {
            if (!allowed.contains(field.getKey())) {
                throw invalid("There is no field '" + field.getKey() + "'. The fields are " + allowed + ".");
            }
        }
        require(root, "function", JsonNode::isTextual, "a string");
        require(root, "arguments", JsonNode::isObject, "a JSON object");
        require(root, "notify", url -> url.isNull() || url.isTextual(), "a URL, or null");
        require(root, "workflow", JsonNode::isBoolean, "true or false");
        require(root, "existing", JsonNode::isBoolean, "true or false");
        require(root, AS_WRITTEN, JsonNode::isBoolean, "true or false");
        require(
                root,
                "rate",
                rate -> rate.isNull() || (rate.doubleValue() >= LEAST_RATE && rate.doubleValue() <= GREATEST_RATE),
                "a number of invocations a second, from " + LEAST_RATE + " up, or null for no limit");
        return root;
    }

    private static void require(JsonNode root, String field, Predicate<JsonNode> isRight, String what)
            throws RequestFailure {
        if (root.has(field) && !isRight.test(root.get(field))) {
            throw invalid("'" + field + "' must be " + what + ".");
        }
    }

    private static List<String> texts(JsonNode root, String field, Pattern each, String what) throws RequestFailure {
        require(
                root,
                field,
                list -> list.isArray()
                        && Json.bytes(list).length <= MAX_LIST_BYTES
                        && list.valueStream()
                                .allMatch(text -> text.isTextual()
                                        && each.matcher(text.textValue()).matches()),
                "a list of at most " + MAX_LIST_BYTES + " bytes of strings, each " + what);
        return root.path(field).valueStream().map(JsonNode::textValue).toList();
    }

    TriggerDefinition.Builder applyTo(TriggerDefinition.Builder definition) {
        function().ifPresent(definition::setFunction);
        if (fields.has("arguments") || definition.getArguments().isEmpty()) {
            definition.setArguments(arguments());
        }
        if (fields.has("workflow")) {
            definition.setIsWorkflow(fields.get("workflow").booleanValue());
        }
        if (fields.has("rate")) {
            definition.setRate(fields.get("rate").doubleValue());
        }
        if (fields.has("notify")) {
            definition.setNotify(receiver().orElse(""));
        }
        return definition;
    }

    Optional<String> receiver() {
        return Optional.ofNullable(fields.path("notify").textValue());
    }

    Optional<String> function() {
        return Optional.ofNullable(fields.path("function").textValue());
    }

    /** A JSON object, written afresh so that no escape hides a placeholder. */
    String arguments() {
        return fields.has("arguments") ? rewritten(fields.get("arguments")) : "{}";
    }

    boolean coversExisting() {
        return fields.path("existing").booleanValue();
    }

    String bucket() {
        return filter.getPrefix().substring(0, filter.getPrefix().indexOf('/'));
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
