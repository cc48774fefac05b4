package dev.driftwood.lab.upgrade;

import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.LabNode;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The real nodes of format V47 are stopped in the middle of their work, and the present code starts on their folders. */
class StoppedV47ClusterUpgradeTest {
    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    @Test
    void aClusterThatWasStoppedAmidCommitsInAMoveAndInASplitCarriesOn() throws Exception {
        try (var old = new OldCluster(OldRelease.v47(), LAB, 4, HeldMoveAndSplit.SLOW_REPAIR)) {
            List<LabNode> nodes = old.lab().nodes();
            Api api = Api.of(nodes.getFirst());
            var moveAndSplit = new HeldMoveAndSplit(old, nodes.getLast(), old.start());
            var data = StoredData.madeBy(old, api);
            var breakpoints = new Breakpoints(nodes);
            var commits = new HeldCommits(api, old.release());
            var writers = new Writers(old.release());
            writers.runInto(api.client(), () -> {
                commits.begin(breakpoints);
                moveAndSplit.begin(breakpoints);
                moveAndSplit.assertStillMoving();
                old.stop(nodes);
            });
            moveAndSplit.assertNoSplitHasEnded();

            old.upgrade(nodes);
            // Their time ran on while the old nodes waited for them to end.
            commits.assertEachTakesEffectOnceOrTimesOutAt(api);
            List<LabNode> staying = moveAndSplit.assertBothEndAt(api);
            writers.assertNothingLostOrRepeatedAt(api);
            data.assertReadBackThrough(staying);
            data.assertCarriedOnBy(api);
        }
    }
}
