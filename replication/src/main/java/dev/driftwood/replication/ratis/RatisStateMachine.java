package dev.driftwood.replication.ratis;

import static org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations.unsafeWrap;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.FatalError;
import dev.driftwood.base.TimeoutScheduler;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.SharedBytes;
import dev.driftwood.replication.ApplyContext;
import dev.driftwood.replication.CommittedMembers;
import dev.driftwood.replication.ratis.patches.ConfigurationSyncPatch;
import dev.driftwood.replication.ratis.patches.LogCachePatch;
import dev.driftwood.replication.ratis.patches.LostVotePatch;
import dev.driftwood.replication.ratis.patches.SegmentMetadataSyncPatch;
import dev.driftwood.replication.ratis.patches.StuckClosePatch;
import dev.driftwood.replication.state.DamagedReplicaException;
import dev.driftwood.replication.state.OutOfSpaceException;
import dev.driftwood.replication.state.ReplicaDatabase;
import dev.driftwood.replication.wire.Applied;
import dev.driftwood.replication.wire.Batch;
import dev.driftwood.replication.wire.Reply;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.jspecify.annotations.Nullable;

/** Ratis's state machine: it feeds committed entries to a {@link ReplicaDatabase}, on Ratis's applying thread. */
final class RatisStateMachine extends BaseStateMachine {
    private static final CompletableFuture<Message> DONE = CompletableFuture.completedFuture(Message.EMPTY);

    private static final Duration QUIET_AFTER = Duration.ofSeconds(3);

    /** A follower that keeps up puts off far fewer. */
    private static final int BACKLOG_ENTRIES = 256;

    private final Set<Proposed> unanswered = ConcurrentHashMap.newKeySet();
    private final ReplicaHost host;
    private final ReplicaDatabase state;
    private final SegmentMetadataSyncPatch segments;
    private final VoteFile votes;
    private final ForkDetector forks;
    private final Runnable afterEachEntry;
    private final ReplicaCatchUp catchUp;

    /** Ratis wants a snapshot to have a file. Nothing reads this one's contents: {@link OutboundRaftRpc} sends the state. */
    private final FileInfo tokenFile;

    private volatile CompletableFuture<Void> nextEntry = new CompletableFuture<>();

    /** Ratis may begin to apply before its constructor has returned. */
    private final CompletableFuture<SoleVoterCommitGuard> soleVoter = new CompletableFuture<>();

    private volatile RaftServer.@Nullable Division division;
    private volatile @Nullable LogCachePatch cache;
    private volatile @Nullable SnapshotInfo flushed;
    private volatile boolean closing;
    private volatile boolean logIsOutOfRoom;
    private volatile Deadline quietAt = Deadline.after(QUIET_AFTER);

    /** Only the applying thread writes this. */
    private volatile long appliedBytes;

    /** Only the applying thread uses this. */
    private boolean hasGivenUp;

    /** Ratis would read as many bytes as the file once had, and would never send a snapshot again if it had shrunk. */
    private static final class Empty extends FileInfo {
        Empty(Path path) {
            super(path, null);
        }

        @Override
        public long getFileSize() {
            return 0;
        }
    }

    /** An entry on its way through the leader that proposed it. Results go this way rather than through Ratis. */
    static final class Proposed implements Message {
        private final org.apache.ratis.thirdparty.com.google.protobuf.ByteString content;
        final Batch batch;
        volatile boolean reachedLog;
        volatile List<Reply> results = List.of();

        /** Why Ratis says that it has failed, if it does. */
        final CompletableFuture<Optional<String>> answer = new CompletableFuture<>();

        Proposed(Batch batch) {
            this.batch = batch;
            content = unsafeWrap(batch.toByteArray());
        }

        boolean isApplied() {
            return results.size() == batch.getCommandsCount();
        }

        @Override
        public org.apache.ratis.thirdparty.com.google.protobuf.ByteString getContent() {
            return content;
        }
    }

    RatisStateMachine(
            ReplicaHost host,
            ReplicaDatabase state,
            SegmentMetadataSyncPatch segments,
            VoteFile votes,
            ForkDetector forks,
            Runnable afterEachEntry) {
        this.host = host;
        this.state = state;
        this.segments = segments;
        this.forks = forks;
        this.afterEachEntry = afterEachEntry;
        this.tokenFile = new Empty(votes.path().toAbsolutePath());
        this.votes = votes;
        catchUp = new ReplicaCatchUp(host.catchUpTurn());
        Applied applied = state.applied();
        if (applied.getIndex() >= 0) {
            setLastAppliedTermIndex(TermIndex.valueOf(applied.getTerm(), applied.getIndex()));
            flushedUpTo(applied);
        }
    }

