package dev.driftwood.invocation.trigger;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.driftwood.invocation.InvocationReply;
import dev.driftwood.invocation.InvocationRequest;
import dev.driftwood.invocation.Invocations;
import dev.driftwood.invocation.function.Grants;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.OutcomeUnknown;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.outbox.Outboxes;
import dev.driftwood.store.wire.DeliveryFailure;
import dev.driftwood.store.wire.Event;
import dev.driftwood.store.wire.OutboxCommand;
import dev.driftwood.store.wire.Result;
import java.time.Duration;
import java.util.Optional;
import java.util.function.DoubleSupplier;
import java.util.function.Function;

/**
 * Sends an event's invocation as the trigger now defines it, with the rights that the trigger's key now has.
 *
 * @param grantsOfKey gives nothing for a key that has been revoked
 * @param share of all objects, those in the shards that this node leads
 */
record TriggerInvoker(
        TriggerCatalog triggers,
        Function<String, Optional<Grants>> grantsOfKey,
        Invocations invocations,
        DoubleSupplier share,
        Outboxes outboxes)
        implements EventSender {
    /** Waiting lets the function start before it is accepted, which saves a commit. Its home sees a longer run to its end. */
    private static final Duration WAIT = Duration.ofSeconds(2);

    @Override
    public boolean tryAdmit(long subscription) {
        return invocations.admitBackground(
                triggers.lastKnownWithId(subscription).map(Trigger::function).orElse(""));
    }

    @Override
    public double rateOf(long subscription) {
        return triggers.lastKnownWithId(subscription)
                .map(Trigger::definition)
                .filter(known -> !known.getIsPaused())
                .map(known -> known.getRate() > 0 ? known.getRate() * share.getAsDouble() : Double.POSITIVE_INFINITY)
                .orElse(0.0);
    }

    @Override
    public Result send(long subscription, Event event) {
        try {
            Optional<Trigger> trigger = triggers.withId(subscription)
                    .filter(found -> !found.definition().getIsPaused());
            Optional<Grants> grants = trigger.flatMap(this::grantsOf);
            return grants.isPresent() ? send(trigger.orElseThrow(), grants.get(), event) : Result.STALLED;
        } catch (StoreException _) {
            return Result.STALLED;
        } catch (NotApplied | OutcomeUnknown _) {
            return Result.DEFERRED;
        }
    }

    Optional<Grants> grantsOf(Trigger trigger) {
        return trigger.accessKey().map(grantsOfKey).orElse(Optional.of(Grants.ALL));
    }

    private Result send(Trigger trigger, Grants grants, Event event) throws NotApplied, OutcomeUnknown {
        String arguments = trigger.argumentsFor(event);
        if (arguments.getBytes(UTF_8).length > InvocationRequest.MAX_ARGUMENTS_BYTES) {
            reject(trigger, event);
            return Result.TAKEN;
        }
        var request = new InvocationRequest(
                trigger.invocationIdFor(event),
                trigger.function(),
                arguments,
                grants,
                Optional.empty(),
                "",
                trigger.accessKey().orElse(""),
                new InvocationRequest.Handling(true, false, trigger.definition().getNotify(), false));
        return switch (invocations.invoke(
                trigger.definition().getIsWorkflow() ? request.asWorkflow() : request,
                Optional.of(trigger.originOf(event)),
                WAIT)) {
            case InvocationReply.Accepted _ -> Result.TAKEN;
            case InvocationReply.Unknown _ -> Result.UNKNOWN;
            case InvocationReply.Refused(var reason, var _) ->
                switch (reason) {
                    case UNKNOWN_FUNCTION -> Result.STALLED;
                    case CONFLICT, OVERLOADED, UNAVAILABLE -> Result.DEFERRED;
                };
        };
    }

    private void reject(Trigger trigger, Event event) throws NotApplied, OutcomeUnknown {
        var reject = OutboxCommand.Reject.newBuilder()
                .setSubscription(trigger.id())
                .setSerial(event.getSerial())
                .setFailure(DeliveryFailure.newBuilder()
                        .setCode("arguments_too_large")
                        .setMessage("with this key filled in, the arguments exceed "
                                + InvocationRequest.MAX_ARGUMENTS_BYTES + " bytes"));
        outboxes.apply(KeyHash.of(event.getObject()), OutboxCommand.newBuilder().setReject(reject));
    }
}
