package dev.driftwood.replication.replica;

import dev.driftwood.base.Deadline;
import dev.driftwood.base.RequestCoalescer;
import dev.driftwood.base.TimeoutScheduler;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.CallFailed;
import dev.driftwood.net.transport.ParallelPeerQuery;
import dev.driftwood.net.transport.Rpc;
import dev.driftwood.net.transport.TrafficClass;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.ratis.RaftReplica;
import dev.driftwood.replication.ratis.ReplicaHost;
import dev.driftwood.replication.wire.AskedTerm;
import dev.driftwood.replication.wire.Barrier;
import dev.driftwood.replication.wire.BarrierRequest;
import dev.driftwood.replication.wire.ToldTerm;
import dev.driftwood.replication.witness.LogPosition;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Makes a read at any replica linearizable: Raft's read index, with no leader's lease. Ratis has its own, but it
 * skips the round trip while the commit index stands still, so a deposed leader would answer from the past.
 *
 * <p>Why this is safe. Take a write that was saved before a read arrived. The leader's commit index, read after the
 * arrival, covers it, unless a later leader had been elected by then. That would have put a majority in a later term
 * before the arrival, and terms never fall. So it is enough that a majority is seen, after the arrival, in no later
 * term. The follower that asks is one of them, so in a group of three any read costs one round trip. {@link
 * TermExchange} sees to it that a round serves only reads that arrived before it began. A voter's term says nothing
 * once a copy of its disk has been started elsewhere, so whoever knows of that does not count it. Nor does the voter
 * itself, unless its lease or these same calls show that no copy has voted. That is the only use of a clock. A term also says nothing after a revival,
 * which takes the lead without a majority, so a revived replica tells it to no leader from before.
 *
 * <p>No reader waits here for a disk, or for a lock that is held while a disk is waited for.
 */
final class ReadBarrier {
    /** Like {@link TermExchange#RPC}, for one group, but the leader asks other voters if it has to. */
    static final Rpc<BarrierRequest, Barrier> RPC =
            Rpc.of("raft.barrier", TrafficClass.CONSENSUS, BarrierRequest.parser(), Barrier.parser());

    private static final Duration ROUND_TIMEOUT = Duration.ofSeconds(1);

    /** A follower that needs longer than this is behind, and another replica had better answer. */
    private static final Duration CATCH_UP_TIMEOUT = Duration.ofMillis(250);

    private static final int MOST_ENTRIES_BEHIND = 64;

    /** A leader waits for one voter this long, and twice its own time to confirm a write, which load that all share stretches. */
    private static final Duration PATIENCE_WITH_ONE_VOTER = Duration.ofMillis(20);

    private final ReplicaHost host;
    private final GroupId group;
    private final RaftReplica raft;
    private final TermExchange terms;
    private final RequestCoalescer<NodeId, Optional<ToldTerm>> widerRounds =
            RequestCoalescer.ofQuery((leader, _, deadline) -> haveOthersAsked(leader, deadline));

    /** The voter that last made a majority with this leader, and so is asked alone. */
    private volatile Optional<NodeId> seconder = Optional.empty();

    ReadBarrier(ReplicaHost host, GroupId group, RaftReplica raft, TermExchange terms) {
        this.host = host;
        this.group = group;
        this.raft = raft;
        this.terms = terms;
    }

    /** The exchange that all of a node's barriers share. */
    static TermExchange newExchange(ReplicaHost host) {
        return new TermExchange((peer, groups) -> host.transport().isLate(peer)
                        && !host.transport().isUnresponsive(peer)
                ? CompletableFuture.failedFuture(new CallFailed.NotSent(peer.name() + " has just fallen silent"))
                : host.transport()
                        .callAsync(peer, TermExchange.RPC, request(host, groups), Deadline.after(ROUND_TIMEOUT)));
    }

