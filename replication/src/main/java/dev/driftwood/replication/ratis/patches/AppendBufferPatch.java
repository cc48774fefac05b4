package dev.driftwood.replication.ratis.patches;

import static dev.driftwood.replication.ratis.patches.RatisInternals.field;
import static dev.driftwood.replication.ratis.patches.RatisInternals.write;

import dev.driftwood.replication.ratis.LogMemory;
import java.lang.reflect.Field;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.server.leader.LogAppenderBase;
import org.apache.ratis.server.raftlog.RaftLog.EntryWithData;
import org.apache.ratis.util.DataQueue;
import org.apache.ratis.util.SizeInBytes;

/**
 * Ratis 3.3.0 fills each message up to the size of the largest entry, for every follower of every group at once, and holds it for
 * as long as that follower is away. Here a message has one entry, or as many as fit its share of the {@link LogMemory}.
 */
final class AppendBufferPatch extends DataQueue<EntryWithData> {
    private static final Field BUFFER = field(LogAppenderBase.class, "buffer");

    private final LogMemory memory;

    private AppendBufferPatch(LogAppender appender, LogMemory memory) {
        super(appender, SizeInBytes.ZERO, 0, EntryWithData::getSerializedSize);
        this.memory = memory;
    }

    /** Before the appender starts. */
    static void applyTo(LogAppender appender, LogMemory memory) {
        write(BUFFER, appender, new AppendBufferPatch(appender, memory));
    }

    @Override
    public boolean offer(EntryWithData entry) {
        return (isEmpty() || memory.maySend(getNumElements() + 1, getNumBytes() + entry.getSerializedSize()))
                && super.offer(entry);
    }
}
