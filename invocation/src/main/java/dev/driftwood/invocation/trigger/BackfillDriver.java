package dev.driftwood.invocation.trigger;

import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.OutcomeUnknown;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.outbox.BackfillScans;
import dev.driftwood.store.outbox.Outboxes;
import dev.driftwood.store.wire.Backlog;
import dev.driftwood.store.wire.OutboxCommand;
import dev.driftwood.store.wire.Walk;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.LongPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the shards that this node leads take the next step of their {@link BackfillScans} when a queue runs low, and forget those of deleted
 * subscriptions. A walk that was forgotten too soon would begin again, so that waits until nobody would send its events.
 */
final class BackfillDriver {
    private static final Logger log = LoggerFactory.getLogger(BackfillDriver.class);

    private record Step(GroupId shard, long subscription) {}

    private final Outboxes outboxes;
    private final LongPredicate isGoneForGood;
    private final Executor tasks;
    private final Set<Step> underWay = ConcurrentHashMap.newKeySet();

    BackfillDriver(Outboxes outboxes, LongPredicate isGoneForGood, Executor tasks) {
        this.outboxes = outboxes;
        this.isGoneForGood = isGoneForGood;
        this.tasks = tasks;
    }

    /** Returns whether a walk has more to do in the shard. It never waits. */
    boolean review(OutboxSummary outbox, List<Walk> known) {
        Map<Long, Backlog> begun = new HashMap<>();
        outbox.backlogs().stream()
                .filter(backlog -> backlog.getShardsBegun() > 0)
                .forEach(backlog -> begun.put(backlog.getSubscription(), backlog));
        boolean isBusy = false;
        for (Walk walk : known) {
            if (needsStep(
                    Objects.requireNonNullElse(begun.remove(walk.getSubscription()), Backlog.getDefaultInstance()))) {
                isBusy = true;
                propose(
                        new Step(outbox.shard(), walk.getSubscription()),
                        _ -> true,
                        OutboxCommand.newBuilder().setWalk(walk));
            }
        }
        for (long unknown : begun.keySet()) {
            var purge = OutboxCommand.Purge.newBuilder()
                    .setSubscription(unknown)
                    .setThroughSerial(Long.MAX_VALUE)
                    .setEndsWalk(true);
            propose(
                    new Step(outbox.shard(), unknown),
                    isGoneForGood,
                    OutboxCommand.newBuilder().setPurge(purge));
        }
        return isBusy;
    }

    private static boolean needsStep(Backlog backlog) {
        return backlog.getShardsCounted() == 0
                || (backlog.getShardsQueued() == 0 && backlog.getWaiting() <= BackfillScans.MAX_WAITING / 2);
    }

    private void propose(Step step, LongPredicate isDue, OutboxCommand.Builder command) {
        if (underWay.add(step)) {
            tasks.execute(() -> {
                try {
                    if (isDue.test(step.subscription())) {
                        outboxes.apply(step.shard(), command);
                    }
                } catch (NotApplied | OutcomeUnknown | StoreException e) {
                    log.debug("A walk in {} will try again: {}", step.shard(), e.getMessage());
                } finally {
                    underWay.remove(step);
                }
            });
        }
    }
}
