package dev.driftwood.lab.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.driftwood.cluster.consensus.witness.WitnessProtocol;
import dev.driftwood.lab.Parallel;
import dev.driftwood.lab.client.Retrying;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.cluster.LocalCluster;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Each outage makes the survivors replace their silent witnesses, and that must not set them up for the next. */
class RackOutageTest {
    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    private static final Duration PATIENCE = Duration.ofMinutes(1);
    private static final List<String> KEYS =
            IntStream.range(0, 60).mapToObj(i -> "box/" + i).toList();

    @Test
    void losingEachRackInTurnStopsNoOtherRack() {
        LocalCluster cluster = LAB.start(ClusterSpec.of(9, 0).withRacks(3));
        Retrying.untilOk(PATIENCE, () -> cluster.client().createBucket("box"));

        for (String rack : List.of("r1", "r2", "r0")) {
            List<LabNode> lost = cluster.nodes().stream()
                    .filter(node -> node.rack().equals(rack))
                    .toList();
            List<LabNode> survivors = cluster.nodes().stream()
                    .filter(node -> !lost.contains(node))
                    .toList();
            lost.forEach(LabNode::kill);

            await("the survivors outlast the leases that they had, without " + rack)
                    .atMost(PATIENCE)
                    .during(WitnessProtocol.LEASE.plusSeconds(1))
                    .until(() ->
                            survivors.stream().allMatch(node -> node.client().isReady()));
            var client = survivors.getFirst().client();
            Parallel.forEach(KEYS, key -> Retrying.untilOk(PATIENCE, () -> client.put(key, rack)));
            assertThat(client.get(KEYS.getLast()).text()).isEqualTo(rack);

            lost.forEach(LabNode::start);
            lost.forEach(LabNode::awaitReady);
        }
    }
}
