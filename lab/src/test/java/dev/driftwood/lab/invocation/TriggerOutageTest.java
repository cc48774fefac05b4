package dev.driftwood.lab.invocation;

import static dev.driftwood.lab.invocation.TestCluster.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.driftwood.client.NodeClient;
import dev.driftwood.lab.Parallel;
import dev.driftwood.lab.chaos.history.Script;
import dev.driftwood.lab.chaos.history.Script.Action;
import dev.driftwood.lab.client.Retrying;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.tooling.Checkout;
import dev.driftwood.tooling.Json;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A shard is down for longer than an invocation's time limit, and than records are kept. */
class TriggerOutageTest {
    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    private static final Duration LONGER_THAN_THE_TIME_LIMIT = Duration.ofSeconds(28);
    private static final String DEAD = "test/dead";

    @Test
    void triggersThatNeedADeadShardWaitForItRepeatNoWriteAndHoldUpNoOther() {
        var cluster = TestCluster.on(LAB.start(ClusterSpec.of(5, 0).withSetting("invocation.keep_records", "10s")));
        byte[] probe = cluster.compileGuest(Checkout.root().resolve("functions/chaos/probe.c"));
        Retrying.untilOk(PATIENCE, () -> cluster.client().withTimeout(PATIENCE).deploy("probe", probe));
        List<String> victims = cluster.client().replicas(DEAD).nodes().subList(0, 2);
        NodeClient client = cluster.nodes().nodes().stream()
                .filter(node -> !victims.contains(node.name()))
                .findFirst()
                .orElseThrow()
                .client();
        List<String> logs = healthy(client, victims, "test/log", 2);
        List<String> sources = healthy(client, victims, "test/in/", 10);
        var midway = new Script(
                "midway",
                List.of(
                        new Script.Step(Action.APPEND, List.of(logs.getFirst()), "before:48"),
                        new Script.Step(Action.READ, List.of(DEAD), null),
                        new Script.Step(Action.APPEND, List.of(logs.getFirst()), "after:48")),
                0);
        Parallel.forEach(
                List.<Runnable>of(
                        () -> put(client, "midway", sources.getFirst(), "probe", midway),
                        () -> put(client, "blocked", "test/in/", "append", Map.of("key", DEAD, "line", "{object}")),
                        () -> put(
                                client,
                                "fine",
                                "test/in/",
                                "append",
                                Map.of("key", logs.getLast(), "line", "{object}"))),
                Runnable::run);

        victims.forEach(name -> cluster.nodes().node(name).kill());
        sources.forEach(source -> Retrying.untilOk(PATIENCE, () -> client.put(source, "x")));
        await().atMost(PATIENCE)
                .until(() -> client.get(logs.getLast()).text().lines().count() == sources.size());
        await().during(LONGER_THAN_THE_TIME_LIMIT)
                .atMost(PATIENCE)
                .until(() -> backlogOf(client, "midway").path("failed").asInt() == 0);
        assertThat(backlogOf(client, "blocked").path("unreachable_shards").asInt())
                .isPositive();

        victims.forEach(name -> cluster.nodes().node(name).start());
        for (String trigger : List.of("midway", "blocked")) {
            await().atMost(PATIENCE)
                    .until(() -> backlogOf(client, trigger).valueStream().allMatch(count -> count.asDouble() == 0));
        }
        assertThat(cluster.text(logs.getFirst()).lines().map(line -> line.split(":", 2)[0]))
                .containsExactly("before", "after");
        assertThat(cluster.text(DEAD).lines()).containsExactlyInAnyOrderElementsOf(sources);
        assertThat(cluster.text(logs.getLast()).lines()).containsExactlyInAnyOrderElementsOf(sources);
    }

    private static void put(NodeClient client, String name, String prefix, String function, Object arguments) {
        String body = Json.compact(Map.of("prefix", prefix, "function", function, "arguments", arguments));
        Retrying.untilOk(PATIENCE, () -> client.send("PUT", "/v1/triggers/" + name, BodyPublishers.ofString(body)));
    }

    private static JsonNode backlogOf(NodeClient client, String trigger) {
        return Retrying.untilOk(PATIENCE, () -> client.send("GET", "/v1/triggers/" + trigger))
                .json()
                .path("backlog");
    }

    /** None of these names is a prefix of another. */
    private static List<String> healthy(NodeClient client, List<String> victims, String start, int count) {
        return IntStream.iterate(100, i -> i + 1)
                .mapToObj(i -> start + i)
                .filter(name -> !client.replicas(name).nodes().containsAll(victims))
                .limit(count)
                .toList();
    }
}
