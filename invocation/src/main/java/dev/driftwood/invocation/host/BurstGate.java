package dev.driftwood.invocation.host;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.TimeoutScheduler;
import dev.driftwood.invocation.home.HomeUnreachable;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.Request;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Executor;

/**
 * Keeps the bulk of a sudden burst from admission until its first calls have shown how often they write. A call is accepted
 * with its first write, so that is the last chance to refuse it. The first calls show it by ending, and otherwise the home of
 * one is asked. This refuses nothing itself. Thread-safe.
 */
public final class BurstGate {
    /** Together they keep a call that is only waiting beside stuck ones on time. */
    private static final Duration PATIENCE = Duration.ofMillis(700);

    private static final Duration LOOK_UP_PATIENCE = Duration.ofMillis(200);

    private static final Duration FIRST_PAUSE = Duration.ofMillis(4);

    /** Finds the record of an id. */
    public interface Records {
        Optional<Entry> find(String id) throws HomeUnreachable;
    }

    private final InvocationAdmission admission;
    private final Records records;
    private final AsyncCache<SendId, Boolean> lookUps;

    public BurstGate(InvocationAdmission admission, Records records, Executor tasks) {
        this.admission = admission;
        this.records = records;
        lookUps = Caffeine.newBuilder()
                .expireAfterWrite(LOOK_UP_PATIENCE)
                .executor(tasks)
                .buildAsync();
    }

    /** Returns at once unless the request is in a burst. */
    public void await(Request request) {
        Deadline deadline = Deadline.after(PATIENCE);
        for (Duration pause = FIRST_PAUSE; ; pause = pause.multipliedBy(3).dividedBy(2)) {
            Optional<SendId> first = admission.firstOfUnprovenBurst(request);
            if (first.isEmpty()) {
                return;
            } else if (!deadline.pause(pause)) {
                awaitLookUp(first.get());
                return;
            }
        }
    }

    private void awaitLookUp(SendId send) {
        try {
            var _ = TimeoutScheduler.await(lookUps.get(send, this::lookUp), Deadline.after(LOOK_UP_PATIENCE));
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    /** Returns whether home answered. */
    private boolean lookUp(SendId send) {
        try {
            records.find(send.id()).ifPresent(admission::learnFromUnfinished);
            return true;
        } catch (HomeUnreachable _) {
            return false;
        }
    }
}
