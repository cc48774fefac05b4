package dev.driftwood.store.outbox;

import com.google.protobuf.MessageLite;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.wire.Event;
import dev.driftwood.store.wire.FailurePosition;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * The newest of the failures that it is offered, in bounded memory. It has every one before {@link #next},
 * so a listing that goes on from there skips none. Thread-safe.
 */
public final class FailurePage<T extends MessageLite> {
    /** For the failures in one shard's answer. It holds several hundred of the usual size. */
    public static final int MAX_BYTES_OF_A_SHARD = 128 << 10;

    /** For those of all shards together. */
    public static final int MAX_BYTES = 1 << 20;

    private static final Comparator<FailurePosition> NEWEST_FIRST = Comparator.comparingLong(
                    FailurePosition::getWrittenMillis)
            .thenComparingLong(FailurePosition::getSerial)
            .thenComparingLong(FailurePosition::getObjectHash)
            .reversed();

    private final Function<T, FailurePosition> positionOf;
    private final int maxEvents;
    private final int maxBytes;
    private final Optional<FailurePosition> from;
    private final TreeMap<FailurePosition, T> events = new TreeMap<>(NEWEST_FIRST);
    private long bytes;
    private Optional<FailurePosition> next = Optional.empty();

    /** @param from the {@link #next} of the page before */
    public FailurePage(
            Function<T, FailurePosition> positionOf, int maxEvents, int maxBytes, Optional<FailurePosition> from) {
        this.positionOf = positionOf;
        this.maxEvents = maxEvents;
        this.maxBytes = maxBytes;
        this.from = from;
    }

    public static FailurePosition position(long millis, long serial, long hash) {
        return FailurePosition.newBuilder()
                .setWrittenMillis(millis)
                .setSerial(serial)
                .setObjectHash(hash)
                .build();
    }

    public static FailurePosition positionOf(Event failed) {
        return position(
                failed.getWrittenMillis(),
                failed.getSerial(),
                KeyHash.of(failed.getObject()).value());
    }

    public synchronized void offer(T failed) {
        FailurePosition position = positionOf.apply(failed);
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
                    .mapToLong(MessageLite::getSerializedSize)
                    .sum();
            leftOut.clear();
        }
    }

    public synchronized List<T> events() {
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
