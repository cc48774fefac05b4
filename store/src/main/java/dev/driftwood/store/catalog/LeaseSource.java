package dev.driftwood.store.catalog;

import dev.driftwood.base.Deadline;
import java.time.Duration;

/** Another node that can pass on what is left of its own lease. */
interface LeaseSource {
    LeaseSource NONE = (_, _, _) -> Duration.ZERO;

    /** Returns for how long from now a copy with this digest may be used, or zero if that is not known. */
    Duration confirm(long digest, Duration wanted, Deadline deadline);

    /** Whether heartbeats show that the primary will answer, however slowly. */
    default boolean isPrimaryWell() {
        return false;
    }
}
