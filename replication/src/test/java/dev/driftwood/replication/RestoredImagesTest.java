package dev.driftwood.replication;

import static dev.driftwood.replication.OldDisksTest.copy;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.base.FileTree;
import dev.driftwood.replication.TestCluster.Node;
import dev.driftwood.testing.ExpectedToFail;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Nodes reboot on images, which keep every inode and time, while all who know of a later write are silent. */
class RestoredImagesTest {
    private static final String WHOLE_MACHINES =
            "A whole machine that is restored cannot be caught while all who know better are down";

    private enum Image {
        OF_THE_DATA,
        OF_THE_MACHINE;

        void beforePowerCut(TestCluster cluster, Node node) {
            if (this == OF_THE_DATA) {
                awaitOutsideCounter(cluster, node);
            }
        }

        Duration patience() {
            return this == OF_THE_DATA ? Duration.ofSeconds(15) : TestCluster.PATIENCE;
        }
    }

    @TempDir
    Path folder;

    @Test
    void theDataOfANodeAndOfItsWitnessHideNothing() throws Exception {
        restoreANodeAndItsWitness(Image.OF_THE_DATA);
    }

    @Test
    void theDataOfANodeWhoseWitnessLosesItsDiskHidesNothing() throws Exception {
        restoreANodeAndWipeItsWitness(Image.OF_THE_DATA);
    }

    @Test
    void theDataFromBeforeTheClusterGrewHidesNothing() throws Exception {
        restoreTheFounderAsItWasAlone(Image.OF_THE_DATA);
    }

    @Test
    @ExpectedToFail(issue = WHOLE_MACHINES, with = "what was saved")
    void aNodeThatIsRestoredTogetherWithItsWitnessLosesNothing() throws Exception {
        restoreANodeAndItsWitness(Image.OF_THE_MACHINE);
    }

    @Test
    @ExpectedToFail(issue = WHOLE_MACHINES, with = "what was saved")
    void aNodeThatIsRestoredWhileItsWitnessLosesItsDiskLosesNothing() throws Exception {
        restoreANodeAndWipeItsWitness(Image.OF_THE_MACHINE);
    }

    @Test
    @ExpectedToFail(issue = WHOLE_MACHINES, with = "what was saved")
    void anImageFromBeforeTheClusterGrewLosesNothingThoughItNamesNoSeeds() throws Exception {
        restoreTheFounderAsItWasAlone(Image.OF_THE_MACHINE);
    }

    @Test
    void theDataOfAnEarlierMemberHidesNothing() throws Exception {
        try (var cluster = new TestCluster(folder, 1)) {
            cluster.settle();
            Node node = cluster.node(0);
            node.save("first");
            takeImage(node);
            node.start().save("second");
            awaitOutsideCounter(cluster, node);
            node.powerOff();
            Path away = Files.move(node.folder, folder.resolve("away"));
            try (var successor = new TestCluster(folder, 1)) {
                successor.settle();
                awaitOutsideCounter(successor, successor.node(0));
            }
            FileTree.delete(node.folder);
            Files.move(away, node.folder);

            rebootOn(Image.OF_THE_DATA, node);

            assertHidesNothing(Image.OF_THE_DATA, node);
        }
    }

    @Test
    void aLoneNodeRebootsByItselfButWaitsForAnOperatorOnAnImageHoweverOftenItIsPutBack() throws Exception {
        try (var cluster = new TestCluster(folder, 1)) {
            cluster.settle();
            Node node = cluster.node(0);
            node.save("first");
            node.powerOff();
            takeImage(node);
            node.start().save("second");
            awaitOutsideCounter(cluster, node);

            for (int i = 0; i < 2; i++) {
                rebootOn(Image.OF_THE_DATA, node);
                assertHidesNothing(Image.OF_THE_DATA, node);
            }
            cluster.runUntil(node.groups().witnesses()::trustDisk);
            node.save("third");
            awaitOutsideCounter(cluster, node);
            node.powerOff();

            assertThat(node.start().items()).containsOnly("first", "third");
        }
    }

    private void restoreANodeAndItsWitness(Image image) throws Exception {
        try (var cluster = new TestCluster(folder, 4)) {
            cluster.spreadShardsOverFourNodes();
            cluster.settle();
            List<Node> restored = List.of(cluster.node(1), cluster.node(3));
            cluster.node(0).save("first");
            cluster.close();
            for (Node node : restored) {
                takeImage(node);
                node.start();
            }
            cluster.node(0).start();
            cluster.settle();
            cluster.node(0).save("second");
            restored.forEach(node -> image.beforePowerCut(cluster, node));
            cluster.cutPower();

            for (Node node : restored) {
                rebootOn(image, node);
            }

            assertHidesNothing(image, cluster.node(2).start());
            cluster.node(0).start();
            cluster.runUntil(() -> restored.stream().allMatch(Node::hasRetired));
        }
    }

    private void restoreANodeAndWipeItsWitness(Image image) throws Exception {
        try (var cluster = new TestCluster(folder, 3)) {
            cluster.settle();
            Node leader = cluster.node(0);
            Node node = cluster.node(1);
            leader.save("first");
            cluster.node(2).stop();
            takeImage(node);
            cluster.runUntil(node.start().groups()::isReady);
            leader.save("second");
            image.beforePowerCut(cluster, node);
            cluster.close();

            FileTree.delete(leader.folder);
            leader.start();
            rebootOn(image, node);

            assertHidesNothing(image, cluster.node(2).start());
        }
    }

    private void restoreTheFounderAsItWasAlone(Image image) throws Exception {
        try (var cluster = new TestCluster(folder, 1)) {
            cluster.settle();
            Node first = cluster.node(0);
            first.save("first");
            takeImage(first);
            cluster.want(first.start(), cluster.startAnother(), cluster.startAnother());
            cluster.settle();
            first.save("second");
            image.beforePowerCut(cluster, first);
            cluster.cutPower();

            rebootOn(image, first);

            assertHidesNothing(image, first);
            cluster.node(1).start();
            assertThat(cluster.node(2).start().items()).contains("second");
        }
    }

    private static void assertHidesNothing(Image image, Node node) {
        assertThat(RebootsTest.answerOf(node, image.patience()))
                .as("what was saved")
                .matches("|.*second.*");
    }

    private static void awaitOutsideCounter(TestCluster cluster, Node node) {
        long before = node.groups().witnesses().counter();
        cluster.runUntil(() -> {
            long counter = node.groups().witnesses().counter();
            return counter > before
                    && Files.readString(node.outsideCounter()).contains("%s %018d".formatted(node.id(), counter));
        });
    }

    private void takeImage(Node node) throws IOException {
        node.stop();
        copy(node.folder, imageOf(node));
    }

    private Path imageOf(Node node) {
        return folder.resolve("image-" + node.id());
    }

    private void rebootOn(Image image, Node node) throws IOException {
        node.powerOff();
        restore(node, imageOf(node));
        if (image == Image.OF_THE_MACHINE) {
            Files.deleteIfExists(node.outsideCounter());
        }
        node.start();
    }

    /** As from an image of the file system, in which the ledger is still the same file. */
    static void restore(Node node, Path copy) throws IOException {
        Path ledger = Path.of("members", node.id().toString(), "ledger");
        Path kept = Files.move(node.folder.resolve(ledger), copy.resolveSibling("ledger"));
        FileTree.delete(node.folder);
        copy(copy, node.folder);
        Files.move(kept, node.folder.resolve(ledger), REPLACE_EXISTING);
        Files.write(node.folder.resolve(ledger), Files.readAllBytes(copy.resolve(ledger)));
    }
}
