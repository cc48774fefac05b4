package dev.driftwood.cluster.consensus.ratis;

import static org.apache.ratis.proto.RaftProtos.RaftPeerRole.FOLLOWER;
import static org.apache.ratis.proto.RaftProtos.RaftPeerRole.LISTENER;

import dev.driftwood.cluster.Alarms;
import dev.driftwood.cluster.Deadline;
import dev.driftwood.cluster.consensus.Era;
import dev.driftwood.cluster.consensus.GroupFailure;
import dev.driftwood.cluster.consensus.NotApplied;
import dev.driftwood.cluster.consensus.OutcomeUnknown;
import dev.driftwood.cluster.consensus.Roster;
import dev.driftwood.cluster.consensus.state.Damaged;
import dev.driftwood.cluster.consensus.state.State;
import dev.driftwood.cluster.consensus.wire.Applied;
import dev.driftwood.cluster.consensus.wire.Batch;
import dev.driftwood.cluster.consensus.wire.Envelope;
import dev.driftwood.cluster.consensus.wire.Progress;
import dev.driftwood.cluster.consensus.wire.Reply;
import dev.driftwood.cluster.consensus.wire.Rest;
import dev.driftwood.cluster.consensus.wire.SnapshotPage;
import dev.driftwood.cluster.consensus.wire.SnapshotReceipt;
import dev.driftwood.cluster.consensus.witness.LogPosition;
import dev.driftwood.cluster.identity.NodeId;
import dev.driftwood.cluster.transport.CallFailed;
import dev.driftwood.cluster.transport.Lane;
import dev.driftwood.cluster.transport.Rpc;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.RaftClientAsynchronousProtocol;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One replica's Ratis server, in our own terms. Thread-safe. */
public final class Raft implements AutoCloseable {
    public static final Rpc<Envelope, Envelope> MESSAGE =
            Rpc.of("raft.message", Lane.CONSENSUS, Envelope.parser(), Envelope.parser());
    public static final Rpc<SnapshotPage, SnapshotReceipt> SNAPSHOT =
            Rpc.of("raft.snapshot", Lane.BULK, SnapshotPage.parser(), SnapshotReceipt.parser());

    private static final Logger log = LoggerFactory.getLogger(Raft.class);
    private static final Duration HAND_OVER_TIMEOUT = Duration.ofMillis(800);
    private static final Duration APPLYING_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration CLOSING_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration CLOSING_POLL = Duration.ofMillis(10);

    private final ClientId client = ClientId.randomId();
    private final AtomicLong calls = new AtomicLong();
    private final State state;
    private final RaftGroupId groupId;
    private final Applier applier;
    private final Outbound outbound;
    private final RaftServer server;
    private final RaftServer.Division division;
    private final DivisionInfo info;
    private final Standing standing;
    private final Inbound inbound;

    /** Asked for on every request and several times a second, and too dear to parse each time. */
    private volatile @Nullable Named lastLeader;

    private record Named(RaftPeerId peer, NodeId node) {}

    /**
     * @param founders the voters until the log says otherwise. If there are none, the replica waits for a leader
     * @param removedAt if this member once deleted a replica of the group, an entry from after its removal; else -1. It
     *     does not vote until it has applied that entry, since a lagging peer may still count it as a voter
     * @throws Damaged if the log is unreadable, or does not fit the state
     */
    public Raft(
            Host host, LogFolder folder, State state, Collection<NodeId> founders, long removedAt, Runnable onApplied)
            throws IOException {
        this.state = state;
        groupId = RatisTerms.groupId(folder.group());
        folder.prepare(state.applied().getConfiguration());
        var segments = new Segments(folder);
        applier = new Applier(host, state, segments, folder.voteFile(), onApplied);
        outbound = new Outbound(host, state);
        server = RaftServer.newBuilder()
                .setServerId(RatisTerms.peerId(host.self()))
                .setGroup(RaftGroup.valueOf(groupId, RatisTerms.peers(founders, FOLLOWER)))
                .setOption(RaftStorage.StartupOption.RECOVER)
                .setProperties(RatisSettings.keptIn(folder.root()))
                .setParameters(OverTransport.using(outbound))
                .setStateMachine(applier)
                .build();
        long applied = state.applied().getIndex();
        try {
            server.start();
            division = server.getDivision(groupId);
            Hush.stopPauseMonitor(server);
            Hush.stopPollingForCommits(division);
            Hush.finishAppendsInPlace(division);
            checkCarriesOnFrom(applied, division.getRaftLog());
            folder.syncParents();
        } catch (IOException | RuntimeException e) {
            applier.expectClosing();
            server.close();
            throw Damaged.shownBy(e, "cannot open the log of " + folder.group());
        }
        info = division.getInfo();
        standing = new Standing(host, division, state, folder, removedAt);
        inbound = new Inbound(host, division, segments, standing);
        outbound.speakFor(standing);
    }

