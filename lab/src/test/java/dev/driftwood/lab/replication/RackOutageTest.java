package dev.driftwood.lab.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.driftwood.lab.Parallel;
import dev.driftwood.lab.client.Retrying;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.cluster.LocalCluster;
import dev.driftwood.replication.witness.WitnessProtocol;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Nodes that keep running are not silenced by the loss of their witnesses, whatever outages came before. */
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

    @Test
    void losingHalfOfSixNodesAtOnceStopsOnlyTheShardsThatLostTheirMajority() {
        LocalCluster cluster = LAB.start(ClusterSpec.of(6, 0).withRacks(3));
        List<LabNode> survivors = cluster.nodes().subList(0, 3);
        List<String> names = survivors.stream().map(LabNode::name).toList();
        var client = survivors.getFirst().client();
        Retrying.untilOk(PATIENCE, () -> client.createBucket("box"));
        Parallel.forEach(KEYS, key -> Retrying.untilOk(PATIENCE, () -> client.put(key, "before")));
        List<String> kept = KEYS.stream()
                .filter(key -> client.replicas(key).nodes().stream()
                                .filter(names::contains)
                                .count()
                        >= 2)
                .toList();
        assertThat(kept).isNotEmpty();

        cluster.nodes().subList(3, 6).forEach(LabNode::kill);

        await("the survivors outlast the leases that they had")
                .atMost(PATIENCE)
                .during(WitnessProtocol.LEASE.plusSeconds(1))
                .until(() -> survivors.stream().allMatch(node -> node.client().isReady()));
        Parallel.forEach(kept, key -> Retrying.untilOk(PATIENCE, () -> client.put(key, "after")));
        assertThat(client.get(kept.getLast()).text()).isEqualTo("after");
    }
}
