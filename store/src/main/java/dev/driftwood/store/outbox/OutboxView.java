package dev.driftwood.store.outbox;

import com.google.protobuf.ByteString;
import dev.driftwood.replication.Messages;
import dev.driftwood.replication.TableView;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.wire.Backlog;
import dev.driftwood.store.wire.Event;
import dev.driftwood.store.wire.EventQueue;
import dev.driftwood.store.wire.OutboxState;
import dev.driftwood.store.wire.Stage;
import dev.driftwood.store.wire.WalkState;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/**
 * Reads one consistent state of a shard's {@link Outbox}. Numbers in its keys are big-endian.
 *
 * <pre>
 *   's'                                          OutboxState
 *   'w'                                          WalkState
 *   'q' | subscription:8                         EventQueue
 *   'e' | subscription:8 | stage:1 | serial:8    Event
 *   'l' | subscription:8 | key hash:8            serial:8, of the object's last waiting event
 *   'p' | subscription:8 | key hash:8            nothing, while an event of the object is parked
 * </pre>
 *
 * For a while after a split, it also shows the other half's events.
 */
public class OutboxView {
    static final ByteString STATE = ByteString.copyFromUtf8("s");
    static final ByteString WALKS = ByteString.copyFromUtf8("w");
    static final ByteString EVENTS = ByteString.copyFromUtf8("e");
    static final List<Stage> STAGES = List.of(Stage.WAITING, Stage.RUNNING, Stage.FAILED, Stage.PARKED);
    private static final ByteString QUEUES = ByteString.copyFromUtf8("q");

    private static final ByteString LAST_WAITING = ByteString.copyFromUtf8("l");
    private static final ByteString PARKED = ByteString.copyFromUtf8("p");

    private final TableView view;

    public OutboxView(TableView view) {
        this.view = view;
    }

    /** Every event that is queued after this state gets a higher serial. */
    public long lastSerial() {
        return state().getLastSerial();
    }

    public boolean hasStrays() {
        return !state().getStraysFrom().isEmpty();
    }

    public WalkState walkState() {
        return view.get(WALKS)
                .map(row -> Messages.parse(WalkState.parser(), row))
                .orElse(WalkState.getDefaultInstance());
    }

    /** One for each subscription that has events or a walk here, or is owed some. */
    public List<Backlog> backlogs() {
        List<EventQueue> queues = queues();
        Map<Long, Backlog> all = new LinkedHashMap<>();
        queues.forEach(queue -> all.put(queue.getSubscription(), describe(queue)));
        queues.forEach(queue -> queue.getOwedMap().forEach((subscription, owed) -> {
            Backlog own = all.getOrDefault(subscription, Backlog.getDefaultInstance());
            all.put(
                    subscription,
                    own.toBuilder()
                            .setSubscription(subscription)
                            .setUnqueued(own.getUnqueued() + owed)
                            .build());
        }));
        return List.copyOf(all.values());
    }

    /** Whether the subscription's walk is for objects that were created in this generation. */
    public boolean walks(long subscription, long generation) {
        return generation < queue(subscription).getWalk().getGeneration();
    }

    final List<EventQueue> queues() {
        List<EventQueue> queues = new ArrayList<>();
        if (lastSerial() > 0 || walkState().getGeneration() > 0) {
            view.scanPrefix(QUEUES).forEach(row -> queues.add(Messages.parse(EventQueue.parser(), row.value())));
        }
        return queues;
    }

    public Optional<Event> event(long subscription, Stage stage, long serial) {
        return view.get(eventKey(subscription, stage, serial)).map(row -> Messages.parse(Event.parser(), row));
    }

    /** The events with higher serials than {@code after}, in order. They are read as the stream asks for them. */
    public Stream<Event> events(long subscription, Stage stage, long after) {
        EventQueue.Extent extent = queue(subscription).getStages(stage.getNumber());
        return extent.getCount() == 0
                ? Stream.empty()
                : scan(subscription, stage, Math.max(after + 1, extent.getHead()));
    }

    /** The event, if its delivery has begun and has not ended. */
    public Optional<Event> begun(long subscription, long serial) {
        return event(subscription, Stage.RUNNING, serial).or(() -> event(subscription, Stage.PARKED, serial));
    }

    public long count(long subscription, Stage stage) {
        return queue(subscription).getStages(stage.getNumber()).getCount();
    }

