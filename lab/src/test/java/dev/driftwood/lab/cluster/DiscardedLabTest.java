package dev.driftwood.lab.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class DiscardedLabTest {
    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    /** As a second demo does. */
    @Test
    void itFoundsANewClusterWhenItIsStartedAgain() {
        LocalCluster cluster = LAB.start(ClusterSpec.of(1, 0));

        cluster.discard();

        assertThat(cluster.start().client().isReady()).isTrue();
    }
}
