package dev.driftwood.replication.replica;

import dev.driftwood.base.Deadline;
import dev.driftwood.base.RequestCoalescer;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.CallFailed;
import dev.driftwood.net.transport.ParallelPeerQuery;
import dev.driftwood.net.transport.Rpc;
import dev.driftwood.net.transport.TrafficClass;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.ratis.RaftReplica;
import dev.driftwood.replication.ratis.ReplicaHost;
import dev.driftwood.replication.wire.Barrier;
import dev.driftwood.replication.wire.BarrierRequest;
import dev.driftwood.replication.witness.LogPosition;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Makes a read at any replica linearizable: Raft's read index, with no leader's lease. Ratis has its own, but it
 * skips the round trip while the commit index stands still, so a deposed leader would answer from the past.
 *
 * <p>Why this is safe. Take a write that was saved before a read arrived. The leader's commit index, read after the
 * arrival, covers it, unless a later leader had been elected by then. That would have put a majority in a later term
 * before the arrival, and terms never fall. So it is enough that a majority is seen, after the arrival, in no later
 * term. The follower that asks is one of them, so in a group of three any read costs one round trip. {@link
 * RequestCoalescer} sees to it that a round serves only reads that arrived before it began. A voter's term says nothing
 * once a copy of its disk has been started elsewhere, so whoever knows of that does not count it. Nor does the voter
 * itself, unless its lease or these same calls show that no copy has voted. That is the only use of a clock. A term also says nothing after a revival,
 * which takes the lead without a majority, so a revived replica tells it to no leader from before.
 */
final class ReadBarrier {
    static final Rpc<BarrierRequest, Barrier> RPC =
            Rpc.of("raft.barrier", TrafficClass.CONSENSUS, BarrierRequest.parser(), Barrier.parser());

    static final Rpc<BarrierRequest, Barrier> TERM =
            Rpc.of("raft.term", TrafficClass.CONSENSUS, BarrierRequest.parser(), Barrier.parser());

    private static final Duration ROUND_TIMEOUT = Duration.ofSeconds(1);
    /** A follower that needs longer than this is behind, and another replica had better answer. */
    private static final Duration CATCH_UP_TIMEOUT = Duration.ofMillis(250);

    private static final int MOST_ENTRIES_BEHIND = 64;

    /** A shorter deadline would cost every call a timer of its own. */
    private static final Duration PATIENCE_WITH_ONE_VOTER = Duration.ofMillis(550);

    private final ReplicaHost host;
    private final GroupId group;
    private final RaftReplica raft;
    private final RequestCoalescer<GroupId, Optional<LogPosition>> rounds =
            RequestCoalescer.ofQuery((_, _, deadline) -> round(deadline.atMost(ROUND_TIMEOUT)));

    /** The voter that last made a majority with this leader, and so is asked alone. */
    private volatile Optional<NodeId> seconder = Optional.empty();

    ReadBarrier(ReplicaHost host, GroupId group, RaftReplica raft) {
        this.host = host;
        this.group = group;
        this.raft = raft;
    }

    /** Waits until the state holds every write that was saved before this call. Returns false if it cannot be sure. */
    boolean pass(Deadline deadline) {
        return RequestCoalescer.valueNow(rounds.call(group, deadline)).isPresent();
    }

    /** Answers a leader. */
    Barrier tellTerm(NodeId leader, BarrierRequest request) throws CallFailed.Refused {
        host.witnesses().checkNotOutdated(leader, request.getGeneration());
        raft.checkNotOutlived(request.getLastIndex());
        return answer(termToTell(leader)).build();
    }

    /** Answers a follower. */
    Barrier grant(NodeId follower, BarrierRequest request) throws CallFailed.Refused {
        host.witnesses().checkNotOutdated(follower, request.getGeneration());
        raft.leadership().hurry(follower);
        Deadline deadline = Deadline.after(ROUND_TIMEOUT);
        return confirmedCommit(Map.of(follower, request.getTerm()), deadline)
                .filter(commit -> raft.awaitCounts(commit, deadline))
                .map(commit -> answer(commit.term()).setIndex(commit.index()).build())
                .orElseThrow(() -> new CallFailed.Refused("this node cannot confirm that it leads " + group));
    }

    private Optional<LogPosition> round(Deadline deadline) {
        Optional<NodeId> leader = raft.leader();
        if (leader.isEmpty()) {
            return Optional.empty();
        }
        if (leader.get().equals(host.self())) {
            return raft.leadership()
                    .readIndexAsLeader()
                    .filter(last -> isUnchallenged(last.term(), Map.of(), deadline))
                    .filter(last -> raft.awaitApplied(last.index(), deadline));
        }
        try {
            Barrier barrier = ask(leader.get(), RPC, deadline);
            var commit = new LogPosition(barrier.getTerm(), barrier.getIndex());
            return catchUp(leader.get(), commit, deadline.atMost(CATCH_UP_TIMEOUT))
                    ? Optional.of(commit)
                    : Optional.empty();
        } catch (CallFailed _) {
            return Optional.empty();
        }
    }

