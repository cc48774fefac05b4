package dev.driftwood.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.driftwood.cluster.balance.InitialLayout;
import dev.driftwood.cluster.balance.RebalancePlanner;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.map.GroupPlacement;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.replication.map.MapUpdates;
import dev.driftwood.replication.map.Member;
import dev.driftwood.replication.map.Members;
import dev.driftwood.replication.map.ShardId;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code -Dnodes=2000} runs the large cases at another size. They print what they measure. */
class BalancingTest {
    private static final int NODES = Integer.getInteger("nodes", 600);
    private static final int RACKS = NODES / 40;
    private static final ClusterMap LARGE = Members.founded(NODES, RACKS);

    private final NodeId victim = Members.storage(7, RACKS).id();

    @ParameterizedTest
    @CsvSource({"1,1", "2,2", "3,1", "3,3", "4,4", "6,3", "10,6", "60,6"})
    void aNewClusterIsEvenAndHasNothingToMove(int nodes, int racks) {
        var cluster = new SimulatedCluster(Members.founded(nodes, racks), 0);

        assertThat(cluster.round()).isFalse();
        assertWholeAndSpread(cluster.map());
        assertEven(cluster);
    }

    @Test
    void replicasAreSharedByCapacityAndFollowADiskThatIsAdded() {
        List<Member> founders = IntStream.range(0, 12)
                .mapToObj(number -> Members.storage(number, 12).withCapacity(number < 4 ? 2_000 : 1_000))
                .toList();
        var cluster = new SimulatedCluster(InitialLayout.of(1, founders, 48), 0);
        assertThat(founders).allMatch(node -> shardsOn(cluster.map(), node.id()) == node.capacityBytes() / 1_000 * 9);

        Member grown = founders.getLast().withCapacity(3_000);
        cluster.join(grown);
        cluster.settle();

        assertThat(shardsOn(cluster.map(), grown.id())).isBetween(22, 24);
        assertThat(cluster.copies).containsOnly(grown.id());
    }

    @Test
    void disksOfNearlyOneSizeMoveNothing() {
        var cluster = new SimulatedCluster(Members.founded(10, 10), 0);
        cluster.join(Members.storage(10, 11));
        cluster.settle();

        IntStream.rangeClosed(0, 10)
                .forEach(number -> cluster.join(Members.storage(number, 11).withCapacity(1_000 + 3L * number)));

        assertThat(cluster.round()).isFalse();
    }

    @Test
    void soIsALargeOne() {
        var cluster = new SimulatedCluster(LARGE, 0);

        assertThat(cluster.round()).isFalse();
        assertWholeAndSpread(LARGE);
        assertEven(cluster);
        assertThat(LARGE.holders(GroupId.MAP)).hasSize(5);
        System.out.println("whole map: " + MapUpdates.whole(LARGE).getSerializedSize() + " bytes");
    }

    @Test
    void aLossCopiesOnlyWhatWasLostAndFromManyToMany() {
        var cluster = new SimulatedCluster(LARGE, 0);
        var sources = LARGE.groupsOn(victim).stream()
                .flatMap(group -> group.voters().stream())
                .distinct();

        cluster.lose(victim);
        report("a loss", cluster.settle());

        assertThat(cluster.copies).hasSize(shardsOn(LARGE, victim)).doesNotHaveDuplicates();
        assertThat(sources).hasSizeGreaterThan(20);
        assertThat(cluster.map().member(victim)).isEmpty();
        assertWholeAndSpread(cluster.map());
        assertEven(cluster);
    }

    @Test
    void aJoinCopiesOnlyToTheNewcomerAndAFewAtATime() {
        var cluster = new SimulatedCluster(LARGE, 0);
        Member newcomer = Members.storage(NODES, RACKS);

        cluster.join(newcomer);
        while (cluster.round()) {
            assertThat(cluster.map().groups().stream().filter(GroupPlacement::isMoving))
                    .hasSizeLessThan(5);
        }
        report("a join", cluster);

        assertThat(cluster.copies).containsOnly(newcomer.id()).hasSize(11);
        assertEven(cluster);
    }

