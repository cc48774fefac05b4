package dev.driftwood.cluster.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.cluster.consensus.TestCluster.Node;
import java.nio.file.Path;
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
}
