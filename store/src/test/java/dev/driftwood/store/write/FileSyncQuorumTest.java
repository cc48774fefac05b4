package dev.driftwood.store.write;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.net.identity.NodeId;
import dev.driftwood.replication.CommittedMembers;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FileSyncQuorumTest {
    @Test
    void whicheverListenerReplacesWhicheverVoterAMajorityStillHasTheFile() {
        for (int voters = 1; voters <= 5; voters++) {
            for (int listeners = 0; listeners <= 2; listeners++) {
                CommittedMembers roster = new CommittedMembers(0, nodes(0, voters), nodes(voters, voters + listeners));
                for (int holders = 0; holders < 1 << (voters + listeners); holders++) {
                    if (FileSyncQuorum.isMet(roster, among(holders))) {
                        assertEveryNextRosterIsCovered(roster, among(holders));
                    }
                }
            }
        }
    }

    @Test
    void noOneNodeCanHoldUpAWrite() {
        CommittedMembers changing = new CommittedMembers(0, nodes(0, 3), nodes(3, 4));
        CommittedMembers settled = new CommittedMembers(0, nodes(0, 3), Set.of());

        for (NodeId silent : nodes(0, 4)) {
            assertThat(FileSyncQuorum.isMet(changing, node -> !node.equals(silent)))
                    .isTrue();
            assertThat(FileSyncQuorum.isMet(settled, node -> !node.equals(silent)))
                    .isTrue();
        }
    }

    private static void assertEveryNextRosterIsCovered(CommittedMembers roster, Predicate<NodeId> hasFile) {
        assertMajority(roster.voters(), hasFile);
        for (NodeId joining : roster.listeners()) {
            Set<NodeId> grown = new HashSet<>(roster.voters());
            grown.add(joining);
            assertMajority(grown, hasFile);
            for (NodeId leaving : roster.voters()) {
                assertMajority(
                        grown.stream().filter(node -> !node.equals(leaving)).collect(toSet()), hasFile);
            }
        }
    }

    private static void assertMajority(Set<NodeId> voters, Predicate<NodeId> hasFile) {
        assertThat(voters.stream().filter(hasFile).count() * 2).isGreaterThan(voters.size());
    }

    private static Predicate<NodeId> among(int bits) {
        return node -> ((bits >> node.disk()) & 1) == 1;
    }

    private static Set<NodeId> nodes(int from, int to) {
        return IntStream.range(from, to).mapToObj(i -> new NodeId("s" + i, i)).collect(toSet());
    }
}
