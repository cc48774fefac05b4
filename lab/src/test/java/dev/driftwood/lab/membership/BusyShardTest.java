package dev.driftwood.lab.membership;

import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LocalCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class BusyShardTest {
    private static final int SHARDS = 10;

    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    @Test
    void aShardThatStaysBusySplitsUnderItsLoad() {
        LocalCluster cluster = LAB.start(ClusterSpec.of(3, 0)
                .withSetting("cluster.shards", Integer.toString(SHARDS))
                .withSetting("cluster.shard_rate", "1"));

        try (var writers = new Writers(cluster)) {
            new Operator(cluster.node("s0")).awaitStatus("a shard has split", now -> now.shards() > SHARDS);
            writers.awaitMore(100);
            writers.assertNothingSavedIsLost(cluster.client());
        }
    }
}
