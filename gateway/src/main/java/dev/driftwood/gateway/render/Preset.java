package dev.driftwood.gateway.render;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.JsonNodeType;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import dev.driftwood.gateway.api.Json;
import dev.driftwood.gateway.api.LikelyTypoCheck;
import dev.driftwood.gateway.auth.Permissions;
import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.gateway.wire.StoredPreset;
import dev.driftwood.invocation.function.Grants;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import java.util.stream.Stream;

/** A rendition with a name. Its function and arguments are fixed, and a request chooses only a source under its prefix. */
record Preset(String name, StoredPreset stored) {
    /** The name is passed over, so that a description can be put again. */
    private static final Map<String, JsonNodeType> FIELDS = Map.of(
            "name",
            JsonNodeType.STRING,
            "prefix",
            JsonNodeType.STRING,
            "function",
            JsonNodeType.STRING,
            "arguments",
            JsonNodeType.OBJECT,
            "read",
            JsonNodeType.ARRAY,
            "max_age_seconds",
            JsonNodeType.NUMBER,
            "public",
            JsonNodeType.BOOLEAN,
            LikelyTypoCheck.AS_WRITTEN,
            JsonNodeType.BOOLEAN);

    static Preset parse(String name, byte[] json) throws RequestFailure {
        if (!name.matches("[A-Za-z0-9][\\w.-]{0,127}")) {
            throw invalid("A preset's name is 1 to 128 letters, digits, dots, dashes and underscores, and starts with a"
                    + " letter or a digit.");
        }
        JsonNode body = Json.exactTree(json);
        checkFields(body);
        if (!body.path(LikelyTypoCheck.AS_WRITTEN).booleanValue()) {
            LikelyTypoCheck.refuseInPrefix("prefix", body.path("prefix").asText());
            for (JsonNode prefix : body.path("read")) {
                LikelyTypoCheck.refuseInPrefix("read", prefix.asText());
            }
            LikelyTypoCheck.refusePlaceholders("arguments", body.path("arguments"));
        }
        List<String> readable = readable(body);
        var stored = StoredPreset.newBuilder()
                .setPrefix(readable.getFirst())
                .setFunction(body.path("function").asText())
                .setArguments(body.has("arguments") ? body.path("arguments").toString() : "{}")
                .addAllRead(readable.stream().distinct().skip(1).toList())
                .setIsPublic(body.path("public").asBoolean());
        if (body.has("max_age_seconds")) {
            JsonNode seconds = body.path("max_age_seconds");
            if (!seconds.isInt() || seconds.asInt() < 0) {
                throw invalid("'max_age_seconds' is a whole number from 0 to " + Integer.MAX_VALUE + ".");
            }
            stored.setMaxAgeSeconds(seconds.asInt());
        }
        var preset = new Preset(name, stored.build());
        var _ = preset.options();
        return preset;
    }

    RenditionOptions options() throws RequestFailure {
        return RenditionOptions.of(
                (ObjectNode) Json.exactTree(stored.getArguments().getBytes(UTF_8)));
    }

    /** All that its function may read, whatever a source's content tells it to. */
    Grants grants() {
        return new Grants(
                Stream.concat(Stream.of(stored.getPrefix()), stored.getReadList().stream())
                        .toList(),
                List.of());
    }

    Optional<Duration> maxAge() {
        return stored.hasMaxAgeSeconds()
                ? Optional.of(Duration.ofSeconds(stored.getMaxAgeSeconds()))
                : Optional.empty();
    }

    ObjectNode describe() {
        ObjectNode description = JsonNodeFactory.instance
                .objectNode()
                .put("name", name)
                .put("prefix", stored.getPrefix())
                .put("function", stored.getFunction())
                .putRawValue("arguments", new RawValue(stored.getArguments()))
                .put("public", stored.getIsPublic());
        stored.getReadList().forEach(description.putArray("read")::add);
        maxAge().ifPresent(age -> description.put("max_age_seconds", age.toSeconds()));
        return description;
    }

    private static void checkFields(JsonNode body) throws RequestFailure {
        if (!body.has("prefix") || !body.has("function")) {
            throw invalid("The body must be a JSON object with a prefix and a function.");
        }
        Json.requireWholeCharacters(body);
        for (var field : body.properties()) {
            JsonNodeType type = FIELDS.get(field.getKey());
            if (type == null) {
                throw invalid(
                        "A preset has no '" + field.getKey() + "'. It has " + new TreeSet<>(FIELDS.keySet()) + ".");
            }
            if (type != field.getValue().getNodeType()) {
                throw invalid(
                        "'" + field.getKey() + "' must be a JSON " + type.name().toLowerCase(Locale.ROOT) + ".");
            }
        }
    }

    /** The prefix comes first. Naming a watermark is leave enough to read it. */
    private static List<String> readable(JsonNode body) throws RequestFailure {
        var prefixes = new ArrayList<>(List.of(body.path("prefix")));
        body.path("read").forEach(prefixes::add);
        Optional.of(body.at("/arguments/watermark/source"))
                .filter(JsonNode::isTextual)
                .ifPresent(prefixes::add);
        if (prefixes.stream()
                .anyMatch(prefix -> !prefix.isTextual() || prefix.asText().equals("*"))) {
            throw invalid("'prefix', and each entry of 'read', is BUCKET/START or a bucket.");
        }
        return Permissions.parseGrants(prefixes.stream().map(JsonNode::asText).toList(), List.of())
                .read();
    }

    private static RequestFailure invalid(String why) {
        return ErrorCode.INVALID_ARGUMENT.because(why);
    }
}
