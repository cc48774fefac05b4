package dev.driftwood.invocation.workflow;

import dev.driftwood.continuation.Effect;
import dev.driftwood.invocation.attempt.StoreEffects;
import dev.driftwood.invocation.placement.RenditionKey;
import dev.driftwood.invocation.wire.WorkflowStep;
import dev.driftwood.store.ObjectCalls;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.ObjectVersion;
import java.time.Instant;
import java.util.Optional;

/**
 * A continuation that format V51 saved may have a version open that was never committed, and whose number the key's next writer gets.
 * Nothing says which, so a version counts as its own only if it is known to be older than the saved state.
 */
record V51OpenVersions(ObjectCalls store, WorkflowStep step) {
    /** For a version that the step has not opened itself. */
    boolean isItsOwn(Effect.Read read) {
        return RenditionKey.isOne(read.key())
                || store.open(ObjectName.parse(read.key()), StoreEffects.patience(0))
                        .filter(current -> vouchesFor(current, read))
                        .isPresent();
    }

    private boolean vouchesFor(ObjectVersion current, Effect.Read read) {
        Optional<Instant> saved =
                store.open(Steps.stateOf(step), StoreEffects.patience(0)).map(ObjectVersion::modified);
        Instant latest = current.version() == read.version() ? current.modified() : current.earlierModified();
        return current.version() >= read.version()
                && saved.filter(time -> !latest.isAfter(time)).isPresent();
    }
}
