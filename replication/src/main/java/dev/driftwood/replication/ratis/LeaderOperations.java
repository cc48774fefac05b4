package dev.driftwood.replication.ratis;

import static org.apache.ratis.proto.RaftProtos.RaftPeerRole.FOLLOWER;
import static org.apache.ratis.proto.RaftProtos.RaftPeerRole.LISTENER;

import dev.driftwood.base.Deadline;
import dev.driftwood.base.TimeoutScheduler;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.replication.ApplyContext;
import dev.driftwood.replication.CommittedMembers;
import dev.driftwood.replication.GroupFailure;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.OutcomeUnknown;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.ratis.patches.StuckLeaderTransferPatch;
import dev.driftwood.replication.wire.Batch;
import dev.driftwood.replication.wire.DiskLevel;
import dev.driftwood.replication.wire.Reply;
import dev.driftwood.replication.witness.LogPosition;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.RaftClientAsynchronousProtocol;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a replica does while it leads. At any other time these calls fail, or do nothing. Thread-safe. */
public final class LeaderOperations {
    private static final Logger log = LoggerFactory.getLogger(LeaderOperations.class);
    private static final Duration HAND_OVER_TIMEOUT = Duration.ofMillis(800);
    private static final Duration APPLYING_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration PROGRESS_POLL = Duration.ofSeconds(1);

    private final ClientId client = ClientId.randomId();
    private final AtomicLong calls = new AtomicLong();
    private final GroupId group;
    private final RaftGroupId groupId;
    private final RaftServer server;
    private final RaftServer.Division division;
    private final RatisStateMachine applier;
    private final FollowerTracker followers;

    LeaderOperations(
            GroupId group, RaftServer.Division division, RatisStateMachine applier, FollowerTracker followers) {
        this.group = group;
        this.groupId = RatisConversions.groupId(group);
        this.server = division.getRaftServer();
        this.division = division;
        this.applier = applier;
        this.followers = followers;
    }

    /** The last committed entry, if this replica leads. It is always of the leader's own term. */
    public Optional<LogPosition> commitAsLeader() {
        DivisionInfo info = division.getInfo();
        long term = info.getCurrentTerm();
        boolean led = info.isLeader() && info.isLeaderReady();
        long committed = division.getRaftLog().getLastCommittedIndex();
        return led && info.getCurrentTerm() == term ? Optional.of(new LogPosition(term, committed)) : Optional.empty();
    }

    /**
     * The last entry that readers must see, if this replica leads, with the leader's term. That is the last committed one.
     * If full disks keep a new leader from committing its first entry, it does not know how far its predecessors got. But
     * its log has all that they committed, so that does not matter if the rest of the log would change nothing.
     */
    public Optional<LogPosition> readIndexAsLeader() {
        DivisionInfo info = division.getInfo();
        long term = info.getCurrentTerm();
        return commitAsLeader().or(() -> {
            ApplyContext applied = applier.context();
            boolean isCurrent =
                    info.isLeader() && !followers.hasRoom() && changesNothingAfter(applied, division.getRaftLog());
            return isCurrent && info.getCurrentTerm() == term
                    ? Optional.of(new LogPosition(term, applied.index()))
                    : Optional.empty();
        });
    }

    /** Whether a new leader has an earlier write, and cannot tell if that is committed. */
    static boolean isInDoubt(RaftServer.Division leader, ApplyContext applied) {
        return !leader.getInfo().isLeaderReady() && !changesNothingAfter(applied, leader.getRaftLog());
    }

    /** Each leader's first entry repeats the configuration. */
    private static boolean changesNothingAfter(ApplyContext applied, RaftLog entries) {
        try {
            for (long index = entries.getNextIndex() - 1; index > applied.index(); index--) {
                LogEntryProto entry = entries.get(index);
                if (entry == null
                        || !entry.hasConfigurationEntry()
                        || !RatisStateMachine.repeats(entry.getConfigurationEntry(), applied.roster())) {
                    return false;
                }
            }
            return true;
        } catch (IOException | IllegalStateException _) {
            return false;
        }
    }

    /** Whether a majority has room on its disks, as far as a leader knows. */
    public boolean hasRoom() {
        return followers.hasRoom();
    }

    /** The peers whose disks were short of room at their last heartbeat. */
    public List<NodeId> peersShortOfRoom() {
        return followers.shortOfRoom();
    }

    /** Returns whether that is news. */
    public boolean noteDisk(NodeId peer, DiskLevel level) {
        return followers.noteLevel(peer, level);
    }

    /** Whether the voters' disks have room for new data, as far as a leader knows. */
    public boolean mayGrow() {
        return followers.mayGrow();
    }

    /** Whether they would still have room if each replica on them grew by so much. It may wait before it says no. */
    public boolean hasHeadroomFor(long bytes) {
        return followers.hasHeadroomFor(bytes);
    }

    /** How many committed entries the slowest peer lacks. Only a leader knows, and any other replica says 0. */
    public long lag() {
        long committed = division.getRaftLog().getLastCommittedIndex();
        return division.getInfo().isLeader()
                ? Math.max(0, committed - followers.slowestMatch().orElse(committed))
                : 0;
    }

