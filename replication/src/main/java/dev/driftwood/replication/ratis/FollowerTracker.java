package dev.driftwood.replication.ratis;

import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.Member;
import dev.driftwood.replication.ratis.patches.AppenderScheduler;
import dev.driftwood.replication.ratis.patches.DuplicateAppenderPatch;
import dev.driftwood.replication.ratis.patches.FollowerProgressPatch;
import dev.driftwood.replication.state.DiskReserve;
import dev.driftwood.replication.state.ReplicaDatabase;
import dev.driftwood.replication.wire.DiskLevel;
import dev.driftwood.replication.wire.Headroom;
import dev.driftwood.replication.wire.Rest;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.jspecify.annotations.Nullable;

/** What a leader knows of its peers: how far each has got, whose disk is short of room, and which is the spare. Thread-safe. */
final class FollowerTracker {
    private static final Duration HEADROOM_LIFE = Duration.ofSeconds(1);
    private static final Duration HEADROOM_PATIENCE = Duration.ofSeconds(1);
    private static final Duration HEADROOM_POLL = Duration.ofMillis(2);

    private final ReplicaHost host;
    private final ReplicaDatabase state;
    private final Map<NodeId, FollowerProgressPatch> followers = new ConcurrentHashMap<>();
    /** Only those that are short of room. */
    private final Map<NodeId, DiskLevel> disks = new ConcurrentHashMap<>();

    private final Map<NodeId, Headroom> headrooms = new ConcurrentHashMap<>();

    private final Set<NodeId> failedLastCall = ConcurrentHashMap.newKeySet();
    private final Set<NodeId> askedForHeadroom = ConcurrentHashMap.newKeySet();

    /** Guarded by the monitor of {@link #askedForHeadroom}. */
    private Deadline nextAskingForHeadroom = Deadline.after(Duration.ZERO);

    /** The voter that the group does without while it saves CPU. It is the {@link #outpaced} one, or else the first to ask. */
    private final AtomicReference<@Nullable NodeId> spare = new AtomicReference<>();

    /** The voter that was clearly slower than another at the last beat. */
    private volatile Optional<NodeId> outpaced = Optional.empty();

    private volatile Duration roundGap = Duration.ZERO;

    FollowerTracker(ReplicaHost host, ReplicaDatabase state) {
        this.host = host;
        this.state = state;
    }

    /** Begins this term's record of a peer. */
    FollowerProgressPatch enlist(RaftServer.Division division, LeaderState leader, FollowerInfo info) {
        DuplicateAppenderPatch.forgetPreviousListeners(division.getRaftConf());
        followers.values().removeIf(follower -> !follower.isMember());
        disks.keySet().retainAll(followers.keySet());
        headrooms.keySet().retainAll(followers.keySet());
        failedLastCall.retainAll(state.context().roster().voters());
        spare.set(null);
        NodeId node = RatisConversions.node(info.getId());
        var follower = FollowerProgressPatch.of(
                division, leader, info, new Place(node, division), host.logMemory(), MonotonicClock.SYSTEM);
        if (follower.isVoter()) {
            follower.skipFirstHeartbeat();
        }
        followers.put(node, follower);
        return follower;
    }

    /** Empty once the peer has left the group. */
    Optional<FollowerProgressPatch> find(NodeId node) {
        return Optional.ofNullable(followers.get(node)).filter(follower -> !follower.dismissIfGone());
    }

    void allowRoundGap(Duration gap) {
        roundGap = gap;
    }

    /** The {@link BatchingPolicy#roundGap} that the entry in flight allows. */
    Duration roundGap() {
        return roundGap;
    }

    void checkProgressOfNewcomers() {
        followers.values().forEach(FollowerProgressPatch::checkProgressOfNewcomer);
    }

    void noteDisk(NodeId node, DiskLevel level, Headroom headroom) {
        var _ = noteLevel(node, level);
        headrooms.put(node, headroom);
        askedForHeadroom.remove(node);
        failedLastCall.remove(node);
    }

    /** Returns whether that is news. */
    boolean noteLevel(NodeId node, DiskLevel level) {
        return level == DiskLevel.ROOMY ? disks.remove(node) != null : disks.put(node, level) != level;
    }

    /** The peers that were short of room when they last said, and still answer. */
    List<NodeId> shortOfRoom() {
        return disks.keySet().stream().filter(node -> !isSilent(node)).toList();
    }

    /** A full disk is spared entries for as long as the group can do without it, but still hears heartbeats. */
    boolean isSparedEntries(NodeId node, boolean areCommitted) {
        return isFull(node) && (areCommitted || hasRoom()) && !isNeededToSettleDoubt(node);
    }

