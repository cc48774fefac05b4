package dev.driftwood.replication.ratis;

import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.CallFailed.Refused;
import dev.driftwood.replication.CommittedMembers;
import dev.driftwood.replication.RecoveryEpoch;
import dev.driftwood.replication.map.GroupPlacement;
import dev.driftwood.replication.ratis.patches.AdaptiveElectionTimeout;
import dev.driftwood.replication.ratis.patches.ElectionRacePatch;
import dev.driftwood.replication.ratis.patches.StaleConfigurationPatch;
import dev.driftwood.replication.state.ReplicaDatabase;
import dev.driftwood.replication.wire.Applied;
import dev.driftwood.replication.wire.Envelope;
import dev.driftwood.replication.wire.Progress;
import dev.driftwood.replication.witness.LogPosition;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;

/** What a replica has promised, and whether it may promise more. Every message to or from a peer passes this way. */
public final class VoteGuard {

    private static final Duration FIRST_FLUSH_POLL = Duration.ofNanos(100_000);
    private static final Duration LONGEST_FLUSH_POLL = Duration.ofMillis(20);

    private final ReplicaHost host;
    private final RaftServer.Division division;
    private final ReplicaDatabase state;
    private final RaftLogFolder folder;
    private final VoteFile votes;
    private final RatisStateMachine applier;
    private final PriorIncarnation predecessor;
    private volatile LogPosition acknowledged = LogPosition.NONE;

    /** Where its log ended when a candidate last had a shorter one. */
    private volatile LogPosition aheadAt = LogPosition.NONE;

    private final TurnOfRoomyVoters turnOfOthers = new TurnOfRoomyVoters(MonotonicClock.SYSTEM);

    VoteGuard(
            ReplicaHost host,
            RaftServer.Division division,
            ReplicaDatabase state,
            RaftLogFolder folder,
            VoteFile votes,
            RatisStateMachine applier,
            PriorIncarnation predecessor) {
        this.host = host;
        this.division = division;
        this.state = state;
        this.folder = folder;
        this.predecessor = predecessor;
        this.votes = votes;
        this.applier = applier;
    }

    /** Whether it may vote for a candidate, itself included, whose log ends there. */
    boolean maySupport(LogPosition candidate) {
        return allows(candidate) && host.witnesses().awaitVouchedFor();
    }

    private boolean allows(LogPosition candidate) {
        return host.witnesses().isCleared(folder.group())
                && predecessor.allows(candidate)
                && host.witnesses().maySupport(folder.group(), candidate);
    }

    void noteCandidate(LogPosition candidate) {
        LogPosition end = end();
        if (LogPosition.BY_AGE.compare(candidate, end) < 0) {
            aheadAt = end;
        }
    }

    boolean hasBacklog() {
        return applier.hasBacklog();
    }

    /** Whether it could write a leader's first entry. It counts on the last of the room only if no other seems able to win. */
    boolean hasRoomToLead() {
        boolean isOwnTurn = turnOfOthers.hasPassed(
                state.context().roster().voters().stream().anyMatch(host.liveness()::isSuspect));
        return host.reserve().hasRoomToLead()
                || ((aheadAt.equals(end()) || isOwnTurn) && host.reserve().hasBallastToDraw());
    }

    /** Makes that room once it has a vote, so that elections which cannot be won use up none. */
    boolean makeRoomToLead() {
        return host.reserve().drawFor(0);
    }

    /** Whether it is empty, though its group {@linkplain GroupPlacement#hasHistory is not}. */
    boolean lacksHistory() {
        return end().index() < 0
                && host.maps()
                        .current()
                        .group(folder.group())
                        .filter(GroupPlacement::hasHistory)
                        .isPresent();
    }

    boolean isCleared() {
        return host.witnesses().isCleared(folder.group());
    }

    /** The last term in which it may have voted without knowing it. It votes only in later ones, and follows no earlier leader. */
    long lastDoubtfulTerm() {
        return host.witnesses().lastDoubtfulTerm(folder.group());
    }

    /** Whether it has discarded a damaged state, and has yet to be sent anything. */
    boolean lacksState() {
        return predecessor.wasDamaged() && end().index() < 0;
    }

