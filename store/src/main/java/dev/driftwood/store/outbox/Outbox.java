package dev.driftwood.store.outbox;

import com.google.protobuf.ByteString;
import dev.driftwood.replication.ApplyContext;
import dev.driftwood.replication.Messages;
import dev.driftwood.replication.RecoveryEpoch;
import dev.driftwood.replication.Table;
import dev.driftwood.replication.TableView;
import dev.driftwood.replication.map.HashRange;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.wire.DeliveryFailure;
import dev.driftwood.store.wire.Event;
import dev.driftwood.store.wire.EventQueue;
import dev.driftwood.store.wire.OutboxCommand;
import dev.driftwood.store.wire.OutboxResult;
import dev.driftwood.store.wire.Stage;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * The events of one shard, while a command changes them. Each subscription has a queue, in which an event is at one stage.
 *
 * <pre>
 *   write --> WAITING --begin--> RUNNING --complete--> gone
 *              ^   ^_____retry_____|  |
 *              |                      fail
 *              |_______redrive_____ FAILED
 * </pre>
 *
 * A running event may be PARKED, and ends from there in the same ways. That only keeps it out of scans of the running ones.
 *
 * <h2>Why each version is delivered once</h2>
 *
 * <ol>
 *   <li><b>It has one event for each subscription.</b> The event is queued by the command that makes the version, and a
 *       shard makes a version once, however often the write is sent.
 *   <li><b>The write names the right subscriptions.</b> Its writer reads them under a lease on the catalog, and making a
 *       subscription waits until older leases have run out. A writer that has no lease queues an <em>unmatched</em> event
 *       instead. That is matched later, against a catalog that was read after the event was.
 *   <li><b>An event begins once under each serial.</b> Beginning removes it from the waiting events, and it gets a new
 *       serial if it ever waits again. The subscriber calls {@link #begin} and the methods that end a delivery from its own
 *       commands in the same log, so nothing has to be acknowledged, and nothing has to be remembered afterwards.
 *   <li><b>A late command harms no later event,</b> because it names serials, or the last serial that its sender saw.
 *   <li><b>A split</b> leaves each half with all events. A half gets commands only for its own objects, and drops the rest.
 * </ol>
 */
public final class Outbox extends OutboxView {
    /** The queue of events whose writer could not tell which subscriptions there are, or that {@linkplain #publishInTurn wait} to be copied. */
    public static final long UNMATCHED = 0;

    /** The failure of an event that its own subscription caused, or that has {@link #MAX_CAUSES}. */
    public static final String LOOP = "trigger_loop";

    /** The failure of a delivery that a revival has harmed. No other may have written. */
    public static final String WRITES_LOST = "writes_lost";

    public static final int MAX_CAUSES = 8;

    /** A command that V37 logged drops a queue's oldest failure beyond this many, as it did where V37 applied it. */
    static final int MAX_FAILURES_IN_V37 = 1000;

    /** Bounds how long a command holds up the writes behind it. */
    static final int MAX_EVENTS_AT_ONCE = 512;

    /** A caller waits for these, and a commit has a command in each of its shards. */
    static final int MAX_EVENTS_OF_A_COMMIT = 128;

    /** Bounds a command's search among the failures. No queue of V37 has as many, so its commands never stop here. */
    static final int MAX_FAILURES_SEARCHED = 2048;

    private final Table table;

    Outbox(Table table) {
        super(table);
        this.table = table;
    }

    /** The outbox of the shard to which another machine's table belongs. */
    public static Outbox beside(Table table) {
        return new Outbox(table.of(OutboxMachine.ID));
    }

    /**
     * Queues a new version's event for each subscription. One that would close a loop goes straight to the failed ones.
     *
     * <p>The other subscriptions still get that write, since one of them may be there to see every write. But if all of them
     * wrote under their common prefix, one version would be delivered to each of their orderings. So their events name the
     * looping cause twice, and a write that descends from those and closes a loop again is delivered to nobody.
     */
    public void publish(Event event, List<Long> subscriptions) {
        List<Long> causes = event.getCausesList();
        List<Long> looping = subscriptions.stream().filter(causes::contains).toList();
        long depth = causes.stream().distinct().count();
        for (long subscription : subscriptions) {
            if (looping.contains(subscription)) {
                appendFailed(subscription, event, loop("this trigger's own invocation led to the write"));
            } else if (subscription != UNMATCHED && depth >= MAX_CAUSES) {
                appendFailed(subscription, event, loop(MAX_CAUSES + " triggers in a row led to the write"));
            } else if (looping.isEmpty()) {
                append(subscription, Stage.WAITING, event.toBuilder());
            } else if (depth < causes.size()) {
                appendFailed(subscription, event, loop("the triggers that led to the write feed one another"));
            } else {
                append(subscription, Stage.WAITING, event.toBuilder().addCauses(looping.getFirst()));
            }
        }
    }

    /**
     * Like {@link #publish}, but bounds the rows that one command writes, which would be its keys times their subscriptions. Beyond
     * that bound an event is one row among the unmatched, which the upkeep copies later. Its object's next events queue behind it.
     *
     * @param queued how many events the same command has had for all subscriptions, with these
     */
    public void publishInTurn(Event event, List<Long> subscriptions, long queued) {
        boolean waits = !table.isCommandFromV51OrEarlier()
                && !subscriptions.contains(UNMATCHED)
                && ((subscriptions.size() > 1 && queued > MAX_EVENTS_OF_A_COMMIT)
                        || lastWaiting(UNMATCHED, event.getObject()) != 0);
        if (waits) {
            append(UNMATCHED, Stage.WAITING, event.toBuilder().addAllOwedTo(subscriptions));
        } else {
            publish(event, subscriptions);
        }
    }

    /**
     * Marks the event as running. It returns false if the event is not waiting, or another of the same object is running. A
     * revived shard gives out lost serials again, so the version is compared too.
     */
    public boolean begin(long subscription, long serial, String object, long version) {
        Optional<Event> waiting = event(subscription, Stage.WAITING, serial)
                .filter(event -> event.getObject().equals(object) && event.getVersion() == version)
                .filter(_ -> !hasBegun(subscription, object));
        waiting.ifPresent(event -> {
            insert(subscription, Stage.RUNNING, event);
            remove(subscription, Stage.WAITING, serial);
        });
        return waiting.isPresent();
    }

    /** It does nothing unless the event is running. */
    public void park(long subscription, long serial) {
        move(subscription, Stage.RUNNING, serial, event -> insert(subscription, Stage.PARKED, event));
    }

    /** Parks an event that has begun, for a delivery that takes no memory while it waits. */
    public void putToRest(long subscription, long serial) {
        begun(subscription, serial).filter(event -> !event.getIsAtRest()).ifPresent(event -> {
            end(subscription, serial, _ -> {});
            insert(
                    subscription,
                    Stage.PARKED,
                    event.toBuilder().setIsAtRest(true).build());
        });
    }

    /** Gives a failed event back to the delivery that it is listed with, which has resumed. No other of its object may have begun. */
    public void reclaim(long subscription, long serial) {
        event(subscription, Stage.FAILED, serial).ifPresent(event -> {
            insert(
                    subscription,
                    Stage.PARKED,
                    event.toBuilder().clearFailure().setIsAtRest(true).build());
            remove(subscription, Stage.FAILED, serial);
        });
    }

    /** This and the other ends of a delivery do nothing unless it has begun. */
    public void complete(long subscription, long serial) {
        end(subscription, serial, event -> {
            EventQueue.Builder queue = queue(subscription).toBuilder();
            if (queue.hasWalk()) {
                queue.getWalkBuilder()
                        .setCompleted(queue.getWalk().getCompleted() + 1)
                        .setCompletedAtHash(KeyHash.of(event.getObject()).value());
                save(queue);
            }
        });
    }

    /** Drops the event, which then counts neither as completed nor as failed. */
    public void skip(long subscription, long serial) {
        end(subscription, serial, _ -> {});
    }

    /** Has an event that has begun stand for another version of its object from now on. */
    public void renumber(long subscription, long serial, long version) {
        for (Stage stage : List.of(Stage.RUNNING, Stage.PARKED)) {
            event(subscription, stage, serial)
                    .ifPresent(event -> table.put(
                            eventKey(subscription, stage, serial),
                            event.toBuilder().setVersion(version).build().toByteString()));
        }
    }

    /** Puts the event behind those that are waiting. */
    public void retry(long subscription, long serial, int retries) {
        end(
                subscription,
                serial,
                event -> append(subscription, Stage.WAITING, event.toBuilder().setRetries(retries)));
    }

    public void fail(long subscription, long serial, DeliveryFailure failure) {
        end(subscription, serial, event -> appendFailed(subscription, event, failure));
    }

    /** Lists an event among the failed ones, although its delivery had been completed. */
    public void failAfterAll(long subscription, Event event, DeliveryFailure failure) {
        EventQueue.Builder queue = queue(subscription).toBuilder();
        if (queue.getWalk().getCompleted() > 0) {
            queue.getWalkBuilder().setCompleted(queue.getWalk().getCompleted() - 1);
            save(queue);
        }
        appendFailed(subscription, event, failure);
    }

    private void end(long subscription, long serial, Consumer<Event> next) {
        move(subscription, Stage.RUNNING, serial, next);
        move(subscription, Stage.PARKED, serial, next);
    }

    OutboxResult match(OutboxCommand.Match match) {
        for (var matched : new TreeMap<>(match.getBySerialMap()).entrySet()) {
            Optional<Event> event = event(UNMATCHED, Stage.WAITING, matched.getKey());
            if (event.isPresent()) {
                List<Long> owed = event.get().getOwedToCount() > 0
                        ? event.get().getOwedToList()
                        : matched.getValue().getSubscriptionsList().stream()
                                .filter(subscription -> !isLeftToWalk(event.get(), subscription, match))
                                .toList();
                publish(event.get().toBuilder().clearOwedTo().build(), owed);
                remove(UNMATCHED, Stage.WAITING, matched.getKey());
                if (table.isEntryFull()) {
                    return result(0, true);
                }
            }
        }
        return result(0, false);
    }

    /** A version that was written before a subscription's walk began here is one of the existing ones, which the walk takes. */
    private boolean isLeftToWalk(Event unmatched, long subscription, OutboxCommand.Match match) {
        if (!unmatched.hasWrittenIn()) {
            return false;
        }
        EventQueue queue = queue(subscription);
        return queue.hasWalk()
                ? unmatched.getWrittenIn() < queue.getWalk().getGeneration()
                : match.getStartingList().contains(subscription);
    }

    void reject(OutboxCommand.Reject reject) {
        long subscription = reject.getSubscription();
        move(
                subscription,
                Stage.WAITING,
                reject.getSerial(),
                event -> appendFailed(subscription, event, reject.getFailure()));
    }

    /**
     * It leaves the events that have begun, which their deliveries end. The subscription may only have been too new to be
     * known, and such an event keeps its object's next one from beginning.
     */
    OutboxResult purge(OutboxCommand.Purge purge) {
        int purged = 0;
        for (Stage stage : List.of(Stage.WAITING, Stage.FAILED)) {
            List<Event> batch = events(purge.getSubscription(), stage, 0)
                    .takeWhile(event -> event.getSerial() <= purge.getThroughSerial())
                    .limit(MAX_EVENTS_AT_ONCE - purged)
                    .map(Outbox::withoutWrites)
                    .toList();
            // Going backwards moves the head only once.
            batch.reversed().forEach(event -> remove(purge.getSubscription(), stage, event.getSerial()));
            purged += batch.size();
        }
        return result(purged, purged == MAX_EVENTS_AT_ONCE);
    }

    OutboxResult redrive(OutboxCommand.Failures chosen, ApplyContext context) {
        boolean takesAll = chosen.getIncludesWritesLost() || table.isCommandFromV40OrEarlier();
        return takeFailures(
                chosen,
                context.range(),
                failure -> takesAll || !(failure.getCode().equals(WRITES_LOST) || failure.getWouldRepeatWrites()),
                event -> {
                    Event.Builder again = event.toBuilder().clearRetries().clearFailure();
                    if (!table.isCommandFromV51OrEarlier()) {
                        again.setMayRepeatWrites(chosen.getIncludesWritesLost());
                        if (!event.getFailure().getDelivery().isEmpty()) {
                            again.setFormerFailure(event.getFailure());
                        }
                    }
                    if (chosen.getIncludesWritesLost()) {
                        again.setConfirmedAfterRevival(
                                RecoveryEpoch.of(context.index()).revival());
                    }
                    append(chosen.getSubscription(), Stage.WAITING, again);
                });
    }

    OutboxResult discard(OutboxCommand.Failures chosen, HashRange range) {
        return takeFailures(chosen, range, _ -> true, _ -> {});
    }

    private OutboxResult takeFailures(
            OutboxCommand.Failures chosen, HashRange range, Predicate<DeliveryFailure> takes, Consumer<Event> next) {
        Iterator<Event> failures = events(chosen.getSubscription(), Stage.FAILED, chosen.getAfterSerial())
                .takeWhile(event -> event.getSerial() <= chosen.getThroughSerial())
                .iterator();
        List<Event> batch = new ArrayList<>();
        long searchedThrough = 0;
        for (int searched = 0;
                searched < MAX_FAILURES_SEARCHED && batch.size() < MAX_EVENTS_AT_ONCE && failures.hasNext();
                searched++) {
            Event event = failures.next();
            searchedThrough = event.getSerial();
            if ((chosen.getObject().isEmpty() || chosen.getObject().equals(event.getObject()))
                    && takes.test(event.getFailure())
                    && range.contains(KeyHash.of(event.getObject()))) {
                batch.add(withoutWrites(event));
            }
        }
        OutboxResult result = result(batch.size(), failures.hasNext()).toBuilder()
                .setAfterSerial(searchedThrough)
                .build();
        batch.forEach(next);
        batch.reversed().forEach(event -> remove(chosen.getSubscription(), Stage.FAILED, event.getSerial()));
        return result;
    }

    /** A failure may list thousands of writes, so a batch does not keep them. */
    private static Event withoutWrites(Event event) {
        return event.toBuilder()
                .setFailure(event.getFailure().toBuilder().clearWrites())
                .build();
    }

    /** A backlog may be far too long to go through while the split holds up writes, so that is left to later commands. */
    void noteSplit() {
        if (lastSerial() > 0) {
            table.put(STATE, state().toBuilder().setStraysFrom(EVENTS).build().toByteString());
        }
    }

    OutboxResult dropStrays(HashRange range) {
        if (!hasStrays()) {
            return result(0, false);
        }
        ByteString next = ByteString.EMPTY;
        int seen = 0;
        int dropped = 0;
        for (var row : table.scan(state().getStraysFrom(), TableView.endOf(EVENTS))) {
            if (seen++ == MAX_EVENTS_AT_ONCE) {
                next = row.key();
                break;
            }
            if (!range.contains(
                    KeyHash.of(Messages.parse(Event.parser(), row.value()).getObject()))) {
                ByteBuffer key = row.key().substring(EVENTS.size()).asReadOnlyByteBuffer();
                remove(key.getLong(), STAGES.get(key.get()), key.getLong());
                dropped++;
            }
        }
        table.put(STATE, state().toBuilder().setStraysFrom(next).build().toByteString());
        return result(dropped, !next.isEmpty());
    }

    private void move(long subscription, Stage from, long serial, Consumer<Event> next) {
        event(subscription, from, serial).ifPresent(event -> {
            next.accept(event);
            remove(subscription, from, serial);
        });
    }

    private void appendFailed(long subscription, Event event, DeliveryFailure failure) {
        append(subscription, Stage.FAILED, event.toBuilder().setFailure(failure));
        EventQueue queue = queue(subscription);
        EventQueue.Extent failed = queue.getStages(Stage.FAILED_VALUE);
        if (table.isCommandFromV37() && failed.getCount() > MAX_FAILURES_IN_V37) {
            save(queue.toBuilder().setDroppedFailures(queue.getDroppedFailures() + 1));
            remove(subscription, Stage.FAILED, failed.getHead());
        }
    }

    private void append(long subscription, Stage stage, Event.Builder event) {
        long serial = lastSerial() + 1;
        table.put(STATE, state().toBuilder().setLastSerial(serial).build().toByteString());
        if (stage == Stage.WAITING) {
            event.setAfterV37(subscription == UNMATCHED && !table.isCommandFromV37());
            event.setBehind(lastWaiting(subscription, event.getObject()));
            table.put(lastWaitingKey(subscription, event.getObject()), number(serial));
        }
        insert(subscription, stage, event.setSerial(serial).clearIsAtRest().build());
    }

    private void insert(long subscription, Stage stage, Event event) {
        table.put(eventKey(subscription, stage, event.getSerial()), event.toByteString());
        EventQueue.Builder queue = queue(subscription).toBuilder();
        EventQueue.Extent.Builder extent = queue.getStagesBuilder(stage.getNumber());
        extent.setHead(extent.getCount() == 0 ? event.getSerial() : Math.min(extent.getHead(), event.getSerial()));
        extent.setCount(extent.getCount() + 1);
        countOwed(queue, event, 1);
        if (stage == Stage.PARKED) {
            table.put(parkedKey(subscription, KeyHash.of(event.getObject())), ByteString.EMPTY);
            queue.setAtRest(queue.getAtRest() + (event.getIsAtRest() ? 1 : 0));
        }
        save(queue);
    }

    private void remove(long subscription, Stage stage, long serial) {
        EventQueue.Builder queue = queue(subscription).toBuilder();
        if (stage == Stage.WAITING) {
            Event waiting = event(subscription, stage, serial).orElseThrow();
            if (lastWaiting(subscription, waiting.getObject()) == serial) {
                table.delete(lastWaitingKey(subscription, waiting.getObject()));
            }
            countOwed(queue, waiting, -1);
        } else if (stage == Stage.PARKED) {
            Event parked = event(subscription, stage, serial).orElseThrow();
            table.delete(parkedKey(subscription, KeyHash.of(parked.getObject())));
            queue.setAtRest(queue.getAtRest() - (parked.getIsAtRest() ? 1 : 0));
        }
        table.delete(eventKey(subscription, stage, serial));
        EventQueue.Extent.Builder extent = queue.getStagesBuilder(stage.getNumber());
        assert extent.getCount() > 0 && extent.getHead() <= serial : queue;
        extent.setCount(extent.getCount() - 1);
        if (extent.getCount() == 0) {
            extent.clearHead();
        } else if (extent.getHead() == serial) {
            extent.setHead(scan(subscription, stage, serial + 1)
                    .findFirst()
                    .orElseThrow()
                    .getSerial());
        }
        save(queue);
    }

    private static void countOwed(EventQueue.Builder unmatched, Event event, int change) {
        for (long subscription : event.getOwedToList()) {
            long count = unmatched.getOwedOrDefault(subscription, 0) + change;
            if (count == 0) {
                unmatched.removeOwed(subscription);
            } else {
                unmatched.putOwed(subscription, count);
            }
        }
    }

    void save(EventQueue.Builder queue) {
        ByteString key = queueKey(queue.getSubscription());
        if (!queue.hasWalk() && queue.getStagesList().stream().allMatch(extent -> extent.getCount() == 0)) {
            table.delete(key);
        } else {
            table.put(key, queue.build().toByteString());
        }
    }

    private static DeliveryFailure loop(String why) {
        return DeliveryFailure.newBuilder()
                .setCode(LOOP)
                .setMessage(why + ", so the function was not invoked for it")
                .build();
    }

    private static OutboxResult result(int events, boolean more) {
        return OutboxResult.newBuilder().setEvents(events).setMore(more).build();
    }
}
