package dev.driftwood.invocation.trigger;

import dev.driftwood.invocation.trigger.TriggerCatalog.Draft;
import dev.driftwood.invocation.trigger.TriggerCatalog.PutResult;
import dev.driftwood.invocation.wire.TriggerDefinition;
import dev.driftwood.replication.map.MapCache;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.outbox.BackfillScans;
import dev.driftwood.store.outbox.Outboxes;
import dev.driftwood.store.outbox.Outboxes.Survey;
import dev.driftwood.store.peer.ShardSweep;
import dev.driftwood.store.wire.EventFilter;
import dev.driftwood.store.wire.OutboxCommand;
import dev.driftwood.store.wire.OutboxQuery;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Makes triggers and jobs, in the order of steps that {@link BackfillScans} relies on. Methods throw a {@code StoreException} if too little of
 * the cluster can be reached, and may then be repeated.
 */
public final class TriggerStarter {
    private final TriggerCatalog catalog;
    private final Outboxes outboxes;
    private final Outboxes patient;
    private final MapCache maps;
    private final Consumer<String> applyCommitted;

    /** @param applyCommitted has the shards apply the committed writes under a prefix */
    TriggerStarter(TriggerCatalog catalog, Outboxes outboxes, MapCache maps, Consumer<String> applyCommitted) {
        this.catalog = catalog;
        this.outboxes = outboxes;
        this.patient = outboxes.waiting(ShardSweep.TIME_TO_SIT_OUT_A_CRASH);
        this.maps = maps;
        this.applyCommitted = applyCommitted;
    }

    /** If it saves the trigger, it returns once every write that begins on any node is covered. */
    public PutResult putTrigger(
            String name,
            EventFilter filter,
            TriggerDefinition definition,
            boolean coversExisting,
            Predicate<Trigger> mayReplace) {
        var draft = new Draft(filter, definition, coversExisting ? OptionalLong.of(0) : OptionalLong.empty());
        PutResult result = catalog.save(name, draft, mayReplace);
        if (result instanceof PutResult.Saved(Trigger trigger)) {
            if (trigger.subscription().getIsStarting()) {
                beginWalk(trigger);
            }
            catalog.awaitOldLeases();
        }
        return result;
    }

    /** The trigger is saved by now, so no failure may say that nothing was done. */
    private void beginWalk(Trigger trigger) {
        try {
            if (!applyEverywhere(
                    patient,
                    OutboxCommand.newBuilder().setWalk(trigger.subscription().getWalk()))) {
                throw new StoreException.Unavailable("some shards have yet to hear of it", null);
            }
            var _ = catalog.markStarted(trigger);
        } catch (StoreException e) {
            throw new StoreException.OutcomeUnknown("the trigger is saved, but " + e.getMessage(), e);
        }
    }

    /** @param names only its prefix and its suffixes count */
    public PutResult startJob(String name, EventFilter names, TriggerDefinition definition, Predicate<Trigger> isOwn) {
        applyCommitted.accept(names.getPrefix());
        Survey<Long> generations =
                patient.survey(maps.current(), OutboxQuery.getDefaultInstance(), (_, report) -> report.getGeneration());
        long next = generations.answers().stream().reduce(0L, Math::max) + 1;
        if (generations.unreachableShards() > 0
                || !applyEverywhere(patient, OutboxCommand.newBuilder().setRaiseGeneration(next))) {
            throw new StoreException.Unavailable("a job can start only once every shard has answered", null);
        }
        EventFilter filter =
                names.toBuilder().setSkipsWrites(true).clearTakesDeletes().build();
        PutResult result = catalog.save(
                Trigger.Kind.JOB.qualify(name), new Draft(filter, definition, OptionalLong.of(next)), isOwn);
        if (result instanceof PutResult.Saved(Trigger job)) {
            // This only tells the leaders sooner than their copies of the catalog would.
            var _ = applyEverywhere(
                    outboxes,
                    OutboxCommand.newBuilder().setWalk(job.subscription().getWalk()));
        }
        return result;
    }

    private boolean applyEverywhere(Outboxes through, OutboxCommand.Builder command) {
        OutboxCommand shared = command.build();
        Survey<Integer> applied = through.survey(
                maps.current(),
                OutboxQuery.getDefaultInstance(),
                (hashes, _) -> through.applyThroughout(hashes, shared.toBuilder()));
        return applied.unreachableShards() == 0;
    }
}
