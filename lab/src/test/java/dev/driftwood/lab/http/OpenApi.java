package dev.driftwood.lab.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import dev.driftwood.client.NodeClient;
import dev.driftwood.client.Response;
import java.io.IOException;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;

/** The OpenAPI file that a node serves, as a judge of that node's replies. */
final class OpenApi {
    private final JsonNode document;
    private final Map<String, String> routes = new HashMap<>();
    private final Map<String, JsonNode> responses = new HashMap<>();

    OpenApi(NodeClient node) throws IOException {
        document = new YAMLMapper()
                .readTree(node.send("GET", "/v1/openapi.yaml").orThrow().body());
        document.path("paths")
                .forEachEntry((path, item) -> item.forEachEntry((method, operation) -> {
                    if (operation.has("operationId")) {
                        String id = operation.path("operationId").asText();
                        routes.put(id, method.toUpperCase(Locale.ROOT) + " " + path);
                        responses.put(id, operation.path("responses"));
                    }
                }));
    }

    /** Each operation's method and path, by its id. */
    Map<String, String> routes() {
        return routes;
    }

    /** Returns the reply, once it has been found to be what the file describes for that operation and status. */
    Response check(String operation, int expectedStatus, Response reply) {
        assertThat(reply.status()).as("%s", reply).isEqualTo(expectedStatus);
        JsonNode described = responses.getOrDefault(operation, document.path("none"));
        String status = Integer.toString(reply.status());
        JsonNode response = described.path(described.has(status) || reply.ok() ? status : "default");
        if (response.has("$ref")) {
            response = document.at(response.path("$ref").asText().substring(1));
        }
        String type = reply.header("Content-Type").orElseThrow().split(";")[0];
        JsonNode content = response.path("content").path(type);
        assertThat(content.isObject())
                .as("%s as %s is described for %s", status, type, operation)
                .isTrue();
        if (content.has("schema")) {
            ObjectNode schema = content.path("schema").deepCopy();
            schema.set("components", document.path("components"));
            var registry = SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12);
            assertThat(registry.getSchema(schema).validate(reply.json()))
                    .as("%s", reply)
                    .isEmpty();
        }
        return reply;
    }
}
