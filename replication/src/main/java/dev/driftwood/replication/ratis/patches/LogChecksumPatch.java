package dev.driftwood.replication.ratis.patches;

import static dev.driftwood.replication.ratis.patches.RatisInternals.field;
import static dev.driftwood.replication.ratis.patches.RatisInternals.read;
import static dev.driftwood.replication.ratis.patches.RatisInternals.write;

import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLog;
import org.apache.ratis.util.PureJavaCrc32C;

/** Ratis 3.3.0 computes each entry's CRC-32C from tables. The processor's instruction gives the same sum twenty times sooner. */
final class LogChecksumPatch extends PureJavaCrc32C {
    private static final Field SEGMENT =
            field(field(SegmentedRaftLog.class, "fileLogWorker").getType(), "out");
    private static final Field CHECKSUM = field(SEGMENT.getType(), "checksum");

    private CRC32C sum = new CRC32C();

    /** Call it on the log's own thread, between two entries. It lasts until that segment is full. */
    static void applyToOpenSegment(Object worker) {
        Object segment = read(SEGMENT, worker);
        if (segment != null && !(read(CHECKSUM, segment) instanceof LogChecksumPatch)) {
            write(CHECKSUM, segment, new LogChecksumPatch());
        }
    }

    /** The superclass calls this before any field here is set. */
    @Override
    public void reset() {
        sum = new CRC32C();
    }

    @Override
    public void update(ByteBuffer bytes) {
        sum.update(bytes.duplicate());
    }

    @Override
    public void update(byte[] bytes, int from, int length) {
        sum.update(bytes, from, length);
    }

    @Override
    public long getValue() {
        return sum.getValue();
    }
}
