package dev.driftwood.invocation.trigger;

import dev.driftwood.store.outbox.OutboxView;
import dev.driftwood.store.wire.Event;
import dev.driftwood.store.wire.Stage;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Goes through the events beyond those that a {@link QueueCursor} remembers, and keeps nothing of any of them. Each is offered
 * once when it is first reached. The rest of the time, passes over all of them offer those that still wait.
 */
final class BeyondCursorEventScan {
    /** A place in the queue. It stays before an event that it has offered, until that is sent. */
    private final class Place {
        long passed;
        long offered;
        boolean isAtEnd;

        Optional<Event> advance(OutboxView outbox, long head, Predicate<Event> isWanted) {
            List<Event> batch = outbox.events(subscription, Stage.WAITING, Math.max(passed, head))
                    .limit(QueueCursor.LOOK_AHEAD)
                    .toList();
            isAtEnd = batch.isEmpty();
            for (Event event : batch) {
                if (isWanted.test(event)) {
                    offered = event.getSerial();
                    return Optional.of(event);
                }
                passed = event.getSerial();
            }
            return Optional.empty();
        }
    }

    private final long subscription;
    private final Place frontier = new Place();
    private final Place pass = new Place();
    private long lastPassAtNanos;
    private long passAtNanos;
    private boolean hasProgressed;

    BeyondCursorEventScan(long subscription, long now) {
        this.subscription = subscription;
        lastPassAtNanos = now;
        passAtNanos = now;
    }

    /** @param head the last serial that the cursor sees to itself */
    Optional<Event> next(OutboxView outbox, long head, Predicate<Event> maySend, long now) {
        Optional<Event> fresh = frontier.advance(outbox, head, event -> event.getRetries() == 0 && maySend.test(event));
        if (fresh.isPresent() || now - passAtNanos < 0) {
            return fresh;
        }
        Optional<Event> again = pass.advance(outbox, head, event -> isDue(event) && maySend.test(event));
        if (pass.isAtEnd) {
            pass.passed = 0;
            lastPassAtNanos = passAtNanos;
            passAtNanos = hasProgressed ? now : now + QueueCursor.LONGEST_BACKOFF.toNanos();
            hasProgressed = false;
        }
        return again;
    }

    /** An event that has failed before is offered by one pass in each period of its delay. */
    private boolean isDue(Event event) {
        long delay = QueueCursor.delayNanos(event);
        return delay == 0 || Math.floorDiv(passAtNanos, delay) != Math.floorDiv(lastPassAtNanos, delay);
    }

    void begin(Event event) {
        for (Place place : List.of(frontier, pass)) {
            if (place.offered == event.getSerial()) {
                place.passed = place.offered;
            }
        }
    }

    /** An event has been taken, which may have let another go, so the next pass does not pause first. */
    void sawProgress() {
        hasProgressed = true;
    }
}