    void begin(SoleVoterCommitGuard gate, LogCachePatch logCache) {
        cache = logCache;
        soleVoter.complete(gate);
    }

    void flushedUpTo(Applied applied) {
        flushed = new SingleFileSnapshotInfo(tokenFile, applied.getTerm(), applied.getIndex());
    }

    ApplyContext context() {
        return state.context();
    }

    ReplicaCatchUp catchUp() {
        return catchUp;
    }

    /** Whether it would have to apply for a good while before it could lead. Waiting for that costs no more than leading meanwhile would. */
    boolean hasBacklog() {
        RaftServer.Division opened = division;
        long entries = opened == null
                ? 0
                : opened.getRaftLog().getLastCommittedIndex() - opened.getInfo().getLastAppliedIndex();
        return entries > BACKLOG_ENTRIES || (entries > 0 && host.memory().areFlushesLagging());
    }

    boolean isQuiet() {
        return quietAt.hasPassed();
    }

    long appliedBytes() {
        return appliedBytes;
    }

    /** From now on, failures of the log are part of closing it. */
    void expectClosing() {
        closing = true;
        soleVoter.cancel(false);
    }

    boolean awaitApplied(long index, Deadline deadline) {
        return TimeoutScheduler.awaitUntil(() -> state.applied().getIndex() >= index, () -> nextEntry, deadline);
    }

    /** Whether the disk has refused a write to the log, the state or the vote. Only opening the replica again mends that. */
    boolean isOutOfRoom() {
        return logIsOutOfRoom || state.isOutOfRoom() || votes.hasFailed();
    }

    @Override
    public void initialize(RaftServer server, RaftGroupId group, RaftStorage storage) throws IOException {
        super.initialize(server, group, storage);
        LostVotePatch.replaceVoteFile(storage, votes);
        ConfigurationSyncPatch.stopSaving(server.getDivision(group), storage);
        division = server.getDivision(group);
    }

    /**
     * Ratis calls this just before it closes the log, whoever began the closing. It would then take the log's lock and wait
     * for the thread that trims the log's cache, which may be waiting for that lock. So that thread is ended first.
     */
    @Override
    public void close() {
        RaftServer.Division opened = division;
        if (opened != null) {
            StuckClosePatch.cacheEvictionOf(opened).close();
        }
    }

    @Override
    public DataApi data() {
        return segments;
    }

    @Override
    public @Nullable SnapshotInfo getLatestSnapshot() {
        return flushed;
    }

    /** Call it before the entry is submitted. */
    void awaitAnswer(Proposed proposed) {
        unanswered.add(proposed);
        var _ = proposed.answer.whenComplete((_, _) -> unanswered.remove(proposed));
    }

    /** Ratis never answers an entry that it applies just as the lead ends, since giving its permit back then throws. */
    @Override
    public void notifyNotLeader(Collection<TransactionContext> failed) {
        unanswered.stream().filter(Proposed::isApplied).forEach(each -> each.answer.complete(Optional.empty()));
    }

    @Override
    public TransactionContext startTransaction(RaftClientRequest request) {
        return TransactionContext.newBuilder()
                .setStateMachine(this)
                .setClientRequest(request)
                .setStateMachineContext(request.getMessage())
                .build();
    }

    /** Ratis answers "not the leader" both before and after appending. This is the only way to tell them apart. */
    @Override
    public TransactionContext preAppendTransaction(TransactionContext transaction) {
        ((Proposed) transaction.getStateMachineContext()).reachedLog = true;
        return transaction;
    }

