package dev.driftwood.lab.upgrade;

import dev.driftwood.lab.cluster.ClusterFixture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class KilledV51ClusterUpgradeTest {
    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    @Test
    void writesThatExistOnlyAsOldLogEntriesApplyAlikeOnEveryReplica() throws Exception {
        KilledClusterUpgrade.assertKeepsEverything(OldRelease.v51(), LAB);
    }
}
