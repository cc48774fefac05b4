package dev.driftwood.replication.ratis.patches;

import static dev.driftwood.replication.ratis.patches.RatisInternals.call;
import static dev.driftwood.replication.ratis.patches.RatisInternals.inner;
import static dev.driftwood.replication.ratis.patches.RatisInternals.method;

import dev.driftwood.base.MonotonicClock;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.ratis.AppendInFlight;
import dev.driftwood.replication.ratis.AppendSizeLimit;
import dev.driftwood.replication.ratis.FollowerPace;
import dev.driftwood.replication.ratis.LogMemory;
import dev.driftwood.replication.ratis.RatisSettings;
import dev.driftwood.replication.wire.Rest;
import java.lang.reflect.Method;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.ratis.proto.RaftProtos.RaftPeerRole;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.server.raftlog.RaftLog;

/** A leader's record of one peer, and four things that Ratis 3.3.0 forgets to write in it. */
public record FollowerProgressPatch(
        RaftServer.Division division,
        LeaderState leader,
        LogAppender appender,
        AppenderScheduler cadence,
        FollowerPace pace,
        AppendInFlight inFlight,
        AppendSizeLimit credit,
        AtomicInteger furthestPage) {
    private static final Method CATCH_UP = method(inner("FollowerInfoImpl"), "catchUp");
    private static final Duration HEARTBEAT_INTERVAL = RatisSettings.SHORTEST_ELECTION_TIMEOUT.dividedBy(2);
    private static final Duration JUST_NOW = HEARTBEAT_INTERVAL.dividedBy(4);

    /** A message names the entry before its own, and Ratis steps back by one more for each heartbeat that does not fit. */
    private static final int STEPS_BACK = 16;

    /** Longer than a page of a snapshot may take. */
    private static final Duration LOG_KEPT_IN_SILENCE = Duration.ofSeconds(30);

    /** Ratis's own appender, which runs when its {@link AppenderScheduler} says. */
    public static FollowerProgressPatch of(
            RaftServer.Division division,
            LeaderState leader,
            FollowerInfo info,
            AppenderScheduler.Spare spare,
            LogMemory memory,
            MonotonicClock clock) {
        var cadence = new CompletableFuture<AppenderScheduler>();
        LogAppender appender = LogAppender.newLogAppenderDefault(
                division,
                new AppenderLoopPatch(
                        division,
                        leader,
                        division.getInfo().getCurrentTerm(),
                        () -> cadence.resultNow().pause()),
                info);
        AppendBufferPatch.applyTo(appender, memory);
        cadence.complete(new AppenderScheduler(appender, spare));
        IdleWakeUpPatch.replaceSignal(appender, cadence.resultNow());
        return new FollowerProgressPatch(
                division,
                leader,
                appender,
                cadence.resultNow(),
                new FollowerPace(division.getRaftLog().getNextIndex() - 1),
                new AppendInFlight(clock),
                new AppendSizeLimit(),
                new AtomicInteger(-1));
    }

    public FollowerInfo info() {
        return appender.getFollower();
    }

    /** Whether a heartbeat is near. It is not if the peer has just answered, or is silent and being retried anyway. */
    public boolean isDueSoon() {
        return isSilentFor(JUST_NOW) && !isSilentFor(HEARTBEAT_INTERVAL) && appender.isRunning();
    }

    /** Most appends end sooner, and need no heartbeat beside them. */
    public boolean isAppendOverdue() {
        return inFlight.isWaiting() && info().getLastRpcSendTime().elapsedTimeMs() > JUST_NOW.toMillis();
    }

    /** Where the peer stands, if it is a voter that holds the whole log and knows that all of it is committed. */
    public Optional<Rest> rest(GroupId group) {
        long last = division.getRaftLog().getNextIndex() - 1;
        if (info().getMatchIndex() != last
                || info().getCommitIndex() != last
                || leader.isFollowerBootstrapping(info())
                || !isVoter()) {
            return Optional.empty();
        }
        return Optional.of(Rest.newBuilder()
                .setGroup(group.value())
                .setTerm(division.getInfo().getCurrentTerm())
                .setIndex(last)
                .build());
    }

    /** What to tell a voter whose append is overdue. */
    public Rest appending(GroupId group, long applied) {
        return Rest.newBuilder()
                .setGroup(group.value())
                .setTerm(division.getInfo().getCurrentTerm())
                .setIndex(applied)
                .setIsAppending(true)
                .build();
    }

    public boolean isVoter() {
        return division.getRaftConf().getPeer(info().getId()) != null;
    }

    /** Whether it is a voter only until the change under way is done. */
    public boolean isLeaving() {
        RaftConfiguration latest = division.getRaftConf();
        return latest.getPreviousPeers().contains(info().getPeer())
                && !latest.getCurrentPeers().contains(info().getPeer());
    }

    public boolean isMember() {
        return division.getRaftConf().getPeer(info().getId(), RaftPeerRole.FOLLOWER, RaftPeerRole.LISTENER) != null;
    }

    /** A leader that was elected while this peer was leaving would call on it for ever, and could not take it back. */
    public boolean dismissIfGone() {
        boolean gone = !isMember() && !leader.isFollowerBootstrapping(info());
        if (gone) {
            leader.restart(appender);
        }
        return gone;
    }

    /** A new leader would begin with a heartbeat, and send its first entry only once the witnesses had heard of the reply. */
    public void skipFirstHeartbeat() {
        answered();
    }

    private void answered() {
        info().updateLastRpcResponseTime();
    }

    /** A newcomer that only takes the same pages again makes no progress, and must not keep its change of members open. */
    public void tookPage(int number) {
        if (furthestPage.getAndAccumulate(number, Math::max) < number || isMember()) {
            answered();
        }
    }

    /** A peer that has confirmed nothing to this leader may need any entry. */
    public long firstNeeded(boolean countsSilent) {
        return (countsSilent && isMember()) || !isSilentFor(LOG_KEPT_IN_SILENCE)
                ? info().getMatchIndex() - STEPS_BACK
                : Long.MAX_VALUE;
    }

    /** Whether the group could not count on it at once. In an idle group only its silence shows that. */
    public boolean isBehind() {
        notePace();
        if (isSilentFor(FollowerPace.ALLOWED_DELAY)) {
            pace.noteSilence();
        }
        return pace.isBehind();
    }

    private void notePace() {
        pace.note(info().getMatchIndex(), division.getRaftLog().getLastCommittedIndex());
    }

    private boolean isSilentFor(Duration time) {
        return info().getLastRpcResponseTime().elapsedTimeMs() > time.toMillis();
    }

    /** Ratis gives up on a silent newcomer only when it has nothing else to do, which in a busy group is never. */
    public void checkProgressOfNewcomer() {
        if (leader.isFollowerBootstrapping(info()) && !isMember()) {
            leader.onFollowerSuccessAppendEntries(info());
        }
    }

    /**
     * The peer has confirmed that its log matches up to {@code index}. Ratis learns that only from entries, so in an idle
     * group a peer that needs none would never count as up to date.
     */
    public void matched(long index) {
        if (leader.isFollowerBootstrapping(info()) && isMember()) {
            finishBootstrapping();
        }
        if (index > info().getMatchIndex()) {
            info().updateMatchIndex(index);
            leader.onFollowerSuccessAppendEntries(info());
        }
        notePace();
    }

    /** Ratis trusts that a peer's log never shrinks, and would not send one that was discarded what it once had. */
    public void forgetMatchUnlessBefore(long nextIndex) {
        if (nextIndex <= info().getMatchIndex()) {
            info().setSnapshotIndex(RaftLog.INVALID_LOG_INDEX);
        }
    }

    /**
     * Ratis never ends a listener's bootstrapping, even once it is a voter. If a later newcomer then fails to arrive, the
     * leader stops sending to both. The method that ends it is not public.
     */
    private void finishBootstrapping() {
        synchronized (division) {
            call(CATCH_UP, info());
        }
    }
}
