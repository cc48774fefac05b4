package dev.driftwood.cluster.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.driftwood.cluster.Deadline;
import dev.driftwood.cluster.consensus.TestCluster.Node;
import dev.driftwood.cluster.map.GroupId;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RevivalTest {
    @TempDir
    Path folder;

    @Test
    void theLastCopyCarriesOnEvenIfTheOthersComeBackWithMore() throws Exception {
        try (var cluster = new TestCluster(folder, 3)) {
            cluster.settle();
            Node leader = cluster.node(0);
            Node survivor = cluster.node(1);
            Node third = cluster.node(2);
            third.stop();
            assertThat(revive(survivor, "n2")).as("while there is a majority").isEmpty();
            assertThatThrownBy(() -> revive(survivor, "n0", "n2")).hasMessageContaining("n0");
            leader.append("kept");
            survivor.stop();
            third.start();
            leader.append("lost");
            cluster.close();
            survivor.start();

            assertThat(revive(survivor, "n0", "n2")).containsExactly(TestCluster.SHARD);

            assertThat(revive(survivor, "n0", "n2")).as("asked again").isEmpty();
            survivor.append("later");
            leader.start();
            third.start();
            cluster.publish();
            cluster.runUntil(() ->
                    leader.localItems().contains("later") && third.localItems().contains("later"));
            cluster.settle();
            assertThat(leader.items()).containsExactly("kept", "later");
        }
    }

    private static List<GroupId> revive(Node node, String... gone) throws NotApplied {
        return node.groups().revive(Set.of(gone), Deadline.after(TestCluster.PATIENCE));
    }
}
