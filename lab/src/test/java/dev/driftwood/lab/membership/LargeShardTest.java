package dev.driftwood.lab.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.driftwood.client.NodeClient;
import dev.driftwood.lab.client.Retrying;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LocalCluster;
import dev.driftwood.replication.map.KeyHash;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class LargeShardTest {
    private static final int SHARDS = 10;
    private static final int ROWS = 180;
    private static final int FILES = 24;
    private static final Duration LONGER_THAN_A_SPLIT_WAITS = Duration.ofSeconds(75);

    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    /** One shard gets 18 MB of rows and 12 MB of files. Neither alone is too much, but a half with the other's rows would be. */
    @Test
    void aShardThatHoldsTooMuchSplitsAndItsHalvesDoNot() {
        LocalCluster cluster = LAB.start(ClusterSpec.of(3, 0)
                .withSetting("cluster.shards", Integer.toString(SHARDS))
                .withSetting("cluster.shard_size", "20m"));
        NodeClient client = cluster.client();
        var operator = new Operator(cluster.node("s0"));
        List<String> names = IntStream.iterate(0, number -> number + 1)
                .mapToObj(number -> Writers.BUCKET + "/" + number)
                .filter(name -> KeyHash.of(name).value() < Long.MIN_VALUE + Long.divideUnsigned(-1L, SHARDS))
                .limit(ROWS + FILES)
                .toList();
        Retrying.untilOk(Operator.PATIENCE, () -> client.createBucket(Writers.BUCKET));
        for (int i = 0; i < names.size(); i++) {
            int number = i;
            Retrying.untilOk(Operator.PATIENCE, () -> client.put(names.get(number), contents(number)));
        }

        operator.awaitStatus("the shard has split", now -> now.shards() > SHARDS);

        await().during(LONGER_THAN_A_SPLIT_WAITS)
                .pollInterval(Duration.ofSeconds(1))
                .atMost(LONGER_THAN_A_SPLIT_WAITS.plusSeconds(30))
                .until(() -> operator.status().shards() == SHARDS + 1);
        for (int i = 0; i < names.size(); i++) {
            String name = names.get(i);
            assertThat(Retrying.untilOk(Operator.PATIENCE, () -> client.get(name))
                            .body())
                    .isEqualTo(contents(i));
        }
    }

    private static byte[] contents(int number) {
        return Writers.randomBytes(number, number < ROWS ? 100_000 : 500_000);
    }
}