    @Override
    public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
        LogEntryProto entry = transaction.getLogEntry();
        var data = entry.getStateMachineLogEntry().getLogData();
        appliedBytes = appliedBytes() + data.size();
        apply(entry, () -> {
            Batch batch = transaction.getStateMachineContext() instanceof Proposed proposed
                    ? proposed.batch
                    : SharedBytes.parse(Batch.parser(), RatisConversions.bytes(data));
            List<Reply> results =
                    state.apply(entry.getTerm(), entry.getIndex(), batch.getCommandsList(), host.machines());
            if (transaction.getStateMachineContext() instanceof Proposed proposed) {
                proposed.results = results;
            }
        });
        return DONE;
    }

    @Override
    public void notifyConfigurationChanged(long term, long index, RaftConfigurationProto configuration) {
        LogEntryProto entry = LogEntryProto.newBuilder()
                .setTerm(term)
                .setIndex(index)
                .setConfigurationEntry(configuration)
                .build();
        apply(entry, () -> applyConfiguration(state, entry));
    }

    static void applyConfiguration(ReplicaDatabase state, LogEntryProto entry) {
        CommittedMembers roster =
                rosterAfter(state.context().roster(), entry.getConfigurationEntry(), entry.getIndex());
        state.applyConfiguration(entry.getTerm(), entry.getIndex(), RatisConversions.bytes(entry), roster);
    }

    @Override
    public void notifyLogFailed(Throwable cause, @Nullable LogEntryProto entry) {
        // Ratis fails every later entry too, so none of them counts as saved.
        if (OutOfSpaceException.isShownBy(cause)) {
            logIsOutOfRoom = true;
        } else if (!closing && !logIsOutOfRoom) {
            throw FatalError.stop("cannot write the log of " + state.context().group(), cause);
        }
        // A leader's log now closes itself, and says nothing to its state machine.
        close();
    }

    /** Every leader repeats the configuration when it is elected, and a change passes through a joint one. */
    private static CommittedMembers rosterAfter(
            CommittedMembers before, RaftConfigurationProto configuration, long index) {
        Set<NodeId> voters = RatisConversions.nodesInEntry(configuration.getPeersList());
        Set<NodeId> listeners = RatisConversions.nodesInEntry(configuration.getListenersList());
        return repeats(configuration, before) || configuration.getOldPeersCount() > 0
                ? before
                : new CommittedMembers(index, voters, listeners);
    }

    static boolean repeats(RaftConfigurationProto configuration, CommittedMembers roster) {
        return RatisConversions.nodesInEntry(configuration.getPeersList()).equals(roster.voters())
                && RatisConversions.nodesInEntry(configuration.getListenersList())
                        .equals(roster.listeners());
    }

    @FunctionalInterface
    private interface Change {
        void make() throws InvalidProtocolBufferException;
    }

    /** Whether it leads, would have to if one more voter failed, can take no more entries, or is being waited for to close. */
    private boolean isNeeded() {
        RaftServer.Division opened = division;
        LogCachePatch logCache = cache;
        return closing
                || (logCache != null && logCache.isBacklogFull())
                || (opened != null && opened.getInfo().isLeader())
                || state.context().roster().voters().stream().anyMatch(host.liveness()::isSuspect);
    }

    /** If the replica closes first, this entry and all later ones are applied when it is next opened. */
    private boolean awaitCounts(long index) {
        try {
            SoleVoterCommitGuard gate = soleVoter.join();
            while (!hasGivenUp && !gate.awaitCounts(index)) {
                hasGivenUp = closing || !gate.isRunning();
            }
        } catch (CancellationException _) {
            hasGivenUp = true;
        }
        return !hasGivenUp;
    }

    /**
     * After damage or a refused write the state stands still, so nothing is answered from it, while Ratis is let run on. An exception here
     * would leave it unable to close.
     */
    private void apply(LogEntryProto entry, Change change) {
        catchUp.awaitTurnFor(entry.getIndex(), this::isNeeded);
        try {
            if (!state.isDamaged() && !state.isOutOfRoom() && awaitCounts(entry.getIndex())) {
                change.make();
                forks.compare();
            }
        } catch (OutOfSpaceException _) {
            // The entry is applied when the replica is next opened.
        } catch (DamagedReplicaException e) {
            var _ = state.condemn(e);
        } catch (InvalidProtocolBufferException | RuntimeException | Error e) {
            throw FatalError.stop("cannot apply entry " + entry.getIndex() + " after " + state.context(), e);
        }
        updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
        quietAt = Deadline.after(QUIET_AFTER);
        var applied = nextEntry;
        nextEntry = new CompletableFuture<>();
        applied.complete(null);
        afterEachEntry.run();
        LogCachePatch logCache = cache;
        if (logCache != null) {
            logCache.trim(entry.getIndex());
        }
    }
}