    @Test
    void aWholeRackIsRepairedWithHardlyACopyToSpare() {
        var cluster = new SimulatedCluster(LARGE, 0);
        var rack = LARGE.members().stream()
                .filter(member -> member.rack().equals("r3"))
                .map(Member::id)
                .toList();
        int least = rack.stream().mapToInt(node -> shardsOn(LARGE, node)).sum();

        rack.forEach(cluster::lose);
        report("a rack's loss, which needs " + least, cluster.settle());

        assertThat(cluster.copies).hasSizeBetween(least, least * 102 / 100);
        assertWholeAndSpread(cluster.map());
        assertEven(cluster);
    }

    @Test
    void anEmptyDiskGetsNoMoreOfTheRepairThanAnyOtherNodeAndIsFilledAfterwards() {
        var cluster = new SimulatedCluster(LARGE, 0);
        cluster.join(Members.withNewDisk(Members.storage(7, RACKS)));

        var receivers = RebalancePlanner.plan(cluster.map(), Set.of()).stream()
                .filter(group -> group.id() instanceof ShardId)
                .flatMap(group -> group.joining().stream());

        assertThat(receivers).hasSize(shardsOn(LARGE, victim)).doesNotHaveDuplicates();
        report("an empty disk", cluster.settle());
        assertThat(cluster.copies).hasSizeLessThan(2 * shardsOn(LARGE, victim));
        assertWholeAndSpread(cluster.map());
        assertEven(cluster);
    }

    @Test
    void aNewMemberThatHasTheFilesTakesExactlyItsPredecessorsPlace() {
        var cluster = new SimulatedCluster(LARGE, 0);
        Member successor = Members.withNewDisk(Members.storage(7, RACKS)).withOldFiles(true);

        cluster.join(successor);
        report("a new disk", cluster.settle());

        assertThat(cluster.copies).containsOnly(successor.id()).hasSize(shardsOn(LARGE, victim));
        assertThat(cluster.map().member(victim)).isEmpty();
        assertEven(cluster);
    }

    @Test
    void aBannedNodeIsReplacedAtOnceEvenIfItAnswers() {
        var cluster = new SimulatedCluster(LARGE, 0);
        cluster.banned.add(victim);
        cluster.round();
        cluster.bringBack(victim);

        assertThat(cluster.map().member(victim)).get().matches(Member::lost);
        assertThat(cluster.settle().map().groupsOn(victim)).isEmpty();
    }

    @Test
    void aSilentNodeMovesNothing() {
        var cluster = new SimulatedCluster(LARGE, 0);

        cluster.silence(victim);

        assertThat(cluster.round()).isFalse();
    }

    @Test
    void aNodeThatStaysStarvedLosesItsReplicasButNotItsMembershipAndLaterGetsItsShareAgain() {
        var cluster = new SimulatedCluster(Members.founded(12, 4), 0);
        NodeId starved = cluster.map().holders(GroupId.MAP).getFirst();

        cluster.starved.add(starved);

        assertThat(cluster.settle().map().groupsOn(starved)).isEmpty();
        assertThat(cluster.map().member(starved)).get().matches(Member::takesReplicas);
        assertWholeAndSpread(cluster.map());

        cluster.starved.clear();

        assertThat(cluster.settle().map().groupsOn(starved)).isNotEmpty();
        assertEven(cluster);
    }

    @Test
    void aDrainedNodeHoldsNothingNotEvenTheMap() {
        var cluster = new SimulatedCluster(Members.founded(6, 6), 0);
        NodeId drained = cluster.map().holders(GroupId.MAP).getFirst();

        cluster.drain(drained.name());

        assertThat(cluster.settle().map().groupsOn(drained)).isEmpty();
        assertWholeAndSpread(cluster.map());
        assertEven(cluster);
    }

