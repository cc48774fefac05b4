package dev.driftwood.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.driftwood.client.NoReplyException;
import dev.driftwood.client.NodeClient;
import dev.driftwood.client.Response;
import dev.driftwood.lab.client.Retrying;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.cluster.LocalCluster;
import dev.driftwood.tooling.Json;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A seeded run of writes, deletes, reads and listings against a model, while the rest is copied and each node and the origin are killed. */
class FollowingThroughKillsTest {
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final long SEED = Long.getLong("seed", 78);
    private static final int KEYS = 160;
    private static final int STEPS_IN_A_PHASE = 15;
    private static final int SMALL_BYTES = 2 << 10;
    private static final int LARGE_BYTES = 300 << 10;
    private static final Pattern LISTED = Pattern.compile("<Key>(.*?)</Key>");

    private final Random random = new Random(SEED);
    private final TreeMap<String, String> model = new TreeMap<>();

    /** Keys with a write that ended in doubt. It may apply at any later time, so the model says nothing of them. */
    private final Set<String> inDoubt = new HashSet<>();

    private final Terminal oldSite = new Terminal();
    private final Terminal newSite = new Terminal();
    private final LocalCluster old = LocalCluster.createDetached(oldSite.dir(), ClusterSpec.of(1, 0));
    private final LocalCluster site = LocalCluster.createDetached(newSite.dir(), ClusterSpec.of(3, 0));

    @AfterEach
    void end() {
        oldSite.close();
        newSite.close();
    }

    @Test
    void whatWasWrittenOrDeletedHereWinsAndAllElseArrives() {
        old.start();
        site.start();
        Retrying.untilOk(PATIENCE, () -> old.client().createBucket("photos"));
        IntStream.range(0, KEYS).filter(i -> i % 8 != 7).forEach(i -> model.put(key(i), content()));
        model.forEach((key, text) ->
                Retrying.untilOk(PATIENCE, () -> old.client().put("photos/" + key, text)));
        answered(node -> node.createBucket("photos")).orThrow();
        follow(64 << 10);

        List<LabNode> victims = new ArrayList<>(site.nodes());
        Collections.shuffle(victims, random);
        for (LabNode victim : victims) {
            takeSteps();
            victim.kill();
            takeSteps();
            victim.start().awaitReady();
        }
        old.killAll();
        model.keySet().stream()
                .skip(model.size() - 3)
                .forEach(key ->
                        assertThat(anyNode().get("photos/" + key).status()).isNotEqualTo(404));
        old.start();
        follow(1 << 30);
        takeSteps();
        JsonNode done = await().atMost(PATIENCE)
                .until(
                        () -> answered(node -> node.send("GET", "/v1/origins/photos"))
                                .json(),
                        status -> status.path("state").asText().equals("done"));
        old.killAll();

        assertThat(done.path("copied").asInt() + done.path("changed_here").asInt())
                .isEqualTo(KEYS - KEYS / 8);
        assertThat(inDoubt).hasSizeLessThan(KEYS / 2);
        IntStream.range(0, KEYS).forEach(i -> checkRead(key(i)));
        checkListing();
    }

    private void follow(long bytesPerSecond) {
        String body = Json.compact(Map.of(
                "endpoint",
                old.client().url().toString(),
                "bucket",
                "photos",
                "access_key",
                old.describe().accessKey(),
                "secret_key",
                old.describe().secretKey(),
                "copy_rest",
                true,
                "bytes_per_second",
                bytesPerSecond));
        answered(node -> node.send("PUT", "/v1/origins/photos", BodyPublishers.ofString(body)))
                .orThrow();
    }

    private void takeSteps() {
        for (int step = 0; step < STEPS_IN_A_PHASE; step++) {
            String key = key(random.nextInt(KEYS));
            String text = content();
            switch (random.nextInt(6)) {
                case 0 -> write(key, node -> node.put("photos/" + key, text), 200, () -> model.put(key, text));
                case 1, 2 -> write(key, node -> node.delete("photos/" + key), 204, () -> model.remove(key));
                case 3 ->
                    write(
                            key,
                            node -> node.put("photos/" + key, text, "If-None-Match", "*"),
                            model.containsKey(key) ? 412 : 200,
                            () -> model.putIfAbsent(key, text));
                case 4 -> checkRead(key);
                default -> checkListing();
            }
        }
    }

    private void write(String key, Function<NodeClient, Response> send, int expected, Runnable effect) {
        int status = answered(node -> {
                    boolean wasInDoubt = !inDoubt.add(key);
                    Response reply = send.apply(node);
                    if (!wasInDoubt && reply.status() != 504) {
                        inDoubt.remove(key);
                    }
                    return reply;
                })
                .status();
        if (!inDoubt.contains(key)) {
            assertThat(status).as("a write of %s with seed %d", key, SEED).isEqualTo(expected);
            effect.run();
        }
    }

    private void checkRead(String key) {
        Response reply = answered(node -> node.get("photos/" + key));
        assertThat(inDoubt.contains(key)
                        || (model.containsKey(key) ? reply.text().equals(model.get(key)) : reply.status() == 404))
                .as("a read of %s with seed %d gave %d", key, SEED, reply.status())
                .isTrue();
    }

    private void checkListing() {
        assertThat(LISTED.matcher(answered(node -> node.list("photos", ""))
                                .orThrow()
                                .text())
                        .results()
                        .map(match -> match.group(1))
                        .filter(key -> !inDoubt.contains(key)))
                .as("a listing with seed %d", SEED)
                .containsExactlyElementsOf(model.keySet().stream()
                        .filter(key -> !inDoubt.contains(key))
                        .toList());
    }

    private Response answered(Function<NodeClient, Response> send) {
        return await().atMost(PATIENCE)
                .pollInSameThread()
                .pollDelay(Duration.ZERO)
                .ignoreException(NoReplyException.class)
                .until(() -> send.apply(anyNode()), reply -> !reply.worthRetrying());
    }

    /** It draws nothing from the seed, since the number of resends varies. */
    private NodeClient anyNode() {
        var running =
                new ArrayList<>(site.nodes().stream().filter(LabNode::isRunning).toList());
        Collections.shuffle(running);
        return running.getFirst().client();
    }

    private String content() {
        String word = "%016x".formatted(random.nextLong());
        return word.repeat((random.nextInt(8) == 0 ? LARGE_BYTES : SMALL_BYTES) / word.length());
    }

    private static String key(int number) {
        return "user-%d/%03d".formatted(number / 10, number);
    }
}
