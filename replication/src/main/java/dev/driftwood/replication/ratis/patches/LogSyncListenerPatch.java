package dev.driftwood.replication.ratis.patches;

import static dev.driftwood.replication.ratis.patches.RatisInternals.field;
import static dev.driftwood.replication.ratis.patches.RatisInternals.read;
import static dev.driftwood.replication.ratis.patches.RatisInternals.write;

import java.lang.reflect.Field;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLog;

/** Ratis 3.3.0 tells only itself when its log has synced some entries. */
public final class LogSyncListenerPatch {
    private static final Field WORKER = field(SegmentedRaftLog.class, "fileLogWorker");
    private static final Field LISTENER = field(WORKER.getType(), "submitUpdateCommitEvent");

    private LogSyncListenerPatch() {}

    /**
     * The listener runs on the log's own thread, which closing waits for while it holds the log's lock. Ratis itself is told only if
     * the sync can commit something. It cannot among several voters, since a follower's reply is held back until after it.
     */
    public static void afterEachSync(RaftServer.Division division, Runnable listener) {
        Object worker = read(WORKER, division.getRaftLog());
        var own = (Runnable) read(LISTENER, worker);
        write(LISTENER, worker, (Runnable) () -> {
            if (division.getRaftConf().getCurrentPeers().size() <= 1) {
                own.run();
            }
            listener.run();
            LogChecksumPatch.applyToOpenSegment(worker);
        });
    }
}
