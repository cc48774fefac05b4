package dev.driftwood.replication.ratis;

import static org.apache.ratis.proto.RaftProtos.RaftPeerRole.FOLLOWER;

import dev.driftwood.base.Deadline;
import dev.driftwood.base.TimeoutScheduler;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.CallFailed;
import dev.driftwood.net.transport.Rpc;
import dev.driftwood.net.transport.TrafficClass;
import dev.driftwood.replication.ratis.patches.AdaptiveElectionTimeout;
import dev.driftwood.replication.ratis.patches.ApplierScheduler;
import dev.driftwood.replication.ratis.patches.IdleWakeUpPatch;
import dev.driftwood.replication.ratis.patches.LogCachePatch;
import dev.driftwood.replication.ratis.patches.LogSyncListenerPatch;
import dev.driftwood.replication.ratis.patches.SegmentMetadataSyncPatch;
import dev.driftwood.replication.ratis.patches.SelfElectionPatch;
import dev.driftwood.replication.ratis.patches.StaleConfigurationPatch;
import dev.driftwood.replication.ratis.patches.StuckClosePatch;
import dev.driftwood.replication.state.DamagedReplicaException;
import dev.driftwood.replication.state.ReplicaDatabase;
import dev.driftwood.replication.wire.Applied;
import dev.driftwood.replication.wire.Envelope;
import dev.driftwood.replication.wire.Progress;
import dev.driftwood.replication.wire.Rest;
import dev.driftwood.replication.wire.SnapshotPage;
import dev.driftwood.replication.wire.SnapshotReceipt;
import dev.driftwood.replication.witness.LogPosition;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.exceptions.ChecksumException;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;

/** One replica's Ratis server, in our own terms. Thread-safe. */
public final class RaftReplica implements AutoCloseable {
    public static final Rpc<Envelope, Envelope> MESSAGE =
            Rpc.of("raft.message", TrafficClass.CONSENSUS, Envelope.parser(), Envelope.parser());
    public static final Rpc<SnapshotPage, SnapshotReceipt> SNAPSHOT =
            Rpc.of("raft.snapshot", TrafficClass.BULK, SnapshotPage.parser(), SnapshotReceipt.parser());

    private static final Duration CLOSING_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration LEADERS_SILENCE = Duration.ofMillis(450);
    private static final Duration CLOSING_POLL = Duration.ofMillis(10);

    private final ReplicaDatabase state;
    private final RatisStateMachine applier;
    private final ApplierScheduler applying;
    private final LogCachePatch cache;
    private final ForkDetector forks;
    private final RaftServer server;
    private final RaftServer.Division division;
    private final DivisionInfo info;
    private final VoteGuard voteGuard;
    private final SoleVoterCommitGuard soleVoter;
    private final StaleConfigurationPatch configurations;
    private final InboundRaftGate inbound;
    private final LeaderOperations leadership;

    /** Asked for on every request and several times a second, and too dear to parse each time. */
    private volatile @Nullable Named lastLeader;

    private volatile @Nullable Electorates lastElectorates;

    /** What a leader last said. Until one has, any entry may be needed. */
    private volatile long firstNeededByMembers;

    private volatile Deadline leaderIsOverdueAt = Deadline.after(LEADERS_SILENCE);

    private record Named(RaftPeerId peer, NodeId node) {}

    private record Electorates(RaftConfiguration configuration, List<Set<NodeId>> voters) {}

