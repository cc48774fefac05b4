package dev.driftwood.replication.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.net.identity.NodeId;
import dev.driftwood.replication.CommittedMembers;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.map.GroupPlacement;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Each letter is a node. */
class MembershipStepTest {
    @Test
    void aNewcomerListensThenVotesAndOnlyThenDoesTheLeaverGo() {
        assertThat(next("abc", "", "abc", "abd", "")).contains(new MembershipStep.SetListeners(nodes("d")));
        assertThat(next("abc", "d", "abc", "abd", "")).contains(new MembershipStep.Promote(node('d'), nodes("abcd")));
        assertThat(next("abcd", "", "abcd", "abd", "")).contains(new MembershipStep.Shrink(nodes("abd")));
        assertThat(next("abd", "", "abd", "abd", "")).isEmpty();
    }

    @Test
    void aMapFromBeforeTheLastChangeDoesNotUndoIt() {
        assertThat(next("abd", "", "abc", "abc", "")).isEmpty();
    }

    @Test
    void aListenerThatIsNoLongerWantedIsDropped() {
        assertThat(next("abc", "d", "abc", "abe", "d")).contains(new MembershipStep.SetListeners(Set.of()));
    }

    @Test
    void aDeadListenerIsDroppedWhileAVoterIsDeadTooAndAskedBackOnceItAnswers() {
        assertThat(next("abc", "d", "abc", "abd", "cd")).contains(new MembershipStep.SetListeners(Set.of()));
        assertThat(next("abc", "", "abc", "abd", "cd")).isEmpty();
        assertThat(next("abc", "", "abc", "abd", "c")).contains(new MembershipStep.SetListeners(nodes("d")));
    }

    @Test
    void aDeadListenerIsDroppedFromAGroupThatHasNoVoterToSpare() {
        assertThat(next("a", "b", "a", "ab", "b")).contains(new MembershipStep.SetListeners(Set.of()));
        assertThat(next("ab", "c", "ab", "abc", "c")).contains(new MembershipStep.SetListeners(Set.of()));
        assertThat(next("ab", "", "ab", "abc", "c")).isEmpty();
    }

    @Test
    void theDeadLeaveFirst() {
        assertThat(next("abc", "d", "abc", "ade", "b")).contains(new MembershipStep.Promote(node('d'), nodes("abcd")));
        assertThat(next("abcd", "", "abcd", "ade", "b")).contains(new MembershipStep.Shrink(nodes("acd")));
    }

    @Test
    void aGroupGrowsAndShrinksOneVoterAtATime() {
        assertThat(next("a", "b", "a", "abc", "")).contains(new MembershipStep.Promote(node('b'), nodes("ab")));
        assertThat(next("abcde", "", "abcde", "abc", "")).contains(new MembershipStep.Shrink(nodes("abcd")));
    }

    @Test
    void noChangeLeavesTheLivingWithoutAMajority() {
        assertThat(next("abc", "", "abc", "ab", "b")).isEmpty();
    }

    private static Optional<MembershipStep> next(
            String voters, String listeners, String reported, String wanted, String dead) {
        var plan = new GroupPlacement(
                GroupId.MAP, false, List.copyOf(nodes(reported)), 1, List.of(), List.copyOf(nodes(wanted)), node('a'));
        return MembershipStep.next(
                new CommittedMembers(1, nodes(voters), nodes(listeners)), plan, nodes(dead)::contains);
    }

    private static Set<NodeId> nodes(String letters) {
        return letters.chars().mapToObj(MembershipStepTest::node).collect(Collectors.toSet());
    }

    private static NodeId node(int letter) {
        return new NodeId(Character.toString(letter), 1);
    }
}
