package dev.driftwood.gateway.s3;

import com.fasterxml.jackson.databind.JsonNode;
import dev.driftwood.gateway.api.Json;
import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.RequestFailure;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** What the signer of an upload form allows its fields and its file to be. */
record FormPolicy(Instant expires, List<FieldCondition> conditions, long leastBytes, long mostBytes) {
    /** The fields that no policy could cover, since they are made from it. */
    private static final Set<String> SIGNATURE = Set.of("policy", "x-amz-signature", "signature", "awsaccesskeyid");

    record FieldCondition(String field, String value, boolean isPrefix) {
        boolean holdsFor(String given) {
            // A browser takes the last type of a list, so each of them must have the prefix.
            Stream<String> values = field.equals("content-type") ? Stream.of(given.split(", *", -1)) : Stream.of(given);
            return isPrefix ? values.allMatch(each -> each.startsWith(value)) : given.equals(value);
        }
    }

    static FormPolicy parse(String base64) throws RequestFailure {
        JsonNode document;
        Instant expires;
        try {
            document = Json.parse(Base64.getMimeDecoder().decode(base64), JsonNode.class);
            expires = Instant.parse(document.path("expiration").asText());
        } catch (RequestFailure | IllegalArgumentException | DateTimeException e) {
            throw invalid(String.valueOf(e.getMessage()));
        }
        if (document.size() != 2 || !document.path("conditions").isArray()) {
            throw invalid("it must have an expiration and a list of conditions, and nothing else");
        }
        var conditions = new ArrayList<FieldCondition>();
        long least = 0;
        long most = S3StoreAdapter.MAX_OBJECT_BYTES;
        for (JsonNode condition : document.path("conditions")) {
            if (condition.isObject()) {
                condition.forEachEntry((field, value) ->
                        conditions.add(new FieldCondition(field.toLowerCase(Locale.ROOT), value.asText(), false)));
            } else if (condition.size() == 3 && condition.path(0).asText().equalsIgnoreCase("content-length-range")) {
                least = Math.max(least, bytesIn(condition.path(1)));
                most = Math.min(most, bytesIn(condition.path(2)));
            } else {
                conditions.add(comparison(condition));
            }
        }
        return new FormPolicy(expires, conditions, least, most);
    }

    /** Every condition must hold, and every field must have a condition. An absent field counts as empty. */
    void check(Map<String, String> fields) throws RequestFailure {
        for (FieldCondition condition : conditions) {
            if (!condition.holdsFor(fields.getOrDefault(condition.field(), ""))) {
                throw ErrorCode.ACCESS_DENIED.because("Invalid according to Policy: the field " + condition.field()
                        + (condition.isPrefix() ? " must start with '" : " must be '") + condition.value() + "'.");
            }
        }
        for (String field : fields.keySet()) {
            if (!SIGNATURE.contains(field)
                    && !field.startsWith("x-ignore-")
                    && conditions.stream()
                            .noneMatch(condition -> condition.field().equals(field))) {
                throw ErrorCode.ACCESS_DENIED.because(
                        "Invalid according to Policy: it has no condition on " + field + ".");
            }
        }
    }

    private static FieldCondition comparison(JsonNode condition) throws RequestFailure {
        String operator = condition.path(0).asText().toLowerCase(Locale.ROOT);
        String field = condition.path(1).asText().toLowerCase(Locale.ROOT);
        if (condition.size() != 3
                || !Set.of("eq", "starts-with").contains(operator)
                || !field.startsWith("$")
                || !condition.path(2).isValueNode()) {
            throw invalid("the condition " + condition + " is not eq, starts-with or content-length-range");
        }
        return new FieldCondition(field.substring(1), condition.path(2).asText(), operator.equals("starts-with"));
    }

    private static long bytesIn(JsonNode limit) throws RequestFailure {
        if (!limit.asText().matches("\\d{1,18}")) {
            throw invalid("content-length-range takes two numbers of bytes");
        }
        return Long.parseLong(limit.asText());
    }

    private static RequestFailure invalid(String why) {
        return ErrorCode.INVALID_POLICY_DOCUMENT.because("The form's policy is not valid: " + why);
    }
}
