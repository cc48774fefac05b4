package dev.driftwood.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.driftwood.client.NoReplyException;
import dev.driftwood.client.NodeClient;
import dev.driftwood.client.Response;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.cluster.LocalCluster;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Searches every file of real nodes for erased bytes. */
class ErasedFilesTest {
    private static final int NEIGHBOURS = 60;
    private static final int LARGE = 1 << 20;

    private final Terminal terminal = new Terminal();
    private final TracedBytes secrets = new TracedBytes();

    /** Uploads and kept deletes have their usual hour and day. */
    private final LocalCluster cluster = LocalCluster.createDetached(
                    terminal.dir(),
                    ClusterSpec.of(3, 1)
                            .withSetting("store.keep_replaced", "4s")
                            .withSetting("renditions.keep", "4s"))
            .start();

    private final NodeClient client = cluster.node("c0").client();

    @AfterEach
    void end() {
        terminal.close();
    }

    @Test
    void noFileHasTheBytesOnRunningNodesNorOnOneThatWasAwayNorOnItsOldDisk() {
        fill();
        LabNode away = cluster.node("s2");
        assertThat(secrets.namesIn(terminal.dir())).isEqualTo(secrets.all());
        patiently()
                .until(() ->
                        !secrets.findIn(away.objectsDir()).isEmpty() && isInA(".blob", away) && isInA(".sst", away));
        patiently()
                .until(() -> send("GET", "/box/u/1/large", "").ok()
                        && !secrets.namesIn(cluster.node("c0").dataDir()).isEmpty());
        away.kill();
        Path oldDisk = away.copyData();

        String id = send("POST", "/v1/erasures", "{\"prefix\": \"box/u/1/\"}")
                .orThrow()
                .json()
                .path("id")
                .asText();

        assertThat(send("GET", "/box?versions&prefix=u/1/", "").orThrow().text())
                .doesNotContain("<Key>");
        assertThat(send("GET", "/box?uploads", "").orThrow().text()).doesNotContain("<Key>");
        awaitStatus(
                id,
                status -> status.path("state").asText().equals("nodes_away")
                        && status.path("away").size() == 1);
        List.of("s0", "s1", "c0")
                .forEach(name ->
                        assertThat(secrets.findIn(cluster.node(name).dataDir())).isEmpty());
        assertThat(secrets.namesIn(away.dataDir())).isNotEmpty();

        away.start();
        assertAllIsGoneOnceDone(id);

        away.kill();
        away.restoreData(oldDisk);
        away.start();
        assertAllIsGoneOnceDone(id);
        assertThat(IntStream.range(0, NEIGHBOURS))
                .allSatisfy(i ->
                        assertThat(send("GET", "/box/u/10/" + i, "").body()).isEqualTo(neighbour(i)));
    }

    private void fill() {
        send("PUT", "/box", "");
        IntStream.range(0, NEIGHBOURS)
                .forEach(i -> send("PUT", "/box/u/10/" + i, neighbour(i)).orThrow());
        for (int size : List.of(200, 20_000, LARGE)) {
            put("overwritten-" + size, "overwritten " + size, size).orThrow();
            put("deleted-" + size, "deleted " + size, size).orThrow();
            send("DELETE", "/box/u/1/deleted-" + size, "").orThrow();
        }
        send("PUT", "/box?versioning", "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
                .orThrow();
        for (int size : List.of(200, 20_000, LARGE)) {
            put("overwritten-" + size, "current " + size, size).orThrow();
        }
        put("large", "cached", LARGE).orThrow();
        String upload =
                send("POST", "/box/u/1/clip?uploads", "").orThrow().text().split("</?UploadId>", -1)[1];
        put("clip?partNumber=1&uploadId=" + upload, "part", LARGE).orThrow();
    }

    private Response put(String target, String what, int size) {
        return send("PUT", "/box/u/1/" + target, secrets.make(what, size));
    }

    private static byte[] neighbour(int number) {
        return TracedBytes.noise("neighbour " + number, number == 0 ? LARGE : 20_000);
    }

    private boolean isInA(String suffix, LabNode node) {
        return secrets.findIn(node.dataDir()).stream()
                .anyMatch(find -> find.file().toString().endsWith(suffix));
    }

    private void assertAllIsGoneOnceDone(String id) {
        awaitStatus(id, status -> status.path("state").asText().equals("done"));
        cluster.nodes()
                .forEach(node -> assertThat(secrets.findIn(node.dataDir())).isEmpty());
    }

    private void awaitStatus(String id, Predicate<JsonNode> fits) {
        patiently().until(() -> send("GET", "/v1/erasures/" + id, "").json(), fits);
    }

    private Response send(String method, String target, String body) {
        return send(method, target, body.getBytes(StandardCharsets.UTF_8));
    }

    private Response send(String method, String target, byte[] body) {
        return patiently()
                .until(
                        () -> client.send(method, target, BodyPublishers.ofByteArray(body)),
                        reply -> !reply.worthRetrying());
    }

    private static ConditionFactory patiently() {
        return await().pollDelay(Duration.ZERO)
                .pollInterval(Duration.ofMillis(500))
                .pollInSameThread()
                .atMost(Duration.ofMinutes(5))
                .ignoreException(NoReplyException.class);
    }
}
