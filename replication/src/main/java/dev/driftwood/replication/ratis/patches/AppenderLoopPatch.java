package dev.driftwood.replication.ratis.patches;

import static dev.driftwood.replication.ratis.patches.RatisInternals.call;
import static dev.driftwood.replication.ratis.patches.RatisInternals.inner;
import static dev.driftwood.replication.ratis.patches.RatisInternals.method;

import java.lang.reflect.Method;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.server.protocol.TermIndex;

/** A leader as its appender sees it: the real one, but for a pause after each turn, and for its respect for any later term. */
public record AppenderLoopPatch(RaftServer.Division division, LeaderState leader, long term, Runnable pause)
        implements LeaderState {
    private static final Method STEP_DOWN =
            method(inner("LeaderStateImpl"), "submitStepDownEvent", long.class, StepDownReason.class);
    private static final Method HAND_OVER = method(inner("RaftServerImpl"), "getTransferLeadership");
    private static final Method TELL_HAND_OVER =
            method(inner("TransferLeadership"), "onFollowerAppendEntriesReply", FollowerInfo.class);

    /** Ratis ends every turn with this, and would only note a follower that is slow. */
    @Override
    public void checkHealth(FollowerInfo follower) {
        pause.run();
    }

    @Override
    public void restart(LogAppender appender) {
        leader.restart(appender);
    }

    @Override
    public AppendEntriesRequestProto newAppendEntriesRequestProto(
            FollowerInfo follower, List<LogEntryProto> entries, TermIndex previous, long callId) {
        return leader.newAppendEntriesRequestProto(follower, entries, previous, callId);
    }

    /** Ratis ignores the term of a newcomer, which then refuses it for ever. */
    @Override
    public boolean onFollowerTerm(FollowerInfo follower, long followersTerm) {
        if (followersTerm > term) {
            call(STEP_DOWN, leader, followersTerm, StepDownReason.HIGHER_TERM);
        }
        return followersTerm > term;
    }

    @Override
    public void onFollowerCommitIndex(FollowerInfo follower, long index) {
        leader.onFollowerCommitIndex(follower, index);
    }

    /** Ratis would wake a thread to count a majority even for entries that are committed. Only a hand-over waits for those. */
    @Override
    public void onFollowerSuccessAppendEntries(FollowerInfo follower) {
        if (leader.isFollowerBootstrapping(follower)
                || follower.getMatchIndex() > division.getRaftLog().getLastCommittedIndex()) {
            leader.onFollowerSuccessAppendEntries(follower);
        } else {
            call(TELL_HAND_OVER, call(HAND_OVER, division), follower);
        }
    }

    @Override
    public boolean isFollowerBootstrapping(FollowerInfo follower) {
        return leader.isFollowerBootstrapping(follower);
    }

    @Override
    public void onAppendEntriesReply(LogAppender appender, AppendEntriesReplyProto reply) {
        leader.onAppendEntriesReply(appender, reply);
    }
}