    /** Waits until the state holds every write that was saved before this call. Returns false if it cannot be sure. */
    boolean pass(Deadline callers) {
        Deadline deadline = callers.atMost(ROUND_TIMEOUT);
        NodeId leader = raft.leader().orElse(null);
        if (leader == null || host.transport().isLate(leader)) {
            return false;
        }
        if (leader.equals(host.self())) {
            LogPosition last = raft.leadership().readIndexAsLeader().orElse(null);
            return last != null
                    && isUnchallenged(last.term(), Map.of(), deadline)
                    && raft.awaitApplied(last.index(), deadline);
        }
        raft.applyWhatIsPutOff();
        ToldTerm told = awaitTermOf(leader, deadline).orElse(ToldTerm.getDefaultInstance());
        if (told.getNeedsOthers()) {
            told = RequestCoalescer.valueNow(widerRounds.call(leader, deadline)).orElse(told);
        }
        return told.hasIndex() && catchUp(leader, new LogPosition(told.getTerm(), told.getIndex()), deadline);
    }

    /** Answers a peer at once: as its leader if this replica leads, and otherwise as a voter. */
    Optional<ToldTerm> tell(NodeId peer, AskedTerm asked) {
        if (raft.isLeader()) {
            return grant(peer, asked, Deadline.after(Duration.ZERO))
                    .or(() -> Optional.of(told(raft.term()).setNeedsOthers(true).build()));
        }
        return raft.isOutlived(asked.getLastIndex())
                ? Optional.empty()
                : Optional.of(told(termToTell(peer)).build());
    }

    /** Answers a follower, unless this replica cannot confirm by the deadline that it leads. */
    Optional<ToldTerm> grant(NodeId follower, AskedTerm asked, Deadline deadline) {
        LogPosition commit = raft.leadership().commitAsLeader().orElse(null);
        if (commit == null
                || !isUnchallenged(commit.term(), Map.of(follower, asked.getTerm()), deadline)
                || !raft.awaitCounts(commit, deadline)) {
            return Optional.empty();
        }
        raft.leadership().hurry(follower, commit.index());
        return Optional.of(told(commit.term()).setIndex(commit.index()).build());
    }

    /** The barrier doubles as a heartbeat. Otherwise the last write would be applied here only with the next one. */
    private boolean catchUp(NodeId leader, LogPosition commit, Deadline round) {
        if (raft.hasApplied(commit.index())) {
            return true;
        }
        if (raft.lastSyncedIndex() + MOST_ENTRIES_BEHIND < commit.index()) {
            return false;
        }
        Deadline deadline = round.atMost(CATCH_UP_TIMEOUT);
        if (!raft.hasCommitted(commit.index())) {
            Thread.startVirtualThread(() -> raft.hearOnceHeld(leader, commit, deadline));
        }
        return raft.awaitApplied(commit.index(), deadline);
    }

    /** @param termsSeen of peers, read after the waiting reads had arrived */
    private boolean isUnchallenged(long term, Map<NodeId, Long> termsSeen, Deadline deadline) {
        List<Set<NodeId>> electorates = raft.electorates();
        if (isMajority(electorates, term, termsSeen)) {
            return true;
        } else if (deadline.hasPassed()) {
            return false;
        }
        var asked = new HashMap<NodeId, CompletableFuture<Optional<Barrier>>>();
        NodeId voter =
                seconder.filter(node -> isWorthAskingAlone(node, electorates)).orElse(null);
        if (voter != null) {
            var answer = terms.ask(voter, question(voter));
            Duration patience = PATIENCE_WITH_ONE_VOTER.plus(
                    host.transport().confirmationTime(host.self()).multipliedBy(2));
            long told = termAsVoter(awaitTerm(voter, answer, deadline.atMost(patience)));
            if (isMajority(electorates, term, Map.of(voter, told))) {
                return true;
            }
            // An answer that is only late still counts.
            if (!answer.isDone()) {
                asked.put(voter, answer);
            }
        }
        return isMajority(electorates, term, askAll(electorates, term, asked, deadline));
    }

    private boolean isWorthAskingAlone(NodeId voter, List<Set<NodeId>> electorates) {
        return !host.transport().isLate(voter)
                && electorates.stream()
                        .flatMap(Set::stream)
                        .filter(other -> !other.equals(voter) && !other.equals(host.self()))
                        .noneMatch(other -> host.liveness().isOutpaced(voter, other))
                && !(host.liveness().isStarved(voter)
                        && electorates.stream().allMatch(host.liveness()::hasWellMajority));
    }

