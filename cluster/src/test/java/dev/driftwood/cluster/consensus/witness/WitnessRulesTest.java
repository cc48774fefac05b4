package dev.driftwood.cluster.consensus.witness;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.cluster.balance.FirstMap;
import dev.driftwood.cluster.consensus.wire.Ledger;
import dev.driftwood.cluster.consensus.wire.Progress;
import dev.driftwood.cluster.identity.NodeId;
import dev.driftwood.cluster.map.ClusterMap;
import dev.driftwood.cluster.map.Group;
import dev.driftwood.cluster.map.Member;
import dev.driftwood.cluster.map.Members;
import dev.driftwood.cluster.map.Role;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WitnessRulesTest {
    private static final NodeId SELF = id(0);
    private static final WitnessConfiguration NEW_DISK = WitnessConfiguration.decode(Ledger.getDefaultInstance());

    @Test
    void whoeverIsAskedIncludesSomebodyWhoWasTold() {
        ClusterMap map = Members.founded(7, 6);
        for (int size = 1; size <= WitnessQuorum.FULL_SIZE; size++) {
            var quorum = WitnessQuorum.of(ids(1, size + 1), map);
            for (int told = 0; told < 1 << size; told++) {
                for (int asked = 0; asked < 1 << size; asked++) {
                    if (quorum.isWriteQuorum(some(quorum, told)::contains, Set.of())
                            && quorum.isReadQuorum(some(quorum, asked), map)) {
                        assertThat(told & asked).isNotZero();
                    }
                }
            }
        }
    }

    @Test
    void witnessesAreExcusedOnlyByAMapThatKnewOfThem() {
        var quorum = WitnessQuorum.of(ids(1, 4), mapWithoutShards(5, 4));
        Set<NodeId> survivor = Set.of(id(1));

        assertThat(quorum.isReadQuorum(survivor, mapWithoutShards(6, 2))).isTrue();
        assertThat(quorum.isReadQuorum(Set.of(), mapWithoutShards(6, 2))).isFalse();
        assertThat(quorum.isReadQuorum(survivor, mapWithoutShards(4, 2))).isFalse();
    }

    /** Each choice starts from the last one, and any third of the nodes may be silent while it is made. */
    @ParameterizedTest
    @CsvSource({"2,2", "3,3", "4,3", "4,4", "5,3", "6,1", "6,2", "6,3", "6,6", "9,3", "12,4", "30,3", "60,6"})
    void noFaultThatLeavesEveryShardAMajorityStopsARoundWhoeverWasSilentBefore(int nodes, int racks) {
        ClusterMap map = withComputeNodes(nodes, racks);
        var random = new Random(nodes);
        for (NodeId self : ids(0, nodes)) {
            WitnessQuorum quorum = NEW_DISK.current();
            for (int choice = 0; choice < 10; choice++) {
                Set<NodeId> silent = ids(0, nodes).stream()
                        .filter(_ -> random.nextInt(3) == 0)
                        .collect(toSet());
                quorum = new WitnessSelector(self, map, quorum, silent).best();

                assertThat(quorum.members()).isNotEmpty().doesNotContain(self);
                for (int mask = 0; mask < 1 << quorum.size(); mask++) {
                    Set<NodeId> down = some(quorum, mask);
                    assertThat(quorum.isWriteQuorum(witness -> !down.contains(witness), Set.of())
                                    || costsAMajority(down, map))
                            .as("%s without %s", quorum, down)
                            .isTrue();
                }
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"3,3,2", "4,4,3", "5,5,4", "6,3,5", "6,6,5", "8,4,6", "9,3,6", "10,6,6", "12,3,6", "600,15,6"})
    void aDiskHasAsManyWitnessesAsItsClusterAllowsAndNoneIsAComputeNode(int nodes, int racks, int witnesses) {
        ClusterMap map = withComputeNodes(nodes, racks);
        for (NodeId self : ids(0, Math.min(nodes, 20))) {
            assertThat(new WitnessSelector(self, map, NEW_DISK.current(), Set.of())
                            .best()
                            .members())
                    .hasSize(witnesses)
                    .isSubsetOf(ids(0, nodes));
        }
    }

    @Test
    void witnessesThatAreChosenDuringAMoveStillKeepTheInvariantWhenItIsDone() {
        ClusterMap before = Members.founded(6, 3);
        List<Group> moving = before.groups().stream()
                .filter(group -> group.voters().contains(id(1)))
                .map(group -> group.withWanted(
                        group.voters().stream()
                                .map(voter -> voter.equals(id(1)) ? id(4) : voter)
                                .toList(),
                        id(4)))
                .toList();
        ClusterMap during = before.next(List.of(), moving);
        ClusterMap after = during.next(
                List.of(),
                moving.stream()
                        .map(group -> group.withVoters(group.wanted(), 1))
                        .toList());

        for (NodeId self : ids(0, 6)) {
            WitnessQuorum chosen = new WitnessSelector(self, during, NEW_DISK.current(), Set.of()).best();

            assertThat(List.of(before, after))
                    .allMatch(map -> new WitnessSelector(self, map, chosen, Set.of()).keepsInvariant());
        }
    }

    @Test
    void theWorkOfWitnessingIsSpreadOverTheCluster() {
        ClusterMap map = Members.founded(120, 6);
        var duties = new ArrayList<NodeId>();
        ids(0, 120)
                .forEach(self -> duties.addAll(new WitnessSelector(self, map, NEW_DISK.current(), Set.of())
                        .best()
                        .members()));

        assertThat(ids(0, 120))
                .allMatch(node -> duties.stream().filter(node::equals).count() <= 3 * WitnessQuorum.FULL_SIZE);
    }

    @Test
    void aSilentWitnessGivesWayOnlyToOneThatHasAnswered() {
        ClusterMap map = Members.founded(12, 6);
        WitnessConfiguration before = settledOn(map);
        NodeId silent = before.current().addresses().firstKey();
        WitnessConfiguration proposing = before.reconsidered(SELF, map, Set.of(), Set.of(silent));

        Predicate<NodeId> alive = node -> !node.equals(silent);
        Predicate<NodeId> oldAndAlive = alive.and(before.current().members()::contains);
        assertThat(proposing.switched(oldAndAlive, oldAndAlive)).isEmpty();
        WitnessConfiguration joint = proposing.switched(alive, alive).orElseThrow();
        assertThat(joint.current().members()).hasSize(WitnessQuorum.FULL_SIZE).doesNotContain(silent);
        assertThat(joint.outgoing()).isEqualTo(before.current());
    }

    @Test
    void aChangeNeedsBothSetsOfWitnessesUntilARoundHasReachedBoth() {
        ClusterMap map = Members.founded(60, 6);
        WitnessConfiguration before = settledOn(map);
        WitnessConfiguration joint = before.reconsidered(
                        SELF, map, Set.of(), before.current().members())
                .switched(_ -> true, _ -> true)
                .orElseThrow();
        Set<NodeId> newcomers = joint.current().members();

        assertThat(joint.isWriteQuorum(before.current().members()::contains, Set.of()))
                .isFalse();
        assertThat(joint.afterConfirmationOf(before).isWriteQuorum(newcomers::contains, Set.of()))
                .isFalse();
        assertThat(joint.afterConfirmationOf(joint).isWriteQuorum(newcomers::contains, Set.of()))
                .isTrue();
    }

    @Test
    void aSilentWitnessStaysWhenThereIsNobodyElse() {
        ClusterMap map = Members.founded(3, 3);

        assertThat(settledOn(map)
                        .reconsidered(SELF, map, Set.of(), Set.of(id(2)))
                        .switched(id(1)::equals, id(1)::equals))
                .isEmpty();
    }

    @Test
    void witnessesThatAreDrainedAreReplacedWhileTheyStillAnswer() {
        ClusterMap map = Members.founded(24, 6);
        WitnessConfiguration before = settledOn(map);
        List<Member> drained = before.current().members().stream()
                .limit(3)
                .map(node -> map.member(node).orElseThrow().withDraining(true))
                .toList();

        WitnessConfiguration after = before.reconsidered(SELF, map.next(drained, List.of()), Set.of(), Set.of())
                .switched(_ -> true, _ -> true)
                .orElseThrow();

        assertThat(after.current().members())
                .hasSize(WitnessQuorum.FULL_SIZE)
                .doesNotContainAnyElementsOf(drained.stream().map(Member::id).toList());
    }

    @Test
    void aLogMayBeCutByALaterLeaderButNothingElseMayBeForgotten() {
        Progress promised = Progress.newBuilder()
                .setTerm(4)
                .setVoted(true)
                .setAcknowledged(20)
                .setCommitted(15)
                .build();

        assertThat(Promises.isBroken(promised, found(4, true, 20))).isFalse();
        assertThat(Promises.isBroken(promised, found(5, false, 15))).isFalse();
        assertThat(Promises.isBroken(promised, found(5, false, 14))).isTrue();
        assertThat(Promises.isBroken(promised, found(4, true, 19))).isTrue();
        assertThat(Promises.isBroken(promised, found(4, false, 20))).isTrue();
        assertThat(Promises.isBroken(promised, found(3, true, 20))).isTrue();
        assertThat(Promises.isBroken(promised, Promises.none(0))).isTrue();
    }

    private static Progress found(long term, boolean voted, long lastIndex) {
        return Progress.newBuilder()
                .setTerm(term)
                .setVoted(voted)
                .setLastIndex(lastIndex)
                .build();
    }

    private static WitnessConfiguration settledOn(ClusterMap map) {
        return NEW_DISK.reconsidered(SELF, map, Set.of(), Set.of())
                .switched(_ -> true, _ -> true)
                .orElseThrow();
    }

    private static boolean costsAMajority(Collection<NodeId> down, ClusterMap map) {
        return map.shards().stream()
                .map(shard -> map.holders(shard.id()))
                .anyMatch(voters -> 2 * voters.stream().filter(down::contains).count() >= voters.size());
    }

    private static Set<NodeId> some(WitnessQuorum quorum, int mask) {
        List<NodeId> members = List.copyOf(quorum.members());
        return IntStream.range(0, members.size())
                .filter(i -> (mask >> i & 1) == 1)
                .mapToObj(members::get)
                .collect(toSet());
    }

    private static ClusterMap withComputeNodes(int storage, int racks) {
        List<Member> members = IntStream.range(0, storage + 4)
                .mapToObj(i -> {
                    Member member = Members.storage(i, racks);
                    return i < storage
                            ? member
                            : new Member(member.id(), Role.COMPUTE, member.rack(), member.address());
                })
                .toList();
        return FirstMap.of(1, members, storage * FirstMap.SHARDS_PER_NODE);
    }

    private static ClusterMap mapWithoutShards(long epoch, int size) {
        List<Member> members =
                IntStream.range(0, size).mapToObj(i -> Members.storage(i, 6)).toList();
        return new ClusterMap(1, epoch, members, ClusterMap.NONE.shards(), List.of());
    }

    private static List<NodeId> ids(int from, int to) {
        return IntStream.range(from, to).mapToObj(WitnessRulesTest::id).toList();
    }

    private static NodeId id(int number) {
        return Members.storage(number, 1).id();
    }
}
