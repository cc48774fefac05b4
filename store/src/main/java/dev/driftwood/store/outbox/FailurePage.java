package dev.driftwood.store.outbox;

import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.wire.Event;
import dev.driftwood.store.wire.FailurePosition;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The most recently written of the failed events that it is offered, in bounded memory. It has every one before {@link #next},
 * so a listing that goes on from there skips none. Thread-safe.
 */
public final class FailurePage {
    private static final Comparator<FailurePosition> NEWEST_FIRST = Comparator.comparingLong(
                    FailurePosition::getWrittenMillis)
            .thenComparingLong(FailurePosition::getSerial)
            .thenComparingLong(FailurePosition::getObjectHash)
            .reversed();

    private final int maxEvents;
    private final int maxBytes;
    private final Optional<FailurePosition> from;
    private final TreeMap<FailurePosition, Event> events = new TreeMap<>(NEWEST_FIRST);
    private long bytes;
    private Optional<FailurePosition> next = Optional.empty();

    /** @param from the {@link #next} of the page before */
    public FailurePage(int maxEvents, int maxBytes, Optional<FailurePosition> from) {
        this.maxEvents = maxEvents;
        this.maxBytes = maxBytes;
        this.from = from;
    }

    public synchronized void offer(Event failed) {
        FailurePosition position = FailurePosition.newBuilder()
                .setWrittenMillis(failed.getWrittenMillis())
                .setSerial(failed.getSerial())
                .setObjectHash(KeyHash.of(failed.getObject()).value())
                .build();
        boolean isOnAnEarlierPage = from.isPresent() && NEWEST_FIRST.compare(position, from.get()) < 0;
        if (!isOnAnEarlierPage && isBeforeNext(position) && events.putIfAbsent(position, failed) == null) {
            bytes += failed.getSerializedSize();
            while (events.size() > maxEvents || bytes > maxBytes) {
                endBefore(events.lastKey());
            }
        }
    }

    /** Leaves this position and all that follow it to a later page. */
    public synchronized void endBefore(FailurePosition position) {
        if (isBeforeNext(position)) {
            next = Optional.of(position);
            var leftOut = events.tailMap(position);
            bytes -= leftOut.values().stream()
                    .mapToLong(Event::getSerializedSize)
                    .sum();
            leftOut.clear();
        }
    }

    public synchronized List<Event> events() {
        return List.copyOf(events.values());
    }

    /** The first that was left out, if any was. */
    public synchronized Optional<FailurePosition> next() {
        return next;
    }

    private boolean isBeforeNext(FailurePosition position) {
        return next.isEmpty() || NEWEST_FIRST.compare(position, next.get()) < 0;
    }
}
