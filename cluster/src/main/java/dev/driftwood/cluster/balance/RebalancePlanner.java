package dev.driftwood.cluster.balance;

import dev.driftwood.net.identity.NodeId;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.map.GroupPlacement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Decides the next moves, most urgent first: bring groups back to strength, take them off slow disks, put their replicas on separate racks, even
 * out data, and even out leaders. Called again as moves finish, it comes to rest once nothing can be improved.
 *
 * <p>It starts from where replicas are and moves only what must move. A group changes by one voter at a time, and a node
 * that is merely silent or short of room keeps what it has and is given nothing. Shards cover ranges of a good hash, so their widths
 * stand for their bytes, and each node gets a share that matches its {@linkplain CapacityWeights capacity}.
 */
public final class RebalancePlanner {
    /** The copies of each shard. A cluster with fewer storage nodes keeps one on each, until it grows. */
    public static final int REPLICAS = 3;

    /** The throttle: replicas that a node receives at once, and optional moves that it takes any part in. */
    static final int MAX_MOVES_PER_NODE = 4;

    private final DraftMap draft;
    private final SlowDisks slowDisks;
    private boolean repairsAreWaiting;

    private RebalancePlanner(DraftMap draft, SlowDisks slowDisks) {
        this.draft = draft;
        this.slowDisks = slowDisks;
    }

    /** The groups whose wanted voters or preferred leader should change now. */
    public static List<GroupPlacement> plan(ClusterMap map, Set<NodeId> silent) {
        return plan(map, silent, PlacementExclusions.NONE);
    }

    public static List<GroupPlacement> plan(
            ClusterMap map, Set<NodeId> silent, PlacementExclusions placementExclusions) {
        var draft = new DraftMap(map, silent, placementExclusions);
        var planner = new RebalancePlanner(draft, placementExclusions.slowDisks());
        draft.groups().forEach(planner::callOffHopelessMove);
        draft.groups().forEach(planner::stayOnRecoveredDisk);
        draft.groups().forEach(planner::repair);
        draft.groups().forEach(planner::leaveSlowDisk);
        // Waiting repairs will fill the emptiest nodes. Filling them now too would move data twice.
        if (!planner.repairsAreWaiting) {
            draft.groups().forEach(planner::spreadOverRacks);
            planner.evenOutReplicas();
        }
        LeaderBalancer.evenOut(draft);
        return draft.changes();
    }

    private void callOffHopelessMove(GroupPlacement group) {
        if (group.wanted().stream().anyMatch(node -> !group.voters().contains(node) && isHopeless(group, node))) {
            draft.want(group, group.voters());
        }
    }

    /** A newcomer that cannot take the group's files would hold up its uploads, and its repair elsewhere. */
    private boolean isHopeless(GroupPlacement group, NodeId newcomer) {
        return draft.host(newcomer)
                .map(host -> host.shortOfRoom
                        || (host.stalled && !isLastResortFor(group))
                        || (host.hasSlowDisk && gainsNoSafety(group)))
                .orElse(true);
    }

    /** Whether the group's move neither repairs it nor gives it another rack. */
    private boolean gainsNoSafety(GroupPlacement group) {
        return draft.hostsAmong(group.voters()).size() >= group.wanted().size()
                && racksOf(group.voters()) >= racksOf(group.wanted());
    }

    private long racksOf(List<NodeId> nodes) {
        return draft.hostsAmong(nodes).stream()
                .map(host -> host.rack)
                .distinct()
                .count();
    }

    /** Whether the group needs repair, and only stalled nodes could take it. */
    private boolean isLastResortFor(GroupPlacement group) {
        return draft.hostsAmong(group.voters()).size() < draft.sizeOf(group.id())
                && draft.bestCompanion(group.id(), group.voters())
                        .filter(ReplicaCandidate::receivesWell)
                        .isEmpty();
    }

    private void repair(GroupPlacement group) {
        List<NodeId> voters = group.voters();
        int size = draft.sizeOf(group.id());
        Optional<NodeId> unfit = voters.stream().filter(this::isUnfit).findFirst();
        if (group.isMoving() || (unfit.isEmpty() && voters.size() == size)) {
            return;
        }
        if (voters.size() > size) {
            draft.want(group, without(voters, unfit.orElseGet(() -> mostCrowded(group).id)));
            return;
        }
        List<NodeId> staying = unfit.map(node -> without(voters, node)).orElse(voters);
        Optional<ReplicaCandidate> heir = unfit.flatMap(node -> heirOf(node, staying));
        Optional<ReplicaCandidate> receiver =
                heir.or(() -> unfit.filter(draft::isLost).isPresent()
                        ? draft.leastBusyCompanion(group.id(), staying)
                        : draft.bestCompanion(group.id(), staying));
        if (receiver.isEmpty()) {
            // There is nowhere to go, so the group keeps its place for the absent voter, which may yet return.
            draft.want(group, voters);
        } else if (heir.isPresent() || receiver.get().incoming < MAX_MOVES_PER_NODE) {
            draft.want(group, with(staying, receiver.get().id));
        } else {
            repairsAreWaiting = true;
        }
    }

    /** A new member on a lost one's disk takes over all its shards at once, since it has most of their files. */
    private Optional<ReplicaCandidate> heirOf(NodeId lost, List<NodeId> staying) {
        return draft.hosts().stream()
                .filter(host -> host.id.name().equals(lost.name())
                        && host.hasOldFiles
                        && host.receivesWell()
                        && !staying.contains(host.id))
                .findFirst();
    }

