package dev.driftwood.replication.replica;

import dev.driftwood.base.Deadline;
import java.time.Duration;

/** Whether this node is taking in states or files. Thread-safe. */
public final class CatchUpProgress {

    /** Long enough for a roll call to see it. */
    private static final Duration REMEMBERED = Duration.ofSeconds(5);

    private static final long SLOWEST_CHECK_BYTES_A_SECOND = 20 << 20;

    private Deadline until = Deadline.after(Duration.ZERO);

    /** @param bytesToCheck how much it is about to read without another word */
    public synchronized void note(long bytesToCheck) {
        Duration lasting = REMEMBERED.plusSeconds(bytesToCheck / SLOWEST_CHECK_BYTES_A_SECOND);
        if (lasting.compareTo(until.remaining()) > 0) {
            until = Deadline.after(lasting);
        }
    }

    public synchronized boolean isBeingMade() {
        return !until.hasPassed();
    }
}
