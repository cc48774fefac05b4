package dev.driftwood.replication.ratis;

import dev.driftwood.replication.Groups;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.server.RaftServerConfigKeys.Rpc;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** Ratis's defaults suit a few large groups on a quiet network. A node here has twenty small ones. */
public final class RatisSettings {
    /** A leader sends a heartbeat after half of this. A follower notices its absence within one to two timeouts. */
    public static final Duration SHORTEST_ELECTION_TIMEOUT = Duration.ofMillis(900);

    public static final Duration LONGEST_ELECTION_TIMEOUT = Duration.ofMillis(1300);

    /** A replica that has just started cannot disturb a live leader, so it need not wait as long. */
    private static final Duration SHORTEST_FIRST_TIMEOUT = Duration.ofMillis(150);

    private static final Duration LONGEST_FIRST_TIMEOUT = Duration.ofMillis(600);
    static final Duration RESEND_INTERVAL = Duration.ofMillis(100);
    private static final Duration SILENT_NEWCOMER_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration NEVER = Duration.ofDays(3650);

    /** Ratis remembers replies for clients that retry. Ours never do. */
    private static final Duration REPLY_MEMORY = Duration.ofSeconds(2);

    static final int LARGEST_ENTRY_BYTES = Groups.MAX_COMMAND_BYTES + (32 << 10);
    static final int SEGMENT_BYTES = 1 << 20;

    /** Each group writes this many zeros for every new term, and a slow disk must still get through its elections. */
    private static final int PREALLOCATED_BYTES = 16 << 10;

    private static final int CACHED_SEGMENTS = 1;

    private RatisSettings() {}

    static RaftProperties keptIn(Path folder) {
        var settings = new RaftProperties();
        RaftConfigKeys.Rpc.setType(settings, new RatisRpcFactory());
        RaftServerConfigKeys.setStorageDir(settings, List.of(folder.toFile()));
        timing(settings);
        log(settings);
        return settings;
    }

    private static void timing(RaftProperties settings) {
        Rpc.setTimeoutMin(settings, time(SHORTEST_ELECTION_TIMEOUT));
        Rpc.setTimeoutMax(settings, time(LONGEST_ELECTION_TIMEOUT));
        Rpc.setFirstElectionTimeoutMin(settings, time(SHORTEST_FIRST_TIMEOUT));
        Rpc.setFirstElectionTimeoutMax(settings, time(LONGEST_FIRST_TIMEOUT));
        Rpc.setSleepTime(settings, time(RESEND_INTERVAL));
        Rpc.setSlownessTimeout(settings, time(NEVER));
        RaftServerConfigKeys.setStagingTimeout(settings, time(SILENT_NEWCOMER_TIMEOUT));
        RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(settings, time(LONGEST_ELECTION_TIMEOUT));
        RaftServerConfigKeys.RetryCache.setExpiryTime(settings, time(REPLY_MEMORY));
        // A pause, however long, costs only time.
        RaftServerConfigKeys.setCloseThreshold(settings, time(NEVER));
    }

    private static void log(RaftProperties settings) {
        Log.Appender.setBufferByteLimit(settings, SizeInBytes.valueOf(LARGEST_ENTRY_BYTES));
        Log.setWriteBufferSize(settings, SizeInBytes.valueOf(LARGEST_ENTRY_BYTES + Long.BYTES));
        // Whoever waits for room in the writer's queue holds the log's lock, which a writer that has failed waits for.
        // The limit in bytes is far above what a message or a leader's unsaved entries take.
        Log.setQueueElementLimit(settings, Integer.MAX_VALUE);
        Log.setSegmentSizeMax(settings, SizeInBytes.valueOf(SEGMENT_BYTES));
        Log.setPreallocatedSize(settings, SizeInBytes.valueOf(PREALLOCATED_BYTES));
        Log.setSegmentCacheNumMax(settings, CACHED_SEGMENTS);
        // The name of a new segment is synced beside its first entries, and not before them. Both are waited for.
        Log.StateMachineData.setSync(settings, false);
        Log.setLogMetadataEnabled(settings, false);
        Log.setPurgeGap(settings, 1);
        // Appends arrive one at a time, so there is nothing to put in order.
        Log.setAppendEntriesComposeEnabled(settings, false);
        // Ratis would cut a segment at any read that fails. LogSurvey has removed all that may go.
        Log.setCorruptionPolicy(settings, Log.CorruptionPolicy.EXCEPTION);
    }

    private static TimeDuration time(Duration duration) {
        return TimeDuration.valueOf(duration.toMillis(), TimeUnit.MILLISECONDS);
    }
}
