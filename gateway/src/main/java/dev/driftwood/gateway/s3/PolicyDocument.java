package dev.driftwood.gateway.s3;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.driftwood.gateway.api.Json;
import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.gateway.wire.PublicAccess;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/**
 * Reads the one kind of bucket policy that is honoured: statements that allow anybody to read. A policy with anything else in it
 * is refused whole, since passing over a condition or a denial would publish more than its author meant.
 */
final class PolicyDocument {
    private static final String ARN = "arn:aws:s3:::";

    private PolicyDocument() {}

    static PublicAccess parse(String bucket, byte[] body) throws RequestFailure {
        ObjectNode policy;
        try {
            policy = Json.parse(body, ObjectNode.class);
        } catch (RequestFailure notJson) {
            throw malformed(notJson.explanation());
        }
        requireOnly(policy, Set.of("Version", "Id", "Statement"));
        if (policy.has("Version")
                && !Set.of("2012-10-17", "2008-10-17")
                        .contains(policy.get("Version").asText())) {
            throw malformed("Its Version must be 2012-10-17.");
        }
        PublicAccess.Builder access = PublicAccess.newBuilder().setPolicy(Json.unambiguous(body));
        for (JsonNode statement : oneOrMore(policy, "Statement")) {
            add(statement, bucket, access);
        }
        return access.build();
    }

    private static void add(JsonNode statement, String bucket, PublicAccess.Builder access) throws RequestFailure {
        requireOnly(statement, Set.of("Sid", "Effect", "Principal", "Action", "Resource"));
        if (!statement.path("Effect").asText().equals("Allow")) {
            throw unsupported("an Effect other than Allow");
        }
        requireAnybody(statement.path("Principal"));
        List<String> resources =
                oneOrMore(statement, "Resource").stream().map(JsonNode::asText).toList();
        String objects = ARN + bucket + "/";
        for (String resource : resources) {
            if (!resource.equals(ARN + bucket) && !resource.startsWith(objects)) {
                throw malformed("The resource " + resource + " is neither " + ARN + bucket + " nor within it.");
            }
            if (resource.contains("${")) {
                throw unsupported("variables");
            }
        }
        List<String> keys = resources.stream()
                .filter(resource -> resource.startsWith(objects))
                .map(resource -> resource.substring(objects.length()))
                .toList();
        boolean readsObjects = false;
        for (JsonNode action : oneOrMore(statement, "Action")) {
            boolean applies = keys.size() < resources.size();
            switch (action.asText().toLowerCase(Locale.ROOT)) {
                case "s3:getobject" -> {
                    readsObjects = true;
                    applies = !keys.isEmpty();
                }
                case "s3:listbucket" -> access.setIsListable(true);
                case "s3:getbucketlocation" -> access.setIsLocatable(true);
                default -> throw unsupported("the action " + action);
            }
            if (!applies) {
                throw malformed("The action " + action + " does not apply to any resource in its statement.");
            }
        }
        if (readsObjects) {
            access.addAllReadable(keys);
        }
    }

    private static void requireAnybody(JsonNode principal) throws RequestFailure {
        List<JsonNode> named =
                principal.size() == 1 && principal.has("AWS") ? oneOrMore(principal, "AWS") : List.of(principal);
        if (!named.stream().allMatch(each -> each.asText().equals("*"))) {
            throw unsupported("a Principal other than *");
        }
    }

    private static List<JsonNode> oneOrMore(JsonNode parent, String name) throws RequestFailure {
        JsonNode value = parent.path(name);
        if (value.isMissingNode() || (value.isArray() && value.isEmpty())) {
            throw malformed("It needs " + name + ".");
        }
        return value.isArray() ? value.valueStream().toList() : List.of(value);
    }

    private static void requireOnly(JsonNode object, Set<String> names) throws RequestFailure {
        for (Map.Entry<String, JsonNode> member : object.properties()) {
            if (!names.contains(member.getKey())) {
                throw unsupported(member.getKey());
            }
        }
    }

    private static RequestFailure malformed(String why) {
        return ErrorCode.MALFORMED_POLICY.because("The policy is not valid. " + why);
    }

    private static RequestFailure unsupported(String what) {
        return ErrorCode.NOT_IMPLEMENTED.because(
                "Driftwood does not support " + what + " in a policy, which may only allow"
                        + " anybody s3:GetObject, s3:ListBucket and s3:GetBucketLocation. Use keys for the rest.");
    }
}
