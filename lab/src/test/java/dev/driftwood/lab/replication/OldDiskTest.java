package dev.driftwood.lab.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.driftwood.base.Deadline;
import dev.driftwood.client.NoReplyException;
import dev.driftwood.client.NodeClient;
import dev.driftwood.client.Response;
import dev.driftwood.lab.Parallel;
import dev.driftwood.lab.client.Retrying;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.cluster.LocalCluster;
import dev.driftwood.lab.cluster.NetworkCut;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A and B save a write while C is away. B comes back without it, A is paused, and C returns. B and C are now a majority
 * that has never heard of the write, and must not act as one. With three storage nodes, every shard and the map's group
 * are in that position at once. The map's write is the draining of a compute node.
 */
class OldDiskTest {
    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final Duration LONGER_THAN_A_LEASE = Duration.ofSeconds(5);
    /** Long enough for B and C to elect a leader and answer, if they were going to. */
    private static final Duration LIMBO = Duration.ofSeconds(7);

    /** Some are small enough to live in the log, and the rest are files. */
    private static final List<String> KEYS =
            IntStream.range(0, 8).mapToObj(i -> "box/" + "k".repeat(i + 1)).toList();

    @Test
    void anEmptyDiskNeverServesTheOldValue() {
        var story = new Story(ClusterSpec.of(3, 1));
        story.c.kill();
        story.saveTheWrite();
        story.bReturnsWith(story.b::wipe);
        story.checkTheEnding();
    }

    /** Here the only witnesses are A and C, and C has been away since before the copy. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norDoesACopyFromJustBeforeTheWrite(boolean reboots) {
        var story = new Story(ClusterSpec.of(3, 0));
        story.c.kill();
        Path copy = story.copyOfBAtOneInstant();
        story.saveTheWrite();
        story.bReturnsWith(() -> {
            if (reboots) {
                story.b.powerOff();
                story.mayCatchUpInPlace = true;
            }
            story.b.restoreData(copy);
        });
        story.checkTheEnding();
    }

    /** A paused C finds B's old testimonies in its socket when it wakes, and must not take them for news. */
    @Test
    void norWhenCWasOnlyPaused() {
        var story = new Story(ClusterSpec.of(3, 0));
        story.c.pause();
        letPass(LONGER_THAN_A_LEASE);
        Path copy = story.copyOfBAtOneInstant();
        story.saveTheWrite();
        story.bReturnsWith(() -> {
            story.b.powerOff();
            story.mayCatchUpInPlace = true;
            story.b.restoreData(copy);
            story.c.resume();
        });
        story.checkTheEnding();
    }

    @Test
    void norWhenBWasCutOffFromEveryoneButA() {
        ClusterFixture.assumeNetworkRights();
        var story = new Story(ClusterSpec.of(3, 2));
        story.c.kill();
        story.cluster.cut(NetworkCut.isolate(story.b.name()).butKeep(story.a.name()));
        Path copy = story.copyOfBAtOneInstant();
        story.saveTheWrite();
        story.bReturnsWith(() -> {
            story.b.powerOff();
            story.mayCatchUpInPlace = true;
            story.b.restoreData(copy);
            story.cluster.heal();
        });
        story.checkTheEnding();
    }

    @Test
    void norWhenItsCopyWasTakenFileByFileUnderLoad() throws InterruptedException {
        var story = new Story(ClusterSpec.of(3, 1));
        story.c.kill();
        var copied = new AtomicBoolean();
        Thread load = Thread.startVirtualThread(() -> {
            for (int i = 0; !copied.get(); i++) {
                put(story.a.client(), "box/noise-" + i % 64, "noise".repeat(i % 2000));
            }
        });
        put(story.a.client(), "box/noise", "the group has found a leader");
        Path copy = story.b.copyData();
        copied.set(true);
        load.join();
        story.saveTheWrite();
        story.bReturnsWith(() -> story.b.restoreData(copy));
        story.checkTheEnding();
    }

    private static final class Story {
        final LocalCluster cluster;
        final LabNode a;
        final LabNode b;
        final LabNode c;
        final List<LabNode> computeNodes;
        final String firstIdOfB;

        /** A copy from within the second of the write may lack nothing but entries, which it is then sent again. */
        boolean mayCatchUpInPlace;