    @Test
    void aLostNodeThatNothingCanReplaceKeepsItsPlaceAndIsRevived() {
        var cluster = new SimulatedCluster(Members.founded(3, 3), 0);
        NodeId node = Members.storage(0, 3).id();

        cluster.lose(node);
        assertThat(cluster.settle().map().groups())
                .allMatch(group -> group.voters().contains(node)
                        && !group.preferredLeader().equals(node));
        cluster.bringBack(node);

        assertThat(cluster.settle().copies).isEmpty();
        assertEven(cluster);
    }

    @Test
    void aClusterOfOneGainsCopiesAsItGrows() {
        var cluster = new SimulatedCluster(Members.founded(1, 3), 0);

        IntStream.of(1, 2).forEach(number -> cluster.join(Members.storage(number, 3)));

        assertThat(cluster.settle().map().groups())
                .allMatch(group -> group.voters().size() == 3);
    }

    @Test
    void sixCrowdedNodesGrowToSixtyWithoutSplitsAndEndUpEven() {
        var founders = IntStream.range(0, 6)
                .mapToObj(number -> Members.storage(number, 6))
                .toList();
        var cluster = new SimulatedCluster(InitialLayout.of(1, founders, 240), 0);

        IntStream.range(6, 60).forEach(number -> cluster.join(Members.storage(number, 6)));
        report("growing from 6 to 60, which needs " + 54 * 12, cluster.settle());

        assertWholeAndSpread(cluster.map());
        assertEven(cluster);
    }

    @ParameterizedTest(name = "{0} at a time")
    @ValueSource(ints = {1, 6, 54})
    void sixNodesGrowToSixtyAndEndUpEven(int step) {
        var cluster = new SimulatedCluster(Members.founded(6, 6), 0).withSplits();
        double least = 0;
        for (int size = 6; size < 60; size += step) {
            IntStream.range(size, size + step).forEach(number -> cluster.join(Members.storage(number, 6)));
            least += (double) step / (size + step);
            while (cluster.round()) {
                assertThat(cluster.perWorkingNode(ClusterStatus.Node::replicas).getMax())
                        .isLessThan(40);
            }
            assertThat(cluster.perWorkingNode(ClusterStatus.Node::replicas).getAverage())
                    .isBetween(10.0, 20.0);
        }
        report(
                "growing from 6 to 60, %d at a time, copies %.2f times the least data"
                        .formatted(step, cluster.copiedData / least),
                cluster);

        ClusterMap map = cluster.map();
        assertThat(map.shards())
                .hasSize(384)
                .allMatch(shard -> map.rangeOf(shard.id()).orElseThrow().parts() == 384);
        assertWholeAndSpread(map);
        assertEven(cluster);
    }

    /** {@code -Ddoublings=4} gives what a year of outputs needs. */
    @Test
    void shardsThatSplitByTheirSizeMoveNoDataAndSendOnlyTheirNews() {
        var cluster = new SimulatedCluster(LARGE, 0).withSplits();
        int shards = LARGE.shards().size() << Integer.getInteger("doublings", 1);

        cluster.isOverLimits = range -> range.parts() < shards;
        report("splitting into " + shards, cluster.settle());

        assertThat(cluster.map().shards()).hasSize(shards);
        assertThat(cluster.copies).isEmpty();
        assertThat(cluster.updateBytes)
                .isLessThan(5L * MapUpdates.whole(cluster.map()).getSerializedSize());
        assertEven(cluster);
    }

    @Test
    void shardsOverTheirLimitsSplitOnlyAsFarAsTheirHoldersHaveMemory() {
        var cluster = new SimulatedCluster(Members.founded(3, 3), 0).withSplits();
        cluster.map().members().forEach(member -> cluster.join(member.withMemory(1L << 30)));

        cluster.isOverLimits = _ -> true;
        // Each of the three leaders may begin a split from the same map.
        assertThat(cluster.settle().map().shards()).hasSizeBetween(39, 41);

        cluster.map().members().forEach(member -> cluster.join(member.withMemory(3L << 30)));
        assertThat(cluster.settle().map().shards()).hasSizeBetween(119, 121);
    }

