package dev.driftwood.lab.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.driftwood.client.InvocationReply;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.cluster.LocalCluster;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The real nodes of format V37 are stopped in the middle of their work, and the present code starts on their folders. */
class StoppedClusterUpgradeTest {
    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    @Test
    void aClusterThatWasStoppedInAMoveInASplitAndWithASuspendedInvocationCarriesOn() throws Exception {
        // At that rate no newcomer gets a shard's files, so the moves wait for their promotions.
        try (var old = new OldCluster(OldRelease.v37(), LAB, 5, "store.repair_rate = 1k", "placement = pull")) {
            LocalCluster lab = old.lab();
            LabNode leaving = lab.node("s4");
            Api api = Api.of(leaving);
            JsonNode before = old.start();
            var data = StoredData.madeBy(old, api);
            var suspended = new SuspendedInvocation(api, leaving.name());
            List<LabNode> victims = suspended.victims().stream().map(lab::node).toList();
            List<LabNode> survivors =
                    lab.nodes().stream().filter(node -> !victims.contains(node)).toList();
            suspended.loadCodeAt(Api.of(survivors.getFirst()));

            var split = new HeldSplit(lab.nodes());
            String splitting = "/v1/objects/" + anObjectHeldBy(leaving) + "/split";
            Api.until(() -> leaving.client().send("POST", splitting), reply -> reply.status() != 503);
            Api.until(split::isReached, Boolean::booleanValue);
            api.send("POST", "/v1/nodes/" + leaving.name() + "/drain", "");
            Api.until(() -> logsOf(lab), logs -> logs.contains("and listeners [s"));
            old.stop(victims);
            suspended.suspend(survivors.stream().map(Api::of).toList());
            assertThat(api.json("/v1/cluster").path("moving").asInt()).isPositive();
            old.stop(survivors);
            assertThat(logsOf(lab)).as("no split has ended").doesNotContainPattern("Split .* off");

            old.upgrade(lab.nodes());
            api = Api.of(lab.node("s0"));
            InvocationReply ended = suspended.assertEndsAt(api);
            assertThat(ended.state()).as("%s", ended).isEqualTo("failed");
            JsonNode after = api.awaitSettled();
            assertThat(after.path("shards").asInt())
                    .isEqualTo(before.path("shards").asInt() + 1);
            assertThat(after.path("nodes").valueStream())
                    .filteredOn(node -> node.path("name").asText().equals(leaving.name()))
                    .allMatch(node -> node.path("replicas").asInt(-1) == 0);
            List<LabNode> staying = lab.nodes().subList(0, 4);
            old.assertStillTheSameMembers(staying, after);
            data.assertReadBackThrough(staying);
            data.assertCarriedOnBy(api);
        }
    }

    private static String anObjectHeldBy(LabNode node) {
        return Stream.iterate(0, i -> i + 1)
                .map(i -> "kept/small/" + i)
                .filter(object -> node.client().replicas(object).nodes().contains(node.name()))
                .findFirst()
                .orElseThrow();
    }

    private static String logsOf(LocalCluster lab) {
        return String.join("", lab.nodes().stream().map(LabNode::log).toList());
    }
}
