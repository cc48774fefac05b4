package dev.driftwood.invocation.trigger;

import dev.driftwood.replication.map.HashRange;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.outbox.OutboxView;
import dev.driftwood.store.wire.Event;
import dev.driftwood.store.wire.Stage;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * A dispatcher's place in one trigger's queue in one shard. It remembers a bounded number of events at the head, and the rest
 * of the backlog stays on disk. While none of those can be sent, a {@link BeyondCursorEventScan} goes through the rest, so an event that
 * cannot be sent yet never holds up other objects. One object's events are sent in order, each after the one before has
 * ended. Its dispatcher guards it.
 */
final class QueueCursor {
    static final int LOOK_AHEAD = 128;

    /** Bounds the invocations that a trigger runs at once in one home. */
    static final int MAX_RUNNING = 16;

    /** Bounds those that wait for a shard beside them, for each of which every replica keeps a little in memory. */
    static final int MAX_PARKED = 1000;

    private static final Duration FIRST_BACKOFF = Duration.ofMillis(100);
    static final Duration LONGEST_BACKOFF = Duration.ofSeconds(2);

    /** An event whose invocation the platform failed waits this long, and twice as long after each further failure. */
    private static final Duration FIRST_RETRY_DELAY = Duration.ofSeconds(1);

    private static final class Pending {
        final KeyHash object;
        long dueNanos;
        long backoffNanos = FIRST_BACKOFF.toNanos();

        Pending(KeyHash object, long dueNanos) {
            this.object = object;
            this.dueNanos = dueNanos;
        }
    }

    private final long subscription;
    private final Map<Long, Pending> bySerial = new LinkedHashMap<>();
    private final Set<Long> beingSent = new HashSet<>();
    private final BeyondCursorEventScan sweep;
    private long readThrough;

    QueueCursor(long subscription, long now) {
        this.subscription = subscription;
        sweep = new BeyondCursorEventScan(subscription, now);
    }

    int sending() {
        return beingSent.size();
    }

    /** The first event that may be sent now. A caller that does send it calls {@link #begin} and {@link #finish}. */
    Optional<Event> next(OutboxView outbox, HashRange range, long now) {
        List<KeyHash> running = outbox.events(subscription, Stage.RUNNING, 0)
                .map(event -> KeyHash.of(event.getObject()))
                .filter(range::contains)
                .toList();
        long parked = outbox.count(subscription, Stage.PARKED);
        if (running.size() >= MAX_RUNNING || outbox.countParkedInMemory(subscription) >= MAX_PARKED) {
            return Optional.empty();
        }
        Predicate<KeyHash> isBegun =
                object -> running.contains(object) || (parked > 0 && outbox.hasParked(subscription, object));
        return firstDue(outbox, range, isBegun, now)
                .or(() -> {
                    readAhead(outbox, now);
                    return firstDue(outbox, range, isBegun, now);
                })
                .or(() -> bySerial.size() < LOOK_AHEAD
                        ? Optional.empty()
                        : sweep.next(outbox, readThrough, event -> maySend(event, outbox, range, isBegun), now));
    }

    private boolean maySend(Event event, OutboxView outbox, HashRange range, Predicate<KeyHash> isBegun) {
        KeyHash object = KeyHash.of(event.getObject());
        return range.contains(object)
                && !isBegun.test(object)
                && !beingSent.contains(event.getSerial())
                && outbox.isFirstOfItsObject(subscription, event);
    }

    void begin(Event event) {
        beingSent.add(event.getSerial());
        sweep.begin(event);
    }

    void finish(Event event, EventSender.Result result, long now) {
        beingSent.remove(event.getSerial());
        if (result == EventSender.Result.TAKEN) {
            sweep.sawProgress();
        }
        Pending pending = bySerial.get(event.getSerial());
        if (pending == null || result == EventSender.Result.TAKEN) {
            bySerial.remove(event.getSerial());
            return;
        }
        if (result != EventSender.Result.STALLED) {
            pending.dueNanos = now + pending.backoffNanos;
            pending.backoffNanos = Math.min(2 * pending.backoffNanos, LONGEST_BACKOFF.toNanos());
        }
    }

    private Optional<Event> firstDue(OutboxView outbox, HashRange range, Predicate<KeyHash> isBegun, long now) {
        Set<KeyHash> busy = new HashSet<>();
        for (var rows = bySerial.entrySet().iterator(); rows.hasNext(); ) {
            var row = rows.next();
            Pending pending = row.getValue();
            if (beingSent.contains(row.getKey())
                    || now - pending.dueNanos < 0
                    || busy.contains(pending.object)
                    || isBegun.test(pending.object)) {
                busy.add(pending.object);
                continue;
            }
            Optional<Event> event =
                    outbox.event(subscription, Stage.WAITING, row.getKey()).filter(_ -> range.contains(pending.object));
            if (event.isPresent()) {
                return event;
            }
            rows.remove();
        }
        return Optional.empty();
    }

    static long delayNanos(Event event) {
        return event.getRetries() == 0 ? 0 : FIRST_RETRY_DELAY.toNanos() << (event.getRetries() - 1);
    }

    private void readAhead(OutboxView outbox, long now) {
        outbox.events(subscription, Stage.WAITING, readThrough)
                .limit(LOOK_AHEAD - bySerial.size())
                .forEach(event -> {
                    bySerial.put(
                            event.getSerial(), new Pending(KeyHash.of(event.getObject()), now + delayNanos(event)));
                    readThrough = event.getSerial();
                });
    }
}
