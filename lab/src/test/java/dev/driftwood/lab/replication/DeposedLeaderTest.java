package dev.driftwood.lab.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.driftwood.client.NodeClient;
import dev.driftwood.lab.client.Retrying;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.cluster.LocalCluster;
import dev.driftwood.lab.cluster.NetworkCut;
import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class DeposedLeaderTest {
    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final String KEY = "box/key";

    /** An election timeout may come first on a slow machine, so the leader of the moment is paused until one has not. */
    @Test
    void followersThatBothFindTheirLeaderSilentReplaceItWithoutAnElectionTimeout() {
        LocalCluster cluster = LAB.start(ClusterSpec.of(3, 0));
        Retrying.untilOk(PATIENCE, () -> cluster.client().createBucket("box"));

        await().atMost(PATIENCE).until(() -> {
            Retrying.untilOk(PATIENCE, () -> cluster.client().put(KEY, "before"));
            String leader = cluster.client().replicas(KEY).leader();
            List<LabNode> paused = cluster.nodes().stream()
                    .filter(node -> node.name().equals(leader))
                    .toList();
            paused.forEach(LabNode::pause);
            try (var writers = Executors.newVirtualThreadPerTaskExecutor()) {
                cluster.nodes().stream()
                        .filter(node -> !paused.contains(node))
                        .map(node -> writers.submit(() ->
                                Retrying.untilOk(PATIENCE, () -> node.client().put(KEY, "during"))))
                        .toList()
                        .forEach(write -> assertThat(write).succeedsWithin(PATIENCE));
            }
            paused.forEach(LabNode::resume);
            assertThat(Retrying.untilOk(PATIENCE, () -> cluster.client().get(KEY))
                            .text())
                    .isEqualTo("during");
            return cluster.nodes().stream()
                    .anyMatch(node -> node.log().lines().anyMatch(line -> line.matches(".*Standing for .* is silent")));
        });
    }

    /** The read is already in its socket when it wakes, so it meets a node that has had no time to doubt itself. */
    @Test
    void aLeaderThatSleptThroughItsDeposingDoesNotAnswerFromThePast() throws IOException {
        ClusterFixture.assumeNetworkRights();
        LocalCluster cluster = LAB.start(ClusterSpec.of(3, 0));
        Retrying.untilOk(PATIENCE, () -> cluster.client().createBucket("box"));
        Retrying.untilOk(PATIENCE, () -> cluster.client().put(KEY, "old"));
        LabNode leader = cluster.node(cluster.client().replicas(KEY).leader());
        NodeClient other = cluster.nodes().stream()
                .filter(node -> !node.equals(leader))
                .findAny()
                .orElseThrow()
                .client();
        assertThat(Retrying.untilOk(PATIENCE, () -> leader.client().get(KEY)).text())
                .isEqualTo("old");

        leader.pause();
        cluster.cut(NetworkCut.isolate(leader.name()));
        Retrying.untilOk(PATIENCE, () -> other.put(KEY, "new"));
        try (var socket = new Socket(leader.url().getHost(), leader.url().getPort())) {
            String request = "GET /%s HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer %s\r\nConnection: close\r\n\r\n"
                    .formatted(KEY, other.token());
            socket.setSoTimeout((int) PATIENCE.toMillis());
            socket.getOutputStream().write(request.getBytes(StandardCharsets.US_ASCII));
            leader.resume();
            assertThat(new String(socket.getInputStream().readAllBytes(), StandardCharsets.US_ASCII))
                    .startsWith("HTTP/1.1 503");
        }

        cluster.heal();
        assertThat(Retrying.untilOk(PATIENCE, () -> leader.client().get(KEY)).text())
                .isEqualTo("new");
    }
}
