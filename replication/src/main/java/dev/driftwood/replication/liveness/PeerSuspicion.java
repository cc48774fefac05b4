package dev.driftwood.replication.liveness;

import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.PeerState;
import dev.driftwood.net.transport.Transport;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.map.GroupPlacement;
import dev.driftwood.replication.map.MapCache;
import dev.driftwood.replication.map.Member;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * What the table of peers means for nodes and for groups. A killed peer is suspect as soon as its socket closes. A paused or
 * cut-off one is avoided after half a second of silence, and suspect after a second and a half. Thread-safe, and never blocks.
 */
public final class PeerSuspicion {
    private static final int SHARDS_SAMPLED = 32;

    /** Nodes that are alike differ by less in their times to confirm a write. */
    private static final Duration NOISE = Duration.ofMillis(2);

    private final Transport transport;
    private final MapCache maps;
    private final CommandTimes commandTimes = new CommandTimes(System::nanoTime);
    private final LinkThroughput withinRack = new LinkThroughput(System::nanoTime);
    private final LinkThroughput acrossRacks = new LinkThroughput(System::nanoTime);

    public PeerSuspicion(Transport transport, MapCache maps) {
        this.transport = transport;
        this.maps = maps;
    }

    /** Ask this what a node should be given. The single signals below are for what only one of them causes. */
    public NodeHealth healthOf(NodeId node) {
        return new NodeHealth(
                isSuspect(node),
                isSwamped(node) || transport.isLate(node),
                isStarved(node),
                hasSlowDisk(node),
                transport.isSlow(node));
    }

    /** A hint, which can be wrong both ways. When nobody else will do, call a suspect anyway. */
    public boolean isSuspect(NodeId node) {
        return !node.equals(transport.self())
                && (maps.current().member(node).map(Member::lost).orElse(false) || transport.isUnresponsive(node));
    }

    /** Whether the voters that are not suspects are no majority. */
    public boolean lacksMajority(Collection<NodeId> voters) {
        return 2 * voters.stream().filter(this::isSuspect).count() >= voters.size();
    }

    /** Whether one of the group's holders has just said that it has a leader. Asking has them say so again. */
    public boolean hasLeader(GroupId group) {
        boolean hasLeader = false;
        for (NodeId holder : maps.current().holders(group)) {
            hasLeader |= transport.watch(holder).hasLeader(group.value());
        }
        return hasLeader;
    }

    /**
     * For how long every holder of the group has been silent or without a leader. Most are not enough, since this node may be cut
     * off from all but one of a group that works. It costs no message while most of them are well.
     */
    public Duration outageOf(GroupId group) {
        List<NodeId> holders = maps.current().holders(group);
        int inDoubt = 0;
        for (NodeId holder : holders) {
            inDoubt += isSuspect(holder)
                            || absence(transport.stateOf(holder), group).isPresent()
                    ? 1
                    : 0;
        }
        if (inDoubt == 0 || 2 * inDoubt < holders.size()) {
            return Duration.ZERO;
        }
        return Collections.min(holders.stream()
                .map(holder -> absence(transport.watch(holder), group).orElse(Duration.ZERO))
                .toList());
    }

    private static Optional<Duration> absence(PeerState holder, GroupId group) {
        return holder.isUnresponsive() ? Optional.of(holder.silence()) : holder.timeWithoutLeader(group.value());
    }

    /** The groups of this node, and of the peers that are in trouble. No other can be known to be unavailable. */
    public Stream<GroupId> groupsInDoubt() {
        return Stream.concat(Stream.of(transport.self()), transport.peersInTrouble().stream())
                .flatMap(node -> maps.current().groupsOn(node).stream())
                .map(GroupPlacement::id)
                .distinct();
    }

    /** Whether the node is alive, but so far behind that work should go elsewhere if it can. */
    public boolean isSwamped(NodeId node) {
        return transport.isSwamped(node);
    }

    /**
     * Whether what can wait for either of two nodes had better wait for the other. That one must be well, and clearly quicker, so that
     * two which are alike do not keep changing places.
     */
    public boolean isOutpaced(NodeId node, NodeId other) {
        Duration others = transport.confirmationTime(other);
        return healthOf(other).mayAnswerLookUps()
                && others.isPositive()
                && (!healthOf(node).mayAnswerLookUps()
                        || transport
                                        .confirmationTime(node)
                                        .minus(others)
                                        .compareTo(others.dividedBy(2).plus(NOISE))
                                > 0);
    }

