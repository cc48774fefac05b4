package dev.driftwood.invocation.host;

import dev.driftwood.invocation.attempt.Attempt;
import dev.driftwood.invocation.memory.GuestMemoryLease;

/** An attempt's stay on this node. */
record LocalAttempt(Attempt attempt, GuestMemoryLease lodger) {
    void cancel() {
        lodger.cancel();
    }
}
