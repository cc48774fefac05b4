package dev.driftwood.replication.replica;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.ParallelPeerQuery;
import dev.driftwood.net.transport.Rpc;
import dev.driftwood.net.transport.TrafficClass;
import dev.driftwood.replication.ApplyContext;
import dev.driftwood.replication.CompletedSplit;
import dev.driftwood.replication.MachineId;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.OutcomeUnknown;
import dev.driftwood.replication.Replica;
import dev.driftwood.replication.Replica.TableFile;
import dev.driftwood.replication.ReplicatedMachine;
import dev.driftwood.replication.TableView;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.replication.ratis.BatchingPolicy;
import dev.driftwood.replication.ratis.LeaderOperations;
import dev.driftwood.replication.ratis.LogParity;
import dev.driftwood.replication.ratis.LogSurvey;
import dev.driftwood.replication.ratis.PriorIncarnation;
import dev.driftwood.replication.ratis.RaftReplica;
import dev.driftwood.replication.ratis.ReplicaHost;
import dev.driftwood.replication.state.DamagedReplicaException;
import dev.driftwood.replication.state.OutOfSpaceException;
import dev.driftwood.replication.state.ReplicaDatabase;
import dev.driftwood.replication.state.SplitState;
import dev.driftwood.replication.state.StateFolder;
import dev.driftwood.replication.state.TableScrub;
import dev.driftwood.replication.wire.Applied;
import dev.driftwood.replication.wire.Batch;
import dev.driftwood.replication.wire.Command;
import dev.driftwood.replication.wire.Reply;
import dev.driftwood.replication.wire.Status;
import dev.driftwood.replication.wire.StatusRequest;
import io.micrometer.core.instrument.DistributionSummary;
import io.micrometer.core.instrument.Timer;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A replica from its opening to its closing. Taking a snapshot closes it and opens another. Thread-safe. */
public final class LocalReplica implements Replica {
    public static final Rpc<StatusRequest, Status> STATUS =
            Rpc.of("raft.status", TrafficClass.CONSENSUS, StatusRequest.parser(), Status.parser());

    /** The same, for those outside the group. Hundreds may ask at once, so they must not get ahead of its election. */
    public static final Rpc<StatusRequest, Status> WHO_LEADS =
            Rpc.of("group.who-leads", TrafficClass.CONTROL, StatusRequest.parser(), Status.parser());

    private static final Logger log = LoggerFactory.getLogger(LocalReplica.class);

    private final ReplicaHost host;
    private final ReplicaFolder folder;
    private final ReplicaDatabase state;
    private final RaftReplica raft;
    private final BatchingProposer proposer;
    private final SlowDiskWriteAdmission newData = new SlowDiskWriteAdmission();
    private final CommandSample commands = new CommandSample();
    private final ReadBarrier barrier;
    private final LeaderTransferPrecheck rehearsal;
    private final LogCompaction compaction;
    private final LogParity logParity;
    private final SnapshotReceiver snapshots;
    private final StateVerifier verifier;
    private final long endAtOpening;
    private final Timer commits;
    private final DistributionSummary batches;

    /** Ratis's thread starts during the constructor, and listeners must not see half an object. */
    private volatile boolean constructed;

    private volatile boolean hasBadSegment;