    /**
     * Whether this leader has yet to commit, and the other voters are not taking its entries. Unless reads wait for that commit, a
     * peer that lacks earlier writes keeps its ballast.
     */
    boolean isNeededToSettleDoubt(NodeId node) {
        FollowerProgressPatch follower = followers.get(node);
        var roster = state.context().roster();
        return follower != null
                && !follower.division().getInfo().isLeaderReady()
                && (follower.info().getNextIndex() > state.context().index()
                        || LeaderOperations.isInDoubt(follower.division(), state.context()))
                && roster.voters().stream()
                                .filter(voter -> !voter.equals(node) && !failedLastCall.contains(voter))
                                .filter(voter -> voter.equals(host.self()) || (!isFull(voter) && !isSilent(voter)))
                                .count()
                        < roster.majority();
    }

    void noteFailedCall(NodeId node) {
        failedLastCall.add(node);
    }

    /** Whether this voter has room for more commands, and the group can do without those that have none. */
    boolean hasRoom() {
        var roster = state.context().roster();
        return !host.reserve().isFull()
                && (roster.voters().stream().noneMatch(this::isFull)
                        || roster.voters().stream()
                                        .filter(voter -> !isFull(voter) && !isSilent(voter))
                                        .count()
                                >= roster.majority());
    }

    /** Whether the leader has a majority with other voters that answer, have room, and hold all that is committed. */
    boolean canCommitWithout(NodeId node, long committed) {
        var roster = state.context().roster();
        long others = followers.entrySet().stream()
                .filter(each -> each.getValue().info().getMatchIndex() >= committed)
                .map(Map.Entry::getKey)
                .filter(other -> !other.equals(node) && roster.voters().contains(other))
                .filter(other -> !isFull(other) && !isSilent(other))
                .count();
        return 1 + others >= roster.majority();
    }

    private boolean isFull(NodeId node) {
        return diskOf(node) == DiskLevel.FULL;
    }

    private boolean isSilent(NodeId node) {
        return !node.equals(host.self()) && host.liveness().isSuspect(node);
    }

    /**
     * Whether the group may add data: see {@link DiskReserve}. The last word of a voter that has fallen silent does not
     * hold the group up, since that voter takes no entries.
     */
    boolean mayGrow() {
        var roster = state.context().roster();
        int roomy = 0;
        for (NodeId voter : roster.voters()) {
            DiskLevel level = diskOf(voter);
            if (level == DiskLevel.CRITICAL && !host.liveness().isSuspect(voter)) {
                return false;
            }
            roomy += level == DiskLevel.ROOMY ? 1 : 0;
        }
        return roomy >= roster.majority();
    }

    /** Whether {@link #mayGrow} would still hold if every replica on the voters' nodes grew by so much. It may wait before it says no. */
    boolean hasHeadroomFor(long bytes) {
        if (hadHeadroomFor(bytes)) {
            return true;
        }
        askForHeadroom();
        return hadHeadroomFor(bytes);
    }

    /** A pulse brings no news of a disk, so the last word of a follower at rest may be of any age. */
    private void askForHeadroom() {
        synchronized (askedForHeadroom) {
            if (!nextAskingForHeadroom.hasPassed()) {
                return;
            }
            followers.forEach((node, follower) -> {
                if (follower.isVoter() && !isSilent(node)) {
                    askedForHeadroom.add(node);
                    follower.appender().triggerHeartbeat();
                }
            });
            Deadline deadline = Deadline.after(HEADROOM_PATIENCE);
            while (!askedForHeadroom.isEmpty() && deadline.pause(HEADROOM_POLL)) {}
            askedForHeadroom.clear();
            nextAskingForHeadroom = Deadline.after(HEADROOM_LIFE);
        }
    }

    private boolean hadHeadroomFor(long bytes) {
        var roster = state.context().roster();
        int roomy = 0;
        boolean stopsOne = false;
        for (NodeId voter : roster.voters()) {
            Headroom left = voter.equals(host.self()) ? host.reserve().headroom() : headrooms.get(voter);
            stopsOne |= left != null && left.getBytesUntilCritical() < bytes && !isFull(voter) && !isSilent(voter);
            roomy += left == null || left.getBytesUntilLow() >= bytes ? 1 : 0;
        }
        return !stopsOne && roomy >= roster.majority();
    }

    private DiskLevel diskOf(NodeId node) {
        return node.equals(host.self()) ? host.reserve().level() : disks.getOrDefault(node, DiskLevel.ROOMY);
    }

