package dev.driftwood.lab.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.driftwood.client.NodeClient;
import dev.driftwood.client.Response;
import dev.driftwood.lab.client.RawUrlSigner;
import dev.driftwood.lab.client.Retrying;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LocalCluster;
import dev.driftwood.tooling.Checkout;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class RollbackTest {
    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    private static final Duration PATIENCE = Duration.ofMinutes(2);

    private static LocalCluster cluster;
    private static NodeClient owner;
    private static OpenApi api;

    @BeforeAll
    static void start() throws IOException {
        cluster = LAB.start(ClusterSpec.of(1, 1)).deployShippedFunctions("append", "sample");
        owner = cluster.client().withTimeout(PATIENCE);
        api = new OpenApi(owner);
        Retrying.untilOk(PATIENCE, () -> owner.createBucket("box"));
        owner.put("box/source", "text").orThrow();
    }

    @Test
    void aRollbackServesOnEveryNodeAndFindsItsRenditionsCached() throws IOException {
        JsonNode good = deploy(owner, "tool", "sample").orThrow().json();
        api.check("rollback", 409, owner.send("POST", "/v1/functions/tool/rollback"));
        String url = RawUrlSigner.ownerOf(cluster.describe()).sign("tool", "box/source", "offset=0&length=4");
        String rendition = owner.send("GET", url).orThrow().text();
        JsonNode bad = deploy(owner, "tool?cpu_ms=500", "append").orThrow().json();
        List<String> computed = renditionsComputed();

        assertThat(api.check("rollback", 200, owner.send("POST", "/v1/functions/tool/rollback"))
                        .json())
                .isEqualTo(good);

        assertThat(cluster.nodes())
                .map(node -> node.client().send("GET", url).text())
                .containsOnly(rendition);
        assertThat(renditionsComputed()).isNotEmpty().isEqualTo(computed);
        assertThat(api.check("list_versions", 200, owner.send("GET", "/v1/functions/tool/versions"))
                        .json()
                        .path("versions"))
                .containsExactly(good, bad);
        assertThat(owner.send("POST", "/v1/functions/tool/rollback?version=" + bad.path("version"))
                        .json())
                .isEqualTo(bad);
        api.check("rollback", 400, owner.send("POST", "/v1/functions/tool/rollback?version=last"));
        api.check("rollback", 404, owner.send("POST", "/v1/functions/nothing/rollback"));
    }

    @Test
    void aVersionThatIsDeployedAgainIsStillTheStepBackFromItsSuccessor() throws IOException {
        deploy(owner, "again", "sample").orThrow();
        JsonNode bad = deploy(owner, "again", "append").orThrow().json();
        owner.send("POST", "/v1/functions/again/rollback").orThrow();
        JsonNode good = deploy(owner, "again", "sample").orThrow().json();
        owner.send("POST", "/v1/functions/again/rollback?version=" + bad.path("version"))
                .orThrow();

        assertThat(owner.send("POST", "/v1/functions/again/rollback").json()).isEqualTo(good);
    }

    @Test
    void aKeyDeploysOnlyUnderItsPrefixAndWithinItsGrants() throws IOException {
        JsonNode key = owner.send("POST", "/v1/keys", BodyPublishers.ofString("""
                {"read": ["box/team/"], "deploy": ["team-"]}"""))
                .orThrow()
                .json();
        var team = new NodeClient(owner.url(), key.path("token").asText()).withTimeout(PATIENCE);
        deploy(owner, "team-tool", "sample").orThrow();

        for (String target : List.of(
                "other?read=box/team/", "team-new", "team-tool", "team-tool?read=box", "team-tool?write=box/team/")) {
            api.check("deploy", 403, deploy(team, target, "sample"));
        }
        api.check("deploy", 200, deploy(team, "team-tool?read=box/team/", "sample"));
        api.check("deploy", 200, deploy(team, "team-tool", "append"));
        api.check("rollback", 200, team.send("POST", "/v1/functions/team-tool/rollback"));
        assertThat(api.check("rollback", 403, team.send("POST", "/v1/functions/team-tool/rollback"))
                        .text())
                .contains("read *");
        api.check("list_versions", 200, team.send("GET", "/v1/functions/team-tool/versions"));
        api.check("delete_function", 403, team.send("DELETE", "/v1/functions/sample"));
    }

    private static Response deploy(NodeClient caller, String target, String module) throws IOException {
        return caller.send(
                "PUT",
                "/v1/functions/" + target,
                BodyPublishers.ofFile(Checkout.root().resolve("build/functions/" + module + ".wasm")));
    }

    private static List<String> renditionsComputed() {
        return cluster.nodes().stream()
                .flatMap(node -> node.client().send("GET", "/metrics").text().lines())
                .filter(line -> line.startsWith("driftwood_renditions_computed_total"))
                .toList();
    }
}