    /**
     * @param founders the voters until the log says otherwise. If there are none, the replica waits for a leader
     * @throws DamagedReplicaException if the log is unreadable, or does not fit the state
     */
    public RaftReplica(
            ReplicaHost host,
            RaftLogFolder folder,
            ReplicaDatabase state,
            Collection<NodeId> founders,
            PriorIncarnation predecessor,
            Runnable onApplied)
            throws IOException {
        this.state = state;
        RaftGroupId groupId = RatisConversions.groupId(folder.group());
        folder.prepare(state.applied().getConfiguration());
        folder.syncParents();
        var segments = new SegmentMetadataSyncPatch(folder);
        var votes = new VoteFile(folder.voteFile(), host.witnesses()::reportSoon);
        forks = new ForkDetector(state);
        applier = new RatisStateMachine(host, state, segments, votes, forks, onApplied);
        var followers = new FollowerTracker(host, state);
        var outbound = new OutboundRaftRpc(host, state, folder.checkpoints(), followers);
        server = RaftServer.newBuilder()
                .setServerId(RatisConversions.peerId(host.self()))
                .setGroup(RaftGroup.valueOf(groupId, RatisConversions.peers(founders, FOLLOWER)))
                .setOption(RaftStorage.StartupOption.RECOVER)
                .setProperties(RatisSettings.keptIn(folder.root()))
                .setParameters(RatisRpcFactory.using(outbound))
                .setStateMachine(applier)
                .build();
        long applied = state.applied().getIndex();
        SelfElectionPatch pause;
        try (var _ = host.logMemory().roomToOpen(folder.countEntries())) {
            division = server.getDivision(groupId);
            pause = new SelfElectionPatch(division);
            if (!predecessor.equals(PriorIncarnation.NONE)) {
                pause.begin();
            }
            server.start();
            cache = new LogCachePatch(division, folder::entryAt, host.logMemory());
            IdleWakeUpPatch.stopPauseMonitor(server);
            IdleWakeUpPatch.stopAddingGroups(server);
            applying = IdleWakeUpPatch.scheduleApplier(division);
            IdleWakeUpPatch.finishAppendsInPlace(division);
            checkCarriesOnFrom(applied, division.getRaftLog());
        } catch (IOException | RuntimeException e) {
            applier.expectClosing();
            server.close();
            String what = "cannot open the log of " + folder.group();
            throw isFailedRead(e)
                    ? new DamagedReplicaException(what + ": " + e)
                    : DamagedReplicaException.shownBy(e, what);
        }
        info = division.getInfo();
        voteGuard = new VoteGuard(host, division, state, folder, votes, applier, predecessor);
        configurations = new StaleConfigurationPatch(division, state);
        inbound = new InboundRaftGate(host, division, segments, voteGuard, configurations, pause, cache);
        leadership = new LeaderOperations(folder.group(), division, applier, followers);
        soleVoter = new SoleVoterCommitGuard(host.self(), division, state, voteGuard, folder.savedMark());
        LogSyncListenerPatch.afterEachSync(division, () -> {
            if (info.isLeader()) {
                applier.catchUp()
                        .aimAt(
                                division.getRaftLog().getFlushIndex(),
                                state.applied().getIndex());
                Thread.startVirtualThread(() -> voteGuard.beginTellingOfOwnLog(followers.roundGap()));
            }
        });
        outbound.speakFor(voteGuard);
        applier.begin(soleVoter, cache);
        if (voteGuard.hasCaughtUp()) {
            pause.end();
        } else {
            pause.endUnlessAlone();
        }
    }

    public LeaderOperations leadership() {
        return leadership;
    }

    public void dropOutdatedConfigurations() {
        configurations.dropOutdated();
    }

    /** False once Ratis has closed itself, as it does when it finds that it is not a voter, or the disk has refused it a write. */
    public boolean isRunning() {
        return info.isAlive() && !applier.isOutOfRoom();
    }

    /** Whether it leads, and has applied an entry of its own term. */
    public boolean isLeader() {
        return info.isLeader() && info.isLeaderReady();
    }

    public long term() {
        return info.getCurrentTerm();
    }

    /** The latest term that it has been in, or may have been in without knowing. */
    public long latestPossibleTerm() {
        return Math.max(term(), voteGuard.lastDoubtfulTerm());
    }

    /** Whether a peer whose log ends there is from before the group was revived. */
    public boolean isOutlived(long lastIndex) {
        return voteGuard.isOutlived(lastIndex);
    }

    /** Whether others may be told that this entry is committed. See {@link SoleVoterCommitGuard}. */
    public boolean awaitCounts(LogPosition committed, Deadline deadline) {
        return !soleVoter.isAlone() || awaitApplied(committed.index(), deadline);
    }

    public Optional<NodeId> leader() {
        RaftPeerId peer = info.getLeaderId();
        if (peer == null) {
            return Optional.empty();
        }
        Named known = lastLeader;
        if (known == null || !known.peer().equals(peer)) {
            known = new Named(peer, RatisConversions.node(peer));
            lastLeader = known;
        }
        return Optional.of(known.node());
    }

