package dev.driftwood.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.cluster.balance.PlacementExclusions;
import dev.driftwood.cluster.membership.wire.Absentees;
import dev.driftwood.cluster.membership.wire.SyncReply;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.Member;
import dev.driftwood.replication.map.Members;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class MissingFileCountsTest {
    private static final Absentees ALL_WELL =
            Absentees.newBuilder().setConclusive(true).build();

    private final Member leaver = Members.storage(3, 3).withDraining(true);
    private final ClusterMap map = Members.founded(3, 3).next(List.of(leaver), List.of());

    @Test
    void aNodeWithoutReplicasIsDrainedOnlyOnceItSaysThatItsFilesAreSpare() {
        ClusterStatus before = statusOf(Map.of(leaver, SyncReply.getDefaultInstance()), ALL_WELL);
        ClusterStatus after = statusOf(
                Map.of(leaver, SyncReply.newBuilder().setFilesAreSpare(true).build()), ALL_WELL);

        assertThat(before.nodes().getLast().state()).isEqualTo("draining");
        assertThat(before.settled()).isFalse();
        assertThat(after.nodes().getLast().state()).isEqualTo("drained");
        assertThat(after.settled()).isTrue();
    }

    @Test
    void aSilentNodeIsDrainedOnlyWhileNobodyLacksFiles() {
        Absentees lacking = ALL_WELL.toBuilder()
                .addLackingFiles(Members.storage(0, 3).id().toString())
                .build();

        assertThat(statusOf(Map.of(), lacking).nodes().getLast().state()).isEqualTo("draining");
        assertThat(statusOf(Map.of(), Absentees.getDefaultInstance())
                        .nodes()
                        .getLast()
                        .state())
                .isEqualTo("draining");
        assertThat(statusOf(Map.of(), ALL_WELL).nodes().getLast().state()).isEqualTo("drained");
    }

    @Test
    void soIsOneThatCannotReachOneOfItsDisks() {
        var replies = Map.of(
                leaver,
                SyncReply.newBuilder()
                        .setFilesAreSpare(true)
                        .setLacksFiles(true)
                        .build());
        Absentees.Builder rollCall =
                ALL_WELL.toBuilder().addLackingFiles(leaver.id().toString());
        assertThat(statusOf(replies, rollCall.build()).nodes().getLast().state())
                .isEqualTo("drained");

        rollCall.addLackingFiles(Members.storage(0, 3).id().toString());

        assertThat(statusOf(replies, rollCall.build()).nodes().getLast().state())
                .isEqualTo("draining");
    }

    private ClusterStatus statusOf(Map<Member, SyncReply> replies, Absentees rollCall) {
        return ClusterStatus.of(
                map,
                Set.of(),
                _ -> false,
                Map.of(),
                Set.of(),
                PlacementExclusions.NONE,
                MissingFileCounts.of(map, replies, rollCall),
                LeaderlessGroups.NONE,
                true);
    }
}
