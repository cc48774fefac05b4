package dev.driftwood.invocation.trigger;

import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.OutcomeUnknown;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.outbox.Outbox;
import dev.driftwood.store.outbox.OutboxMachine;
import dev.driftwood.store.outbox.OutboxView;
import dev.driftwood.store.outbox.Outboxes;
import dev.driftwood.store.wire.Backlog;
import dev.driftwood.store.wire.Event;
import dev.driftwood.store.wire.Notify;
import dev.driftwood.store.wire.OutboxCommand;
import dev.driftwood.store.wire.Stage;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a shard's leader does for its outbox beside dispatching: it drops the events that a split gave away, matches those
 * whose writer had no lease on the catalog or whose commit had too many, and purges those of deleted triggers.
 *
 * <p><b>Why it loses no event.</b> It reads the outbox <em>first</em> and the catalog second, and its commands touch only the
 * events that it read. A trigger that this catalog lacks has been deleted, or was made after those writes began.
 * One that has been replaced since still {@linkplain Trigger#covers covers} them.
 */
final class OutboxMaintenance {
    private static final Logger log = LoggerFactory.getLogger(OutboxMaintenance.class);

    /** Each may be queued for every trigger, all in one command. */
    private static final int MATCHED_AT_ONCE = 64;

    private final Outboxes outboxes;
    private final LongPredicate isKnown;
    private final Supplier<List<Trigger>> latestTriggers;
    private final Executor tasks;
    private final Set<GroupId> underWay = ConcurrentHashMap.newKeySet();

    /** @param isKnown whether this node has heard of a trigger with the id. It must not block */
    OutboxMaintenance(
            Outboxes outboxes, LongPredicate isKnown, Supplier<List<Trigger>> latestTriggers, Executor tasks) {
        this.outboxes = outboxes;
        this.isKnown = isKnown;
        this.latestTriggers = latestTriggers;
        this.tasks = tasks;
    }

    /** It never waits. */
    void review(OutboxSummary outbox) {
        if ((outbox.hasStrays() || hasUnknownQueue(outbox)) && underWay.add(outbox.shard())) {
            tasks.execute(() -> {
                try {
                    tidy(outbox);
                } catch (NotApplied | OutcomeUnknown | StoreException e) {
                    log.debug("The upkeep of {}'s outbox will try again: {}", outbox.shard(), e.getMessage());
                } finally {
                    underWay.remove(outbox.shard());
                }
            });
        }
    }

    private boolean hasUnknownQueue(OutboxSummary outbox) {
        return outbox.backlogs().stream()
                .anyMatch(backlog -> hasUnbegun(backlog) && !isKnown.test(backlog.getSubscription()));
    }

    /** The events of a walk are left to the {@link BackfillDriver}. */
    private static boolean hasUnbegun(Backlog backlog) {
        return backlog.getShardsBegun() == 0 && backlog.getWaiting() + backlog.getFailed() > 0;
    }

    private void tidy(OutboxSummary outbox) throws NotApplied, OutcomeUnknown {
        if (outbox.hasStrays()) {
            outboxes.apply(outbox.shard(), OutboxCommand.newBuilder().setDropStrays(true));
        }
        if (!hasUnknownQueue(outbox)) {
            return;
        }
        List<Trigger> triggers = latestTriggers.get();
        for (Backlog backlog : outbox.backlogs()) {
            long subscription = backlog.getSubscription();
            if (subscription == Outbox.UNMATCHED) {
                match(outbox, triggers);
            } else if (hasUnbegun(backlog) && triggers.stream().noneMatch(trigger -> trigger.id() == subscription)) {
                var purge = OutboxCommand.Purge.newBuilder()
                        .setSubscription(subscription)
                        .setThroughSerial(outbox.lastSerial());
                outboxes.apply(outbox.shard(), OutboxCommand.newBuilder().setPurge(purge));
            }
        }
    }

    private void match(OutboxSummary outbox, List<Trigger> triggers) throws NotApplied, OutcomeUnknown {
        for (List<Event> batch = unmatched(outbox, 0);
                !batch.isEmpty();
                batch = unmatched(outbox, batch.getLast().getSerial())) {
            var match = OutboxCommand.Match.newBuilder();
            triggers.stream()
                    .filter(trigger -> trigger.subscription().getIsStarting())
                    .forEach(trigger -> match.addStarting(trigger.id()));
            for (Event event : batch) {
                List<Long> matching = triggers.stream()
                        .filter(trigger -> event.getOwedToCount() == 0 && trigger.covers(event))
                        .map(Trigger::id)
                        .toList();
                match.putBySerial(
                        event.getSerial(),
                        Notify.newBuilder().addAllSubscriptions(matching).build());
            }
            outboxes.apply(outbox.shard(), OutboxCommand.newBuilder().setMatch(match));
        }
    }

    private static List<Event> unmatched(OutboxSummary outbox, long after) throws NotApplied {
        return outbox.replica()
                .read(
                        OutboxMachine.ID,
                        (table, _) -> new OutboxView(table)
                                .events(Outbox.UNMATCHED, Stage.WAITING, after)
                                .takeWhile(event -> event.getSerial() <= outbox.lastSerial())
                                .limit(MATCHED_AT_ONCE)
                                .toList());
    }
}