    public Progress progress() {
        return voteGuard.progress();
    }

    /** The same with its voters, if it can speak for all that it ever promised. */
    public Progress progressAsPeer() {
        Progress.Builder progress = progress().toBuilder().setIsCatchingUp(voteGuard.mayLackWhatItAcknowledged());
        if (hasCaughtUp()) {
            electorates().stream()
                    .flatMap(Set::stream)
                    .distinct()
                    .forEach(voter -> progress.addVoters(voter.toString()));
        }
        return progress.build();
    }

    /** Whether it holds all that its {@link PriorIncarnation} promised. */
    public boolean hasCaughtUp() {
        return voteGuard.hasCaughtUp();
    }

    /** Whether it has discarded a damaged state, and has yet to be sent anything. */
    public boolean lacksState() {
        return voteGuard.lacksState();
    }

    /** Where its log ends. */
    public LogPosition end() {
        return voteGuard.end();
    }

    /** Unlike {@link #end}, it takes no lock. */
    public long lastSyncedIndex() {
        return Math.max(division.getRaftLog().getFlushIndex(), state.applied().getIndex());
    }

    /** The sets of voters that must each give a majority: two during a change, and none before any are known. */
    public List<Set<NodeId>> electorates() {
        RaftConfiguration latest = configurations.latest();
        Electorates known = lastElectorates;
        if (known == null || !known.configuration().equals(latest)) {
            known = new Electorates(
                    latest,
                    Stream.of(latest.getCurrentPeers(), latest.getPreviousPeers())
                            .filter(peers -> !peers.isEmpty())
                            .map(RatisConversions::nodes)
                            .toList());
            lastElectorates = known;
        }
        return known.voters();
    }

    @Nullable
    LogEntryProto entryAt(long index) throws IOException {
        return division.getRaftLog().get(index);
    }

    /** Whether the state or the log has this entry, which must be a committed one. */
    public boolean holds(LogPosition committed) {
        try {
            return state.applied().getIndex() >= committed.index()
                    || division.getRaftLog().contains(TermIndex.valueOf(committed.term(), committed.index()));
        } catch (IllegalStateException _) {
            return false;
        }
    }

    /** For a reader that is about to ask the leader, so that the two go on side by side. It never blocks. */
    public void applyWhatIsPutOff() {
        applying.applyNow();
    }

    /** Whether it knows that the entry is committed. */
    public boolean hasCommitted(long index) {
        return division.getRaftLog().getLastCommittedIndex() >= index;
    }

    /** Waits for the leader to send an entry of its own term that it has said to be committed, and has that applied. */
    public void hearOnceHeld(NodeId leader, LogPosition committed, Deadline deadline) {
        if (TimeoutScheduler.awaitUntil(
                () -> lastSyncedIndex() >= committed.index() && holds(committed), inbound::nextAppend, deadline)) {
            inbound.hearOfCommit(leader, committed, deadline);
        }
    }

    public boolean hasApplied(long index) {
        return state.applied().getIndex() >= index;
    }

    public boolean awaitApplied(long index, Deadline deadline) {
        return hasApplied(index) || applying.whileAwaited(() -> applier.awaitApplied(index, deadline));
    }

    /** The size of all the commands applied since it was opened. */
    public long appliedBytes() {
        return applier.appliedBytes();
    }

    public Envelope receive(NodeId sender, Envelope request, Deadline deadline) throws CallFailed, IOException {
        if (request.getKind() == Envelope.Kind.APPEND) {
            forks.hear(sender, request.getApplied(), request.getHistory());
            firstNeededByMembers = request.getFirstNeeded();
            leaderIsOverdueAt = Deadline.after(LEADERS_SILENCE);
            applier.catchUp()
                    .aimAt(request.getProgress().getLastIndex(), state.applied().getIndex());
        }
        if (request.getMayApplyLater()) {
            applying.allowDelay();
        } else {
            applying.applyNow();
        }
        return inbound.receive(sender, request, deadline);
    }

    /** Takes in what a leader said outside Ratis: that it leads in that term, and perhaps that an entry is committed. */
    public void hear(NodeId leader, long term, LogPosition committed) throws CallFailed {
        inbound.hear(leader, term, committed);
    }

    /** See {@link ReplicaCatchUp}. */
    public boolean isCatchingUp() {
        return !isLeader() && applier.catchUp().isUnderWay();
    }

