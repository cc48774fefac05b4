package dev.driftwood.replication.replica;

import dev.driftwood.base.load.WriteCredit;
import dev.driftwood.replication.Groups;
import dev.driftwood.replication.NotApplied;
import java.time.Duration;

/**
 * Admits new data to a group that needs a slow disk, as fast as that disk takes it. Commands that end accepted work are
 * never counted here, so they find about a second of other work ahead of them, and not all that clients have sent. Thread-safe.
 */
final class SlowDiskWriteAdmission {

    private static final Duration ALLOWED_FOR_A_COMMIT = Duration.ofSeconds(1);

    private final WriteCredit credit = new WriteCredit(Groups.MAX_COMMAND_BYTES);
    private long spentBytes;

    /** One command is let in whatever its size. Each that is must be {@linkplain #release released}. */
    synchronized void admit(int bytes) throws NotApplied {
        if (spentBytes > 0 && spentBytes + bytes > credit.bytes()) {
            throw new NotApplied("its disks are slow, and have all the new data that they can take");
        }
        spentBytes += bytes;
    }

    synchronized void release(int bytes) {
        spentBytes -= bytes;
    }

    /** Call it for every entry, so that the credit is known when a disk is found to be slow. */
    void noteCommit(int bytes, Duration took) {
        credit.note(bytes, took, ALLOWED_FOR_A_COMMIT);
    }
}
