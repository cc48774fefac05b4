package dev.driftwood.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.replication.TestCluster.Node;
import dev.driftwood.replication.map.MapCache;
import dev.driftwood.replication.map.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChangedRolesTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aComputeNodeThatStoresAgainDoesNotWaitForTheWitnessesThatItOnceHad(boolean reboots, @TempDir Path folder)
            throws Exception {
        try (var cluster = new TestCluster(folder, 4)) {
            Node node = computeNodeWhoseWitnessesAreGone(cluster);
            node.stop();
            if (reboots) {
                node.powerOff();
            }
            node.start();

            node.role = Role.STORAGE;
            cluster.publish();

            cluster.runUntil(() -> node.hasRetired() || node.groups().isWaitingForWitnesses());
            assertThat(node.hasRetired()).as("it joins as a new member").isTrue();
        }
    }

    @Test
    void evenIfItIsKilledJustAfterItHasSavedTheMap(@TempDir Path folder) throws Exception {
        try (var cluster = new TestCluster(folder, 4)) {
            Node node = computeNodeWhoseWitnessesAreGone(cluster);
            node.powerOff();
            node.role = Role.STORAGE;
            cluster.publish();
            new MapCache(node.folder).offer(new MapCache(cluster.node(0).folder).current());

            node.start();

            cluster.runUntil(() -> node.hasRetired() || node.groups().isWaitingForWitnesses());
            assertThat(node.hasRetired()).as("it joins as a new member").isTrue();
        }
    }

    /** A compute node runs no round, so its disk is never cleared, and it deletes no replica. */
    @Test
    void evenIfItsReplicaMovedAwayBeforeItsDiskWasCleared(@TempDir Path folder) throws Exception {
        try (var cluster = new TestCluster(folder, 3)) {
            cluster.settle();
            Node node = cluster.node(2);
            Node former = cluster.node(1);
            cluster.runUntil(
                    () -> node.witnesses().size() == 2 && node.replica().isPresent());
            node.powerOff();
            node.role = Role.COMPUTE;
            Node first = cluster.startAnother();
            Node second = cluster.startAnother();
            cluster.want(cluster.node(0), former, first);
            cluster.settle();
            cluster.want(cluster.node(0), first, second);
            cluster.settle();
            cluster.forget(former);
            Path mark = node.shardFolder().resolve("../../witnesses-lapsed").normalize();
            node.start();
            cluster.publish();
            cluster.runUntil(() -> Files.exists(mark));
            node.powerOff();
            node.role = Role.STORAGE;
            cluster.publish();
            new MapCache(node.folder).offer(new MapCache(cluster.node(0).folder).current());

            node.start();

            cluster.runUntil(node::hasRetired);
        }
    }

    private static Node computeNodeWhoseWitnessesAreGone(TestCluster cluster) throws IOException {
        Node node = cluster.node(3);
        cluster.runUntil(() -> node.witnesses().size() == 3);
        node.role = Role.COMPUTE;
        cluster.publish();
        List<Node> former = List.of(cluster.node(1), cluster.node(2));
        Node first = cluster.startAnother();
        Node second = cluster.startAnother();
        cluster.want(cluster.node(0), first, second);
        cluster.settle();
        former.forEach(cluster::forget);
        return node;
    }
}
