package dev.driftwood.replication.witness;

import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.partitioningBy;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.cluster.balance.InitialLayout;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.GroupPlacement;
import dev.driftwood.replication.map.Member;
import dev.driftwood.replication.map.Members;
import dev.driftwood.replication.map.Role;
import dev.driftwood.replication.wire.Ledger;
import dev.driftwood.replication.wire.Progress;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class WitnessRulesTest {
    private static final NodeId SELF = id(0);
    private static final WitnessConfiguration NEW_DISK = WitnessConfiguration.decode(Ledger.getDefaultInstance());

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void whoeverIsAskedIncludesSomebodyWhoWasTold(int writeQuorum) {
        ClusterMap map = Members.founded(7, 6);
        for (int size = writeQuorum; size <= 6; size++) {
            var quorum = WitnessQuorum.of(ids(1, size + 1), writeQuorum, map);
            for (int told = 0; told < 1 << size; told++) {
                for (int asked = 0; asked < 1 << size; asked++) {
                    if (quorum.isWriteQuorum(some(quorum, told)::contains, Set.of())
                            && quorum.isReadQuorum(some(quorum, asked), some(quorum, asked), map)) {
                        assertThat(told & asked).isNotZero();
                    }
                }
            }
        }
    }

    @Test
    void witnessesAreExcusedOnlyByAMapThatKnewOfThem() {
        var quorum = WitnessQuorum.of(ids(1, 4), 2, mapWithoutShards(5, 4));
        Set<NodeId> survivor = Set.of(id(1));

        assertThat(quorum.isReadQuorum(survivor, survivor, mapWithoutShards(6, 2)))
                .isTrue();
        assertThat(quorum.isReadQuorum(Set.of(), Set.of(), mapWithoutShards(6, 2)))
                .isFalse();
        assertThat(quorum.isReadQuorum(survivor, survivor, mapWithoutShards(4, 2)))
                .isFalse();
    }

    /** Up to two thirds of the nodes are absent while the choice is made. */
    @ParameterizedTest
    @CsvSource({"2,2", "3,3", "4,3", "4,4", "5,3", "6,1", "6,2", "6,3", "6,6", "9,3", "12,4", "30,3", "60,6"})
    void noFaultThatLeavesEveryShardAMajorityStopsARoundWhoeverWasAbsentBefore(int nodes, int racks) {
        ClusterMap map = withComputeNodes(nodes, racks);
        var random = new Random(nodes);
        for (NodeId self : ids(0, nodes)) {
            for (int choice = 0; choice < 9; choice++) {
                int thirds = choice % 3;
                Set<NodeId> absent = ids(0, nodes).stream()
                        .filter(_ -> random.nextInt(3) < thirds)
                        .collect(toSet());
                WitnessQuorum quorum = new WitnessSelector(self, map).without(absent);

                assertThat(quorum.members()).isNotEmpty().doesNotContain(self);
                assertOutlastsTheShards(quorum, map);
            }
        }
    }

    @ParameterizedTest
    @CsvSource({
        "3,3,2,1",
        "4,4,3,2",
        "5,5,4,2",
        "6,3,5,2",
        "6,6,5,2",
        "9,3,8,2",
        "18,3,17,2",
        "19,6,18,3",
        "600,15,18,3"
    })
    void theWitnessesAreAllTheOtherStorageNodesOrEighteenAndARoundNeedsFew(
            int nodes, int racks, int witnesses, int writeQuorum) {
        ClusterMap map = withComputeNodes(nodes, racks);
        for (NodeId self : ids(0, Math.min(nodes, 20))) {
            WitnessQuorum quorum = new WitnessSelector(self, map).without(Set.of());

            assertThat(quorum.members()).hasSize(witnesses).isSubsetOf(ids(0, nodes));
            assertThat(quorum.writeQuorum()).isEqualTo(writeQuorum);
        }
    }

    @ParameterizedTest
    @CsvSource({"100,10,false", "600,15,false", "6,3,true", "9,3,true", "10,6,true", "100,3,true", "100,6,true"})
    void aRestartDoesWithoutARackIfThereAreManyOrItHasBeenAbsentForLong(int nodes, int racks, boolean isAbsentForLong) {
        ClusterMap map = Members.founded(nodes, racks);
        Map<Boolean, Set<NodeId>> isDown = map.members().stream()
                .collect(partitioningBy(
                        member -> member.rack().equals(Members.storage(0, racks).rack()),
                        mapping(Member::id, toSet())));
        Set<NodeId> up = isDown.getOrDefault(false, Set.of());
        Set<NodeId> absent = isAbsentForLong ? isDown.getOrDefault(true, Set.of()) : Set.of();

        assertThat(up)
                .allMatch(self -> new WitnessSelector(self, map).without(absent).isReadQuorum(up, up, map));
    }

    @Test
    void witnessesThatAreChosenDuringAMoveStillKeepTheInvariantWhenItIsDone() {
        ClusterMap before = Members.founded(6, 3);
        List<GroupPlacement> moving = before.groups().stream()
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
            WitnessQuorum chosen = new WitnessSelector(self, during).without(Set.of(id(2), id(5)));

            List.of(before, after).forEach(map -> assertOutlastsTheShards(chosen, map));
        }
    }

    @Test
    void theWorkOfWitnessingIsSpreadOverTheCluster() {
        ClusterMap map = Members.founded(120, 6);
        var duties = new ArrayList<NodeId>();
        ids(0, 120).forEach(self -> duties.addAll(new WitnessSelector(self, map).candidates()));

        assertThat(ids(0, 120))
                .allMatch(node -> duties.stream().filter(node::equals).count() <= 2 * WitnessSelector.MOST_WITNESSES);
    }

    @Test
    void witnessesChangeOnlyToSomeThatCanConfirmARound() {
        ClusterMap map = Members.founded(60, 6);
        WitnessConfiguration before = settledOn(map);
        WitnessQuorum next = new WitnessSelector(id(1), map).without(Set.of());

        assertThat(before.switchedTo(next, some(next, 0b11)::contains)).isEqualTo(before);
        WitnessConfiguration joint = before.switchedTo(next, some(next, 0b111)::contains);
        assertThat(joint.current()).isEqualTo(next);
        assertThat(joint.outgoing()).isEqualTo(before.current());
    }

    @Test
    void aChangeNeedsBothSetsOfWitnessesUntilARoundHasReachedBoth() {
        ClusterMap map = Members.founded(60, 6);
        WitnessConfiguration before = NEW_DISK.switchedTo(WitnessQuorum.of(ids(1, 7), 2, map), _ -> true);
        WitnessConfiguration joint = before.switchedTo(WitnessQuorum.of(ids(7, 13), 2, map), _ -> true);
        Set<NodeId> newcomers = joint.current().members();

        assertThat(joint.isWriteQuorum(before.current().members()::contains, Set.of()))
                .isFalse();
        assertThat(joint.afterConfirmationOf(before).isWriteQuorum(newcomers::contains, Set.of()))
                .isFalse();
        assertThat(joint.afterConfirmationOf(joint).isWriteQuorum(newcomers::contains, Set.of()))
                .isTrue();
    }

    @Test
    void aLostMemberTakesNobodysPlaceAmongTheCandidates() {
        ClusterMap whole = Members.founded(20, 6);
        ClusterMap map = whole.assumingLost(Set.of(id(19)));

        assertThat(ids(0, 19))
                .allMatch(self -> !new WitnessSelector(self, map).candidates().contains(id(19)));
    }

    @Test
    void aNodesFormerDiskIsNoCandidate() {
        var successor = new NodeId(SELF.name(), SELF.disk() + 1);

        assertThat(new WitnessSelector(successor, Members.founded(6, 3)).candidates())
                .containsExactlyInAnyOrderElementsOf(ids(1, 6));
    }

    @Test
    void anAbsentWitnessStaysWhenThereIsNobodyElse() {
        assertThat(new WitnessSelector(SELF, Members.founded(3, 3))
                        .without(Set.of(id(2)))
                        .members())
                .containsExactly(id(1), id(2));
    }

    @Test
    void aLogMayBeCutByALaterLeaderButNothingElseMayBeForgotten() {
        Progress promised = Progress.newBuilder()
                .setTerm(4)
                .setVoted(true)
                .setAcknowledged(20)
                .setCommitted(15)
                .build();

        assertThat(PromiseVerifier.isBroken(promised, found(4, true, 20))).isFalse();
        assertThat(PromiseVerifier.isBroken(promised, found(5, false, 15))).isFalse();
        assertThat(PromiseVerifier.isBroken(promised, found(5, false, 14))).isTrue();
        assertThat(PromiseVerifier.isBroken(promised, found(4, true, 19))).isTrue();
        assertThat(PromiseVerifier.isBroken(promised, found(4, false, 20))).isTrue();
        assertThat(PromiseVerifier.isBroken(promised, found(3, true, 20))).isTrue();
        assertThat(PromiseVerifier.isBroken(promised, PromiseVerifier.none(0))).isTrue();
    }

    private static Progress found(long term, boolean voted, long lastIndex) {
        return Progress.newBuilder()
                .setTerm(term)
                .setVoted(voted)
                .setLastIndex(lastIndex)
                .build();
    }

    private static WitnessConfiguration settledOn(ClusterMap map) {
        return NEW_DISK.switchedTo(new WitnessSelector(SELF, map).without(Set.of()), _ -> true);
    }

    /** A round fails only if too few witnesses are left, so only those few cases need be tried. */
    private static void assertOutlastsTheShards(WitnessQuorum quorum, ClusterMap map) {
        int all = (1 << quorum.size()) - 1;
        for (int left = 0; left <= all; left++) {
            if (Integer.bitCount(left) == quorum.writeQuorum() - 1) {
                Set<NodeId> down = some(quorum, all & ~left);
                assertThat(costsAMajority(down, map))
                        .as("%s without %s", quorum, down)
                        .isTrue();
            }
        }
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
        return InitialLayout.of(1, members, storage * InitialLayout.SHARDS_PER_NODE);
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
