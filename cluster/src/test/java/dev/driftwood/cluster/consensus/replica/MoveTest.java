package dev.driftwood.cluster.consensus.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.cluster.consensus.Roster;
import dev.driftwood.cluster.identity.NodeId;
import dev.driftwood.cluster.map.Group;
import dev.driftwood.cluster.map.GroupId;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Each letter is a node. */
class MoveTest {
    @Test
    void aNewcomerListensThenVotesAndOnlyThenDoesTheLeaverGo() {
        assertThat(next("abc", "", "abc", "abd", "")).contains(new Move.SetListeners(nodes("d")));
        assertThat(next("abc", "d", "abc", "abd", "")).contains(new Move.Promote(node('d'), nodes("abcd")));
        assertThat(next("abcd", "", "abcd", "abd", "")).contains(new Move.Shrink(nodes("abd")));
        assertThat(next("abd", "", "abd", "abd", "")).isEmpty();
    }

    @Test
    void aMapFromBeforeTheLastChangeDoesNotUndoIt() {
        assertThat(next("abd", "", "abc", "abc", "")).isEmpty();
    }

    @Test
    void aListenerThatIsNoLongerWantedIsDropped() {
        assertThat(next("abc", "d", "abc", "abe", "d")).contains(new Move.SetListeners(Set.of()));
    }

    @Test
    void aDeadListenerIsDroppedWhileAVoterIsDeadTooAndAskedBackOnceItAnswers() {
        assertThat(next("abc", "d", "abc", "abd", "cd")).contains(new Move.SetListeners(Set.of()));
        assertThat(next("abc", "", "abc", "abd", "cd")).isEmpty();
        assertThat(next("abc", "", "abc", "abd", "c")).contains(new Move.SetListeners(nodes("d")));
    }

    @Test
    void aDeadListenerIsDroppedFromAGroupThatHasNoVoterToSpare() {
        assertThat(next("a", "b", "a", "ab", "b")).contains(new Move.SetListeners(Set.of()));
        assertThat(next("ab", "c", "ab", "abc", "c")).contains(new Move.SetListeners(Set.of()));
        assertThat(next("ab", "", "ab", "abc", "c")).isEmpty();
    }

    @Test
    void theDeadLeaveFirst() {
        assertThat(next("abc", "d", "abc", "ade", "b")).contains(new Move.Promote(node('d'), nodes("abcd")));
        assertThat(next("abcd", "", "abcd", "ade", "b")).contains(new Move.Shrink(nodes("acd")));
    }

    @Test
    void aGroupGrowsAndShrinksOneVoterAtATime() {
        assertThat(next("a", "b", "a", "abc", "")).contains(new Move.Promote(node('b'), nodes("ab")));
        assertThat(next("abcde", "", "abcde", "abc", "")).contains(new Move.Shrink(nodes("abcd")));
    }

    @Test
    void noChangeLeavesTheLivingWithoutAMajority() {
        assertThat(next("abc", "", "abc", "ab", "b")).isEmpty();
    }

    private static Optional<Move> next(String voters, String listeners, String reported, String wanted, String dead) {
        var plan = new Group(
                GroupId.MAP, false, List.copyOf(nodes(reported)), 1, List.of(), List.copyOf(nodes(wanted)), node('a'));
        return Move.next(new Roster(1, nodes(voters), nodes(listeners)), plan, nodes(dead)::contains);
    }

    private static Set<NodeId> nodes(String letters) {
        return letters.chars().mapToObj(MoveTest::node).collect(Collectors.toSet());
    }

    private static NodeId node(int letter) {
        return new NodeId(Character.toString(letter), 1);
    }
}
