package dev.driftwood.invocation.placement;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The real rules in a {@link ModelledCluster}, in virtual time. */
class PlacementSimulationTest {
    @Test
    void aBusyClusterOfUnequalNodesKeepsEveryQueueShortAndRunsFewCallsTwice() {
        ModelledCluster.Result result = new ModelledCluster(120, 0.85, 7).run();

        assertThat(result.late()).isLessThan(0.006);
        assertThat(result.worstNodesQueue()).isLessThan(100);
        assertThat(result.heavyOnSlowNodes()).isLessThan(0.005);
        assertThat(result.questions()).isLessThan(2.5);
        assertThat(result.pulled()).isLessThan(0.2);
        assertThat(result.hedged()).isBetween(0.001, 0.01);
    }
}
