package dev.driftwood.gateway.api;

import com.fasterxml.jackson.annotation.JsonRawValue;
import dev.driftwood.invocation.trigger.Trigger;
import dev.driftwood.invocation.trigger.TriggerBacklogs;
import dev.driftwood.invocation.trigger.TriggerService.Obstacle;
import dev.driftwood.store.wire.Backlog;
import dev.driftwood.store.wire.DeliveryFailure;
import dev.driftwood.store.wire.Event;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The JSON that the endpoints for triggers reply with. */
final class TriggerReplies {
    private TriggerReplies() {}

    /**
     * @param accessKey null if the cluster's owner made it
     * @param stalled why none of its events can be sent, or null
     * @param backlog null in the reply to a PUT, which asks no shard
     */
    record Description(
            String name,
            String prefix,
            String function,
            @JsonRawValue String arguments,
            @Nullable String accessKey,
            String modified,
            @Nullable Obstacle stalled,
            @Nullable Counts backlog) {
        static Description of(Trigger trigger, Optional<Obstacle> obstacle, @Nullable Counts backlog) {
            return new Description(
                    trigger.name(),
                    trigger.prefix(),
                    trigger.function(),
                    trigger.arguments(),
                    trigger.accessKey().orElse(null),
                    trigger.modified().toString(),
                    obstacle.orElse(null),
                    backlog);
        }
    }

    /** @param unreachableShards how many shards these counts leave out */
    record Counts(
            long waiting, long running, double ageSeconds, long failed, long droppedFailures, int unreachableShards) {
        static Counts of(Backlog backlog, int unreachableShards, InstantSource clock) {
            return new Counts(
                    backlog.getWaiting(),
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
            String written,
            Json.Problem error,
            @Nullable String invocation,
            List<String> writes,
            int unlistedWrites) {
        static Failure of(Event event, String callersPrefix) {
            DeliveryFailure failure = event.getFailure();
            String id = failure.getDelivery();
            return new Failure(
                    event.getObject(),
                    event.getVersion(),
                    Instant.ofEpochMilli(event.getWrittenMillis()).toString(),
                    new Json.Problem(failure.getCode(), failure.getMessage()),
                    !id.isEmpty() && id.startsWith(callersPrefix) ? id.substring(callersPrefix.length()) : null,
                    failure.getWritesList(),
                    failure.getUnlistedWrites());
        }
    }

    /** @param next where the next page begins, or null after the last */
    record Failures(List<Failure> failures, @Nullable String next, int unreachableShards) {}
}