    /**
     * @param isMissing whether this node has no replica with a state of that shard
     * @throws DamagedReplicaException if its files cannot be used. All that they held is then still there
     */
    LocalReplica(
            ReplicaHost host,
            ReplicaFolder folder,
            boolean despiteDamage,
            Collection<NodeId> founders,
            TermExchange terms,
            Predicate<ShardId> isMissing,
            Consumer<Replica> onApplied)
            throws IOException {
        this.host = host;
        this.folder = folder;
        folder.prepare();
        PriorIncarnation predecessor = folder.predecessor();
        StateFolder stored = folder.stateIn(host.memory());
        LogSurvey survey = folder.log().survey(despiteDamage ? stored.appliedDespiteDamage() : stored.applied());
        survey.gap().ifPresent(gap -> {
            throw new DamagedReplicaException("its log is not whole: " + gap);
        });
        folder.trimLog(survey);
        endAtOpening = survey.end().index();
        state = despiteDamage
                ? ReplicaDatabase.despiteDamage(folder.group(), folder.state(), host.memory())
                : new ReplicaDatabase(folder.group(), folder.state(), host.memory());
        logParity = new LogParity(folder.log(), state.applied().getIndex());
        verifier = new StateVerifier(state, MonotonicClock.SYSTEM);
        state.beforeDroppingChild(child -> {
            if (isMissing.test(child)) {
                keepCopy();
            }
        });
        try {
            raft = new RaftReplica(host, folder.log(), state, founders, predecessor, () -> finishEntry(onApplied));
        } catch (IOException | RuntimeException e) {
            state.close();
            throw e;
        }
        proposer = new BatchingProposer(this::commit, host.batching()::gap, this::linger);
        barrier = new ReadBarrier(host, folder.group(), raft, terms);
        rehearsal = new LeaderTransferPrecheck(host, folder.group());
        compaction = new LogCompaction(state, raft, logParity, host.reserve(), host.logMemory());
        snapshots = new SnapshotReceiver(host, folder, MonotonicClock.SYSTEM);
        commits = Timer.builder("driftwood.consensus.commit")
                .description("From appending an entry at its leader to having applied it")
                .register(host.metrics());
        batches = DistributionSummary.builder("driftwood.consensus.batch")
                .description("Commands in each entry")
                .register(host.metrics());
        constructed = true;
    }

    @Override
    public GroupId group() {
        return folder.group();
    }

    @Override
    public boolean isLeader() {
        return raft.isLeader() && !state.isDamaged();
    }

    @Override
    public long term() {
        return raft.term();
    }

    @Override
    public ApplyContext context() {
        return state.context();
    }

    @Override
    public <T> T read(MachineId machine, BiFunction<TableView, ApplyContext, T> reader) throws NotApplied {
        return state.read(machine.value(), reader);
    }

    @Override
    public Commands commands() {
        return commands.read();
    }

    @Override
    public long liveTableBytes() throws NotApplied {
        return state.files().liveBytes();
    }

    @Override
    public long wastedTableBytes() throws NotApplied {
        return state.files().wastedBytes();
    }

    /** Has its machine answer a query from the state as it is. */
    public ByteString answer(Command query) throws NotApplied {
        return state.readAndCache(query.getMachine(), readerOf(query));
    }

    /** The same, if that needs no disk. */
    public Optional<ByteString> answerFromMemory(Command query) {
        return state.readIfCached(query.getMachine(), readerOf(query));
    }

    private BiFunction<TableView, ApplyContext, ByteString> readerOf(Command query) {
        return (table, context) -> host.machines().get(query.getMachine()).query(query.getBody(), table, context);
    }

    @Override
    public Optional<TableFile> scrubTableFile(long below) throws NotApplied {
        Optional<TableFile> checked = TableScrub.checkLatestBelow(below, state);
        if (checked.isEmpty()) {
            scrubLog();
        }
        return checked;
    }

    /** Once the state is flushed it needs no earlier entry, and opening the replica again drops the bad ones. */
    private void scrubLog() throws NotApplied {
        try {
            Optional<Path> bad = folder.log().findBadSegment();
            if (bad.isPresent()) {
                log.warn("{} is damaged or unreadable, so its replica is opened again", bad.get());
                var _ = state.flush();
                hasBadSegment = true;
            }
        } catch (IOException | OutOfSpaceException e) {
            throw new NotApplied("cannot check the log of " + group() + ": " + e);
        }
    }

    boolean hasBadSegment() {
        return hasBadSegment;
    }

    /** Whether its state is of no use, until it has been {@linkplain DamagedReplicaRepair mended}. */
    public boolean isDamaged() {
        return state.isDamaged() || raft.lacksState();
    }

    @Override
    public boolean hasLostRows() {
        return state.bearsDamage();
    }

