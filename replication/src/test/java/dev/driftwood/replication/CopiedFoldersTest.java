package dev.driftwood.replication;

import static dev.driftwood.replication.OldDisksTest.copy;
import static dev.driftwood.replication.RebootsTest.assertStaysSilent;
import static dev.driftwood.replication.RebootsTest.restore;
import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.base.FileTree;
import dev.driftwood.replication.TestCluster.Node;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Data folders that were copied file by file, on machines that have rebooted. */
class CopiedFoldersTest {
    @TempDir
    Path folder;

    @Test
    void aBackupFromBeforeTheClusterGrewServesNothingThoughItNamesNoSeeds() throws Exception {
        try (var cluster = new TestCluster(folder, 1)) {
            cluster.settle();
            Node first = cluster.node(0);
            first.save("first");
            first.stop();
            Path backup = copy(first.folder, folder.resolve("copy"));
            cluster.want(first.start(), cluster.startAnother(), cluster.startAnother());
            cluster.settle();
            first.save("second");
            cluster.close();
            first.powerOff();
            restore(first, backup);

            assertStaysSilent(first.start());
            first.stop();
            assertStaysSilent(first.start());

            cluster.node(1).start();
            cluster.node(2).start();
            cluster.publish();
            cluster.runUntil(first::hasRetired);
            assertThat(cluster.node(1).items()).containsOnly("first", "second");
        }
    }

    /** The disk had only not been mounted, and returns with the write. */
    @Test
    void anEmptyDiskInThePlaceOfItsWitnessDoesNotClearACopy() throws Exception {
        try (var cluster = new TestCluster(folder, 3)) {
            cluster.settle();
            Node leader = cluster.node(0);
            Node node = cluster.node(1);
            Node third = cluster.node(2);
            leader.save("first");
            third.stop();
            node.stop();
            Path copy = copy(node.folder, folder.resolve("copy"));
            cluster.runUntil(node.start().groups()::isReady);
            leader.save("second");
            cluster.close();
            node.powerOff();
            restore(node, copy);
            Path unmounted = Files.move(leader.folder, folder.resolve("unmounted"));
            leader.start();
            third.start();

            assertStaysSilent(node.start());

            leader.stop();
            FileTree.delete(leader.folder);
            Files.move(unmounted, leader.folder);
            leader.start();
            cluster.runUntil(node::hasRetired);
            assertThat(third.items()).containsOnly("first", "second");
        }
    }

    @Test
    void aClusterOfOneStartsByItselfUnlessItsFilesHaveBeenWrittenOver() throws Exception {
        try (var cluster = new TestCluster(folder, 1)) {
            cluster.settle();
            Node node = cluster.node(0);
            node.save("first");
            node.powerOff();
            assertThat(node.start().items()).containsOnly("first");

            node.powerOff();
            Path ledger = node.folder.resolve("members/" + node.id() + "/ledger");
            FileTime ofTheBackup =
                    FileTime.fromMillis(Files.getLastModifiedTime(ledger).toMillis() - 1);
            Files.setLastModifiedTime(Files.write(ledger, Files.readAllBytes(ledger)), ofTheBackup);
            assertStaysSilent(node.start());

            cluster.runUntil(node.groups().witnesses()::trustDisk);
            node.save("second");
            node.powerOff();
            assertThat(node.start().items()).containsOnly("first", "second");
        }
    }

    @Test
    void aWitnessThatIsRestoredTooDoesNotClearANode() throws Exception {
        try (var cluster = new TestCluster(folder, 4)) {
            cluster.spreadShardsOverFourNodes();
            cluster.settle();
            List<Node> restored = List.of(cluster.node(1), cluster.node(3));
            cluster.node(0).save("first");
            cluster.close();
            for (Node node : restored) {
                copy(node.folder, folder.resolve("copy-" + node.id()));
                node.start();
            }
            cluster.node(0).start();
            cluster.settle();
            cluster.node(0).save("second");
            cluster.cutPower();

            for (Node node : restored) {
                restore(node, folder.resolve("copy-" + node.id()));
                node.start();
            }
            cluster.node(2).start();
            assertStaysSilent(cluster.node(1));

            cluster.node(0).start();
            cluster.runUntil(cluster.node(1)::hasRetired);
        }
    }

    @Test
    void aClusterWhoseFoldersWereAllMovedStartsOnceEveryNodeIsUp() throws Exception {
        try (var cluster = new TestCluster(folder, 3)) {
            cluster.settle();
            cluster.node(2).stop();
            cluster.node(0).save("first");
            cluster.cutPower();

            for (int i = 0; i < 3; i++) {
                Node node = cluster.node(i);
                restore(node, copy(node.folder, folder.resolve("copy-" + i)));
                node.start();
            }

            cluster.node(2).save("second");
            assertThat(cluster.node(2).items()).containsOnly("first", "second");
        }
    }
}
