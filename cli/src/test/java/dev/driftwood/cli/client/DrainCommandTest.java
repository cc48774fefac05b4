package dev.driftwood.cli.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.driftwood.cluster.membership.Availability;
import dev.driftwood.cluster.membership.ClusterStatus;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The cluster has given s1 up, and no longer lists it. */
class DrainCommandTest {
    @Test
    void aForgottenNodeIsNotDrainedIfFilesAreLost() {
        assertThatThrownBy(() -> DrainCommand.obstacleIn(status(true, "up", 28), "s1"))
                .hasMessageContainingAll("s1", "28", "Keep its disks");
    }

    @Test
    void norWhileTheOthersMayStillFindThatTheyLackSome() {
        assertThat(DrainCommand.obstacleIn(status(false, "behind", 0), "s1")).isPresent();
    }

    @Test
    void itIsOnceTheOthersHaveEverything() {
        assertThat(DrainCommand.obstacleIn(status(true, "up", 0), "s1")).isEmpty();
    }

    @Test
    void aNodeWhoseFilesWereConfirmedIsDrainedWhateverElseIsLost() {
        assertThat(DrainCommand.obstacleIn(status(false, "drained", 28), "s0")).isEmpty();
    }

    private static ClusterStatus status(boolean isSettled, String state, int lostFiles) {
        var node = new ClusterStatus.Node(
                "s0", "s0-0", "storage", "r0", "127.0.0.1:7500", state, 0, 0, List.of(), "", List.of(), lostFiles);
        return new ClusterStatus(1, isSettled, 1, 0, 0, new Availability(1, 0, ""), List.of("s0"), List.of(node));
    }
}
