package dev.driftwood.cli.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.cluster.membership.Availability;
import dev.driftwood.cluster.membership.ClusterStatus;
import java.util.List;
import org.junit.jupiter.api.Test;

class StatusSummaryTest {
    @Test
    void itSaysWhatElseUnsettlesAClusterInWhichNothingIsMissingOrMoving() {
        assertThat(summaryOf("storage", List.of())).contains("Not settled", "leader", "move or split");
        assertThat(summaryOf("storage", List.of("s1")))
                .contains("waits for its witnesses")
                .doesNotContain("split");
        assertThat(summaryOf("compute", List.of()))
                .contains("add a storage node")
                .doesNotContain("split");
    }

    @Test
    void aClusterThatHasLostFilesIsNotCalledWhole() {
        var node = new ClusterStatus.Node(
                "s0", "s0-0", "storage", "r0", "127.0.0.1:7500", "up", 1, 1, List.of(), "", List.of(), 23);

        assertThat(StatusCommand.summary(
                        new ClusterStatus(1, true, 1, 0, 0, new Availability(1, 0, ""), List.of("s0"), List.of(node))))
                .contains("Lost files: 23")
                .doesNotContain("All are whole");
    }

    private static String summaryOf(String role, List<String> waitingFor) {
        var node = new ClusterStatus.Node(
                "s0", "s0-0", role, "r0", "127.0.0.1:7500", "up", 1, 1, waitingFor, "", List.of(), 0);
        return StatusCommand.summary(
                new ClusterStatus(1, false, 1, 0, 0, new Availability(1, 0, ""), List.of("s0"), List.of(node)));
    }
}