    @Test
    void oneHugeKeyAddsOnlyAFewShardsAndAJoinStillGetsItsShareOfTheData() {
        var cluster = new SimulatedCluster(Members.founded(6, 6), 0).withSplits();
        Member newcomer = Members.storage(6, 7);

        cluster.isOverLimits = range -> range.contains(KeyHash.of("huge"));
        assertThat(cluster.settle().map().shards()).hasSize(28);
        assertThat(cluster.copies).isEmpty();

        cluster.join(newcomer);
        assertThat(cluster.settle().copiedData).isCloseTo(1.0 / 7, withinPercentage(10));
    }

    @Test
    void anyMixOfChangesDuringMovesComesToRestWhole() {
        for (int seed = 0; seed < 100; seed++) {
            var random = new Random(seed);
            int racks = 3 + random.nextInt(4);
            var cluster = new SimulatedCluster(Members.founded(9, racks), seed);
            for (int change = 0; change < 12; change++) {
                List<Member> working = cluster.map().members().stream()
                        .filter(Member::takesReplicas)
                        .toList();
                Member any = working.get(random.nextInt(working.size()));
                switch (working.size() < 6 ? 0 : random.nextInt(4)) {
                    case 0 -> cluster.join(Members.storage(100 + change, racks));
                    case 1 -> cluster.join(Members.withNewDisk(any));
                    case 2 -> cluster.drain(any.name());
                    default -> cluster.lose(any.id());
                }
                IntStream.rangeClosed(0, random.nextInt(3)).forEach(_ -> cluster.round());
            }
            try {
                assertWholeAndSpread(cluster.settle().map());
            } catch (AssertionError e) {
                throw new AssertionError("seed " + seed, e);
            }
        }
    }

    @Test
    void aNewMapReachesEveryNodeInAFewStepsWithAFewMessagesEach() {
        Set<NodeId> reached = new HashSet<>(Set.of(victim));
        List<NodeId> frontier = List.of(victim);
        int steps = 0;
        for (; reached.size() < NODES && steps < NODES; steps++) {
            frontier = frontier.stream()
                    .flatMap(node -> LARGE.neighboursOf(node).stream().map(Member::id))
                    .filter(reached::add)
                    .toList();
        }

        assertThat(steps).isLessThan(12);
        assertThat(LARGE.neighboursOf(victim)).hasSizeLessThan(12);
    }

    private static void assertWholeAndSpread(ClusterMap map) {
        var working = map.members().stream().filter(Member::takesReplicas).toList();
        int racks = (int) working.stream().map(Member::rack).distinct().count();
        for (GroupPlacement group : map.groups()) {
            var voters = group.voters().stream()
                    .map(node -> map.member(node).orElseThrow())
                    .toList();
            int size = Math.min(working.size(), group.id().equals(GroupId.MAP) && racks >= 5 ? 5 : 3);
            assertThat(voters).hasSize(size).allMatch(Member::takesReplicas);
            assertThat(voters.stream().map(Member::rack).distinct()).hasSize(Math.min(size, racks));
            assertThat(group.voters()).contains(group.preferredLeader());
        }
    }

    private static void assertEven(SimulatedCluster cluster) {
        var replicas = cluster.perWorkingNode(ClusterStatus.Node::replicas);
        var leaders = cluster.perWorkingNode(ClusterStatus.Node::leaders);
        assertThat(replicas.getMax() - replicas.getMin())
                .as("replicas: %s", replicas)
                .isLessThan(2);
        assertThat(leaders.getMax() - leaders.getMin())
                .as("leaders: %s", leaders)
                .isLessThan(2);
    }

    private static int shardsOn(ClusterMap map, NodeId node) {
        return (int) map.groupsOn(node).stream()
                .filter(group -> group.id() instanceof ShardId)
                .count();
    }

    private static void report(String change, SimulatedCluster cluster) {
        System.out.printf(
                "%s: %d replicas copied, %d epochs, %d bytes of map to each node%n",
                change, cluster.copies.size(), cluster.map().epoch() - 1, cluster.updateBytes);
    }
}
