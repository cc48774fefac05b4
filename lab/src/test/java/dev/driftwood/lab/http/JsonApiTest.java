package dev.driftwood.lab.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.driftwood.client.NodeClient;
import dev.driftwood.client.Response;
import dev.driftwood.lab.client.Retrying;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.cluster.LocalCluster;
import dev.driftwood.tooling.Checkout;
import dev.driftwood.tooling.Folders;
import dev.driftwood.tooling.Json;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.util.Objects;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Everything under /v1 on a healthy cluster. Every reply is also held to the OpenAPI file. */
class JsonApiTest {
    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    private static final Duration PATIENCE = Duration.ofMinutes(1);
    private static final String KEY = "Idempotency-Key";

    private static LocalCluster cluster;
    private static NodeClient one;
    private static NodeClient other;
    private static OpenApi api;

    @BeforeAll
    static void start() throws IOException {
        cluster = LAB.start(ClusterSpec.of(3, 1)).deployShippedFunctions("append", "sample");
        one = cluster.nodes().getFirst().client();
        other = cluster.nodes().getLast().client();
        api = new OpenApi(one);
        Retrying.untilOk(PATIENCE, () -> one.createBucket("box"));
    }

    @Test
    void theFileDescribesExactlyTheEndpointsThatAreServed() {
        JsonNode served = api.check("index", 200, one.send("GET", "/v1")).json();

        assertThat(served).isEqualTo(Json.parse(Json.compact(api.routes())));
        assertThat(one.send("GET", "/v1/nonsense").status()).isEqualTo(404);
        assertThat(one.send("DELETE", "/v1/cluster").header("Allow")).contains("GET");
    }

    @Test
    void aSuccessListsItsResultWritesAndHopsAndCanBeLookedUpAnywhere() {
        one.put("box/digits", "123456789").orThrow();
        String arguments = "{\"source\": \"box/digits\", \"offset\": 0, \"length\": 9, \"output\": \"box/crc\"}";

        Response reply = invoke(200, other, "sample", arguments);

        assertThat(reply.json().path("result").asText()).isEqualTo("cbf43926");
        assertThat(reply.json().at("/writes/0/key").asText()).isEqualTo("box/crc");
        assertThat(one.head("box/crc").header("X-Driftwood-Version"))
                .contains(reply.json().at("/writes/0/version").asText());
        assertThat(reply.json().path("trace")).isNotEmpty();
        Response found = one.send("GET", reply.header("Location").orElseThrow());
        assertThat(api.check("find_invocation", 200, found).json()).isEqualTo(reply.json());
    }

    @Test
    void theSameKeyJoinsTheSameRequestAndRefusesAnother() {
        String arguments = append("box/once", "a");
        Response first = invoke(200, one, "append", arguments, KEY, "order 7/a+b%");

        assertThat(invoke(200, other, "append", arguments, KEY, "order 7/a+b%").json())
                .isEqualTo(first.json());
        invoke(409, other, "append", append("box/once", "b"), KEY, "order 7/a+b%");
        invoke(409, other, "sample", arguments, KEY, "order 7/a+b%");
        assertThat(other.find("order 7/a+b%").json()).isEqualTo(first.json());
        assertThat(one.get("box/once").text()).isEqualTo("a\n");
    }

    @Test
    void anAsynchronousCallIsPendingAndThenEnds() {
        Response accepted = invoke(202, other, "append", append("box/later", "a"), "Prefer", "respond-async");

        String id = accepted.json().path("id").asText();
        await().atMost(PATIENCE).until(() -> one.find(id).succeeded());
        assertThat(one.get("box/later").text()).isEqualTo("a\n");
    }

    @Test
    void aFunctionsOwnFailureIs422AndItsRecordIsFound() {
        String arguments = "{\"source\": \"box/absent\", \"offset\": 0, \"length\": 9}";
        Response failed = invoke(422, one, "sample", arguments, KEY, "doomed");

        assertThat(failed.json().at("/error/message").asText()).contains("box/absent");
        assertThat(api.check("find_invocation", 200, other.send("GET", "/v1/invocations/doomed"))
                        .json())
                .isEqualTo(failed.json());
    }

    @ParameterizedTest
    @ValueSource(strings = {"{", " ", "{} {}", "{'key': 1}", "{\"a\": NaN}"})
    void malformedJsonIsRefused(String body) {
        assertThat(invoke(400, one, "append", body).json().at("/error/code").asText())
                .isEqualTo("malformed_json");
    }

    @Test
    void aRefusedSendLeavesNoRecordAndNoWrite() {
        String arguments = append("box/never", "a");
        invoke(404, one, "no-such-function", arguments, KEY, "refused");
        invoke(413, one, "append", append("box/never", "a".repeat(5_000_000)), KEY, "refused");
        invoke(400, one, "append", "[".repeat(60_000), KEY, "refused");
        invoke(400, one, "append", arguments, KEY, "k".repeat(257));
        invoke(401, new NodeClient(one.url(), "guess"), "append", arguments, KEY, "refused");

        api.check("find_invocation", 404, other.send("GET", "/v1/invocations/refused"));
        assertThat(one.get("box/never").status()).isEqualTo(404);
    }

