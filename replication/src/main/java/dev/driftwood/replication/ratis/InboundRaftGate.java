package dev.driftwood.replication.ratis;

import dev.driftwood.base.Deadline;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.CallFailed;
import dev.driftwood.net.transport.CallFailed.Refused;
import dev.driftwood.replication.ratis.patches.AppenderScheduler;
import dev.driftwood.replication.ratis.patches.IdleWakeUpPatch;
import dev.driftwood.replication.ratis.patches.LogCachePatch;
import dev.driftwood.replication.ratis.patches.RefusedVotePatch;
import dev.driftwood.replication.ratis.patches.RepeatedAppendPatch;
import dev.driftwood.replication.ratis.patches.SegmentMetadataSyncPatch;
import dev.driftwood.replication.ratis.patches.SelfElectionPatch;
import dev.driftwood.replication.ratis.patches.StaleConfigurationPatch;
import dev.driftwood.replication.wire.Envelope;
import dev.driftwood.replication.wire.Progress;
import dev.driftwood.replication.wire.Rest;
import dev.driftwood.replication.witness.LogPosition;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.ProtoUtils;

/**
 * The gate through which peers reach a replica.
 *
 * <p>Why this is safe: it delays or drops messages, which Raft tolerates, or passes on what a leader has said
 * by another route. It lets one message through at a time. Ratis checks a leader's term under its lock but appends
 * outside it, so a vote for the next leader could otherwise slip in between, and be judged against a log that lacks an
 * entry which is then acknowledged to the old one. {@link RefusedVotePatch} and {@link RepeatedAppendPatch} argue for the messages that are
 * altered.
 */
final class InboundRaftGate {
    private final ReplicaHost host;
    private final RaftServer server;
    private final RaftServer.Division division;
    private final SegmentMetadataSyncPatch segments;
    private final VoteGuard voteGuard;
    private final RefusedVotePatch voter;
    private final StaleConfigurationPatch configurations;
    private final RepeatedAppendPatch appends;
    private final SelfElectionPatch pause;
    private final LogCachePatch cache;
    private final ReentrantLock gate = new ReentrantLock();
    private final AtomicReference<CompletableFuture<Void>> nextAppend =
            new AtomicReference<>(new CompletableFuture<>());
    private volatile boolean shut;

    @FunctionalInterface
    private interface Step<T> {
        T run() throws IOException, Refused;
    }

    InboundRaftGate(
            ReplicaHost host,
            RaftServer.Division division,
            SegmentMetadataSyncPatch segments,
            VoteGuard voteGuard,
            StaleConfigurationPatch configurations,
            SelfElectionPatch pause,
            LogCachePatch cache) {
        this.cache = cache;
        this.pause = pause;
        this.host = host;
        this.server = division.getRaftServer();
        this.division = division;
        this.segments = segments;
        this.voteGuard = voteGuard;
        this.voter = new RefusedVotePatch(division, voteGuard);
        this.configurations = configurations;
        this.appends = new RepeatedAppendPatch(division, configurations, voter, voteGuard);
    }

    /** @param deadline the sender's, which alone limits the wait for this disk and its witnesses */
    Envelope receive(NodeId sender, Envelope request, Deadline deadline) throws CallFailed, IOException {
        voteGuard.receivedFrom(sender, request);
        voteGuard.checkNotOutlived(request.getProgress().getLastIndex());
        var body = request.getBody().asReadOnlyByteBuffer();
        MessageLite reply;
        switch (request.getKind()) {
            case APPEND -> {
                AppendEntriesRequestProto append = takeable(AppendEntriesRequestProto.parseFrom(body));
                if (!hasRoomFor(append, request.getSettlesDoubt())) {
                    return Envelope.newBuilder().setLacksRoom(true).build();
                }
                if (append.getEntriesCount() > 0 && cache.isBacklogFull()) {
                    var _ = alone(() -> appends.deliver(append.toBuilder()
                            .clearEntries()
                            .setLeaderCommit(-1)
                            .build()));
                    throw Refused.busy("this replica has to apply what it holds before it takes more");
                }
                reply = append(append, roundGapFor(request), deadline);
            }
            case VOTE -> reply = vote(RequestVoteRequestProto.parseFrom(body), deadline);
            case TAKE_OVER -> reply = takeOver(StartLeaderElectionRequestProto.parseFrom(body));
            default -> throw new Refused("an unknown kind of message");
        }
        return voteGuard.enclose(request.getKind(), reply).build();
    }

    /** Delivers the heartbeat by which {@code leader} would say that it leads, and has committed that entry. */
    void hear(NodeId leader, long term, LogPosition committed) throws Refused {
        var heartbeat = heartbeat(RatisConversions.peerId(leader), term).setInitializing(true);
        if (!committed.equals(LogPosition.NONE)) {
            heartbeat
                    .setLeaderCommit(committed.index())
                    .setPreviousLog(TermIndexProto.newBuilder()
                            .setTerm(committed.term())
                            .setIndex(committed.index()));
        }
        alone(() -> server.appendEntries(heartbeat.build()));
    }

