package dev.driftwood.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.driftwood.cluster.balance.PlacementExclusions;
import dev.driftwood.cluster.balance.RebalancePlanner;
import dev.driftwood.cluster.balance.SplitPolicy;
import dev.driftwood.cluster.membership.FailureDetector.Attendance;
import dev.driftwood.cluster.membership.wire.Drain;
import dev.driftwood.cluster.membership.wire.Join;
import dev.driftwood.cluster.membership.wire.MapCommand;
import dev.driftwood.cluster.membership.wire.MapResult;
import dev.driftwood.cluster.membership.wire.MapResult.Refusal;
import dev.driftwood.cluster.membership.wire.Report;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.replication.ApplyContext;
import dev.driftwood.replication.CommittedMembers;
import dev.driftwood.replication.MemoryTable;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.map.GroupPlacement;
import dev.driftwood.replication.map.HashRange;
import dev.driftwood.replication.map.MapUpdates;
import dev.driftwood.replication.map.Member;
import dev.driftwood.replication.map.Shard;
import dev.driftwood.replication.map.ShardId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;

/** The real machine, controller's revisions and planner, with groups that make a move come true at the toss of a coin. */
final class SimulatedCluster {
    private static final int MAX_ROUNDS = 1000;

    private final MapMachine machine = new MapMachine();
    final MemoryTable state = new MemoryTable();
    private final Random random;
    private final Set<NodeId> silent = new HashSet<>();
    private final Set<NodeId> overdue = new HashSet<>();
    private ClusterMap map = ClusterMap.NONE;
    private boolean splits;

    /** Which shards their leaders find to be over their limits. */
    Predicate<HashRange> isOverLimits = _ -> false;

    /** Nodes that answer, but have been starved of CPU for as long as it takes to be declared lost. */
    final Set<NodeId> starved = new HashSet<>();

    final Set<NodeId> banned = new HashSet<>();

    /** No move to these ever ends. */
    final Set<NodeId> stuck = new HashSet<>();

    PlacementExclusions placementExclusions = PlacementExclusions.NONE;

    /** Who received each replica of a shard that was copied. */
    final List<NodeId> copies = new ArrayList<>();

    /** The part of all data that those replicas held. */
    double copiedData;

    /** What one node was sent to keep its map current. */
    long updateBytes;

    SimulatedCluster(ClusterMap first, long seed) {
        random = new Random(seed);
        apply(MapCommand.newBuilder().setRevise(MapUpdates.whole(first)));
        updateBytes = 0;
    }

    /** From now on, each leader may split one of its shards in each round. */
    SimulatedCluster withSplits() {
        splits = true;
        return this;
    }

    ClusterMap map() {
        return map;
    }

    Refusal join(Member member) {
        String namesake = map.memberNamed(member.name())
                .map(other -> other.id().toString())
                .orElse("");
        return join(member, namesake);
    }

    Refusal join(Member member, String replaces) {
        var join = Join.newBuilder()
                .setNode(member.id().toString())
                .setProfile(MapUpdates.profileOf(member))
                .setReplaces(replaces);
        return apply(MapCommand.newBuilder().setJoin(join));
    }

    Refusal drain(String name) {
        return apply(MapCommand.newBuilder().setDrain(Drain.newBuilder().setName(name)));
    }

    void silence(NodeId node) {
        silent.add(node);
    }

    void lose(NodeId node) {
        silent.add(node);
        overdue.add(node);
    }

    /** The node answers one roll call. */
    void bringBack(NodeId node) {
        silent.remove(node);
        overdue.remove(node);
        revise(Set.of(node));
    }

