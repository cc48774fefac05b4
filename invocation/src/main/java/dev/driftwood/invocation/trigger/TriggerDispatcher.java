package dev.driftwood.invocation.trigger;

import dev.driftwood.invocation.trigger.EventSender.Result;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.Replica;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.map.HashRange;
import dev.driftwood.store.outbox.Outbox;
import dev.driftwood.store.outbox.OutboxMachine;
import dev.driftwood.store.outbox.OutboxView;
import dev.driftwood.store.wire.Event;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;

/**
 * Sends the waiting events of the shards that this node leads, as fast as the node admits background work. Queues take
 * turns. Each trigger has its own limit on sends in flight, of which one shard can use only half, so neither a stuck trigger
 * nor a dead shard holds up the rest.
 *
 * <p>All its state is soft. A new leader starts from the head of each queue, and home denies whatever has been taken.
 */
final class TriggerDispatcher {
    /** A send spends much of its time on commits, so it takes several to keep a core busy. */
    private static final int SENDS_FOR_EACH_CORE = 4;

    private static final Duration STALLED_PAUSE = Duration.ofSeconds(1);

    /** Rounds are not evenly spaced, so a trigger that has a rate may make up for this much time. */
    private static final Duration LONGEST_CATCH_UP = Duration.ofMillis(100);

    private record QueueId(GroupId shard, long term, long subscription) {}

    private final class SendWindow {
        int sending;
        long opensAtNanos;
        OptionalLong lastTurnAtNanos = OptionalLong.empty();

        /** The rate bounds invocations, so a send that started none gives its turn back. */
        boolean hasUnusedTurn;

        /** Otherwise all nodes would take their first turns together, however small their shares of the rate. */
        final double phase = ThreadLocalRandom.current().nextDouble();

        final long madeAtNanos;

        SendWindow(long now) {
            opensAtNanos = now;
            madeAtNanos = now;
        }

        boolean isOpen(long now) {
            return now - opensAtNanos >= 0;
        }

        boolean hasTurn(double perSecond, long now) {
            return nanosOverdue(perSecond, now) >= 0;
        }

        void takeTurn(double perSecond, long now) {
            lastTurnAtNanos =
                    OptionalLong.of(now - Math.min((long) nanosOverdue(perSecond, now), LONGEST_CATCH_UP.toNanos()));
            hasUnusedTurn = false;
        }

        private double nanosOverdue(double perSecond, long now) {
            if (hasUnusedTurn) {
                return 0;
            }
            return lastTurnAtNanos.isEmpty()
                    ? (now - madeAtNanos) - (leadsFirstShard ? 0 : phase) * 1e9 * Math.max(0, 1 / perSecond - 1)
                    : (now - lastTurnAtNanos.getAsLong()) - 1e9 / perSecond;
        }
    }

    private final EventSender sender;
    private final int maxSending;
    private final Executor tasks;
    private final LongSupplier nanoTime;

    /** The queue that has waited longest for its turn is first. */
    private final SequencedMap<QueueId, QueueCursor> cursors = new LinkedHashMap<>();

    private final Map<Long, SendWindow> windows = new HashMap<>();

    /** That one node takes its first turn at once, so that slow work is seen to begin. */
    private boolean leadsFirstShard;

    TriggerDispatcher(EventSender sender, int cores, Executor tasks, LongSupplier nanoTime) {
        this.sender = sender;
        this.maxSending = SENDS_FOR_EACH_CORE * cores;
        this.tasks = tasks;
        this.nanoTime = nanoTime;
    }

