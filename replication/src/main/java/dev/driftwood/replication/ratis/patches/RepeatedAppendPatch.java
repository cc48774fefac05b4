package dev.driftwood.replication.ratis.patches;

import dev.driftwood.base.Deadline;
import dev.driftwood.base.TimeoutScheduler;
import dev.driftwood.net.transport.CallFailed.Refused;
import dev.driftwood.replication.ratis.VoteGuard;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.RaftServerAsynchronousProtocol;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;

/**
 * Gives Ratis a leader's entries in a form that leaves its {@link StaleConfigurationPatch} right, however late and however often
 * they arrive. Requests must come one at a time.
 *
 * <p>Why this is safe. A log that has an entry with the same term and index has the same entries up to there. So leaving
 * out those that it holds gives a request that the leader could have sent itself, and that Raft treats alike. What is
 * left conflicts with the log from its first entry, or not at all. In the first case Ratis's monitor is held
 * until the configurations are back, and no election can begin without that monitor.
 */
public record RepeatedAppendPatch(
        RaftServer.Division division, StaleConfigurationPatch configurations, RefusedVotePatch voter, VoteGuard guard) {
    private static final Duration CLOSED_POLL = Duration.ofSeconds(1);

    public AppendEntriesReplyProto deliver(AppendEntriesRequestProto original) throws IOException, Refused {
        if (original.getEntriesCount() == 0) {
            return division.getRaftServer().appendEntries(original);
        }
        AppendEntriesRequestProto request = withoutHeldEntries(original);
        if (request.getEntriesCount() == 0) {
            return confirmHeld(request);
        }
        if (request.getEntriesList().stream().anyMatch(this::makesThisReplicaAVoter)) {
            // Ratis would wait for a listener's timer to end while it holds the monitor that the timer may be waiting
            // for.
            voter.stopListening();
        }
        return division.getRaftLog().getTermIndex(request.getEntries(0).getIndex()) != null
                ? replaceTail(request)
                : unlessRatisCloses(submit(request));
    }

    private AppendEntriesRequestProto withoutHeldEntries(AppendEntriesRequestProto request) {
        RaftLog log = division.getRaftLog();
        List<LogEntryProto> entries = request.getEntriesList();
        int held = 0;
        while (held < entries.size() && log.contains(TermIndex.valueOf(entries.get(held)))) {
            held++;
        }
        return held == 0
                ? request
                : request.toBuilder()
                        .setPreviousLog(TermIndex.valueOf(entries.get(held - 1)).toProto())
                        .clearEntries()
                        .addAllEntries(entries.subList(held, entries.size()))
                        .build();
    }

    /** Answers as if the entries up to the heartbeat's previous one had just been appended. */
    private AppendEntriesReplyProto confirmHeld(AppendEntriesRequestProto heartbeat) throws IOException, Refused {
        AppendEntriesReplyProto reply = deliver(heartbeat);
        long last = heartbeat.getPreviousLog().getIndex();
        if (reply.getResult() != AppendResult.SUCCESS) {
            return reply;
        }
        if (division.getRaftLog().getFlushIndex() < last) {
            throw new Refused("this replica has yet to sync those entries");
        }
        return reply.toBuilder()
                .setIsHearbeat(false)
                .setMatchIndex(last)
                .setNextIndex(last + 1)
                .build();
    }

    private AppendEntriesReplyProto replaceTail(AppendEntriesRequestProto request) throws IOException, Refused {
        // A leader or a candidate must give up first, and waits for threads that need the monitor while it does.
        AppendEntriesReplyProto heard =
                deliver(request.toBuilder().clearEntries().setLeaderCommit(-1).build());
        if (heard.getResult() != AppendResult.SUCCESS) {
            return heard;
        }
        CompletableFuture<AppendEntriesReplyProto> reply;
        synchronized (division) {
            if (division.getInfo().isLeader() || division.getInfo().isCandidate()) {
                throw new Refused("this replica has begun an election");
            }
            reply = submit(request);
            configurations.restore(request.getEntriesList());
            configurations.check();
        }
        return unlessRatisCloses(reply);
    }

    private boolean makesThisReplicaAVoter(LogEntryProto entry) {
        return entry.getConfigurationEntry().getPeersList().stream()
                .anyMatch(peer -> peer.getId().equals(division.getId().toByteString()));
    }

    /** The log has the entries when this returns, and has synced them when the future completes. */
    private CompletableFuture<AppendEntriesReplyProto> submit(AppendEntriesRequestProto request) throws IOException {
        return ((RaftServerAsynchronousProtocol) division).appendEntriesAsync(request);
    }

    /**
     * Ratis ignores a failure to cut its log short, trips over the next entry, closes itself and never replies. When
     * the disk refuses an entry, it never completes the earlier ones that it has yet to sync, and stays open. Either way the gate
     * lets nothing more in, and letting go of it lets the replica be opened again from its files.
     */
    private AppendEntriesReplyProto unlessRatisCloses(CompletableFuture<AppendEntriesReplyProto> reply)
            throws IOException, Refused {
        boolean interrupted = false;
        try {
            while (!reply.isDone()) {
                guard.checkAllIsSaved();
                if (!division.getInfo().isAlive()) {
                    throw new Refused("this replica closed while it was appending");
                }
                try {
                    TimeoutScheduler.await(reply, Deadline.after(CLOSED_POLL));
                } catch (InterruptedException _) {
                    // The gate must stay shut for as long as Ratis is appending.
                    interrupted = true;
                }
            }
        } finally {
            if (interrupted) {
                Thread.currentThread().interrupt();
            }
        }
        if (reply.isCompletedExceptionally()) {
            throw new IOException(reply.exceptionNow());
        }
        return reply.resultNow();
    }
}
