package dev.driftwood.lab.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.driftwood.client.NodeClient;
import dev.driftwood.client.Response;
import dev.driftwood.lab.client.Retrying;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.cluster.LocalCluster;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What the owner has taken back is used nowhere. */
class EndedRightsTest {
    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    private static final Duration PATIENCE = Duration.ofMinutes(1);
    private static final String PAGE = "https://old.example";

    @Test
    void changingTheOwnersSecretKeyStopsTheTriggersOfOtherKeys() {
        LocalCluster cluster = LAB.start(ClusterSpec.of(1, 0)).deployShippedFunctions("append");
        NodeClient owner = cluster.client();
        Retrying.untilOk(PATIENCE, () -> owner.createBucket("box"));
        var tenant = new NodeClient(owner.url(), makeKey(owner));
        tenant.send("PUT", "/v1/triggers/log", BodyPublishers.ofString("""
                {"prefix": "box/in/", "function": "append", "arguments": {"key": "box/log", "line": "x"}}""")).orThrow();

        LabNode node = cluster.node("s0");
        node.stop();
        node.setSetting("auth.secret_key", "a-new-secret-key").start().awaitReady();
        Retrying.untilOk(PATIENCE, () -> owner.put("box/in/private", "x"));

        assertThat(owner.send("GET", "/v1/triggers").json().findValuesAsText("stalled"))
                .containsExactly("key_revoked");
        assertThat(owner.send("GET", "/v1/keys").json().path("keys")).isEmpty();
        assertThat(owner.head("box/log").status()).isEqualTo(404);
        new NodeClient(owner.url(), makeKey(owner)).get("box/in/private").orThrow();
    }

    @Test
    void aNodeThatCannotReadTheCatalogDoesNotUseCorsRulesThatWereDeleted() {
        LocalCluster cluster = LAB.start(ClusterSpec.of(1, 1));
        NodeClient owner = cluster.node("s0").client();
        LabNode gateway = cluster.node("c0");
        Retrying.untilOk(PATIENCE, () -> owner.createBucket("box"));
        owner.send("PUT", "/box?cors", BodyPublishers.ofString("""
                <CORSConfiguration><CORSRule><AllowedOrigin>*</AllowedOrigin><AllowedMethod>GET</AllowedMethod></CORSRule>
                </CORSConfiguration>""")).orThrow();
        await().atMost(PATIENCE).until(() -> preflight(gateway).status() == 200);

        gateway.pause();
        owner.send("DELETE", "/box?cors").orThrow();
        cluster.node("s0").kill();
        gateway.resume();

        assertThat(preflight(gateway).status()).isEqualTo(503);
        assertThat(gateway.client().send("GET", "/box/key", "Origin", PAGE).header("Access-Control-Allow-Origin"))
                .isEmpty();
    }

    private static String makeKey(NodeClient owner) {
        return owner.send("POST", "/v1/keys", BodyPublishers.ofString("""
                        {"read": ["box"], "write": ["box/log"], "invoke": ["append"]}"""))
                .orThrow()
                .json()
                .path("token")
                .asText();
    }

    private static Response preflight(LabNode node) {
        return node.client().send("OPTIONS", "/box/key", "Origin", PAGE, "Access-Control-Request-Method", "GET");
    }
}
