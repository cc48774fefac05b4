package dev.driftwood.lab.membership;

import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.cluster.LocalCluster;
import dev.driftwood.lab.cluster.NetworkCut;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.map.MapCache;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class SettledTest {
    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    /** The map's leader reaches both, so neither is suspect. */
    @Test
    void aClusterIsNotSettledWhileTwoHoldersOfAShardAreCutOffFromEachOther() throws IOException {
        ClusterFixture.assumeNetworkRights();
        LocalCluster cluster = LAB.start(ClusterSpec.of(3, 0));
        new Operator(cluster.node("s0")).awaitSettledOn("s0", "s1", "s2");
        String steward = new MapCache(cluster.node("s0").dataDir())
                .current()
                .group(GroupId.MAP)
                .orElseThrow()
                .preferredLeader()
                .name();
        List<String> others = cluster.nodes().stream()
                .map(LabNode::name)
                .filter(name -> !name.equals(steward))
                .toList();
        var operator = new Operator(cluster.node(steward));

        cluster.cut(NetworkCut.between(others.getFirst(), others.getLast()));

        operator.awaitStatus("some shards are not whole", status -> !status.settled() && status.degraded() > 0);
        cluster.heal();
        operator.awaitSettledOn("s0", "s1", "s2");
    }
}