    /** Like {@link #hear}, for readers, of whom many may bring the same news. None waits for the gate beyond its deadline. */
    void hearOfCommit(NodeId leader, LogPosition committed, Deadline deadline) {
        try {
            if (!gate.tryLock(deadline.remainingNanos(), TimeUnit.NANOSECONDS)) {
                return;
            }
            try {
                if (division.getRaftLog().getLastCommittedIndex() < committed.index()) {
                    hear(leader, committed.term(), committed);
                }
            } finally {
                gate.unlock();
            }
        } catch (Refused | InterruptedException _) {
            // The reader finds that the entry is not applied in time.
        }
    }

    /** Completes once more entries have arrived. */
    CompletableFuture<Void> nextAppend() {
        return Objects.requireNonNull(nextAppend.get());
    }

    /** See {@link BatchedHeartbeats}. It never waits, since the pulse is for other groups too. */
    boolean confirm(NodeId leader, Rest rest) {
        if (rest.getIsAppending()) {
            // That append may well be what holds the gate.
            return !shut
                    && !voteGuard.isOutlived(rest.getIndex())
                    && division.getInfo().getCurrentTerm() <= rest.getTerm()
                    && restartElectionTimer();
        }
        if (!gate.tryLock()) {
            return false;
        }
        try {
            DivisionInfo info = division.getInfo();
            return !shut
                    && !voteGuard.isOutlived(rest.getIndex())
                    && info.getCurrentTerm() == rest.getTerm()
                    && RatisConversions.peerId(leader).equals(info.getLeaderId())
                    && division.getRaftLog().getLastCommittedIndex() == rest.getIndex()
                    && IdleWakeUpPatch.restartElectionTimer(division, Duration.ofMillis(rest.getSleepMillis()));
        } finally {
            gate.unlock();
        }
    }

    void standAtOnce(NodeId leader, long term) throws Refused {
        takeOver(StartLeaderElectionRequestProto.newBuilder()
                .setServerRequest(from(RatisConversions.peerId(leader)))
                .setLeaderLastEntry(TermIndexProto.newBuilder().setTerm(term))
                .build());
    }

    /** Lets nothing more in, if the condition holds while nothing is passing. */
    boolean shutIf(BooleanSupplier condition) {
        gate.lock();
        try {
            shut = shut || condition.getAsBoolean();
            return shut;
        } finally {
            gate.unlock();
        }
    }

    /** A replica that needs a snapshot hears only who leads. Its reply tells that leader what it needs. */
    private AppendEntriesRequestProto takeable(AppendEntriesRequestProto request) {
        RaftPeerId leader = RaftPeerId.valueOf(request.getServerRequest().getRequestorId());
        return voteGuard.needsSnapshot()
                ? heartbeat(leader, request.getLeaderTerm())
                        .setInitializing(true)
                        .build()
                : request;
    }

    private boolean hasRoomFor(AppendEntriesRequestProto request, boolean settlesDoubt) {
        return request.getEntriesCount() == 0
                || !host.reserve().isExhausted()
                || (settlesDoubt && host.reserve().drawFor(request.getSerializedSize()));
    }

    /** Waiting saves the CPU of this node and its witnesses, so it does that only if it is busy itself. */
    private Duration roundGapFor(Envelope append) {
        return Duration.ofMillis(
                Math.min(append.getRoundGapMillis(), host.batching().roundGap().toMillis()));
    }

    private AppendEntriesReplyProto append(AppendEntriesRequestProto request, Duration roundGap, Deadline deadline)
            throws Refused {
        boolean hasEntries = request.getEntriesCount() > 0;
        if (request.getLeaderTerm() < voteGuard.lastDoubtfulTerm()) {
            throw new Refused("this replica may have voted in a later term");
        }
        // A heartbeat's reply acknowledges earlier entries too.
        long reach = RatisConversions.lastIndexOf(request);
        var promise = new AtomicReference<Optional<Progress>>(Optional.empty());
        AppendEntriesReplyProto reply = alone(() -> {
            pause.beginIfLeftAloneBy(request.getEntriesList());
            AppendEntriesReplyProto appended;
            try {
                appended = appends.deliver(request);
            } finally {
                pause.endUnlessAlone();
                cache.forgetContextsOf(request.getEntriesList());
            }
            segments.syncCut();
            if (appended.getResult() != AppendResult.NOT_LEADER
                    && host.liveness().isStarved(host.self())) {
                restartElectionTimer();
            }

            if (appended.getResult() == AppendResult.SUCCESS) {
                if (hasEntries) {
                    cache.trim(reach);
                }
                promise.set(voteGuard.acknowledge(request.getLeaderTerm(), reach, deadline));
            }
            return appended;
        });
        if (hasEntries) {
            nextAppend.getAndSet(new CompletableFuture<>()).complete(null);
        }
        if (reply.getResult() == AppendResult.SUCCESS
                ? !voteGuard.awaitMayAcknowledge(
                        Objects.requireNonNull(promise.get()), request.getLeaderCommit(), roundGap, deadline)
                : !host.witnesses().awaitVouchedFor()) {
            throw new Refused("no witnesses vouch for this disk");
        }
        return reply;
    }