    /** False once Ratis has closed itself, as it does when it finds that it is not a voter. */
    public boolean isRunning() {
        return info.isAlive();
    }

    /** Whether it leads, and has applied an entry of its own term. */
    public boolean isLeader() {
        return info.isLeader() && info.isLeaderReady();
    }

    public long term() {
        return info.getCurrentTerm();
    }

    public Optional<NodeId> leader() {
        RaftPeerId peer = info.getLeaderId();
        if (peer == null) {
            return Optional.empty();
        }
        Named known = lastLeader;
        if (known == null || !known.peer().equals(peer)) {
            known = new Named(peer, RatisTerms.node(peer));
            lastLeader = known;
        }
        return Optional.of(known.node());
    }

    public Progress progress() {
        return standing.progress();
    }

    /** Where its log ends. */
    public LogPosition end() {
        return standing.end();
    }

    /** The last committed entry, if this replica leads. It is always of the leader's own term. */
    public Optional<LogPosition> commitAsLeader() {
        long term = term();
        boolean led = isLeader();
        long committed = division.getRaftLog().getLastCommittedIndex();
        return led && term() == term ? Optional.of(new LogPosition(term, committed)) : Optional.empty();
    }

    /** The sets of voters that must each give a majority: two during a change, and none before any are known. */
    public List<Set<NodeId>> electorates() {
        RaftConfiguration latest = division.getRaftConf();
        return Stream.of(latest.getCurrentPeers(), latest.getPreviousPeers())
                .filter(peers -> !peers.isEmpty())
                .map(RatisTerms::nodes)
                .toList();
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

    /** Waits for the leader to send that entry. */
    public boolean awaitHeld(LogPosition committed, Deadline deadline) {
        return Alarms.awaitUntil(() -> holds(committed), inbound::nextAppend, deadline);
    }

    public boolean awaitApplied(long index, Deadline deadline) {
        return applier.awaitApplied(index, deadline);
    }

    /** The size of all the commands applied since it was opened. */
    public long appliedBytes() {
        return applier.appliedBytes();
    }

    public Envelope receive(NodeId sender, Envelope request) throws CallFailed, IOException {
        return inbound.receive(sender, request);
    }

    /** Takes in what a leader said outside Ratis: that it leads in that term, and perhaps that an entry is committed. */
    public void hear(NodeId leader, long term, LogPosition committed) throws CallFailed {
        inbound.hear(leader, term, committed);
    }

    public boolean hasRoom() {
        return outbound.hasRoom();
    }

    /** How many committed entries the slowest peer lacks. Only a leader knows, and any other replica says 0. */
    public long lag() {
        long committed = division.getRaftLog().getLastCommittedIndex();
        return division.getInfo().isLeader()
                ? Math.max(0, committed - outbound.slowestMatch().orElse(committed))
                : 0;
    }

    /** If this replica leads, sends the heartbeats that would soon be due, or leaves them to {@code pulses}. */
    public void beatEarly(Pulses pulses) {
        outbound.beatEarly(pulses, isQuiet());
    }

    /** Whether it has applied nothing for a while. */
    public boolean isQuiet() {
        return applier.isQuiet();
    }

    /** Sends the peer what it lacks now, even if it is the one that the group can do without. */
    public void hurry(NodeId peer) {
        outbound.hurry(peer);
    }

    /** Takes a pulse for a heartbeat, if this replica stands where its leader thinks. */
    public boolean confirm(NodeId leader, Rest rest) {
        return inbound.confirm(leader, rest);
    }

    /** Whether, as far as this leader knows, the peer has synced all that is committed, or can do at once. */
    public boolean isUpToDate(NodeId peer) {
        return outbound.keepsUp(peer, division.getRaftLog().getLastCommittedIndex());
    }

    /**
     * Appends one entry. The commands' results, or a {@link GroupFailure}, follow on one of Ratis's threads, once the
     * entry is applied or this replica stops leading.
     */
    public CompletableFuture<List<Reply>> commit(Batch batch) {
        var proposed = new Applier.Proposed(batch);
        RaftClientRequest request = RaftClientRequest.newBuilder()
                .setClientId(client)
                .setServerId(server.getId())
                .setGroupId(groupId)
                .setCallId(calls.incrementAndGet())
                .setType(RaftClientRequest.writeRequestType())
                .setMessage(proposed)
                .build();
        // Straight to the division: the server would pass it through another thread first.
        return failureOf(() -> ((RaftClientAsynchronousProtocol) division).submitClientRequestAsync(request))
                .thenCompose(failure -> proposed.results.size() == batch.getCommandsCount()
                        ? CompletableFuture.completedFuture(proposed.results)
                        : CompletableFuture.failedFuture(fateOf(proposed, failure)));
    }

    private GroupFailure fateOf(Applier.Proposed proposed, Optional<String> failure) {
        if (!proposed.reachedLog) {
            return new NotApplied("this node does not lead " + state.context().group());
        }
        log.debug("An entry of {} is in doubt: {}", state.context().group(), failure);
        return new OutcomeUnknown(
                "the leader of " + state.context().group() + " lost its place before a majority answered");
    }

    /** Changes the members, unless they are no longer those of {@code from}. It waits for a newcomer to get the log. */
    public boolean reconfigure(Roster from, Set<NodeId> voters, Set<NodeId> listeners) {
        var change = SetConfigurationRequest.Arguments.newBuilder()
                .setMode(SetConfigurationRequest.Mode.COMPARE_AND_SET)
                .setServersInCurrentConf(RatisTerms.peers(from.voters(), FOLLOWER))
                .setListenersInCurrentConf(RatisTerms.peers(from.listeners(), LISTENER))
                .setServersInNewConf(RatisTerms.peers(voters, FOLLOWER))
                .setListenersInNewConf(RatisTerms.peers(listeners, LISTENER))
                .build();
        var request = new SetConfigurationRequest(client, server.getId(), groupId, calls.incrementAndGet(), change);
        return succeeds("change the members", () -> server.setConfigurationAsync(request))
                && awaitApplied(division.getRaftConf().getLogEntryIndex(), Deadline.after(APPLYING_TIMEOUT));
    }

    /** Starts an election as if {@code leader} had asked for it, unless the replica has left that term. */
    public void standAtOnce(NodeId leader, long term) throws CallFailed {
        inbound.standAtOnce(leader, term);
    }

    public boolean handOver(NodeId successor) {
        hurry(successor);
        var request = new TransferLeadershipRequest(
                client,
                server.getId(),
                groupId,
                calls.incrementAndGet(),
                RatisTerms.peerId(successor),
                HAND_OVER_TIMEOUT.toMillis());
        if (succeeds("hand over", () -> server.transferLeadershipAsync(request))) {
            return true;
        }
        HandOvers.abandon(division);
        return false;
    }

    /** Takes all of the log as committed, and stops listening to peers. Only an operator's word can justify that. */
    public boolean applyWholeLog(Deadline deadline) throws CallFailed {
        LogPosition end = end();
        hear(new NodeId("operator", 0), term() + 1, end);
        return awaitApplied(end.index(), deadline) && shutOutPeersIf(() -> end().equals(end));
    }

    /** Begins a new era, in a state that has no log and no server. */
    public static void appointSoleVoter(State state, NodeId voter) {
        long term = state.applied().getTerm();
        long index = Era.of(state.applied().getIndex()).next().firstIndex();
        LogEntryProto entry = LogEntryProto.newBuilder()
                .setTerm(term)
                .setIndex(index)
                .setConfigurationEntry(RaftConfigurationProto.newBuilder()
                        .addPeers(RatisTerms.peers(Set.of(voter), FOLLOWER)
                                .getFirst()
                                .getRaftPeerProto()))
                .build();
        state.applyConfiguration(term, index, RatisTerms.bytes(entry), new Roster(index, Set.of(voter), Set.of()));
    }

    /** Notes that the state is synced up to {@code flushed}, and deletes the log's segments up to {@code index}. */
    public void compact(Applied flushed, long index) {
        applier.flushedUpTo(flushed);
        try {
            var _ = division.getRaftLog().purge(Math.min(index, flushed.getIndex()));
        } catch (IllegalStateException _) {
            // The replica has just closed, and its log is about to go anyway.
        }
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
        division.close();
        // If Ratis had begun to close by itself, that returned at once.
        Deadline deadline = Deadline.after(CLOSING_TIMEOUT);
        while (info.getLifeCycleState() != LifeCycle.State.CLOSED) {
            if (!deadline.pause(CLOSING_POLL)) {
                throw new IOException("Ratis does not stop");
            }
        }
        server.close();
    }

    private static void checkCarriesOnFrom(long applied, RaftLog entries) throws IOException {
        TermIndex last = entries.getLastEntryTermIndex();
        if (last != null && (entries.getStartIndex() > applied + 1 || last.getIndex() < applied)) {
            throw new IOException("it holds entries %d to %d, and the state stands at %d"
                    .formatted(entries.getStartIndex(), last.getIndex(), applied));
        }
    }

    @FunctionalInterface
    private interface Submission {
        CompletableFuture<RaftClientReply> submit() throws IOException;
    }

    private boolean succeeds(String what, Submission submission) {
        Optional<String> failure = failureOf(submission).join();
        failure.ifPresent(why -> log.info("{} could not {}: {}", state.context().group(), what, why));
        return failure.isEmpty();
    }

    private static CompletableFuture<Optional<String>> failureOf(Submission submission) {
        try {
            return submission
                    .submit()
                    .thenApply(reply -> reply.isSuccess()
                            ? Optional.<String>empty()
                            : Optional.of(String.valueOf(reply.getException())))
                    .exceptionally(failure -> Optional.of(failure.toString()));
        } catch (IOException | RuntimeException e) {
            return CompletableFuture.completedFuture(Optional.of(e.toString()));
        }
    }
}