    @Test
    void eachDeploymentIsANewVersionWithItsOwnLimits() {
        JsonNode first = deploy(200, "/v1/functions/mine").json();
        JsonNode second = deploy(200, "/v1/functions/mine?effects=0").json();

        assertThat(second.path("version").asLong())
                .isGreaterThan(first.path("version").asLong());
        JsonNode failed = invoke(422, other, "mine", append("box/limited", "a")).json();
        assertThat(failed.path("function_version")).isEqualTo(second.path("version"));
        JsonNode found = api.check("find_function", 200, other.send("GET", "/v1/functions/mine"))
                .json();
        assertThat(found.path("limits")).isEqualTo(second.path("limits"));
        JsonNode listed = api.check("list_functions", 200, other.send("GET", "/v1/functions"))
                .json();
        assertThat(listed.findValuesAsText("name")).containsExactly("append", "mine", "sample");
        JsonNode engines =
                api.check("engines", 200, other.send("GET", "/v1/engines")).json();
        assertThat(engines.findValuesAsText("fallback_modules")).containsOnly("0");
    }

    @Test
    void aDeploymentKeepsTheGrantsAndEachLimitThatItDoesNotName() {
        JsonNode first = deploy(200, "/v1/functions/kept?read=box&write=box/out&cpu_ms=500&effects=9")
                .json();

        JsonNode second = deploy(200, "/v1/functions/kept?effects=8").json();
        JsonNode third = deploy(200, "/v1/functions/kept?read=*").json();
        one.send("DELETE", "/v1/functions/kept").orThrow();
        JsonNode anew = deploy(200, "/v1/functions/kept").json();
        one.send("DELETE", "/v1/functions/kept").orThrow();

        assertThat(second.path("grants")).isEqualTo(first.path("grants"));
        assertThat(second.at("/limits/cpu_ms").asInt()).isEqualTo(500);
        assertThat(second.at("/limits/effects").asInt()).isEqualTo(8);
        assertThat(third.path("limits")).isEqualTo(second.path("limits"));
        assertThat(third.path("grants")).isEqualTo(Json.parse("{\"read\": [\"*\"], \"write\": []}"));
        assertThat(anew.at("/grants/write/0").asText()).isEqualTo("*");
        assertThat(anew.at("/limits/cpu_ms").asInt()).isEqualTo(10_000);
    }

    @Test
    void aBadDeploymentIsRefusedAndNamesNothing() {
        api.check("deploy", 400, one.deploy("bad", new byte[] {1, 2, 3}));
        api.check("deploy", 413, one.deploy("bad", new byte[257 << 20]));
        deploy(400, "/v1/functions/bad?cpu_ms=10001");
        deploy(400, "/v1/functions/bad?cpu=1");
        deploy(400, "/v1/functions/..%2Fbad");

        api.check("find_function", 404, one.send("GET", "/v1/functions/bad"));
    }

    @Test
    void everyNodeKnowsAKeysHoldersAndTheirLeader() {
        for (LabNode node : cluster.nodes()) {
            for (int key = 0; key < 20; key++) {
                Response reply = node.client().send("GET", "/v1/objects/box/" + key + "/replicas/replicas");
                JsonNode replicas = api.check("replicas", 200, reply).json();
                assertThat(replicas.path("nodes")).hasSize(3).contains(replicas.path("leader"));
            }
        }
        api.check("replicas", 400, one.send("GET", "/v1/objects/_system/a/replicas"));
    }

    @Test
    void anOperatorSeesTheClusterAndCannotDrainItBelowThreeCopies() {
        JsonNode status =
                api.check("cluster", 200, other.send("GET", "/v1/cluster")).json();

        assertThat(status.findValuesAsText("name"))
                .containsExactlyInAnyOrderElementsOf(
                        cluster.nodes().stream().map(LabNode::name).toList());
        api.check(
                "drain",
                409,
                other.send("POST", "/v1/nodes/" + cluster.nodes().getFirst().name() + "/drain"));
        api.check("drain", 404, other.send("POST", "/v1/nodes/nobody/drain"));
        api.check("cancel_drain", 404, other.send("DELETE", "/v1/nodes/nobody/drain"));
        api.check(
                "cancel_drain",
                200,
                other.send("DELETE", "/v1/nodes/" + cluster.nodes().getFirst().name() + "/drain"));
        api.check(
                "revive",
                404,
                other.send("POST", "/v1/nodes/" + cluster.nodes().getFirst().name() + "/gone"));
        assertThat(api.check("trust", 200, other.send("POST", "/v1/nodes/s0,s1/trust"))
                        .json()
                        .path("trusted"))
                .isEmpty();
        api.check("trust", 404, other.send("POST", "/v1/nodes/nobody/trust"));
        api.check("split", 202, other.send("POST", "/v1/objects/any/key/split"));
        api.check("use_placement", 200, other.send("PUT", "/v1/node/placement", BodyPublishers.ofString("adaptive")));
        api.check("use_placement", 400, other.send("PUT", "/v1/node/placement", BodyPublishers.ofString("walk")));
        api.check("health", 200, other.send("GET", "/v1/health"));
        assertThat(api.check("activity", 200, other.send("GET", "/v1/activity"))
                        .json()
                        .path("nodes"))
                .hasSize(4);
        assertThat(api.check("metrics", 200, other.send("GET", "/metrics")).text())
                .contains("driftwood_http_requests_seconds_count{operation=\"drain\",status=\"409\"} 1");
    }

    private static Response invoke(int status, NodeClient node, String function, String body, String... headers) {
        String path = "/v1/functions/" + function + "/invocations";
        return api.check("invoke", status, node.send("POST", path, BodyPublishers.ofString(body), headers));
    }

    private static Response deploy(int status, String target) {
        byte[] wasm = Folders.readBytes(
                Objects.requireNonNull(Checkout.shippedFunctions().get("append")));
        return api.check("deploy", status, one.send("PUT", target, BodyPublishers.ofByteArray(wasm)));
    }

    private static String append(String key, String line) {
        return "{\"key\": \"" + key + "\", \"line\": \"" + line + "\"}";
    }
}
