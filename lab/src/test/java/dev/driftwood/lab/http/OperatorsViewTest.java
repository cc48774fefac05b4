package dev.driftwood.lab.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.driftwood.client.InvocationReply;
import dev.driftwood.client.NodeClient;
import dev.driftwood.lab.client.Retrying;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.cluster.LocalCluster;
import dev.driftwood.lab.host.ExternalCommand;
import dev.driftwood.tooling.Checkout;
import dev.driftwood.tooling.Folders;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What an operator watches, judged by the real tools: Prometheus's checker, and a browser. */
class OperatorsViewTest {
    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    private static final String PROMTOOL = inCheckout("build/tools/promtool").toString();
    private static final Path ALERTS = inCheckout("release/etc/prometheus-alerts.yml");

    /** If the page took this for markup, its text would lack the tags. */
    private static final String SOURCE = "box/<b>bold</b>";

    private static LocalCluster cluster;
    private static InvocationReply invocation;

    @BeforeAll
    static void start() {
        cluster = LAB.start(ClusterSpec.of(3, 1)).deployShippedFunctions("sample");
        NodeClient client = cluster.nodes().getLast().client();
        Retrying.untilOk(Duration.ofMinutes(1), () -> client.createBucket("box"));
        client.put(SOURCE, new byte[4 << 20]).orThrow();
        var arguments = Map.of("source", SOURCE, "offset", 0, "length", 4 << 20, "output", "box/crc");
        invocation =
                Retrying.untilEnded(Duration.ofMinutes(1), () -> client.invokeAs("a journey", "sample", arguments));
    }

    @Test
    void everyNodesMetricsAndTheAlertRulesPassPromtool() {
        for (LabNode node : cluster.nodes()) {
            ExternalCommand.of(PROMTOOL, "check", "metrics").run(scrape(node));
        }
        ExternalCommand.of(PROMTOOL, "check", "rules", ALERTS.toString()).run();
    }

    @Test
    void aFillingDiskAndAnExpiringCertificateFireTheirAlerts() {
        assertThat(ExternalCommand.of(
                                PROMTOOL,
                                "test",
                                "rules",
                                inCheckout("lab/src/test/resources/alert-tests.yml")
                                        .toString())
                        .run())
                .contains("SUCCESS");
    }

    @Test
    void aBucketsBytesAreCountedOnceAndEveryNodeTellsOfItsDisk() {
        NodeClient client = cluster.client();
        client.createBucket("sized").orThrow();
        IntStream.range(0, 20)
                .forEach(i -> client.put("sized/" + i, new byte[1000]).orThrow());

        await().atMost(Duration.ofMinutes(5))
                .until(() -> client.send("GET", "/v1/activity")
                                .json()
                                .at("/bucket_bytes/sized")
                                .asLong()
                        == 20_000);
        assertThat(client.send("GET", "/v1/activity").json().findValues("disk_size_bytes"))
                .map(JsonNode::asLong)
                .containsOnly(cluster.dir().toFile().getTotalSpace());
    }

    @Test
    void everyMetricThatTheRulesOrTheGuideNameIsServed() {
        // A trigger's metrics appear with the trigger.
        cluster.client().createBucket("watched").orThrow();
        var trigger = BodyPublishers.ofString("{\"prefix\": \"watched/\", \"function\": \"sample\"}");
        cluster.nodes()
                .getFirst()
                .client()
                .send("PUT", "/v1/triggers/any", trigger)
                .orThrow();
        String served =
                scrape(cluster.nodes().getFirst()) + scrape(cluster.nodes().getLast());
        String naming = Folders.read(ALERTS) + Folders.read(inCheckout("docs/monitoring.md"));

        assertThat(Pattern.compile("driftwood_\\w+").matcher(naming).results().map(MatchResult::group))
                .isNotEmpty()
                .allSatisfy(name ->
                        assertThat(served.contains("\n" + name)).as(name).isTrue());
    }

    @Test
    void theConsoleAsksForTheTokenAndThenShowsTheNodesAndAJourney() {
        String shown = ExternalCommand.of(
                        "env",
                        "DRIFTWOOD_TOKEN=" + cluster.client().token(),
                        "/usr/bin/python3",
                        inCheckout("lab/src/test/clients/browser.py").toString(),
                        cluster.nodes().getFirst().url().toString(),
                        invocation.id())
                .run();

        assertThat(shown)
                .contains("4 nodes", "rack r2", "s0", "c0", "sample succeeded", "read\t" + SOURCE, "write\tbox/crc")
                .contains("dots: " + invocation.trace().size());
    }

    @Test
    void everyCallIsCountedOnceAndAMonitorSeesNeitherIdsNorMessages() throws IOException {
        NodeClient owner = cluster.client();
        owner.deploy(
                        "counted",
                        Folders.readBytes(Objects.requireNonNull(
                                Checkout.shippedFunctions().get("sample"))))
                .orThrow();
        for (LabNode node : cluster.nodes()) {
            for (String source : List.of(SOURCE, "box/<i>secret</i>")) {
                var arguments = Map.of("source", source, "offset", 0, "length", 1);
                for (int send = 0; send < 2; send++) {
                    Retrying.untilEnded(
                            Duration.ofMinutes(1),
                            () -> node.client().invokeAs(source + node.name(), "counted", arguments));
                }
            }
        }
        JsonNode key = owner.send("POST", "/v1/keys", BodyPublishers.ofString("{\"monitor\": true}"))
                .json();
        var monitor = new NodeClient(owner.url(), key.path("token").asText());
        var api = new OpenApi(owner);

        await().atMost(Duration.ofMinutes(1)).untilAsserted(() -> {
            JsonNode seen = api.check("statistics", 200, monitor.send("GET", "/v1/statistics"))
                    .json();
            assertThat(seen.at("/functions/0/name").asText()).isEqualTo("counted");
            assertThat(seen.at("/functions/0/last_hour/succeeded").asInt()).isEqualTo(4);
            assertThat(seen.at("/functions/0/last_hour/failed").asInt()).isEqualTo(4);
            assertThat(seen.toString()).contains("not_found").doesNotContain("box/");
        });
        assertThat(consoleText(owner, "not_found")).contains("counted\t8\t4", "box/<i>secret</i>");
    }

    private static String consoleText(NodeClient viewer, String awaited) {
        String script = inCheckout("lab/src/test/clients/console_text.py").toString();
        return ExternalCommand.of(
                        "env",
                        "DRIFTWOOD_TOKEN=" + viewer.token(),
                        "/usr/bin/python3",
                        script,
                        viewer.url().toString(),
                        awaited)
                .run()
                .replaceAll("\\s*\t\\s*", "\t");
    }

    private static String scrape(LabNode node) {
        return node.client().send("GET", "/metrics").orThrow().text();
    }

    private static Path inCheckout(String path) {
        return Checkout.root().resolve(path);
    }
}