    /** Only until the newcomer has been promoted, after which nothing is left to copy. */
    private void stayOnRecoveredDisk(GroupPlacement group) {
        if (!group.voters().containsAll(group.wanted())
                && gainsNoSafety(group)
                && draft.hostsAmong(group.voters()).stream()
                        .anyMatch(host -> slowDisks.hasRecovered(host.id)
                                && !group.wanted().contains(host.id))) {
            draft.want(group, group.voters());
        }
    }

    /** Speed is not bought at the price of a rack, or ahead of a repair. */
    private void leaveSlowDisk(GroupPlacement group) {
        if (repairsAreWaiting || group.isMoving() || slowDisks.lasting().isEmpty()) {
            return;
        }
        List<ReplicaCandidate> slow = draft.hostsAmong(group.voters()).stream()
                .filter(host -> slowDisks.lasting().contains(host.id))
                .toList();
        for (ReplicaCandidate leaver : slow) {
            List<NodeId> staying = without(group.voters(), leaver.id);
            List<ReplicaCandidate> others = draft.hostsAmong(staying);
            Optional<ReplicaCandidate> receiver = draft.leastBusyCompanion(group.id(), staying)
                    .filter(host -> host.receivesWell() && !host.hasSlowDisk && host.incoming < MAX_MOVES_PER_NODE)
                    .filter(host -> DraftMap.rackMates(host, others) <= DraftMap.rackMates(leaver, others));
            if (receiver.isPresent()) {
                draft.want(group, with(staying, receiver.get().id));
                return;
            }
        }
    }

    private void spreadOverRacks(GroupPlacement group) {
        if (!mayMoveByChoice(group)) {
            return;
        }
        ReplicaCandidate crowded = mostCrowded(group);
        List<NodeId> staying = without(group.voters(), crowded.id);
        List<ReplicaCandidate> others = draft.hostsAmong(staying);
        int mates = DraftMap.rackMates(crowded, others);
        if (mates > 0) {
            draft.bestCompanion(group.id(), staying)
                    .filter(ReplicaCandidate::receivesWell)
                    .filter(host -> DraftMap.rackMates(host, others) < mates && host.moves < MAX_MOVES_PER_NODE)
                    .ifPresent(host -> draft.want(group, with(staying, host.id)));
        }
    }

    private void evenOutReplicas() {
        var hosts = new ArrayList<>(draft.hosts().stream()
                .filter(host -> !host.silent && !slowDisks.lately().contains(host.id))
                .toList());
        do {
            hosts.sort(Comparator.comparingDouble(ReplicaCandidate::fullness));
        } while (moveOneReplica(hosts));
    }

    /** Moves a replica from as full a node to as empty a node as racks and the throttle allow. */
    private boolean moveOneReplica(List<ReplicaCandidate> emptiestFirst) {
        for (ReplicaCandidate receiver : emptiestFirst.stream()
                .filter(host -> host.receivesWell() && !host.hasSlowDisk)
                .toList()) {
            for (ReplicaCandidate donor : emptiestFirst.reversed()) {
                if (donor.fullness() <= receiver.fullness()) {
                    break;
                }
                if (!donor.isClearlyFullerThan(receiver, donor.leastWidth)) {
                    continue;
                }
                // Rather than settle for the next best pair, wait for the best: it saves moving a replica twice.
                if (receiver.moves >= MAX_MOVES_PER_NODE || receiver.restoring > 0) {
                    return false;
                }
                if (handOver(donor, receiver)) {
                    return true;
                }
            }
        }
        return false;
    }

    private boolean handOver(ReplicaCandidate donor, ReplicaCandidate receiver) {
        for (GroupId shard : donor.shards) {
            GroupPlacement group = draft.group(shard);
            if (!receiver.shards.contains(shard)
                    && donor.isClearlyFullerThan(receiver, draft.widthOf(shard))
                    && mayMoveByChoice(group)) {
                List<NodeId> staying = without(group.voters(), donor.id);
                List<ReplicaCandidate> others = draft.hostsAmong(staying);
                if (DraftMap.rackMates(receiver, others) <= DraftMap.rackMates(donor, others)) {
                    draft.want(group, with(staying, receiver.id));
                    return true;
                }
            }
        }
        return false;
    }

    /** A move that is not a repair waits until the group is whole and its hosts have time for it. */
    private boolean mayMoveByChoice(GroupPlacement group) {
        return !group.isMoving()
                && group.voters().stream()
                        .allMatch(node -> draft.host(node)
                                .filter(host -> !host.silent && host.moves < MAX_MOVES_PER_NODE)
                                .isPresent());
    }

    private ReplicaCandidate mostCrowded(GroupPlacement group) {
        List<ReplicaCandidate> voters = draft.hostsAmong(group.voters());
        return voters.stream()
                .max(Comparator.<ReplicaCandidate>comparingInt(host -> DraftMap.rackMates(host, voters))
                        .thenComparing(host -> host.silent)
                        .thenComparingDouble(ReplicaCandidate::fullness))
                .orElseThrow();
    }

    private boolean isUnfit(NodeId node) {
        return draft.host(node).isEmpty();
    }

    private static List<NodeId> with(List<NodeId> nodes, NodeId node) {
        return Stream.concat(nodes.stream(), Stream.of(node)).toList();
    }

    private static List<NodeId> without(List<NodeId> nodes, NodeId node) {
        return nodes.stream().filter(other -> !other.equals(node)).toList();
    }
}
