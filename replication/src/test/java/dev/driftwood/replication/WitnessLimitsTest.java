package dev.driftwood.replication;

import static dev.driftwood.replication.OldDisksTest.copy;
import static dev.driftwood.replication.RestoredImagesTest.restore;
import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.replication.TestCluster.Node;
import dev.driftwood.replication.witness.BootScopedFile;
import dev.driftwood.testing.ExpectedToFail;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each of these histories looks, to every node that is up, exactly like one in which the opposite is required. */
class WitnessLimitsTest {
    /** A replica that waits for its witnesses does so for ever, so a longer wait would show no more. */
    private static final Duration TIME_TO_SERVE = Duration.ofSeconds(8);

    @TempDir
    Path folder;

    @Test
    @ExpectedToFail(issue = "Two storage nodes that are left alone stop serving", with = "a majority serves")
    void anIslandOfTwoServesTheShardsWhoseMajorityItHas() throws Exception {
        try (var cluster = fourNodes()) {
            cluster.node(2).stop();
            cluster.node(3).stop();

            assertServes(cluster.node(0));
        }
    }

    /** Only their machines, which have not rebooted, know that the restored two saved nothing without the third. */
    @Test
    @ExpectedToFail(issue = "Restoring two holders of a shard stops it until it is revived", with = "a majority serves")
    void aShardServesAfterTwoOfItsHoldersWereRestoredIfNothingWasWrittenSince() throws Exception {
        try (var cluster = new TestCluster(folder, 3)) {
            cluster.settle();
            List<Node> restored = List.of(cluster.node(1), cluster.node(2));
            cluster.node(0).save("first");
            for (Node node : restored) {
                node.stop();
                copy(node.folder, folder.resolve("copy-" + node.id()));
                cluster.runUntil(node.start().groups()::isReady);
            }
            restored.forEach(Node::stop);
            for (Node node : restored) {
                restore(node, folder.resolve("copy-" + node.id()));
                node.start();
            }

            assertServes(cluster.node(0));
        }
    }

    /** The fourth node and the third holder know all that the restored two have promised. */
    @Test
    @ExpectedToFail(issue = "Restoring two holders of a shard stops it until it is revived", with = "a majority serves")
    void aShardOfFourNodesServesAfterTwoOfItsHoldersRebootedOnBackups() throws Exception {
        try (var cluster = fourNodes()) {
            List<Node> restored = List.of(cluster.node(1), cluster.node(2));
            cluster.node(0).save("first");
            for (Node node : restored) {
                node.stop();
                copy(node.folder, folder.resolve("copy-" + node.id()));
                cluster.runUntil(node.start().groups()::isReady);
            }
            for (Node node : restored) {
                node.powerOff();
            }
            for (Node node : restored) {
                RebootsTest.restore(node, folder.resolve("copy-" + node.id()));
                node.start();
            }

            assertServes(cluster.node(0));
        }
    }

    @Test
    @ExpectedToFail(
            issue = "A whole machine that is restored cannot be caught while all who know better are down",
            with = "what was saved")
    void aMachineWhoseMemoryWentBackWithItsDiskLosesNothing() throws Exception {
        try (var cluster = new TestCluster(folder, 3)) {
            cluster.settle();
            Node node = cluster.node(1);
            cluster.node(0).save("first");
            cluster.node(2).stop();
            node.stop();
            Path disk = copy(node.folder, folder.resolve("copy"));
            Path bootFile = BootScopedFile.pathOf(node.id().toString());
            byte[] memory = Files.readAllBytes(bootFile);
            cluster.runUntil(node.start().groups()::isReady);
            cluster.node(0).save("second");
            cluster.close();

            restore(node, disk);
            Files.write(bootFile, memory);
            node.start();

            assertThat(cluster.node(2).start().items()).as("what was saved").contains("second");
        }
    }

    @Test
    @ExpectedToFail(
            issue = "After a reboot, a majority can have to wait for nodes that are down",
            with = "a majority serves")
    void twoOfThreeNodesServeAfterAPowerCut() throws Exception {
        try (var cluster = new TestCluster(folder, 3)) {
            cluster.settle();
            cluster.node(0).save("first");
            cluster.cutPower();
            cluster.node(0).start();

            assertServes(cluster.node(1).start());
        }
    }

    private TestCluster fourNodes() throws IOException {
        var cluster = new TestCluster(folder, 4);
        cluster.spreadShardsOverFourNodes();
        cluster.settle();
        return cluster;
    }

    private static void assertServes(Node node) {
        try {
            node.append("more", TIME_TO_SERVE);
        } catch (GroupFailure e) {
            throw new AssertionError("a majority serves", e);
        }
    }
}