    /** Whether the node gets so little CPU that it should be asked only for what nobody else can do. */
    public boolean isStarved(NodeId node) {
        return transport.isStarved(node);
    }

    /** Whether the node is alive, but slow to sync, so that its replicas are behind and what waits for them is late. */
    public boolean hasSlowDisk(NodeId node) {
        return transport.hasSlowDisk(node);
    }

    /** Has this node give up its leads for a while, as it does for a slow sync. */
    public void noteOwnDiskStalled() {
        transport.ownDisk().noteStall();
    }

    /** Whether a majority of these voters can be had only with the help of a slow disk. */
    public boolean needsSlowDisk(Collection<NodeId> voters) {
        return voters.stream().anyMatch(voter -> hasSlowDisk(voter) && !isSuspect(voter))
                && voters.stream().filter(voter -> healthOf(voter).maySync()).count() <= voters.size() / 2;
    }

    /** Like {@link #needsSlowDisk}, but by each voter's very last word. So it ends as soon as a disk has recovered. */
    public boolean waitsForSlowDisk(Collection<NodeId> voters) {
        return needsSlowDisk(voters)
                && voters.stream()
                                .filter(voter -> !isSuspect(voter)
                                        && transport.slowSyncTime(voter).isZero())
                                .count()
                        <= voters.size() / 2;
    }

    public CommandTimes commandTimes() {
        return commandTimes;
    }

    /** How long the group's next command should be expected to take. */
    public Duration commandTime(GroupId group, Collection<NodeId> voters) {
        return commandTimes.of(group, () -> waitsForSlowDisk(voters) || needsStarvedVoter(voters));
    }

    /** Whether the leader is heard, as are enough of its voters, and the others have no reason to replace it. */
    public boolean mayStillCommit(NodeId leader, Collection<NodeId> voters) {
        return !isSuspect(leader)
                && voters.stream()
                                .filter(voter -> isStarved(voter) || !isSuspect(voter))
                                .count()
                        > voters.size() / 2
                && (!hasSlowDisk(leader) || needsSlowDisk(voters))
                && (!isStarved(leader) || needsStarvedVoter(voters));
    }

    /** Whether a majority of these voters can be had only with the help of a starved one. */
    public boolean needsStarvedVoter(Collection<NodeId> voters) {
        return voters.stream().anyMatch(this::isStarved)
                && !hasWellMajority(voters)
                && voters.stream()
                                .filter(voter -> isStarved(voter) || !isSuspect(voter))
                                .count()
                        > voters.size() / 2;
    }

    /** Whether a majority of these voters is neither suspect nor starved. */
    public boolean hasWellMajority(Collection<NodeId> voters) {
        return voters.stream().filter(voter -> healthOf(voter).mayVote()).count() > voters.size() / 2;
    }

    /**
     * Whether this node suspects a majority of the holders of nearly every shard. Then it can serve next to nothing, whether
     * the fault is its own or theirs. A node that can still reach a part of the cluster is not isolated.
     */
    public boolean isIsolated() {
        ClusterMap map = maps.current();
        long reachable = map.sampleOfKeys(SHARDS_SAMPLED)
                .map(key -> map.holders(map.shardFor(key)))
                .filter(holders ->
                        holders.stream().filter(holder -> !isSuspect(holder)).count() > holders.size() / 2)
                .count();
        return reachable <= SHARDS_SAMPLED / 8;
    }

    /** The same nodes in the same order, but with the suspects moved to the end. */
    public List<NodeId> suspectsLast(Collection<NodeId> nodes) {
        var trusted = new ArrayList<NodeId>();
        var suspects = new ArrayList<NodeId>();
        nodes.forEach(node -> (isSuspect(node) ? suspects : trusted).add(node));
        trusted.addAll(suspects);
        return trusted;
    }

    /** The path that bulk bytes take between this node and another. */
    public LinkThroughput linkTo(NodeId node) {
        ClusterMap map = maps.current();
        return link(map.member(node)
                .map(Member::rack)
                .equals(map.member(transport.self()).map(Member::rack)));
    }

    public LinkThroughput link(boolean isWithinRack) {
        return isWithinRack ? withinRack : acrossRacks;
    }
}