    /** Whether it does not know where its discarded log ended. A snapshot comes with a bound for that. */
    boolean needsSnapshot() {
        return predecessor.endIsUnknown();
    }

    /** Whether it holds all that its {@link PriorIncarnation} promised. */
    boolean hasCaughtUp() {
        return !lacksState() && predecessor.allows(end());
    }

    /** One that was removed owes nothing from before then, and its witnesses remember what it has acknowledged since. */
    boolean mayLackWhatItAcknowledged() {
        return predecessor.wasDamaged() && !hasCaughtUp();
    }

    /** Whether a peer whose log ends there is from before the group was revived, and so must not lead it. */
    boolean isOutlived(long lastIndex) {
        long reported = host.maps()
                .current()
                .group(folder.group())
                .map(GroupPlacement::votersIndex)
                .orElse(0L);
        return RecoveryEpoch.of(lastIndex).number()
                < RecoveryEpoch.of(Math.max(reported, state.applied().getIndex()))
                        .number();
    }

    void checkNotOutlived(long lastIndex) throws Refused {
        if (isOutlived(lastIndex)) {
            throw new Refused("the group has been revived without that replica");
        }
    }

    /** See {@link ElectionRacePatch#guard}. */
    boolean guardElection() {
        return ElectionRacePatch.guard(division, new StaleConfigurationPatch(division, state), this::patienceForVotes);
    }

    private Duration patienceForVotes(Duration usual) {
        CommittedMembers members = state.context().roster();
        // Every leader begins with an entry, so each term between that and this election's has elected nobody.
        long failed = division.getInfo().getCurrentTerm() - end().term() - 1;
        // A voter that seems quick may never give its vote, so only the first election counts on the quickest.
        Duration sync =
                failed > 0 ? host.slowestSync(members, members.voters().size()) : host.syncTimeOfACommit(members);
        return ElectionPatience.ofCandidate(
                host.transport().isReturning() ? AdaptiveElectionTimeout.WHEN_SLOW : usual, failed, sync);
    }

    /**
     * Notes that its entries up to {@code index} are about to count towards a majority in {@code term}, once they are synced.
     *
     * @return what must be {@linkplain #awaitWitnessed witnessed} first. Empty if it has left that term
     */
    Optional<Progress> acknowledge(long term, long index, Deadline deadline) {
        RaftLog entries = division.getRaftLog();

        Duration poll = FIRST_FLUSH_POLL;
        try {
            // Only a leader's own entries can still be on their way to the disk, and Ratis does not say when they
            // arrive.
            while (Math.max(entries.getFlushIndex(), state.applied().getIndex()) < index) {
                if (!deadline.pause(poll)) {
                    return Optional.empty();
                }
                poll = Collections.min(List.of(poll.plus(poll.dividedBy(2)), LONGEST_FLUSH_POLL));
            }
            TermIndex entry = index < 0 ? null : entries.getTermIndex(index);
            Progress.Builder promise = progress().toBuilder();
            if (promise.getTerm() != term || division.getInfo().getCurrentTerm() != term) {
                return Optional.empty();
            }
            // A late copy of an earlier append takes nothing back.
            acknowledged = acknowledged.orLater(new LogPosition(term, index));
            turnOfOthers.noteLeader();
            promise.setAcknowledged(index);
            if (entry != null) {
                promise.setHeldTerm(entry.getTerm()).setHeldIndex(index);
            }
            return Optional.of(promise.build());
        } catch (IllegalStateException _) {
            return Optional.empty();
        }
    }

    /** @param roundGap see {@link BatchingPolicy#roundGap} */
    boolean awaitWitnessed(Optional<Progress> promise, Duration roundGap, Deadline deadline) {
        return awaitTold(promise, roundGap, deadline) && host.witnesses().awaitVouchedFor();
    }

    /**
     * Waits until a follower may give its acknowledgement. One that covers only committed entries can count towards no majority,
     * since a witnessed one has them already. So it needs no round of its own, and the witnesses hear of it with the next.
     */
    boolean awaitMayAcknowledge(Optional<Progress> promise, long committed, Duration roundGap, Deadline deadline) {
        if (promise.isEmpty() || promise.get().getAcknowledged() > committed) {
            return awaitWitnessed(promise, roundGap, deadline);
        }
        host.witnesses().tellLater(promise.get());
        return finishSavingVote() && host.witnesses().awaitVouchedFor();
    }

