package dev.driftwood.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.driftwood.net.transport.Address;
import dev.driftwood.replication.TestCluster.Node;
import dev.driftwood.replication.map.Role;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NewAddressTest {
    @TempDir
    Path folder;

    /** The map can learn the address only once its own group has a majority. */
    @Test
    void aMajorityThatNeedsAMovedNodeServesBeforeTheMapListsItsAddress() throws Exception {
        try (var cluster = new TestCluster(folder, 3)) {
            cluster.settle();
            cluster.node(0).save("first");
            cluster.node(1).stop();
            cluster.node(2).stop();

            Node moved = cluster.startElsewhere(cluster.node(1));

            moved.save("second");
            assertThat(moved.items()).containsOnly("first", "second");
        }
    }

    @Test
    void aMajorityThatNeedsAMovedNodeServesThoughTheMapListsANewcomerAtItsOldAddress() throws Exception {
        try (var cluster = new TestCluster(folder, 3)) {
            cluster.settle();
            cluster.node(0).save("first");
            cluster.node(1).stop();
            cluster.node(2).stop();
            Node newcomer = cluster.startAnother();
            newcomer.stop();
            newcomer.role = Role.COMPUTE;
            cluster.startAt(newcomer, cluster.node(1).address());
            cluster.publish();

            Node moved = cluster.startElsewhere(cluster.node(1));

            await("the moved node and the other serve")
                    .atMost(Duration.ofSeconds(12))
                    .ignoreExceptionsInstanceOf(GroupFailure.class)
                    .until(() -> moved.append("second", Duration.ofSeconds(2)) > 0);
        }
    }

    /** Every listed address answers, but never as the member that is listed there. */
    @Test
    void nodesThatHaveTakenEachOthersAddressesServe() throws Exception {
        try (var cluster = new TestCluster(folder, 3)) {
            cluster.settle();
            cluster.node(0).save("first");
            Address left = cluster.node(0).address();
            cluster.cutPower();

            cluster.startAt(cluster.node(0), cluster.node(1).address());
            cluster.startAt(cluster.node(1), cluster.node(2).address());
            Node last = cluster.startAt(cluster.node(2), left);

            last.save("second");
            assertThat(last.items()).containsOnly("first", "second");
        }
    }
}