    /** The voters that do not keep up with this leader, or do not answer it. It never blocks. */
    public List<NodeId> votersBehind() {
        return division.getInfo().isLeader() ? followers.votersBehind() : List.of();
    }

    long firstNeeded(boolean countsSilent) {
        return followers.firstNeeded(countsSilent);
    }

    void beatEarly(BatchedHeartbeats batchedHeartbeats) {
        followers.beatEarly(batchedHeartbeats, applier.isQuiet());
    }

    /** Sends the peer that entry now if it lacks it, even if it is the one that the group can do without. */
    public void hurry(NodeId peer, long index) {
        followers.hurry(peer, index);
    }

    /** Whether, as far as this leader knows, the peer has synced all that is committed, or can do at once. */
    public boolean isUpToDate(NodeId peer) {
        return followers.keepsUp(peer, division.getRaftLog().getLastCommittedIndex());
    }

    /**
     * Appends one entry. The commands' results, or a {@link GroupFailure}, follow on one of Ratis's threads, once the
     * entry is applied or this replica stops leading.
     *
     * @param roundGap see {@link BatchingPolicy#roundGap}
     */
    public CompletableFuture<List<Reply>> commit(Batch batch, Duration roundGap) {
        followers.allowRoundGap(roundGap);
        var proposed = new RatisStateMachine.Proposed(batch);
        RaftClientRequest request = RaftClientRequest.newBuilder()
                .setClientId(client)
                .setServerId(server.getId())
                .setGroupId(groupId)
                .setCallId(calls.incrementAndGet())
                .setType(RaftClientRequest.writeRequestType())
                .setMessage(proposed)
                .build();
        applier.awaitAnswer(proposed);
        // Straight to the division: the server would pass it through another thread first.
        var _ = failureOf(() -> ((RaftClientAsynchronousProtocol) division).submitClientRequestAsync(request))
                .thenAccept(proposed.answer::complete);
        return proposed.answer
                .whenComplete((_, _) -> followers.allowRoundGap(Duration.ZERO))
                .thenCompose(failure -> proposed.isApplied()
                        ? CompletableFuture.completedFuture(proposed.results)
                        : CompletableFuture.failedFuture(fateOf(proposed, failure)));
    }

    private GroupFailure fateOf(RatisStateMachine.Proposed proposed, Optional<String> failure) {
        if (!proposed.reachedLog) {
            return new NotApplied("this node does not lead " + group);
        }
        log.debug("An entry of {} is in doubt: {}", group, failure);
        return new OutcomeUnknown("the leader of " + group + " lost its place before a majority answered");
    }

    /**
     * Changes the members, unless they are no longer those of {@code from}. It waits for a newcomer to get the log,
     * and fails if that makes no progress.
     */
    public boolean reconfigure(CommittedMembers from, Set<NodeId> voters, Set<NodeId> listeners) {
        var change = SetConfigurationRequest.Arguments.newBuilder()
                .setMode(SetConfigurationRequest.Mode.COMPARE_AND_SET)
                .setServersInCurrentConf(RatisConversions.peers(from.voters(), FOLLOWER))
                .setListenersInCurrentConf(RatisConversions.peers(from.listeners(), LISTENER))
                .setServersInNewConf(RatisConversions.peers(voters, FOLLOWER))
                .setListenersInNewConf(RatisConversions.peers(listeners, LISTENER))
                .build();
        var request = new SetConfigurationRequest(client, server.getId(), groupId, calls.incrementAndGet(), change);
        var failure = failureOf(() -> server.setConfigurationAsync(request));
        while (!TimeoutScheduler.awaitUntil(failure::isDone, () -> failure, Deadline.after(PROGRESS_POLL))) {
            if (Thread.currentThread().isInterrupted()) {
                return false;
            }
            followers.checkProgressOfNewcomers();
        }
        return succeeded("change the members", failure)
                && applier.awaitApplied(division.getRaftConf().getLogEntryIndex(), Deadline.after(APPLYING_TIMEOUT));
    }

    public boolean handOver(NodeId successor) {
        hurry(successor, lastIndex());
        var request = new TransferLeadershipRequest(
                client,
                server.getId(),
                groupId,
                calls.incrementAndGet(),
                RatisConversions.peerId(successor),
                HAND_OVER_TIMEOUT.toMillis());
        if (succeeded("hand over", failureOf(() -> server.transferLeadershipAsync(request)))) {
            return true;
        }
        StuckLeaderTransferPatch.abandon(division);
        return false;
    }

    private long lastIndex() {
        try {
            return division.getRaftLog().getNextIndex() - 1;
        } catch (IllegalStateException _) {
            // The log has closed.
            return RaftLog.INVALID_LOG_INDEX;
        }
    }

    @FunctionalInterface
    private interface Submission {
        CompletableFuture<RaftClientReply> submit() throws IOException;
    }

    private boolean succeeded(String what, CompletableFuture<Optional<String>> submitted) {
        Optional<String> failure = submitted.join();
        failure.ifPresent(why -> log.info("{} could not {}: {}", group, what, why));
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