    /** The barrier doubles as a heartbeat. Otherwise the last write would be applied here only with the next one. */
    private boolean catchUp(NodeId leader, LogPosition commit, Deadline deadline) throws CallFailed {
        if (raft.awaitApplied(commit.index(), Deadline.after(Duration.ZERO))) {
            return true;
        }
        if (raft.end().index() + MOST_ENTRIES_BEHIND < commit.index() || !raft.awaitHeld(commit, deadline)) {
            return false;
        }
        raft.hear(leader, commit.term(), commit);
        return raft.awaitApplied(commit.index(), deadline);
    }

    /** @param termsSeen of peers, read after the waiting reads had arrived */
    private Optional<LogPosition> confirmedCommit(Map<NodeId, Long> termsSeen, Deadline deadline) {
        return raft.leadership().commitAsLeader().filter(commit -> isUnchallenged(commit.term(), termsSeen, deadline));
    }

    private boolean isUnchallenged(long term, Map<NodeId, Long> termsSeen, Deadline deadline) {
        List<Set<NodeId>> electorates = raft.electorates();
        if (isMajority(electorates, term, termsSeen)
                || isMajority(electorates, term, askSeconder(deadline.atMost(PATIENCE_WITH_ONE_VOTER)))) {
            return true;
        }
        var others = new HashSet<NodeId>();
        electorates.forEach(others::addAll);
        others.remove(host.self());
        // Calls to a paused voter would pile up, one for every read.
        var trusted = new HashSet<>(others);
        trusted.removeIf(voter -> !host.liveness().healthOf(voter).mayVote());
        trusted.add(host.self());
        if (electorates.stream().allMatch(voters -> isMajorityOf(voters, trusted))) {
            others.retainAll(trusted);
        }
        Map<NodeId, Long> terms = ParallelPeerQuery.<NodeId, Long>of(others, voter -> termOf(voter, deadline))
                .await(answers -> isMajority(electorates, term, answers), deadline);
        seconder = terms.keySet().stream()
                .filter(voter -> isMajority(electorates, term, Map.of(voter, terms.getOrDefault(voter, term))))
                .findAny();
        return isMajority(electorates, term, terms);
    }

    private Map<NodeId, Long> askSeconder(Deadline deadline) {
        Optional<NodeId> voter = seconder.filter(last -> !host.liveness().isStarved(last)
                || !raft.electorates().stream().allMatch(host.liveness()::hasWellMajority));
        try {
            return voter.isPresent() ? Map.of(voter.get(), termOf(voter.get(), deadline)) : Map.of();
        } catch (CallFailed _) {
            return Map.of();
        }
    }

    private long termOf(NodeId voter, Deadline deadline) throws CallFailed {
        return ask(voter, TERM, deadline).getTerm();
    }

    private Barrier ask(NodeId peer, Rpc<BarrierRequest, Barrier> rpc, Deadline deadline) throws CallFailed {
        var request = BarrierRequest.newBuilder()
                .setGroup(group.value())
                .setTerm(termToTell(peer))
                .setLastIndex(raft.end().index())
                .setGeneration(host.witnesses().generation());
        Barrier answer = host.transport().call(peer, rpc, request.build(), deadline);
        host.witnesses().checkNotOutdated(peer, answer.getGeneration());
        return answer;
    }

    private long termToTell(NodeId peer) {
        return host.witnesses().isOnlyCopy(Set.of(peer)) ? raft.latestPossibleTerm() : Long.MAX_VALUE;
    }

    private Barrier.Builder answer(long term) {
        return Barrier.newBuilder().setTerm(term).setGeneration(host.witnesses().generation());
    }

    private boolean isMajority(List<Set<NodeId>> electorates, long term, Map<NodeId, Long> termsSeen) {
        var loyal = new HashSet<NodeId>();
        termsSeen.forEach((voter, seen) -> {
            if (seen <= term) {
                loyal.add(voter);
            }
        });
        if (host.witnesses().isOnlyCopy(loyal)) {
            loyal.add(host.self());
        }
        return electorates.stream().allMatch(voters -> isMajorityOf(voters, loyal));
    }

    private static boolean isMajorityOf(Set<NodeId> voters, Set<NodeId> nodes) {
        return voters.stream().filter(nodes::contains).count() > voters.size() / 2;
    }
}
