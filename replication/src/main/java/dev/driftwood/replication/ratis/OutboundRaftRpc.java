package dev.driftwood.replication.ratis;

import dev.driftwood.base.Deadline;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.CallFailed;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.replication.ratis.patches.FollowerProgressPatch;
import dev.driftwood.replication.state.ReplicaDatabase;
import dev.driftwood.replication.wire.DiskLevel;
import dev.driftwood.replication.wire.Envelope;
import dev.driftwood.replication.wire.Progress;
import dev.driftwood.replication.wire.SnapshotReceipt;
import dev.driftwood.replication.witness.LogPosition;
import dev.driftwood.replication.witness.WitnessProtocol;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;

/** Carries a leader's and a candidate's messages to their peers, on Ratis's own threads. */
final class OutboundRaftRpc implements RaftServerRpc, ServerFactory {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);

    private static final int LARGEST_APPEND_APPLIED_LATER_BYTES = 32 << 10;

    private final ReplicaHost host;
    private final ReplicaDatabase state;
    private final Path checkpoints;
    private final FollowerTracker followers;

    /** Ratis may start an election before its constructor has returned. */
    private final CompletableFuture<VoteGuard> standing = new CompletableFuture<>();

    OutboundRaftRpc(ReplicaHost host, ReplicaDatabase state, Path checkpoints, FollowerTracker followers) {
        this.checkpoints = checkpoints;
        this.host = host;
        this.state = state;
        this.followers = followers;
    }

    void speakFor(VoteGuard replica) {
        standing.complete(replica);
    }

    @Override
    public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto original) throws IOException {
        NodeId node = recipient(original.getServerRequest());
        FollowerProgressPatch follower = follower(node);
        AppendEntriesRequestProto.Builder request = original.toBuilder()
                // This keeps a listener's election timer off, whatever Ratis thinks of its progress.
                .setInitializing(!follower.isVoter())
                .clearCommitInfos();
        boolean spared = original.getEntriesCount() > 0
                && followers.isSparedEntries(
                        node,
                        RatisConversions.lastIndexOf(original)
                                <= state.applied().getIndex());
        List<LogEntryProto> entries = spared ? List.of() : follower.credit().covered(original.getEntriesList());
        if (entries.size() < original.getEntriesCount()) {
            request.clearEntries().addAllEntries(entries);
        }
        long matched = (request.hasPreviousLog() ? request.getPreviousLog().getIndex() : -1);
        long reach = RatisConversions.lastIndexOf(request);
        if (request.getEntriesCount() > 0 && follower.isLeaving() && !followers.hasReachedOneWhoStays(reach)) {
            throw new Undelivered(node + " is leaving, and must not get ahead of those who stay");
        }
        // Without a previous entry Ratis overshoots by one, onto an entry that the follower has not been shown to
        // share.
        long committed = Math.min(request.getLeaderCommit(), reach);
        if (SoleVoterCommitGuard.isAlone(host.self(), follower.division(), state)) {
            committed = Math.min(committed, state.applied().getIndex());
        }
        request.setLeaderCommit(committed);
        Envelope answer = append(node, follower, request.build());
        var reply = AppendEntriesReplyProto.parseFrom(bodyOf(answer));
        if (answer.getLacksState() && reply.getResult() != AppendResult.NOT_LEADER) {
            bringUpTo(
                    new LogPosition(
                            state.applied().getTerm(),
                            Math.max(0, state.applied().getIndex())),
                    node,
                    request.getLeaderTerm());
            throw new Undelivered(node + " had to be sent the state first");
        }
        if (spared) {
            throw new Undelivered(node + " has a full disk");
        }
        // The leader's own log is the rest of the majority.
        long counted = reply.getResult() == AppendResult.SUCCESS ? reach : -1;
        if (reply.getResult() != AppendResult.NOT_LEADER) {
            addOwnPart(follower.inFlight(), request.getLeaderTerm(), counted);
        }

        if (reply.getResult() == AppendResult.SUCCESS) {
            follower.matched(matched);
        } else if (reply.getResult() == AppendResult.INCONSISTENCY) {
            follower.forgetMatchUnlessBefore(reply.getNextIndex());
        }
        return reply;
    }

    /** A call that has timed out is repeated, and is answered at once if the follower has done its part meanwhile. */
    private Envelope append(NodeId node, FollowerProgressPatch follower, AppendEntriesRequestProto request)
            throws IOException {
        Deadline deadline = Deadline.after(CALL_TIMEOUT);
        follower.inFlight().waitUntil(deadline);
        try {
            return exchange(node, Envelope.Kind.APPEND, request, deadline);
        } finally {
            if (!deadline.hasPassed()) {
                follower.inFlight().noteEnded();
            }
            if (request.getEntriesCount() > 0) {
                // A disk that has been spared looks quick, so it is tried with more while its catch-ups still take
                // turns.
                boolean hasSlowDisk = host.transport().slowSyncTime(node).isPositive();
                follower.credit()
                        .note(
                                request.getSerializedSize(),
                                CALL_TIMEOUT.minus(deadline.remaining()),
                                hasSlowDisk,
                                hasSlowDisk && needsSlowDisk());
            }
        }
    }

    private void addOwnPart(AppendInFlight inFlight, long term, long index) throws Undelivered {
        Deadline deadline = Deadline.after(WitnessProtocol.LONGEST_ROUND);
        inFlight.waitUntil(deadline);
        boolean counts = standing()
                .awaitWitnessed(standing().acknowledge(term, index, deadline), followers.roundGap(), deadline);
        inFlight.noteEnded();
        inFlight.noteWhetherLeaderStalled(deadline.hasPassed());
        if (!counts) {
            throw new Undelivered("no witnesses vouch for this disk, so it must not count towards a majority");
        }
    }

    @Override
    public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
        VoteGuard own = standing();
        if (!own.guardElection()
                || own.lacksHistory()
                || !own.maySupport(RatisConversions.position(request.getCandidateLastEntry()))) {
            throw new Undelivered("this replica may not stand yet");
        }
        if (request.getPreVote() && own.hasBacklog()) {
            throw new Undelivered("this replica has to apply what is committed before it stands");
        }
        if (!own.hasRoomToLead()) {
            throw new Undelivered("this replica could not write its first entry, and would have to close");
        }
        NodeId voter = recipient(request.getServerRequest());
        long term = request.getCandidateTerm();
        // Ratis interrupts the call when the candidate's patience ends. A silent voter must not draw a split vote out
        // that long.
        Deadline deadline = Deadline.after(
                host.liveness().isSuspect(voter) ? RatisSettings.SHORTEST_ELECTION_TIMEOUT : ElectionPatience.LONGEST);

        if (request.getPreVote()) {
            return askForVote(voter, request, deadline);
        }
        Progress ownVote = own.voteIn(term)
                .filter(_ -> term > own.lastDoubtfulTerm())
                .orElseThrow(() -> new Undelivered("this replica has no vote of its own in that term"));
        // Ratis counts the candidate's own vote only together with a reply, so the two rounds can run side by side.
        host.witnesses().beginTelling(ownVote);
        Thread.startVirtualThread(own::finishSavingVote);
        RequestVoteReplyProto reply = askForVote(voter, request, deadline);
        if (reply.getServerReply().getSuccess() && !own.awaitWitnessed(Optional.of(ownVote), Duration.ZERO, deadline)) {
            throw new Undelivered("this replica's vote for itself does not count yet");
        }
        if (reply.getServerReply().getSuccess() && !own.makeRoomToLead()) {
            throw new Undelivered("the room for this replica's first entry has been taken");
        }
        return reply;
    }

    private RequestVoteReplyProto askForVote(NodeId voter, RequestVoteRequestProto request, Deadline deadline)
            throws IOException {
        return RequestVoteReplyProto.parseFrom(bodyOf(exchange(voter, Envelope.Kind.VOTE, request, deadline)));
    }

    @Override
    public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
            throws IOException {
        NodeId successor = recipient(request.getServerRequest());
        return StartLeaderElectionReplyProto.parseFrom(
                bodyOf(exchange(successor, Envelope.Kind.TAKE_OVER, request, Deadline.after(CALL_TIMEOUT))));
    }

    /** Ratis means to send a file. What it needs to know is that the follower holds the entry that the file stands for. */
    @Override
    public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request) throws IOException {
        NodeId node = recipient(request.getServerRequest());
        SnapshotReceipt receipt = bringUpTo(
                RatisConversions.position(request.getSnapshotChunk().getTermIndex()), node, request.getLeaderTerm());
        return InstallSnapshotReplyProto.newBuilder()
                .setServerReply(RaftRpcReplyProto.newBuilder().setSuccess(receipt.getHolds()))
                .setResult(receipt.getHolds() ? InstallSnapshotResult.SUCCESS : InstallSnapshotResult.NOT_LEADER)
                .setTerm(receipt.getTerm())
                .build();
    }

    private SnapshotReceipt bringUpTo(LogPosition entry, NodeId node, long term) throws IOException {
        FollowerProgressPatch follower = follower(node);
        try {
            return new SnapshotSender(host, state, checkpoints, standing(), node, term, follower::tookPage)
                    .bringUpTo(entry);
        } catch (CallFailed | NotApplied e) {
            // Ratis would try again at once.
            Deadline.after(CALL_TIMEOUT).pause(RatisSettings.SHORTEST_ELECTION_TIMEOUT.dividedBy(4));
            throw undelivered(e);
        }
    }

    @Override
    public LogAppender newLogAppender(RaftServer.Division division, LeaderState leader, FollowerInfo info) {
        return followers.enlist(division, leader, info).appender();
    }

    private Envelope exchange(NodeId peer, Envelope.Kind kind, MessageLite message, Deadline deadline)
            throws IOException {
        VoteGuard own = standing();
        if (!own.isCleared()) {
            throw new Undelivered("this disk has not been cleared");
        }
        try {
            Envelope request = own.enclose(kind, message)
                    .setFirstNeeded(followers.firstNeeded(true))
                    .setRoundGapMillis((int) followers.roundGap().toMillis())
                    .setIsCatchUp(message instanceof AppendEntriesRequestProto append && isCatchUp(peer, append))
                    .setMayApplyLater(message instanceof AppendEntriesRequestProto append && mayApplyLater(append))
                    .setSettlesDoubt(kind == Envelope.Kind.APPEND && followers.isNeededToSettleDoubt(peer))
                    .build();
            Envelope reply = host.transport().call(peer, RaftReplica.MESSAGE, request, deadline);
            if (reply.getLacksRoom()) {
                var _ = followers.noteLevel(peer, DiskLevel.FULL);
                throw new CallFailed.Refused("the disk of " + peer + " is full");
            }
            own.receivedFrom(peer, reply);
            followers.noteDisk(peer, reply.getDisk(), reply.getHeadroom());
            return reply;
        } catch (CallFailed e) {
            followers.noteFailedCall(peer);
            throw undelivered(e);
        }
    }

    /** Followers act on the map, on a change of members and on a split. Several entries, or a large one, need no company. */
    private boolean mayApplyLater(AppendEntriesRequestProto append) {
        return append.getEntriesCount() == 1
                && append.getSerializedSize() <= LARGEST_APPEND_APPLIED_LATER_BYTES
                && state.context().group() instanceof ShardId
                && append.getPreviousLog().getIndex() > state.context().roster().index()
                && append.getEntries(0).hasStateMachineLogEntry()
                && !state.lineage().isFrozen();
    }

    private boolean isCatchUp(NodeId peer, AppendEntriesRequestProto append) {
        // Ratis sends a request again as it was, with the commit index of its first try.
        long committed = Math.max(append.getLeaderCommit(), state.applied().getIndex());
        return append.getEntriesCount() > 0
                && RatisConversions.lastIndexOf(append) <= committed
                && followers.canCommitWithout(peer, committed);
    }

    private boolean needsSlowDisk() {
        return host.liveness().needsSlowDisk(state.context().roster().voters());
    }

    private static ByteBuffer bodyOf(Envelope envelope) {
        return envelope.getBody().asReadOnlyByteBuffer();
    }

    private VoteGuard standing() throws Undelivered {
        if (!standing.isDone()) {
            throw new Undelivered("this replica is still opening");
        }
        return standing.resultNow();
    }

    private FollowerProgressPatch follower(NodeId node) throws Undelivered {
        return followers.find(node).orElseThrow(() -> new Undelivered(node + " has left the group"));
    }

    private static NodeId recipient(RaftRpcRequestProto request) {
        return NodeId.parse(request.getReplyId().toStringUtf8());
    }

    private static IOException undelivered(Exception cause) {
        String why = String.valueOf(cause.getMessage());
        return Thread.currentThread().isInterrupted() ? new InterruptedIOException(why) : new Undelivered(why);
    }

    /** An everyday failure, which Ratis would log with its stack. */
    private static final class Undelivered extends IOException {
        Undelivered(String why) {
            super(why);
        }

        @Override
        public synchronized Throwable fillInStackTrace() {
            return this;
        }
    }

    // The transport has its own life, addresses and connections, so the rest has nothing to do.

    @Override
    public RaftServerRpc newRaftServerRpc(RaftServer server) {
        return this;
    }

    @Override
    public RpcType getRpcType() {
        return new RatisRpcFactory();
    }

    @Override
    public InetSocketAddress getInetSocketAddress() {
        return new InetSocketAddress(0);
    }

    @Override
    public void start() {}

    @Override
    public void addRaftPeers(Collection<RaftPeer> peers) {}

    @Override
    public void handleException(RaftPeerId peer, Exception failure, boolean reconnect) {}

    @Override
    public void close() {}
}
