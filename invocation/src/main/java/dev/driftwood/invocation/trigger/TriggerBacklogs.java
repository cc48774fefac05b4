package dev.driftwood.invocation.trigger;

import dev.driftwood.replication.map.MapCache;
import dev.driftwood.store.outbox.FailurePage;
import dev.driftwood.store.outbox.Outboxes;
import dev.driftwood.store.outbox.Outboxes.Survey;
import dev.driftwood.store.wire.Backlog;
import dev.driftwood.store.wire.Event;
import dev.driftwood.store.wire.FailurePosition;
import dev.driftwood.store.wire.OutboxCommand;
import dev.driftwood.store.wire.OutboxQuery;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** The backlogs and failures of the whole cluster. Each call asks every shard, and does without those that are down. */
public final class TriggerBacklogs {
    /** What the shards that answered came to. */
    public record Partial<T>(T value, int unreachableShards) {}

    private final Outboxes outboxes;
    private final MapCache maps;

    TriggerBacklogs(Outboxes outboxes, MapCache maps) {
        this.outboxes = outboxes;
        this.maps = maps;
    }

    /** The same, but it waits this long for each shard. */
    public TriggerBacklogs waiting(Duration patience) {
        return new TriggerBacklogs(outboxes.waiting(patience), maps);
    }

    /** The backlogs of the shards that answered, added up. */
    public record Totals(Map<Long, Backlog> byId, int shards, int unreachableShards) {
        public Backlog of(Trigger trigger) {
            return byId.getOrDefault(trigger.id(), Backlog.getDefaultInstance());
        }

        /** Whether every object of its walk has been counted. */
        public boolean isCounted(Trigger trigger) {
            return unreachableShards == 0 && of(trigger).getShardsCounted() == shards;
        }

        /** Whether every object of its walk has succeeded or failed. */
        public boolean isDone(Trigger job) {
            Backlog left = of(job);
            return unreachableShards == 0
                    && left.getShardsQueued() == shards
                    && left.getWaiting() + left.getRunning() == 0;
        }
    }

    public Totals totals() {
        Survey<List<Backlog>> survey = outboxes.survey(
                maps.current(), OutboxQuery.getDefaultInstance(), (_, report) -> report.getBacklogsList());
        return new Totals(sum(survey.answers()), survey.answers().size(), survey.unreachableShards());
    }

    /** A page of the failed events, the most recently written first. */
    public Partial<FailurePage<Event>> failures(Trigger trigger, int limit, Optional<FailurePosition> from) {
        var query = OutboxQuery.newBuilder().setSubscription(trigger.id()).setFailures(limit);
        from.ifPresent(query::setFrom);
        // The answers are merged as they arrive, so that those of thousands of shards are never all in memory.
        var page = new FailurePage<Event>(FailurePage::positionOf, limit, FailurePage.MAX_BYTES, from);
        Survey<Integer> survey = outboxes.survey(maps.current(), query.build(), (_, report) -> {
            if (report.hasNext()) {
                page.endBefore(report.getNext());
            }
            report.getFailuresList().forEach(page::offer);
            return report.getFailuresCount();
        });
        return new Partial<>(page, survey.unreachableShards());
    }

    /**
     * Has the events that have failed so far wait again, or only those of one object. Returns how many.
     *
     * @param includesWritesLost also those whose deliveries may have written
     */
    public Partial<Integer> retry(Trigger trigger, Optional<String> object, boolean includesWritesLost) {
        return change(
                trigger,
                object,
                (command, chosen) -> command.setRedrive(chosen.toBuilder().setIncludesWritesLost(includesWritesLost)));
    }

    public Partial<Integer> discard(Trigger trigger, Optional<String> object) {
        return change(trigger, object, OutboxCommand.Builder::setDiscard);
    }

    private Partial<Integer> change(
            Trigger trigger,
            Optional<String> object,
            BiFunction<OutboxCommand.Builder, OutboxCommand.Failures, OutboxCommand.Builder> kind) {
        Survey<Integer> survey = outboxes.survey(maps.current(), OutboxQuery.getDefaultInstance(), (keys, report) -> {
            var chosen = OutboxCommand.Failures.newBuilder()
                    .setSubscription(trigger.id())
                    .setThroughSerial(report.getLastSerial())
                    .setObject(object.orElse(""))
                    .build();
            boolean hasFailures = report.getBacklogsList().stream()
                    .anyMatch(backlog -> backlog.getSubscription() == trigger.id() && backlog.getFailed() > 0);
            return hasFailures ? outboxes.applyThroughout(keys, kind.apply(OutboxCommand.newBuilder(), chosen)) : 0;
        });
        return new Partial<>(survey.answers().stream().mapToInt(count -> count).sum(), survey.unreachableShards());
    }

    /** It compares the writer's wall clock with this one, so it is for people to read. */
    public static Duration ageOf(Backlog backlog, InstantSource clock) {
        long oldest = backlog.getOldestMillis();
        return Duration.ofMillis(oldest == 0 ? 0 : Math.max(0, clock.millis() - oldest));
    }

    static Map<Long, Backlog> sum(List<List<Backlog>> ofEachShard) {
        return ofEachShard.stream()
                .flatMap(List::stream)
                .collect(Collectors.toMap(Backlog::getSubscription, backlog -> backlog, TriggerBacklogs::add));
    }

    private static Backlog add(Backlog one, Backlog other) {
        return one.toBuilder()
                .setWaiting(one.getWaiting() + other.getWaiting())
                .setRunning(one.getRunning() + other.getRunning())
                .setFailed(one.getFailed() + other.getFailed())
                .setDroppedFailures(one.getDroppedFailures() + other.getDroppedFailures())
                .setUnqueued(one.getUnqueued() + other.getUnqueued())
                .setCompleted(one.getCompleted() + other.getCompleted())
                .setShardsBegun(one.getShardsBegun() + other.getShardsBegun())
                .setShardsCounted(one.getShardsCounted() + other.getShardsCounted())
                .setShardsQueued(one.getShardsQueued() + other.getShardsQueued())
                .setOldestMillis(LongStream.of(one.getOldestMillis(), other.getOldestMillis())
                        .filter(millis -> millis != 0)
                        .min()
                        .orElse(0))
                .build();
    }
}