    /** A starved follower's leader may leave it alone for a while, and an election would cost more than it has. */
    private boolean restartElectionTimer() {
        return IdleWakeUpPatch.restartElectionTimer(
                division,
                host.liveness().isStarved(host.self())
                        ? AppenderScheduler.STARVED_INTERVAL.multipliedBy(2)
                        : Duration.ZERO);
    }

    private RequestVoteReplyProto vote(RequestVoteRequestProto request, Deadline deadline) throws Refused {
        LogPosition candidate = RatisConversions.position(request.getCandidateLastEntry());
        voteGuard.noteCandidate(candidate);
        if (!voteGuard.maySupport(candidate)
                || (!request.getPreVote() && request.getCandidateTerm() <= voteGuard.lastDoubtfulTerm())) {
            throw new Refused("this replica may not vote for that candidate yet");
        }
        RequestVoteReplyProto reply = alone(() -> {
            if (voter.hasVotedInTermOf(request)) {
                throw new Refused("this replica has voted in that term");
            }
            configurations.check();
            host.reserve().keepRoomForVotes();
            RequestVoteRequestProto admitted = voter.admit(request);
            wakeFor(RaftPeerId.valueOf(admitted.getServerRequest().getRequestorId()));
            RequestVoteReplyProto answer = server.requestVote(admitted);
            Duration ownSync = host.transport().slowSyncTime(host.self());
            if (answer.getServerReply().getSuccess() && ownSync.isPositive()) {
                IdleWakeUpPatch.restartElectionTimer(division, ElectionPatience.ofVoter(ownSync));
            }
            return answer;
        });
        boolean isVote = !request.getPreVote() && reply.getServerReply().getSuccess();

        if (isVote
                && !voteGuard.awaitWitnessed(voteGuard.voteIn(request.getCandidateTerm()), Duration.ZERO, deadline)) {
            throw new Refused("no witnesses vouch for this disk");
        }
        // Ratis distrusts a voter with an empty log, which witnesses do better. And only the map retires a replica.
        return reply.toBuilder().clearLastEntry().setShouldShutdown(false).build();
    }

    /**
     * Ratis keeps a replica asleep until a leader calls, unless it is in both halves of its configuration. But if the
     * leader dies in the middle of a change, the votes of the member that is leaving and the one that is joining decide.
     */
    private void wakeFor(RaftPeerId candidate) throws IOException {
        DivisionInfo info = division.getInfo();
        if (info.getLifeCycleState() == LifeCycle.State.STARTING
                && division.getRaftConf().getPeer(candidate) != null) {
            RaftPeerId caller = Optional.ofNullable(info.getLeaderId()).orElse(candidate);
            server.appendEntries(heartbeat(caller, info.getCurrentTerm()).build());
        }
    }

    private StartLeaderElectionReplyProto takeOver(StartLeaderElectionRequestProto request) throws Refused {
        if (!voteGuard.maySupport(voteGuard.end()) || voteGuard.hasBacklog()) {
            throw new Refused("this replica may not lead yet");
        }
        return alone(() -> {
            StartLeaderElectionReplyProto reply = server.startLeaderElection(request);
            // Such an election asks for real votes at once, and chooses its patience before it has sent the first
            // request.
            var _ = voteGuard.guardElection();
            return reply;
        });
    }

    private AppendEntriesRequestProto.Builder heartbeat(RaftPeerId leader, long term) {
        return AppendEntriesRequestProto.newBuilder()
                .setServerRequest(from(leader))
                .setLeaderTerm(term)
                .setLeaderCommit(-1);
    }

    private RaftRpcRequestProto.Builder from(RaftPeerId leader) {
        return RaftRpcRequestProto.newBuilder()
                .setRequestorId(leader.toByteString())
                .setReplyId(server.getId().toByteString())
                .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(
                        division.getMemberId().getGroupId()));
    }

    private <T> T alone(Step<T> step) throws Refused {
        gate.lock();
        try {
            if (shut || !voteGuard.isCleared() || !division.getInfo().isAlive()) {
                throw new Refused("this replica is not running");
            }
            voteGuard.checkAllIsSaved();
            return step.run();
        } catch (IOException | IllegalStateException e) {
            throw new Refused(e.toString());
        } finally {
            gate.unlock();
        }
    }
}