    /** Whether it has so much to apply that another voter should lead. */
    public boolean hasBacklog() {
        return applier.hasBacklog();
    }

    /** Whether it has applied nothing for a while. */
    public boolean isQuiet() {
        return applier.isQuiet();
    }

    /** A follower applies what it has put off. A leader sends the heartbeats that would soon be due, or leaves them to {@code heartbeats}. */
    public void beatEarly(BatchedHeartbeats heartbeats) {
        applying.applyNow();
        leadership.beatEarly(heartbeats);
    }

    /** Takes a pulse for a heartbeat, if this replica stands where its leader thinks. */
    public boolean confirm(NodeId leader, Rest rest) {
        leaderIsOverdueAt = Deadline.after(LEADERS_SILENCE);
        return inbound.confirm(leader, rest);
    }

    /** Whether no leader has called for longer than one does that has work. */
    public boolean isLeaderOverdue() {
        return leaderIsOverdueAt.hasPassed();
    }

    /**
     * Call it a few times a second.
     *
     * @param isSwamped whether this replica is cold or swamped, or needs a swamped one for a majority
     */
    public void allowForSlowness(boolean isSwamped) {
        AdaptiveElectionTimeout.set(division, isSwamped);
    }

    /** Starts an election as if {@code leader} had asked for it, unless the replica has left that term. */
    public void standAtOnce(NodeId leader, long term) throws CallFailed {
        inbound.standAtOnce(leader, term);
    }

    /**
     * The first entry that a peer may ask this replica for, now or once it leads.
     *
     * @param countsSilent whether to allow for members that are away, and have not been declared lost
     */
    public long firstNeededByPeers(boolean countsSilent) {
        if (info.isLeader()) {
            return leadership.firstNeeded(countsSilent);
        }
        return countsSilent ? firstNeededByMembers : Long.MAX_VALUE;
    }

    /** Notes that the state is synced up to there. */
    public void noteFlushed(Applied flushed) {
        applier.flushedUpTo(flushed);
    }

    /** Deletes the log's segments up to that entry, which must not be after the last that was {@linkplain #noteFlushed flushed}. */
    public void dropLogUpTo(long index) {
        try {
            var _ = division.getRaftLog().purge(index);
        } catch (IllegalStateException _) {
            // The replica has just closed, and its log is about to go anyway.
        }
    }

    /** A log's share of memory shrinks as the node gains replicas, even while that log is idle. */
    public void trimLogCache() {
        cache.trim(state.applied().getIndex());
    }

    public long cachedLogBytes() {
        return cache.cachedBytes();
    }

    /** Stops listening to peers for good, if the condition holds at a moment when none is being answered. */
    public boolean shutOutPeersIf(BooleanSupplier condition) {
        return inbound.shutIf(condition);
    }

    /** Returns once nothing more will be applied. */
    @Override
    public void close() throws IOException {
        inbound.shutIf(() -> true);
        applier.expectClosing();
        StuckClosePatch.stopApplying(division);
        applying.applyNow();
        division.close();
        // If Ratis had begun to close by itself, that returned at once.
        Deadline deadline = Deadline.after(CLOSING_TIMEOUT);
        while (info.getLifeCycleState() != LifeCycle.State.CLOSED) {
            if (!deadline.pause(CLOSING_POLL)) {
                throw new IOException("Ratis does not stop");
            }
        }
        server.close();
        var _ = voteGuard.finishSavingVote();
    }

    /** The files were whole a moment before, so this has passed or will be seen at the next opening. */
    private static boolean isFailedRead(Exception opening) {
        return DamagedReplicaException.isUnreadable(opening)
                || Stream.<Throwable>iterate(opening, Objects::nonNull, Throwable::getCause)
                        .anyMatch(ChecksumException.class::isInstance);
    }

    private static void checkCarriesOnFrom(long applied, RaftLog entries) {
        TermIndex last = entries.getLastEntryTermIndex();
        if (last != null && (entries.getStartIndex() > applied + 1 || last.getIndex() < applied)) {
            throw new DamagedReplicaException("it holds entries %d to %d, and the state stands at %d"
                    .formatted(entries.getStartIndex(), last.getIndex(), applied));
        }
    }
}
