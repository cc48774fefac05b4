package dev.driftwood.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.net.identity.NodeId;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.Members;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import org.junit.jupiter.api.Test;

class AbsenceTrackerTest {
    private static final Duration SECOND = Duration.ofSeconds(1);

    private final ClusterMap map = Members.founded(6, 3);
    private final NodeId a = map.members().get(0).id();
    private final NodeId b = map.members().get(1).id();
    private final NodeId c = map.members().get(2).id();
    private final AbsenceTracker absences = new AbsenceTracker(Duration.ofSeconds(60));

    @Test
    void aNodeIsSilentAtOnceAndOverdueOnlyAfterTheSetTime() {
        rounds(60, SECOND, true, a);
        assertThat(absences.silent()).containsExactly(a);
        assertThat(absences.overdue()).isEmpty();

        rounds(1, SECOND, true, a);
        assertThat(absences.overdue()).containsExactly(a);
    }

    @Test
    void oneAnswerWipesTheSlate() {
        rounds(59, SECOND, true, a);
        rounds(1, SECOND, true);
        rounds(59, SECOND, true, a);

        assertThat(absences.overdue()).isEmpty();
    }

    @Test
    void aLeaderThatWasPausedBlamesNobody() {
        rounds(2, Duration.ofHours(1), true, a);

        assertThat(absences.overdue()).isEmpty();
    }

    @Test
    void aLeaderThatWasCutOffBlamesNobody() {
        rounds(1000, SECOND, false, a, b);
        rounds(5, SECOND, true, a, b);

        assertThat(absences.overdue()).isEmpty();
    }

    @Test
    void halfTheClusterIsNeverLostAtOnce() {
        rounds(1000, SECOND, true, a, b, c);
        rounds(5, SECOND, true, a, b);
        assertThat(absences.overdue()).isEmpty();

        rounds(60, SECOND, true, a, b);
        assertThat(absences.overdue()).containsExactlyInAnyOrder(a, b);
    }

    private void rounds(int count, Duration length, boolean hasMajority, NodeId... silent) {
        var answers = new HashMap<NodeId, Boolean>();
        map.members()
                .forEach(member -> answers.put(member.id(), !List.of(silent).contains(member.id())));
        for (int i = 0; i < count; i++) {
            absences.record(map, answers, length, hasMajority);
        }
    }
}