    /** Whether damage has stopped its state, or may again before it has caught up with its own log. */
    boolean isHeldUpByDamage() {
        return state.isDamaged() || (state.bearsDamage() && applied().getIndex() < endAtOpening);
    }

    public Optional<NodeId> leader() {
        return raft.leader().filter(leader -> !leader.equals(host.self()) || isLeader());
    }

    /** Whether its leader has lately neither called it nor answered this node. */
    boolean missesLeader() {
        return raft.isLeaderOverdue()
                && raft.leader().filter(host.transport()::isLate).isPresent();
    }

    public List<NodeId> votersBehind() {
        return raft.leadership().votersBehind();
    }

    public long cachedLogBytes() {
        return raft.cachedLogBytes();
    }

    public long lag() {
        return raft.leadership().lag();
    }

    @Override
    public List<CompletedSplit> splits() {
        return lineage().splits();
    }

    public SplitState lineage() {
        return state.lineage();
    }

    public Applied applied() {
        return state.applied();
    }

    /** Whether the group's disks have room for the command, as far as a leader knows. */
    public boolean hasRoomFor(Command command) {
        LeaderOperations leadership = raft.leadership();
        return leadership.hasRoom()
                && (leadership.mayGrow()
                        || (command.getMachine() != SplitState.SPLIT_STEP
                                && host.machines().get(command.getMachine()).mayUseDiskReserve(command.getBody())));
    }

    @Override
    public boolean hasRoomForCommands() {
        return raft.leadership().hasRoom();
    }

    /** Asks the peers that were short of room how they stand now. Returns whether any has changed since its last heartbeat. */
    public boolean learnsNewsOfDisks(Deadline deadline) {
        var request = StatusRequest.newBuilder().setGroup(group().value()).build();
        Map<NodeId, Status> answers = ParallelPeerQuery.<NodeId, Status>of(
                        raft.leadership().peersShortOfRoom(),
                        peer -> host.transport().call(peer, STATUS, request, deadline))
                .await(_ -> false, deadline);
        boolean isNews = false;
        for (var answer : answers.entrySet()) {
            isNews |= raft.leadership()
                    .noteDisk(answer.getKey(), answer.getValue().getDisk());
        }
        return isNews;
    }

    /**
     * Whether the command's sender has less in this group than is left for it. So a client stops at half of the room that it
     * found, the next at half of the rest, and there is always some for a newcomer.
     */
    public boolean isWithinItsShare(Command command) throws NotApplied {
        if (command.getMachine() == SplitState.SPLIT_STEP) {
            return true;
        }
        Optional<ByteString> account = host.machines().get(command.getMachine()).accountOf(command.getBody());
        if (account.isEmpty()) {
            return true;
        }
        long inRows = countAt(command, account.get());
        long beside = countAt(command, ReplicatedMachine.keyOfBytesBeside(account.get()));
        // Rows are counted before they are compressed, which can make them many times smaller.
        return inRows + beside == 0
                || raft.leadership()
                        .hasHeadroomFor(Math.min(inRows, state.files().bytesOfRows()) + beside);
    }

    private long countAt(Command command, ByteString key) throws NotApplied {
        return state.read(command.getMachine(), (view, _) -> view.get(key))
                .map(bytes -> bytes.asReadOnlyByteBuffer().getLong())
                .orElse(0L);
    }

    /**
     * Whether the group's disks would stay above their reserve if it split. Until both halves are rewritten, the table takes
     * half as much room again. Shards split at about the same time, so each counts on only its share of what is free.
     */
    public boolean hasRoomToSplit() throws NotApplied {
        return raft.leadership().hasHeadroomFor(state.files().bytesOfRows() / 2);
    }

    /** Commits a command, if this replica leads. */
    public Reply propose(Command command, Deadline deadline) throws NotApplied, OutcomeUnknown {
        if (command.hasKeyHash()) {
            commands.note(command.getKeyHash());
        }
        if (host.syncTimeOfACommit(context().roster()).isZero() || !addsData(command)) {
            return proposer.propose(command, deadline);
        }
        int bytes = command.getSerializedSize();
        newData.admit(bytes);
        try {
            return proposer.propose(command, deadline);
        } finally {
            newData.release(bytes);
        }
    }