    /** @param asked the questions that were put after the read had arrived, and are still open */
    private Map<NodeId, Long> askAll(
            List<Set<NodeId>> electorates,
            long term,
            Map<NodeId, CompletableFuture<Optional<Barrier>>> asked,
            Deadline deadline) {
        var others = new HashSet<NodeId>();
        electorates.forEach(others::addAll);
        others.remove(host.self());
        // A starved voter is spared the calls that its group can do without.
        var trusted = new HashSet<>(others);
        trusted.removeIf(voter -> !host.liveness().healthOf(voter).mayVote());
        trusted.add(host.self());
        if (electorates.stream()
                .allMatch(voters -> voters.stream().filter(trusted::contains).count() > voters.size() / 2)) {
            others.retainAll(trusted);
        }
        Map<NodeId, Long> seen = ParallelPeerQuery.<NodeId, Long>of(
                        others,
                        voter -> termAsVoter(
                                asked.containsKey(voter)
                                        ? awaitTerm(voter, asked.get(voter), deadline)
                                        : awaitTermOf(voter, deadline)))
                .await(answers -> isMajority(electorates, term, answers), deadline);
        seconder = seen.keySet().stream()
                .filter(voter -> isMajority(electorates, term, Map.of(voter, seen.getOrDefault(voter, term))))
                .findAny();
        return seen;
    }

    /** Neither silence nor another leader's word supports this leader. */
    private static long termAsVoter(Optional<ToldTerm> told) {
        return told.isPresent() && told.get().getCommitCase() == ToldTerm.CommitCase.COMMIT_NOT_SET
                ? told.get().getTerm()
                : Long.MAX_VALUE;
    }

    private Optional<ToldTerm> awaitTermOf(NodeId peer, Deadline deadline) {
        return awaitTerm(peer, terms.ask(peer, question(peer)), deadline);
    }

    private Optional<ToldTerm> awaitTerm(NodeId peer, CompletableFuture<Optional<Barrier>> answer, Deadline deadline) {
        return TimeoutScheduler.awaitUntil(answer::isDone, () -> answer, deadline)
                ? answer.resultNow().flatMap(barrier -> ownPartOf(peer, barrier))
                : Optional.empty();
    }

    private Optional<ToldTerm> haveOthersAsked(NodeId leader, Deadline deadline) {
        try {
            return ownPartOf(
                    leader, host.transport().call(leader, RPC, request(host, List.of(question(leader))), deadline));
        } catch (CallFailed _) {
            return Optional.empty();
        }
    }

    private Optional<ToldTerm> ownPartOf(NodeId peer, Barrier answer) {
        for (ToldTerm told : answer.getGroupsList()) {
            if (told.getGroup() == group.value() && !host.witnesses().isOutdated(peer, answer.getGeneration())) {
                return Optional.of(told);
            }
        }
        return Optional.empty();
    }

    private static BarrierRequest request(ReplicaHost host, Collection<AskedTerm> groups) {
        return BarrierRequest.newBuilder()
                .setGeneration(host.witnesses().generation())
                .addAllGroups(groups)
                .build();
    }

    private AskedTerm question(NodeId peer) {
        return AskedTerm.newBuilder()
                .setGroup(group.value())
                .setTerm(termToTell(peer))
                .setLastIndex(raft.lastSyncedIndex())
                .build();
    }

    private ToldTerm.Builder told(long term) {
        return ToldTerm.newBuilder().setGroup(group.value()).setTerm(term);
    }

    private long termToTell(NodeId peer) {
        return host.witnesses().isOnlyCopy(Set.of(peer)) ? raft.latestPossibleTerm() : Long.MAX_VALUE;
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
        for (Set<NodeId> voters : electorates) {
            int votes = 0;
            for (NodeId node : loyal) {
                votes += voters.contains(node) ? 1 : 0;
            }
            if (votes <= voters.size() / 2) {
                return false;
            }
        }
        return true;
    }
}