        Story(ClusterSpec spec) {
            cluster = LAB.start(spec);
            a = cluster.node("s0");
            b = cluster.node("s1");
            c = cluster.node("s2");
            computeNodes = cluster.nodes().stream()
                    .filter(node -> !List.of(a, b, c).contains(node))
                    .toList();
            Retrying.untilOk(PATIENCE, () -> a.client().createBucket("box"));
            KEYS.forEach(key -> put(a.client(), key, value(key, "old")));
            KEYS.forEach(key -> assertThat(get(c.client(), key)).isEqualTo(value(key, "old")));
            firstIdOfB = described(status(a), b).orElseThrow().path("id").asText();
        }

        Path copyOfBAtOneInstant() {
            b.pause();
            Path copy = b.copyData();
            b.resume();
            return copy;
        }

        void saveTheWrite() {
            for (LabNode node : computeNodes) {
                Retrying.untilOk(PATIENCE, () -> drain(a, node));
            }
            KEYS.forEach(key -> put(a.client(), key, value(key, "new")));
        }

        /** A is paused before B starts, so that it cannot be the one to tell. */
        void bReturnsWith(Runnable disk) {
            b.kill();
            a.pause();
            disk.run();
            b.start();
            c.start().awaitListening();
            b.awaitListening();
        }

        void checkTheEnding() {
            nobodyAnswersWithoutA();
            a.resume();
            for (LabNode node : cluster.nodes()) {
                node.awaitReady();
                KEYS.forEach(key -> assertThat(get(node.client(), key)).isEqualTo(value(key, "new")));
            }
            await().atMost(PATIENCE).ignoreExceptions().until(this::hasReplacedB);

            // All three have converged if the two that lacked the write can now serve it, and go on, by themselves.
            a.kill();
            for (String key : KEYS) {
                assertThat(get(b.client(), key)).isEqualTo(value(key, "new"));
                put(c.client(), key, "newest");
                assertThat(get(b.client(), key)).isEqualTo("newest");
            }
            for (LabNode node : computeNodes) {
                assertThat(described(status(b), node)
                                .orElseThrow()
                                .path("state")
                                .asText())
                        .isEqualTo("drained");
                Retrying.untilOk(PATIENCE, () -> drain(b, node));
            }
        }

        private void nobodyAnswersWithoutA() {
            var requests = new ArrayList<Supplier<Response>>();
            for (LabNode node :
                    cluster.nodes().stream().filter(node -> !node.equals(a)).toList()) {
                NodeClient client = node.client().withTimeout(LIMBO);
                KEYS.forEach(key -> requests.add(() -> client.get(key)));
                requests.add(() -> client.put("box/fork", "a write on the wrong history"));
                computeNodes.forEach(drained -> requests.add(() -> client.send("POST", drainPath(drained))));
            }
            Deadline end = Deadline.after(LIMBO);
            Parallel.forEach(requests, request -> {
                do {
                    try {
                        Response reply = request.get();
                        assertThat(reply.status()).as("%s", reply).isIn(503, 504);
                    } catch (NoReplyException _) {
                        // Silence is not a wrong answer. NoMajorityTest covers how long it may last.
                    }
                } while (end.pause(Duration.ofMillis(200)));
            });
        }

        private boolean hasReplacedB() {
            JsonNode status = status(c);
            return status.path("settled").asBoolean()
                    && status.path("map_group").size() == 3
                    && described(status, b)
                            .filter(node -> mayCatchUpInPlace
                                    || !node.path("id").asText().equals(firstIdOfB))
                            .filter(node -> node.path("replicas").equals(status.path("shards")))
                            .isPresent();
        }
    }

    private static Optional<JsonNode> described(JsonNode status, LabNode node) {
        return status.path("nodes")
                .valueStream()
                .filter(each -> each.path("name").asText().equals(node.name()))
                .filter(each -> !each.path("state").asText().equals("lost"))
                .findAny();
    }

    private static JsonNode status(LabNode node) {
        return Retrying.untilOk(PATIENCE, () -> node.client().send("GET", "/v1/cluster"))
                .json();
    }

    private static Response drain(LabNode through, LabNode node) {
        return through.client().send("POST", drainPath(node));
    }

    private static String drainPath(LabNode node) {
        return "/v1/nodes/" + node.name() + "/drain";
    }

    private static String value(String key, String word) {
        return word.repeat(key.length() % 2 == 0 ? 1 : 100_000);
    }

    private static void put(NodeClient client, String key, String value) {
        Retrying.untilOk(PATIENCE, () -> client.put(key, value));
    }

    private static String get(NodeClient client, String key) {
        return Retrying.untilOk(PATIENCE, () -> client.get(key)).text();
    }

    private static void letPass(Duration time) {
        Deadline.after(time).pause(time);
    }
}
