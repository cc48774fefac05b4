package dev.driftwood.lab.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.client.InvocationReply;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.cluster.LocalCluster;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The real nodes of format V37 are stopped in the middle of their work, and the present code starts on their folders. */
class StoppedClusterUpgradeTest {
    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    @Test
    void aClusterThatWasStoppedInAMoveInASplitAndWithASuspendedInvocationCarriesOn() throws Exception {
        try (var old = new OldCluster(OldRelease.v37(), LAB, 5, HeldMoveAndSplit.SLOW_REPAIR, "placement = pull")) {
            LocalCluster lab = old.lab();
            LabNode leaving = lab.node("s4");
            Api api = Api.of(leaving);
            var moveAndSplit = new HeldMoveAndSplit(old, leaving, old.start());
            var data = StoredData.madeBy(old, api);
            var suspended = new SuspendedInvocation(api, leaving.name());
            List<LabNode> victims = suspended.victims().stream().map(lab::node).toList();
            List<LabNode> survivors =
                    lab.nodes().stream().filter(node -> !victims.contains(node)).toList();
            suspended.loadCodeAt(Api.of(survivors.getFirst()));

            moveAndSplit.begin(new Breakpoints(lab.nodes()));
            old.stop(victims);
            suspended.suspend(survivors.stream().map(Api::of).toList());
            moveAndSplit.assertStillMoving();
            old.stop(survivors);
            moveAndSplit.assertNoSplitHasEnded();

            old.upgrade(lab.nodes());
            api = Api.of(lab.node("s0"));
            InvocationReply ended = suspended.assertEndsAt(api);
            assertThat(ended.state()).as("%s", ended).isEqualTo("failed");
            List<LabNode> staying = moveAndSplit.assertBothEndAt(api);
            data.assertReadBackThrough(staying);
            data.assertCarriedOnBy(api);
        }
    }
}
