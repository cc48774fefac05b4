package dev.driftwood.lab.store;

import static dev.driftwood.lab.store.Box.MIB;
import static dev.driftwood.lab.store.Box.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.client.NodeClient;
import dev.driftwood.client.Response;
import dev.driftwood.lab.Parallel;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.cluster.LocalCluster;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class AbsentHoldersTest {
    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    private static final Duration PROMISED_ERROR_TIME = Duration.ofSeconds(10);

    private static LocalCluster cluster;
    private static Box box;

    private record Put(LabNode through, String key, int size) {}

    @BeforeAll
    static void start() {
        cluster = LAB.start(ClusterSpec.of(3, 1));
        box = Box.on(cluster);
    }

    @BeforeEach
    void bringEveryoneBack() {
        cluster.start();
    }

    @Test
    void aNodeThatWasAwayFetchesWhatItMissedAndNothingElse() {
        Holder away = new Holder(cluster.node("s2"));
        IntStream.range(0, 8).forEach(i -> box.putOnEveryHolder("before" + i, MIB));
        away.node().kill();
        List<byte[]> missed =
                IntStream.range(0, 5).mapToObj(i -> box.put("missed" + i, MIB)).toList();

        away.node().start().awaitReady();

        eventually().until(() -> missed.stream().allMatch(away::hasSoundCopy));
        assertThat(away.metric("repaired_bytes_total")).isEqualTo(5 * MIB);
    }

    @Test
    void withAnyOneHolderPausedEveryWriteAndReadSucceedsAtTheFirstTry() {
        NodeClient client = cluster.node("c0").client();
        LabNode paused = cluster.node("s0");
        paused.pause();
        try {
            Parallel.forEach(IntStream.range(0, 12).boxed().toList(), i -> {
                byte[] content = Box.content("paused" + i, i % 2 == 0 ? 100 : 6 * MIB);
                client.put("box/paused" + i, content, "If-None-Match", "*").orThrow();
                assertThat(client.get("box/paused" + i).orThrow().body()).isEqualTo(content);
            });
        } finally {
            paused.resume();
        }
        Holder woken = new Holder(paused);
        eventually()
                .until(() -> IntStream.range(0, 6)
                        .allMatch(i -> woken.hasSoundCopy(Box.content("paused" + (2 * i + 1), 6 * MIB))));
    }

    @Test
    void withoutAMajorityEveryRequestGetsAnErrorInTimeAndARefusedWriteNeverApplies() {
        box.putOnEveryHolder("saved", MIB);
        LabNode survivor = cluster.node("s0");
        List<Put> puts = IntStream.range(0, 16)
                .mapToObj(i -> new Put(i % 2 == 0 ? survivor : cluster.node("c0"), "lost" + i, i < 12 ? 10 : 270_000))
                .toList();
        cluster.node("s1").kill();
        cluster.node("s2").pause();
        List<Response> replies;
        try {
            NodeClient reader = survivor.client().withTimeout(PROMISED_ERROR_TIME);
            List<Runnable> reads = List.of(
                    () -> assertThat(reader.get("box/saved").status()).isEqualTo(503),
                    () -> assertThat(reader.list("box", "").status()).isEqualTo(503));
            replies = Parallel.map(
                    puts,
                    puts.size(),
                    put -> put.through()
                            .client()
                            .withTimeout(PROMISED_ERROR_TIME)
                            .put("box/" + put.key(), Box.content(put.key(), put.size())));
            Parallel.forEach(reads, Runnable::run);
        } finally {
            cluster.node("s2").resume();
        }
        assertThat(replies).extracting(Response::status).isSubsetOf(503, 504);

        cluster.start();
        box.put("afterwards", 10);
        for (int i = 0; i < puts.size(); i++) {
            String object = "box/" + puts.get(i).key();
            if (replies.get(i).status() == 503) {
                assertThat(survivor.client().get(object).status()).as(object).isEqualTo(404);
            }
        }
    }
}
