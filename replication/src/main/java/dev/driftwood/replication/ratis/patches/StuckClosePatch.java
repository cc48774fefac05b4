package dev.driftwood.replication.ratis.patches;

import static dev.driftwood.replication.ratis.patches.RatisInternals.call;
import static dev.driftwood.replication.ratis.patches.RatisInternals.field;
import static dev.driftwood.replication.ratis.patches.RatisInternals.inner;
import static dev.driftwood.replication.ratis.patches.RatisInternals.method;
import static dev.driftwood.replication.ratis.patches.RatisInternals.read;

import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLog;
import org.apache.ratis.util.AwaitToRun;

/** Ratis 3.3.0 can wait for ever while it closes, for either of two of its threads. This reaches both. */
public final class StuckClosePatch {
    private static final Field CACHE_EVICTION = field(SegmentedRaftLog.class, "cacheEviction");
    private static final Class<?> UPDATER = inner("StateMachineUpdater");
    private static final Field STOP_INDEX = field(UPDATER, "stopIndex");
    private static final Method WAKE = method(UPDATER, "notifyUpdater");

    private StuckClosePatch() {}

    /**
     * Has Ratis apply nothing after the present entry. A closing would otherwise wait for all that is committed, and for
     * ever if the log could not be read meanwhile. The rest is applied when the replica is next opened.
     */
    @SuppressWarnings("unchecked")
    public static void stopApplying(RaftServer.Division division) {
        Object updater = RatisInternals.applyingThreadOf(division);
        ((AtomicReference<Long>) read(STOP_INDEX, updater)).set(Long.MIN_VALUE);
        call(WAKE, updater);
    }

    /** The thread that trims the log's cache. */
    public static AwaitToRun cacheEvictionOf(RaftServer.Division division) {
        return (AwaitToRun) read(CACHE_EVICTION, division.getRaftLog());
    }
}