    /** Starts what may be started, and returns whether an event waits that may soon be started too. It never waits. */
    synchronized boolean dispatch(List<OutboxSummary> outboxes) {
        leadsFirstShard = outboxes.stream()
                .anyMatch(led -> led.replica().context().range().first() == HashRange.ALL.first());
        Map<QueueId, Replica> waiting = queuesIn(outboxes);
        Map<Long, Double> rates = new HashMap<>();
        waiting.keySet().removeIf(id -> rates.computeIfAbsent(id.subscription(), sender::rateOf) == 0);
        long now = nanoTime.getAsLong();
        cursors.entrySet()
                .removeIf(row ->
                        !waiting.containsKey(row.getKey()) && row.getValue().sending() == 0);
        Set<Long> busy = waiting.keySet().stream().map(QueueId::subscription).collect(Collectors.toSet());
        windows.entrySet()
                .removeIf(row -> !busy.contains(row.getKey())
                        && row.getValue().sending == 0
                        && row.getValue().isOpen(now)
                        && isRested(row.getKey(), row.getValue(), now));

        waiting.keySet().forEach(id -> cursors.computeIfAbsent(id, _ -> new QueueCursor(id.subscription(), now)));

        for (Queue<QueueId> turns = new ArrayDeque<>(cursors.keySet()); !turns.isEmpty(); ) {
            QueueId id = turns.remove();
            QueueCursor cursor = Objects.requireNonNull(cursors.get(id));
            SendWindow window = windows.computeIfAbsent(id.subscription(), _ -> new SendWindow(now));
            double rate = rates.getOrDefault(id.subscription(), 0.0);
            boolean mayStart = window.isOpen(now)
                    && window.hasTurn(rate, now)
                    && window.sending < maxSending
                    && cursor.sending() < maxSending / 2;
            Optional<Event> next = Optional.ofNullable(waiting.get(id))
                    .filter(_ -> mayStart)
                    .flatMap(replica -> nextEvent(cursor, replica, now));
            if (next.isPresent()) {
                if (!sender.tryAdmit(id.subscription())) {
                    break;
                }
                cursor.begin(next.get());
                window.sending++;
                window.takeTurn(rate, now);
                tasks.execute(() -> send(id.subscription(), next.get(), cursor, window));
                cursors.putLast(id, cursor);
                turns.add(id);
            }
        }
        return waiting.keySet().stream()
                .map(id -> windows.get(id.subscription()))
                .anyMatch(window -> window == null || window.isOpen(now));
    }

    /** A new window may have its turn at once, so an old one is kept until its next is due. */
    private boolean isRested(long subscription, SendWindow window, long now) {
        double rate = sender.rateOf(subscription);
        return rate == 0 || window.hasTurn(rate, now);
    }

    private static Map<QueueId, Replica> queuesIn(List<OutboxSummary> outboxes) {
        Map<QueueId, Replica> queues = new LinkedHashMap<>();
        for (OutboxSummary outbox : outboxes) {
            outbox.backlogs().stream()
                    .filter(backlog -> backlog.getWaiting() > 0 && backlog.getSubscription() != Outbox.UNMATCHED)
                    .forEach(backlog -> queues.put(
                            new QueueId(outbox.shard(), outbox.term(), backlog.getSubscription()), outbox.replica()));
        }
        return queues;
    }

    private static Optional<Event> nextEvent(QueueCursor cursor, Replica replica, long now) {
        try {
            return replica.read(
                    OutboxMachine.ID, (table, context) -> cursor.next(new OutboxView(table), context.range(), now));
        } catch (NotApplied _) {
            return Optional.empty();
        }
    }

    private void send(long subscription, Event event, QueueCursor cursor, SendWindow window) {
        Result result = Result.UNKNOWN;
        try {
            result = sender.send(subscription, event);
        } finally {
            finish(event, result, cursor, window);
        }
    }

    private synchronized void finish(Event event, Result result, QueueCursor cursor, SendWindow window) {
        long now = nanoTime.getAsLong();
        cursor.finish(event, result, now);
        window.sending--;
        window.hasUnusedTurn |= result == Result.DEFERRED || result == Result.STALLED;
        if (result == Result.STALLED) {
            window.opensAtNanos = now + STALLED_PAUSE.toNanos();
        }
    }
}