    /** Whether the subscription has an event at any stage, or a walk. */
    public boolean hasQueue(long subscription) {
        return view.get(queueKey(subscription)).isPresent();
    }

    public boolean hasParked(long subscription, KeyHash object) {
        return view.get(parkedKey(subscription, object)).isPresent();
    }

    /** Whether the delivery of any event of the object has begun, and has not ended. */
    public boolean hasBegun(long subscription, String object) {
        return hasParked(subscription, KeyHash.of(object))
                || events(subscription, Stage.RUNNING, 0)
                        .anyMatch(other -> other.getObject().equals(object));
    }

    /** The parked events whose deliveries take memory. */
    public long countParkedInMemory(long subscription) {
        return count(subscription, Stage.PARKED) - queue(subscription).getAtRest();
    }

    /** Whether no earlier event of the same object is waiting. */
    public boolean isFirstOfItsObject(long subscription, Event waiting) {
        return waiting.getBehind() == 0
                || event(subscription, Stage.WAITING, waiting.getBehind()).isEmpty();
    }

    final long lastWaiting(long subscription, String object) {
        return view.get(lastWaitingKey(subscription, object))
                .map(serial -> serial.asReadOnlyByteBuffer().getLong())
                .orElse(0L);
    }

    private Backlog describe(EventQueue queue) {
        long subscription = queue.getSubscription();
        long oldestMillis = Stream.of(Stage.WAITING, Stage.RUNNING, Stage.PARKED)
                .flatMap(stage -> event(
                        subscription, stage, queue.getStages(stage.getNumber()).getHead())
                        .stream())
                .filter(event -> !event.getIsWalked())
                .mapToLong(Event::getWrittenMillis)
                .min()
                .orElse(0);
        return Backlog.newBuilder()
                .setSubscription(subscription)
                .setWaiting(queue.getStages(Stage.WAITING_VALUE).getCount())
                .setRunning(queue.getStages(Stage.RUNNING_VALUE).getCount()
                        + queue.getStages(Stage.PARKED_VALUE).getCount())
                .setFailed(queue.getStages(Stage.FAILED_VALUE).getCount())
                .setDroppedFailures(queue.getDroppedFailures())
                .setOldestMillis(oldestMillis)
                .setUnqueued(queue.getWalk().getUnqueued())
                .setCompleted(queue.getWalk().getCompleted())
                .setShardsBegun(queue.hasWalk() ? 1 : 0)
                .setShardsCounted(queue.getWalk().getCounted().getIsAtEnd() ? 1 : 0)
                .setShardsQueued(queue.getWalk().getQueued().getIsAtEnd() ? 1 : 0)
                .build();
    }

    final OutboxState state() {
        return view.get(STATE)
                .map(row -> Messages.parse(OutboxState.parser(), row))
                .orElse(OutboxState.getDefaultInstance());
    }

    final EventQueue queue(long subscription) {
        return view.get(queueKey(subscription))
                .map(row -> Messages.parse(EventQueue.parser(), row))
                .orElseGet(() -> EventQueue.newBuilder()
                        .setSubscription(subscription)
                        .addAllStages(STAGES.stream()
                                .map(_ -> EventQueue.Extent.getDefaultInstance())
                                .toList())
                        .build());
    }

    final Stream<Event> scan(long subscription, Stage stage, long from) {
        var rows = view.scan(eventKey(subscription, stage, from), eventKey(subscription, stage, Long.MAX_VALUE));
        return StreamSupport.stream(rows.spliterator(), false).map(row -> Messages.parse(Event.parser(), row.value()));
    }

    static ByteString queueKey(long subscription) {
        return QUEUES.concat(number(subscription));
    }

    static ByteString lastWaitingKey(long subscription, String object) {
        return LAST_WAITING
                .concat(number(subscription))
                .concat(number(KeyHash.of(object).value()));
    }

    static ByteString parkedKey(long subscription, KeyHash object) {
        return PARKED.concat(number(subscription)).concat(number(object.value()));
    }

    static ByteString number(long value) {
        return ByteString.copyFrom(ByteBuffer.allocate(8).putLong(value).flip());
    }

    static ByteString eventKey(long subscription, Stage stage, long serial) {
        return EVENTS.concat(ByteString.copyFrom(ByteBuffer.allocate(17)
                .putLong(subscription)
                .put((byte) stage.getNumber())
                .putLong(serial)
                .flip()));
    }
}
