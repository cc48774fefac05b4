package dev.driftwood.replication.ratis.patches;

import static dev.driftwood.replication.ratis.patches.RatisInternals.field;
import static dev.driftwood.replication.ratis.patches.RatisInternals.read;
import static dev.driftwood.replication.ratis.patches.RatisInternals.write;

import java.lang.reflect.Field;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLog;

/** Ratis 3.3.0 tells only itself when its log has synced some entries. */
public final class LogSyncListenerPatch {
    private static final Field WORKER = field(SegmentedRaftLog.class, "fileLogWorker");
    private static final Field LISTENER = field(WORKER.getType(), "submitUpdateCommitEvent");

    private LogSyncListenerPatch() {}

    /** The listener runs on the log's own thread, which closing waits for while it holds the log's lock. */
    public static void afterEachSync(RaftLog log, Runnable listener) {
        Object worker = read(WORKER, log);
        var own = (Runnable) read(LISTENER, worker);
        write(LISTENER, worker, (Runnable) () -> {
            own.run();
            listener.run();
        });
    }
}
