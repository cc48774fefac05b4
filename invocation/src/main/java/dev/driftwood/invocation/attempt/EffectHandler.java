package dev.driftwood.invocation.attempt;

import dev.driftwood.continuation.Continuation;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.EffectAnswer;
import dev.driftwood.continuation.LoadedFunction;
import dev.driftwood.continuation.RunInputs;
import dev.driftwood.continuation.RunSupervisor;
import dev.driftwood.continuation.Step;
import dev.driftwood.invocation.commit.CommitOutcome;
import dev.driftwood.invocation.function.Functions;
import dev.driftwood.invocation.function.Grants;
import dev.driftwood.invocation.home.HomeClient;
import dev.driftwood.invocation.home.HomeUnreachable;
import dev.driftwood.invocation.placement.Placement;
import dev.driftwood.invocation.placement.PlacementDecision;
import dev.driftwood.invocation.tracing.PhaseTimes.Phase;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.Fault;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.OriginFailure;
import dev.driftwood.store.object.StoreException;
import java.util.Optional;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a function from effect to effect, for as long as it is best run on this node, and then commits what it has written.
 *
 * <p>An attempt is soft state. Until its commit it has changed nothing, so whatever goes wrong, it may simply stop: its home
 * notices the silence and starts another.
 */
public record EffectHandler(
        Placement placement,
        AttemptShipper shipper,
        GuestExecutor guests,
        StoreEffects store,
        AttemptCommitter committer,
        Forks forks,
        SharedRunListener followers,
        Feature feature) {
    private static final Logger log = LoggerFactory.getLogger(EffectHandler.class);

    /** Returns how the function ended, or nothing if it has gone on to another node. */
    private Optional<Step.Finished> handle(Attempt attempt, Step step)
            throws PermanentFailureException, SupersededException {
        EffectAnswerer effects = effectsOf(attempt);
        while (step instanceof Step.Yielded(Effect effect, Continuation rest)) {
            try (rest;
                    ReadBuffer buffer = store.bufferFor(attempt)) {
                boolean isPlaced = effects.isPlaced(effect);
                if (isPlaced && ships(attempt, effect.placedAs(), rest)) {
                    return Optional.empty();
                }
                AttemptReadSet.beforeReading(attempt, store);
                boolean pulls = isPlaced && store.startPulling(effect.placedAs(), attempt.journey());
                attempt.times().enter(Phase.of(effect, pulls));
                EffectAnswer answer = effects.perform(effect, rest, buffer);
                attempt.journey().resumed(effect, rest, pulls);
                step = turn(attempt, () -> store.readOn(attempt, rest.resume(answer)));
            }
        }
        var memory = new AttemptMemory(attempt);
        // An outcome that was shared with it has had no turn.
        Step last = memory.payFor(step);
        memory.refuseIfShort();
        Step.Finished end = attempt.requireFinished(last);
        feature.ended(attempt, end.outcome());
        return Optional.of(end);
    }

    private Optional<Step.Finished> handleWithinMemory(Attempt attempt, Step first)
            throws PermanentFailureException, SupersededException {
        var memory = new AttemptMemory(attempt);
        memory.giveWayWhileRefusable();
        try {
            return handle(attempt, first);
        } catch (SupersededException stopped) {
            memory.failIfItCanNeverFit();
            memory.refuseIfShort();
            throw stopped;
        }
    }

    private EffectAnswerer effectsOf(Attempt attempt) {
        Grants grants = Grants.of(attempt.request().getCode());
        EffectAnswerer objects = new AuthorizedEffects(grants, new OverlaidEffects(attempt, grants, store));
        EffectAnswerer effects =
                new PipelinedAppendEffects(attempt, new ForkingEffects(attempt, forks, store, objects));
        return feature.effects(attempt, effects);
    }

    private boolean ships(Attempt attempt, Effect effect, Continuation rest) {
        attempt.times().enter(Phase.PLACEMENT);
        while (placement.choose(effect, rest, attempt.journey()) instanceof PlacementDecision.At(var node)) {
            attempt.times().enter(Phase.SHIPPING);
            if (attempt.canTravel() && shipper.ship(node, attempt, rest)) {
                store.missed(effect);
                return true;
            }
            attempt.journey().refusedBy(node);
        }
        return false;
    }

    /**
     * Returns the invocation's entry if it ended here, and its gateway should be told.
     *
     * @param afresh runs the function from its start until its first step, as is needed after a conflict
     */
    public Optional<Entry> run(Attempt attempt, Step first, Supplier<Step> afresh) {
        if (attempt.task().isPresent()) {
            forks.runTask(attempt, () -> handleWithinMemory(attempt, first));
            return Optional.empty();
        }
        attempt.reportLongWaitsTo(key -> committer.noteLongWait(attempt, key));
        attempt.logItsRunBy(() -> committer.coordinator().logEarlyRun(attempt));
        try {
            CommitOutcome decision = runOnce(attempt, first);
            while (decision instanceof CommitOutcome.Conflict) {
                attempt.restart(committer.wholeRequestOf(attempt));
                decision = runOnce(attempt, afresh.get());
            }
            return entryOf(decision);
        } catch (SupersededException | HomeUnreachable | StoreException e) {
            log.info("An attempt stopped: {}", e.getMessage());
            if (e instanceof HomeUnreachable
                    || e instanceof StoreException.Unavailable
                    || e instanceof StoreException.OutcomeUnknown) {
                attempt.stopAtSilence();
            }
            return Optional.empty();
        }
    }

    /**
     * Fails the invocation of an attempt that has met a bug of the platform on this node. Silence would look like a dead node, and have
     * the function run again to the same end. Home denies the failure if a commit may have taken effect, and then finishes that.
     */
    public Optional<Entry> failBroken(Attempt attempt, String node, Exception bug) {
        Fault fault = PermanentFailureException.internalError(node, bug).fault();
        if (attempt.task().isPresent()) {
            forks.failTask(attempt, fault);
            return Optional.empty();
        }
        try {
            return entryOf(committer.coordinator().fail(attempt, fault));
        } catch (HomeUnreachable | StoreException _) {
            attempt.stopAtSilence();
            return Optional.empty();
        }
    }

    private static Optional<Entry> entryOf(CommitOutcome decision) {
        return decision instanceof CommitOutcome.Ended(var toAnnounce) ? toAnnounce : Optional.empty();
    }

    private CommitOutcome runOnce(Attempt attempt, Step first) throws SupersededException, HomeUnreachable {
        boolean hasMoved = false;
        try {
            Optional<Step.Finished> end = handleWithinMemory(attempt, first);
            hasMoved = end.isEmpty();
            return hasMoved
                    ? new CommitOutcome.Stopped("it has moved")
                    : committer.commit(attempt, end.get().outcome());
        } catch (RerunException early) {
            return new CommitOutcome.Conflict(ObjectName.parse(early.key()));
        } catch (PermanentFailureException failure) {
            return committer.coordinator().fail(attempt, failure.fault());
        } catch (ShardUnavailable unavailable) {
            committer.coordinator().block(attempt, unavailable.blocked());
            return new CommitOutcome.Stopped("a shard is unavailable");
        } catch (StoreException failure) {
            if (OriginFailure.behind(failure).isPresent()) {
                return committer
                        .coordinator()
                        .fail(
                                attempt,
                                PermanentFailureException.originUnavailable(failure)
                                        .fault());
            }
            committer
                    .coordinator()
                    .block(attempt, HomeClient.blockedAtAnotherShard(failure).orElseThrow(() -> failure));
            return new CommitOutcome.Stopped("another shard is unavailable");
        } finally {
            if (!hasMoved) {
                attempt.turns().endAll(store);
            }
        }
    }

    /** Runs the function from its beginning until its first effect. */
    public Step start(Attempt attempt, LoadedFunction function, RunSupervisor supervisor) {
        Request request = attempt.request();
        RunInputs inputs = inputsOf(attempt, attempt.workLed().isPresent());
        return turn(
                attempt,
                feature.resumption(attempt, function, supervisor)
                        .orElse(() -> function.start(inputs, Functions.limitsOf(request.getCode()), supervisor)));
    }

    /** What every run starts from, whether at its function's beginning or at another's prefix. */
    public RunInputs inputsOf(Attempt attempt, boolean pausesAtLooks) {
        return feature.inputs(attempt, attempt.inputs(pausesAtLooks));
    }

    /** Runs guest code until its next step. */
    public Step turn(Attempt attempt, Supplier<Step> guest) {
        attempt.times().enter(Phase.QUEUE);
        Step next = guests.run(attempt, () -> {
            attempt.times().enter(Phase.COMPUTE);
            Step step = new AttemptMemory(attempt).payFor(passLooks(attempt, guest.get()));
            attempt.times().enter(Phase.HANDLER);
            return step;
        });
        attempt.journey().reached(next);
        return next;
    }

    /** A pause before a look is only a chance to hand the state to other invocations, so the turn goes on. */
    private Step passLooks(Attempt attempt, Step step) {
        attempt.share(step, followers);
        while (step instanceof Step.Yielded(Effect.Look _, Continuation rest)) {
            step = rest.resume(new EffectAnswer.Proceed());
            attempt.share(step, followers);
        }
        return step;
    }
}