    void beatEarly(BatchedHeartbeats batchedHeartbeats, boolean isQuiet) {
        outpaced = findOutpaced();
        outpaced.ifPresent(spare::set);
        followers.forEach((node, follower) -> {
            if (follower.isAppendOverdue()) {
                Rest appending = follower.appending(
                        state.context().group(), state.applied().getIndex());
                if (follower.isVoter() && follower.appender().isRunning()) {
                    batchedHeartbeats.add(node, appending, follower, false);
                }
            } else if (follower.cadence().isLagging()) {
                follower.cadence().hurry();
            } else if (follower.isDueSoon()) {
                follower.rest(state.context().group())
                        .filter(_ -> !disks.containsKey(node))
                        .ifPresentOrElse(
                                rest -> batchedHeartbeats.add(node, rest, follower, isQuiet),
                                follower.appender()::triggerHeartbeat);
            }
        });
    }

    private Optional<NodeId> findOutpaced() {
        List<NodeId> voters = state.context().roster().voters().stream()
                .filter(followers::containsKey)
                .toList();
        return voters.stream()
                .filter(node -> voters.stream().anyMatch(other -> standsInFor(other, node)))
                .findAny();
    }

    /** A quick node may still have a replica that is closed, or far behind. */
    private boolean standsInFor(NodeId other, NodeId node) {
        return !other.equals(node)
                && host.liveness().isOutpaced(node, other)
                && !isFull(other)
                && !failedLastCall.contains(other)
                && find(other).filter(follower -> !follower.isBehind()).isPresent();
    }

    /** The last entry that every peer is known to hold, if there are peers. */
    OptionalLong slowestMatch() {
        return followers.values().stream()
                .filter(FollowerProgressPatch::isMember)
                .mapToLong(follower -> follower.info().getMatchIndex())
                .min();
    }

    List<NodeId> votersBehind() {
        return followers.entrySet().stream()
                .filter(each -> each.getValue().isVoter() && each.getValue().isBehind())
                .map(Map.Entry::getKey)
                .toList();
    }

    /** See {@link RaftReplica#firstNeededByPeers}. */
    long firstNeeded(boolean countsSilent) {
        ClusterMap map = host.maps().current();
        long first = Long.MAX_VALUE;
        for (var each : followers.entrySet()) {
            if (map.member(each.getKey()).filter(Member::lost).isEmpty()) {
                first = Math.min(first, each.getValue().firstNeeded(countsSilent));
            }
        }
        return first;
    }

    /** Whether the peer has synced that entry, or would have if it were not the spare. */
    boolean keepsUp(NodeId node, long index) {
        FollowerProgressPatch follower = followers.get(node);
        return follower != null
                && (follower.info().getMatchIndex() >= index
                        || follower.cadence().isLagging());
    }

    void hurry(NodeId node, long index) {
        FollowerProgressPatch follower = followers.get(node);
        if (follower != null && follower.info().getMatchIndex() < index) {
            follower.cadence().hurryUpTo(index);
        }
    }

    /**
     * Ratis does not let a voter that is leaving stand. If the leader died and that voter had the longest log, it would
     * refuse every other candidate a vote that they need. Nothing can commit before one who stays has it, anyway.
     */
    boolean hasReachedOneWhoStays(long index) {
        var staying = followers.values().stream()
                .filter(follower -> follower.isVoter() && !follower.isLeaving())
                .toList();
        return staying.isEmpty()
                || staying.stream().anyMatch(follower -> follower.info().getMatchIndex() >= index);
    }

    /** Nothing is put off while the group's members are changing. */
    private boolean hasSettledMembers(RaftServer.Division division) {
        return division.getRaftConf().getLogEntryIndex() <= state.context().index();
    }

    private final class Place implements AppenderScheduler.Spare {
        private final NodeId node;
        private final RaftServer.Division division;

        Place(NodeId node, RaftServer.Division division) {
            this.node = node;
            this.division = division;
        }

        @Override
        public boolean mayLag() {
            var roster = state.context().roster();
            return hasSettledMembers(division)
                    && roster.voters().size() > roster.majority()
                    && roster.voters().contains(node)
                    && node.equals(spare.updateAndGet(chosen -> chosen == null ? node : chosen));
        }

        @Override
        public boolean mayBatch() {
            return host.batching().batchesForFollowers();
        }

        @Override
        public Duration delayOfABusyNode() {
            return roundGap.multipliedBy(2).plus(host.batching().gap());
        }

        @Override
        public boolean mayRest() {
            return host.liveness().isStarved(node)
                    && hasSettledMembers(division)
                    && host.liveness().hasWellMajority(state.context().roster().voters());
        }

        @Override
        public void passOn() {
            if (outpaced.equals(Optional.of(node))) {
                return;
            }
            followers.entrySet().stream()
                    .filter(other ->
                            !other.getKey().equals(node) && other.getValue().isVoter())
                    .min(Comparator.comparingLong(
                            other -> other.getValue().info().getMatchIndex()))
                    .ifPresent(slowest -> spare.set(slowest.getKey()));
        }
    }
}