    /** One revision and some reports. Returns whether there was anything to do. */
    boolean round() {
        boolean revised = revise(Set.of());
        var report = Report.newBuilder();
        boolean waiting = false;
        for (GroupPlacement group : map.groups()) {
            var newcomers = group.wanted().stream()
                    .filter(node -> !group.voters().contains(node))
                    .toList();
            assertThat(newcomers).as("voters added to %s at once", group.id()).hasSizeLessThan(2);
            if (group.isSettled()
                    || newcomers.stream().anyMatch(node -> silent.contains(node) || stuck.contains(node))) {
                continue;
            }
            waiting = true;
            if (random.nextBoolean()) {
                copies.addAll(group.id() instanceof ShardId ? newcomers : List.of());
                copiedData += group.id() instanceof ShardId shard
                        ? (double) newcomers.size()
                                / RebalancePlanner.REPLICAS
                                / map.rangeOf(shard).orElseThrow().parts()
                        : 0;
                report.addGroupsBuilder()
                        .setGroup(group.id().value())
                        .setIndex(group.votersIndex() + 1)
                        .addAllNodes(
                                group.wanted().stream().map(NodeId::toString).toList());
            }
        }
        waiting |= splits && split(report);
        apply(MapCommand.newBuilder().setReport(report));
        return revised || waiting;
    }

    private boolean split(Report.Builder report) {
        var busy = new HashSet<NodeId>();
        for (Shard shard : map.shards()) {
            GroupPlacement group = map.group(shard.id()).orElseThrow();
            HashRange range = map.rangeOf(shard.id()).orElseThrow();
            if ((SplitPolicy.shouldSplit(map, shard.id(), silent::contains)
                            || (isOverLimits.test(range) && SplitPolicy.mayRelieve(map, shard.id(), silent::contains)))
                    && busy.add(group.preferredLeader())
                    && random.nextBoolean()) {
                report.addSplitsBuilder()
                        .setParent(shard.id().value())
                        .setFirstHash(range.upperHalf().first())
                        .getChildBuilder()
                        .setGroup(shard.id().value() + (int) range.parts())
                        .setIndex(group.votersIndex())
                        .addAllNodes(
                                group.voters().stream().map(NodeId::toString).toList());
            }
        }
        return !busy.isEmpty();
    }

    SimulatedCluster settle() {
        for (int rounds = 0; round(); rounds++) {
            assertThat(rounds).as("rounds without coming to rest").isLessThan(MAX_ROUNDS);
        }
        return this;
    }

    ClusterStatus status() {
        return ClusterStatus.of(
                map,
                Set.of(),
                _ -> false,
                Map.of(),
                Set.of(),
                placementExclusions,
                MissingFileCounts.ALL_WHOLE,
                LeaderlessGroups.NONE,
                true);
    }

    IntSummaryStatistics perWorkingNode(ToIntFunction<ClusterStatus.Node> measure) {
        return status().nodes().stream()
                .filter(node -> node.state().equals("up"))
                .mapToInt(measure)
                .summaryStatistics();
    }

    Refusal apply(MapCommand.Builder command) {
        var result = machine.apply(
                command.build().toByteString(),
                state,
                new ApplyContext(GroupId.MAP, 0, CommittedMembers.UNKNOWN, HashRange.ALL));
        MapMachine.newerThan(map.epoch(), state).ifPresent(next -> {
            updateBytes += MapUpdates.between(map, next).getSerializedSize();
            map = next;
        });
        try {
            return MapResult.parseFrom(result).getRefusal();
        } catch (InvalidProtocolBufferException e) {
            throw new AssertionError(e);
        }
    }

    private boolean revise(Set<NodeId> returned) {
        var attendance = new Attendance(
                silent, overdue, returned, withStarved(silent), withStarved(overdue), placementExclusions);
        Optional<ClusterMap> next = NextMapPlanner.of(map, attendance, banned);
        next.ifPresent(revised -> apply(MapCommand.newBuilder().setRevise(MapUpdates.between(map, revised))));
        return next.isPresent();
    }

    private Set<NodeId> withStarved(Set<NodeId> nodes) {
        var all = new HashSet<>(nodes);
        all.addAll(starved);
        return all;
    }
}