    private boolean addsData(Command command) {
        return command.getMachine() != SplitState.SPLIT_STEP
                && !host.machines().get(command.getMachine()).mayUseDiskReserve(command.getBody());
    }

    /** Waits until reads here see every write that was saved before this call. Returns false if it cannot be sure. */
    public boolean awaitFresh(Deadline deadline) {
        return barrier.pass(deadline);
    }

    boolean handOver(NodeId successor) {
        return proposer.betweenEntries(() -> raft.leadership().handOver(successor));
    }

    ReplicaDatabase state() {
        return state;
    }

    RaftReplica raft() {
        return raft;
    }

    ReplicaFolder folder() {
        return folder;
    }

    ReadBarrier barrier() {
        return barrier;
    }

    LeaderTransferPrecheck rehearsal() {
        return rehearsal;
    }

    LogCompaction compaction() {
        return compaction;
    }

    StateVerifier verifier() {
        return verifier;
    }

    SnapshotReceiver snapshots() {
        return snapshots;
    }

    /** Gives parity to what has none yet, as far as the node's pace allows. Returns whether that was all. */
    boolean extendParity() throws NotApplied {
        coverLog();
        return state.parity().catchUp();
    }

    /** Not for each of a run of entries, as after a restart. */
    private void coverLog() {
        long applied = applied().getIndex();
        if (isSoleVoter() && applied >= raft.lastSyncedIndex()) {
            logParity.extendTo(applied);
        }
    }

    private boolean isSoleVoter() {
        return context().roster().voters().equals(Set.of(host.self()));
    }

    void close() throws IOException {
        raft.close();
        logParity.close();
        snapshots.close();
        state.close();
    }

    private Duration linger() {
        return BatchingPolicy.linger(host.syncTimeOfACommit(context().roster()));
    }

    private Duration roundGapFor(Batch batch) {
        Duration gap = host.batching().roundGap();
        return gap.isPositive() && batch.getCommandsList().stream().allMatch(this::mayWait) ? gap : Duration.ZERO;
    }

    private boolean mayWait(Command command) {
        return command.getRidesAlong()
                || (command.getMachine() != SplitState.SPLIT_STEP
                        && host.machines().get(command.getMachine()).mayWaitForCompany(command.getBody()));
    }

    private CompletableFuture<List<Reply>> commit(Batch batch) {
        if (state.isDamaged()) {
            return CompletableFuture.failedFuture(new NotApplied("the leader of " + group() + " is damaged"));
        }
        if (!host.witnesses().isVouchedFor()) {
            host.witnesses().reportSoon();
            return CompletableFuture.failedFuture(
                    new NotApplied("the leader of " + group() + " cannot reach its witnesses"));
        }
        // Every replica may have lost the same row without knowing it, so no command is logged untried.
        return raft.hasApplied(raft.end().index())
                ? new CommandDryRun(state, host.machines(), this::append).commit(batch)
                : CompletableFuture.failedFuture(new NotApplied("the leader of " + group() + " has entries to apply"));
    }

    private CompletableFuture<List<Reply>> append(Batch batch) {
        long start = System.nanoTime();
        return raft.leadership().commit(batch, roundGapFor(batch)).thenApply(results -> {
            Duration took = Duration.ofNanos(System.nanoTime() - start);
            commits.record(took);
            newData.noteCommit(batch.getSerializedSize(), took);
            batches.record(batch.getCommandsCount());
            return results;
        });
    }

    /** A majority of the child's founders has its keys, but they may be lost before they have sent them here. */
    private void keepCopy() {
        try {
            folder.keep(state);
        } catch (IOException | NotApplied e) {
            log.warn("No copy of {} is kept from before its split: {}", group(), e.toString());
        }
    }

    /** This comes before the entry's proposer is answered. */
    private void finishEntry(Consumer<Replica> listener) {
        if (constructed) {
            coverLog();
        }
        if (constructed && host.witnesses().isCleared(group())) {
            listener.accept(this);
        }
    }
}
