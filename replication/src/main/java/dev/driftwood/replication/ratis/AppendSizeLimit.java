package dev.driftwood.replication.ratis;

import dev.driftwood.base.load.WriteCredit;
import java.time.Duration;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;

/**
 * How much a leader sends one follower at once. A follower that has fallen behind on a slow disk would otherwise be sent
 * a mebibyte by each of its groups, and those that need it for their majority would wait behind those that do not.
 *
 * <p>Why this is safe: the first few entries of an append are an append that the leader could have sent by itself.
 */
public final class AppendSizeLimit {
    private static final Duration ALLOWED_IF_NEEDED = Duration.ofSeconds(1);

    /** This is about where a disk begins to count as slow. */
    private static final Duration ALLOWED_IF_SPARE = ALLOWED_IF_NEEDED.dividedBy(4);

    private final WriteCredit credit = new WriteCredit(2L * RatisSettings.LARGEST_ENTRY_BYTES);

    /** Those that the credit covers, and at least one. */
    List<LogEntryProto> covered(List<LogEntryProto> entries) {
        long left = credit.bytes();
        int count = 0;
        while (count < entries.size() && (count == 0 || entries.get(count).getSerializedSize() <= left)) {
            left -= entries.get(count++).getSerializedSize();
        }
        return entries.subList(0, count);
    }

    /**
     * Says how long an append took. One that was late for another reason than a slow disk, such as want of CPU, would not have
     * been quicker if it were smaller.
     *
     * @param isNeeded whether the group has no majority without a slow disk
     */
    void note(long bytes, Duration took, boolean hasSlowDisk, boolean isNeeded) {
        Duration allowed = isNeeded ? ALLOWED_IF_NEEDED : ALLOWED_IF_SPARE;
        if (hasSlowDisk) {
            credit.note(bytes, took, allowed);
        } else {
            credit.note(credit.bytes(), Duration.ZERO, allowed);
        }
    }
}
