package dev.driftwood.replication.ratis.patches;

import static dev.driftwood.replication.ratis.patches.RatisInternals.call;
import static dev.driftwood.replication.ratis.patches.RatisInternals.field;
import static dev.driftwood.replication.ratis.patches.RatisInternals.inner;
import static dev.driftwood.replication.ratis.patches.RatisInternals.method;
import static dev.driftwood.replication.ratis.patches.RatisInternals.read;
import static dev.driftwood.replication.ratis.patches.RatisInternals.write;

import dev.driftwood.base.Deadline;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.server.leader.LogAppenderBase;
import org.apache.ratis.thirdparty.com.google.common.util.concurrent.MoreExecutors;
import org.apache.ratis.util.AwaitForSignal;
import org.apache.ratis.util.JvmPauseMonitor;
import org.apache.ratis.util.Timestamp;

/**
 * What it takes to keep a Ratis 3.3.0 server from waking threads for nothing. It has neither settings nor public methods
 * for any of this, so a version that differs fails at start-up.
 */
public final class IdleWakeUpPatch {
    private static final Class<?> SERVER = inner("RaftServerImpl");
    private static final Class<?> NEWS = inner("FollowerState$UpdateType");
    private static final Method RESTART_TIMER = method(SERVER, "updateLastRpcTime", NEWS);

    /** Of the reasons to restart the timer, this one counts no call as under way. */
    private static final Object PLAIN_NEWS = read(field(NEWS, "INSTALL_SNAPSHOT_NOTIFICATION"), NEWS);

    private static final Field LAST_CALL = field(inner("FollowerState"), "lastRpcTime");
    private static final Field LAST_ANSWER = field(inner("FollowerInfoImpl"), "lastRpcResponseTime");
    private static final Field PAUSE_MONITOR = field(inner("RaftServerProxy"), "pauseMonitor");
    private static final Field GROUP_MAKER = field(inner("RaftServerProxy"), "implExecutor");
    private static final Field UPDATER_SIGNAL = field(inner("StateMachineUpdater"), "awaitForSignal");
    private static final Field EXECUTOR = field(SERVER, "serverExecutor");
    private static final Field APPENDER_SIGNAL = field(LogAppenderBase.class, "eventAwaitForSignal");

    private static final Duration TIME_TO_REPLACE_A_SIGNAL = Duration.ofSeconds(2);

    private IdleWakeUpPatch() {}

    /**
     * Each server polls the collector's statistics three times a second. All that it would do here is have a leader step
     * down after a pause, which the leader does anyway once it finds that it has not heard from a majority.
     */
    public static void stopPauseMonitor(RaftServer server) {
        ((JvmPauseMonitor) read(PAUSE_MONITOR, server)).stop();
    }

    /** Each server keeps a thread for adding groups, and ours have only the one that they began with. */
    public static void stopAddingGroups(RaftServer server) {
        ((ExecutorService) ((Supplier<?>) read(GROUP_MAKER, server)).get()).shutdown();
    }

    /** Puts the thread that applies entries under a scheduler. */
    public static ApplierScheduler scheduleApplier(RaftServer.Division division) {
        var scheduler = new ApplierScheduler(
                () -> division.getInfo().isFollower() && division.getInfo().isAlive(),
                new Semaphore(0),
                Deadline.after(TIME_TO_REPLACE_A_SIGNAL));
        write(UPDATER_SIGNAL, RatisInternals.applyingThreadOf(division), scheduler);
        return scheduler;
    }

    /**
     * A follower passes each append that it has synced to one more thread, in case the log's own has others to write.
     * Here appends come one at a time.
     */
    public static void finishAppendsInPlace(RaftServer.Division division) {
        write(EXECUTOR, division, MoreExecutors.newDirectExecutorService());
    }

    /** Before the appender starts. */
    public static void replaceSignal(LogAppender appender, AwaitForSignal signal) {
        write(APPENDER_SIGNAL, appender, signal);
    }

    /** Has a leader count its follower as having answered {@code later} from now, unless it has {@code since}. */
    @SuppressWarnings("unchecked")
    public static void expectNoAnswer(FollowerInfo follower, Timestamp since, Duration later) {
        ((AtomicReference<Timestamp>) read(LAST_ANSWER, follower)).compareAndSet(since, in(later));
    }

    /** Does to a follower's election timer what a heartbeat would {@code later}. False if no such timer is running. */
    public static boolean restartElectionTimer(RaftServer.Division division, Duration later) {
        var timer = (Optional<?>) call(RESTART_TIMER, division, PLAIN_NEWS);
        timer.ifPresent(running -> write(LAST_CALL, running, in(later)));
        return timer.isPresent();
    }

    private static Timestamp in(Duration time) {
        return Timestamp.currentTime().addTimeMs(time.toMillis());
    }
}
