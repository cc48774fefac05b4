package dev.driftwood.gateway.api;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonRawValue;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.driftwood.invocation.trigger.Trigger;
import dev.driftwood.invocation.trigger.TriggerBacklogs;
import dev.driftwood.invocation.trigger.TriggerBacklogs.Totals;
import dev.driftwood.invocation.trigger.TriggerService.Obstacle;
import dev.driftwood.store.outbox.Outbox;
import dev.driftwood.store.wire.Backlog;
import dev.driftwood.store.wire.DeliveryFailure;
import dev.driftwood.store.wire.Event;
import dev.driftwood.store.wire.EventFilter;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The JSON that the endpoints for triggers and jobs reply with. */
final class TriggerReplies {
    private TriggerReplies() {}

    /**
     * @param totals nothing in the reply to a change, which asks no shard
     * @param isCallers otherwise the caller only monitors it, and sees neither its arguments nor its receiver
     */
    static Description describe(
            Trigger trigger,
            Optional<Obstacle> obstacle,
            Optional<Totals> totals,
            InstantSource clock,
            boolean isCallers) {
        Definition definition = Definition.of(trigger, obstacle, isCallers);
        return trigger.kind() == Trigger.Kind.JOB
                ? OfJob.of(trigger, definition, totals)
                : OfTrigger.of(
                        trigger,
                        definition,
                        totals.map(all -> Counts.of(all.of(trigger), all.unreachableShards(), clock)));
    }

    sealed interface Description {}

    /**
     * @param accessKey null if the cluster's owner made it
     * @param stalled why none of its events can be sent, or null
     */
    record Definition(
            String name,
            String prefix,
            List<String> suffixes,
            String function,
            @JsonRawValue @Nullable String arguments,
            boolean workflow,
            @Nullable Double rate,
            @JsonProperty("notify") @Nullable String receiver,
            @Nullable String accessKey,
            String modified,
            @Nullable Obstacle stalled) {
        static Definition of(Trigger trigger, Optional<Obstacle> obstacle, boolean isCallers) {
            String receiver = trigger.definition().getNotify();
            double rate = trigger.definition().getRate();
            return new Definition(
                    trigger.name(),
                    trigger.prefix(),
                    trigger.filter().getSuffixesList(),
                    trigger.function(),
                    isCallers ? trigger.arguments() : null,
                    trigger.definition().getIsWorkflow(),
                    rate == 0 ? null : rate,
                    receiver.isEmpty() || !isCallers ? null : receiver,
                    trigger.accessKey().orElse(null),
                    trigger.modified().toString(),
                    obstacle.orElse(null));
        }
    }

    record OfTrigger(
            @JsonUnwrapped Definition definition,
            List<String> on,
            boolean existing,
            @Nullable Counts backlog) implements Description {
        static OfTrigger of(Trigger trigger, Definition definition, Optional<Counts> backlog) {
            EventFilter filter = trigger.filter();
            List<String> on = filter.getSkipsWrites()
                    ? List.of("delete")
                    : filter.getTakesDeletes() ? List.of("write", "delete") : List.of("write");
            return new OfTrigger(definition, on, trigger.subscription().hasWalk(), backlog.orElse(null));
        }
    }

    /** @param total null until every shard has counted its objects */
    record OfJob(
            @JsonUnwrapped Definition definition,
            State state,
            long succeeded,
            long failed,
            long running,
            @Nullable Long total,
            int unreachableShards)
            implements Description {
        enum State {
            RUNNING,
            PAUSED,
            DONE
        }

        static OfJob of(Trigger job, Definition definition, Optional<Totals> totals) {
            Backlog counts = totals.map(all -> all.of(job)).orElse(Backlog.getDefaultInstance());
            State state = totals.filter(all -> all.isDone(job)).isPresent()
                    ? State.DONE
                    : job.definition().getIsPaused() ? State.PAUSED : State.RUNNING;
            long total = counts.getCompleted()
                    + counts.getFailed()
                    + counts.getRunning()
                    + counts.getWaiting()
                    + counts.getUnqueued();
            return new OfJob(
                    definition,
                    state,
                    counts.getCompleted(),
                    counts.getFailed(),
                    counts.getRunning(),
                    totals.filter(all -> all.isCounted(job)).isPresent() ? total : null,
                    totals.map(Totals::unreachableShards).orElse(0));
        }
    }

    /** @param unreachableShards how many shards these counts leave out */
    record Counts(
            long waiting, long running, double ageSeconds, long failed, long droppedFailures, int unreachableShards) {
        static Counts of(Backlog backlog, int unreachableShards, InstantSource clock) {
            return new Counts(
                    backlog.getWaiting() + backlog.getUnqueued(),
                    backlog.getRunning(),
                    TriggerBacklogs.ageOf(backlog, clock).toMillis() / 1000.0,
                    backlog.getFailed(),
                    backlog.getDroppedFailures(),
                    unreachableShards);
        }
    }

    /** @param invocation its id as the caller would look it up, or null if the function was not invoked */
    record Failure(
            String object,
            long version,
            String event,
            String written,
            Json.Problem error,
            @Nullable String invocation,
            List<String> writes,
            int unlistedWrites,
            @Nullable Integer committedSteps,
            boolean wouldRepeatWrites) {
        static Failure of(Event event, String callersPrefix) {
            DeliveryFailure failure = event.getFailure();
            String id = failure.getDelivery();
            return new Failure(
                    event.getObject(),
                    event.getVersion(),
                    event.getIsDelete() ? "delete" : "write",
                    Instant.ofEpochMilli(event.getWrittenMillis()).toString(),
                    new Json.Problem(failure.getCode(), failure.getMessage()),
                    !id.isEmpty() && id.startsWith(callersPrefix) ? id.substring(callersPrefix.length()) : null,
                    failure.getWritesList(),
                    failure.getUnlistedWrites(),
                    failure.hasCommittedSteps() ? failure.getCommittedSteps() : null,
                    failure.getWouldRepeatWrites() || failure.getCode().equals(Outbox.WRITES_LOST));
        }
    }

    /** @param next where the next page begins, or null after the last */
    record Failures(List<Failure> failures, @Nullable String next, int unreachableShards) {}
}
