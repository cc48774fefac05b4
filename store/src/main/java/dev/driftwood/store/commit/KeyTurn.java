package dev.driftwood.store.commit;

import java.time.Duration;
import java.util.Collections;
import java.util.List;

/**
 * A place in the queue of those who mean to read a key and then write it. Turns only save work: no commit relies on one.
 *
 * @param holder is drawn at random, and is not 0
 * @param lease how long the turn may last, cut to {@link #LONGEST_LEASE}. A new version of the key ends it sooner
 * @param maxWait after this the caller goes ahead out of turn
 * @param barsOthers whether writers that take no turns must wait too. That costs a log entry
 */
public record KeyTurn(long holder, Duration lease, Duration maxWait, boolean barsOthers) {
    public static final Duration LONGEST_LEASE = Duration.ofSeconds(3);

    public KeyTurn {
        lease = Collections.min(List.of(lease, LONGEST_LEASE));
    }
}