    /** Has the witnesses told of what this leader has synced, so that their round does not follow its follower's. */
    void beginTellingOfOwnLog(Duration roundGap) {
        long term = division.getInfo().getCurrentTerm();
        // A follower's log may yet be cut short in this term, so it must not promise all that it has synced.
        if (division.getInfo().isLeader() && isCleared() && !applier.isOutOfRoom()) {
            acknowledge(term, division.getRaftLog().getFlushIndex(), Deadline.after(Duration.ZERO))
                    .ifPresent(promise -> host.witnesses().beginTelling(promise, roundGap));
        }
    }

    /** Whether its witnesses have heard of its entries up to {@code index}. */
    boolean awaitTold(long term, long index, Deadline deadline) {
        return awaitTold(acknowledge(term, index, deadline), Duration.ZERO, deadline);
    }

    private boolean awaitTold(Optional<Progress> promise, Duration roundGap, Deadline deadline) {
        if (promise.isEmpty()) {
            return false;
        }
        long round = host.witnesses().beginTelling(promise.get(), roundGap);
        return finishSavingVote() && host.witnesses().awaitConfirmed(round, deadline);
    }

    /** False if the disk refuses. Call it once Ratis has closed, too, so that nothing writes to the file after another replica has opened it. */
    boolean finishSavingVote() {
        try {
            votes.finishSaving();
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    /** What must be witnessed before its vote in {@code term} counts. Empty if it has left that term. */
    Optional<Progress> voteIn(long term) {
        return Optional.of(progress()).filter(promise -> promise.getTerm() == term && promise.getVoted());
    }

    Envelope.Builder enclose(Envelope.Kind kind, MessageLite message) throws Refused {
        checkAllIsSaved();
        Applied applied = state.applied();
        return Envelope.newBuilder()
                .setKind(kind)
                .setBody(RatisConversions.bytes(message))
                .setProgress(progress())
                .setCounter(host.witnesses().counter())
                .setGeneration(host.witnesses().generation())
                .setDisk(host.reserve().level())
                .setHeadroom(host.reserve().headroom())
                .setLacksState(needsSnapshot())
                .setApplied(applied.getIndex())
                .setHistory(applied.getHistory());
    }

    void receivedFrom(NodeId peer, Envelope envelope) throws Refused {
        host.witnesses().checkNotOutdated(peer, envelope.getGeneration());
        host.witnesses().peers().add(peer, envelope.getCounter(), envelope.getProgress());
    }

    public Progress progress() {
        RaftStorageMetadata vote = votes.getMetadata();
        long flushed = division.getRaftLog().getFlushIndex();
        // In this order, so that a leader in the same term before and after was the leader when the log was read.
        boolean led = division.getInfo().isLeader() && division.getInfo().getCurrentTerm() == vote.getTerm();
        LogPosition lastAcknowledged = led ? new LogPosition(vote.getTerm(), flushed) : acknowledged;
        LogPosition end = end();
        return Progress.newBuilder()
                .setGroup(folder.group().value())
                .setTerm(vote.getTerm())
                .setVoted(!vote.getVotedFor().toString().isEmpty())
                .setAcknowledged(lastAcknowledged.term() == vote.getTerm() ? lastAcknowledged.index() : -1)
                .setCommitted(division.getRaftLog().getLastCommittedIndex())
                .setLastTerm(end.term())
                .setLastIndex(end.index())
                .build();
    }

    /** The last entry in the log, or in the state if the log is empty or closed. */
    public LogPosition end() {
        TermIndex last;
        try {
            last = division.getRaftLog().getLastEntryTermIndex();
        } catch (IllegalStateException _) {
            last = null;
        }
        Applied applied = state.applied();
        return last == null
                ? new LogPosition(applied.getTerm(), applied.getIndex())
                : new LogPosition(last.getTerm(), last.getIndex());
    }

    /** Ratis carries on with a term or an entry that it failed to save, and would promise it if it were asked again. */
    public void checkAllIsSaved() throws Refused {
        if (applier.isOutOfRoom()) {
            throw new Refused("the disk has refused this replica a write");
        }
    }
}
