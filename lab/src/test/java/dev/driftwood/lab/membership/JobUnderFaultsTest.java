package dev.driftwood.lab.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.driftwood.client.NodeClient;
import dev.driftwood.lab.Parallel;
import dev.driftwood.lab.client.Retrying;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LocalCluster;
import dev.driftwood.lab.cluster.Role;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** {@code -Djob.objects=100000} makes it a long run. */
class JobUnderFaultsTest {
    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    private static final int OBJECTS = Integer.getInteger("job.objects", 1500);
    private static final int RATE = OBJECTS / 500;
    private static final Duration PATIENCE = Operator.PATIENCE.plusMillis(10L * OBJECTS);
    private static final Pattern SIZE = Pattern.compile("<Size>(\\d+)</Size>");
    private static final int OBJECTS_IN_A_FOLDER = 500;

    @Test
    void eachObjectGetsOneAppendAcrossSplitsKillsAndAPause() {
        LocalCluster cluster = LAB.start(ClusterSpec.of(1, 0).withRacks(4)).deployShippedFunctions("append");
        NodeClient client = cluster.node("s0").client();
        Retrying.untilOk(PATIENCE, () -> client.createBucket("box"));
        Parallel.map(
                IntStream.range(0, OBJECTS).boxed().toList(),
                64,
                i -> Retrying.untilOk(PATIENCE, () -> client.put("box/" + i / OBJECTS_IN_A_FOLDER + "/" + i, "")));
        long startedAt = System.nanoTime();
        // At this rate it would take longer than the test may, so every fault meets it.
        ask(client, "PUT", "", """
                {"prefix": "box/", "function": "append", "arguments": {"key": "{object}", "line": "x"}, "rate": %d}""".formatted(RATE));

        IntStream.range(0, 3).forEach(_ -> cluster.addNode(Role.STORAGE).start());
        var operator = new Operator(cluster.start().node("s0"));
        assertThat(operator.awaitSettledOn("s0", "s1", "s2", "s3").shards())
                .as("the founder's have split")
                .isGreaterThan(4);
        cluster.node("s1").kill();
        ask(client, "POST", "/pause", "");
        cluster.node("s1").start().awaitReady();
        ask(client, "PATCH", "", "{\"rate\": null}");
        long soFar = ask(client, "GET", "", "").path("succeeded").asLong();
        // A node begins one at once whenever it comes to lead a shard.
        assertThat(soFar)
                .isBetween(
                        1L,
                        RATE * Duration.ofNanos(System.nanoTime() - startedAt).toSeconds() * 3 / 2 + 20);
        ask(client, "POST", "/resume", "");
        cluster.killAll();
        cluster.start();

        JsonNode done = await().atMost(PATIENCE)
                .until(
                        () -> ask(client, "GET", "", ""),
                        job -> job.path("state").asText().equals("done"));

        Map<String, Long> countsBySize = IntStream.range(0, OBJECTS / OBJECTS_IN_A_FOLDER)
                .mapToObj(folder -> Retrying.untilOk(PATIENCE, () -> client.list("box", folder + "/"))
                        .text())
                .flatMap(page -> SIZE.matcher(page).results())
                .collect(Collectors.groupingBy(size -> size.group(1), Collectors.counting()));
        assertThat(countsBySize).as("%s", done).isEqualTo(Map.of("2", (long) OBJECTS));
        assertThat(done.path("succeeded").asInt()).as("%s", done).isEqualTo(OBJECTS);
    }

    private static JsonNode ask(NodeClient client, String method, String suffix, String body) {
        return Retrying.untilOk(
                        PATIENCE, () -> client.send(method, "/v1/jobs/all" + suffix, BodyPublishers.ofString(body)))
                .json();
    }
}
