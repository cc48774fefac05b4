package dev.driftwood.invocation.attempt;

import dev.driftwood.continuation.Answer;
import dev.driftwood.continuation.Continuation;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.Step;
import dev.driftwood.invocation.function.Grants;
import dev.driftwood.invocation.home.HomeUnreachable;
import dev.driftwood.invocation.placement.Placement;
import dev.driftwood.invocation.placement.PlacementDecision;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.store.object.StoreException;
import java.util.Optional;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a function from effect to effect, for as long as it is best run on this node.
 *
 * <p>An attempt is soft state. Whatever goes wrong, it may simply stop: its home notices the silence and starts
 * another. The {@link CommitProtocol} sees to it that its writes apply once all the same.
 */
public record EffectHandler(
        Placement placement,
        AttemptShipper courier,
        GuestExecutor workers,
        StoreEffects store,
        CommitProtocol commits,
        DryRun dryRun,
        Forks forks,
        SharedRunListener followers,
        CapturedOutputs outputs) {
    private static final int MAX_READS_IN_A_TURN = 8;
    private static final Logger log = LoggerFactory.getLogger(EffectHandler.class);

    /** Returns how the function ended, or nothing if it has gone on to another node. */
    private Optional<Step.Finished> handle(Attempt attempt, Step step)
            throws PermanentFailureException, SupersededException, HomeUnreachable {
        while (step instanceof Step.Yielded(Effect effect, Continuation rest)) {
            try (rest) {
                attempt.payForHistory();
                if (CapturedOutputs.concerns(attempt, effect)) {
                    Answer answer = outputs.perform(attempt, effect, rest);
                    step = turn(attempt, () -> rest.resume(answer));
                    continue;
                }
                if (attempt.heldWrite().isPresent()) {
                    dryRun.checkBeforeWriting(attempt, rest);
                }
                commits.saveHeldWrite(attempt);
                while (placement.choose(effect, rest, attempt.journey()) instanceof PlacementDecision.At(var node)) {
                    if (courier.ship(node, attempt, rest)) {
                        store.missed(effect);
                        return Optional.empty();
                    }
                    attempt.journey().refusedBy(node);
                }
                step = resume(attempt, effect, rest);
            }
        }
        if (!(step instanceof Step.Finished end)) {
            throw new SupersededException("this node abandoned it: " + step);
        }
        if (PermanentFailureException.ranOutOfCpu(end.outcome())
                && attempt.fallbackReason().isPresent()) {
            throw PermanentFailureException.slowEngine(attempt.fallbackReason().get());
        }
        outputs.complete(attempt, end.outcome());
        return Optional.of(end);
    }

    private Answer perform(Attempt attempt, Effect effect, Continuation rest, ReadBuffer scratch)
            throws PermanentFailureException, SupersededException, HomeUnreachable {
        Grants grants = Grants.of(attempt.request().getCode());
        Optional<Answer> denied = StoreEffects.deny(effect, grants);
        if (denied.isPresent()) {
            return RenditionDependencies.note(attempt, effect, denied.get());
        }
        return switch (effect) {
            case Effect.Read read -> store.read(read, attempt, scratch);
            case Effect.Refetch(var read) -> store.read(read, attempt, scratch);
            case Effect.Open(var key) -> lookUp(attempt, key);
            case Effect.Stat(var key) -> lookUp(attempt, key);
            case Effect.List list ->
                RenditionDependencies.note(attempt, list, attempt.history().answer(() -> store.list(list, grants)));
            case Effect.Look _ -> throw new IllegalStateException("a turn does not end at a look");
            case Effect.Fork fork -> forks.answer(attempt, fork, rest);
            case Effect.Mutation mutation -> {
                dryRun.checkBeforeWriting(attempt, rest);
                yield commits.writeOnce(attempt, mutation);
            }
        };
    }

    /** Returns the invocation's entry if it ended here, and its gateway should be told. */
    public Optional<Entry> run(Attempt attempt, Step first) {
        if (attempt.task().isPresent()) {
            forks.runTask(attempt, () -> handle(attempt, first));
            return Optional.empty();
        }
        try {
            try {
                Optional<Step.Finished> end = handle(attempt, first);
                return end.isEmpty()
                        ? Optional.empty()
                        : commits.finish(attempt, end.get().outcome());
            } catch (PermanentFailureException doomed) {
                return commits.steps().giveUp(attempt, doomed.faultOf(attempt));
            } catch (ShardUnavailable unavailable) {
                commits.steps().block(attempt, unavailable.blocked());
                return Optional.empty();
            }
        } catch (SupersededException | HomeUnreachable | StoreException e) {
            log.info("An attempt stopped: {}", e.getMessage());
            if (e instanceof HomeUnreachable
                    || e instanceof StoreException.Unavailable
                    || e instanceof StoreException.OutcomeUnknown) {
                attempt.stopAtSilence();
            }
            return Optional.empty();
        } finally {
            attempt.takeHeldWrite().ifPresent(HeldWrite::close);
        }
    }

    private Step resume(Attempt attempt, Effect effect, Continuation rest)
            throws PermanentFailureException, SupersededException, HomeUnreachable {
        History history = attempt.history();
        history.note(effect);
        Optional<Answer> assumed = commits.tryHold(attempt, effect);
        if (assumed.isPresent()) {
            attempt.journey().resumed(effect, rest, false);
            return turn(attempt, () -> rest.resume(assumed.get()));
        }
        boolean pulls = effect instanceof Effect.Read read && store.startPulling(read, attempt.journey());
        try (var scratch = store.scratch()) {
            Answer answer = perform(attempt, effect, rest, scratch);
            attempt.journey().resumed(effect, rest, pulls);
            attempt.lodger().ifPresent(lodger -> lodger.holdsBuffer(scratch.bytes()));
            return turn(attempt, () -> readOn(attempt, rest.resume(answer)));
        } catch (StoreException.VersionGone gone) {
            if (history.isBoundByIntents()) {
                throw PermanentFailureException.versionGone(gone);
            }
            throw gone;
        } finally {
            attempt.lodger().ifPresent(lodger -> lodger.holdsBuffer(0));
        }
    }

    /** While a function streams bytes that are at hand, there is nothing to wait for or decide, so its turn goes on. */
    private Step readOn(Attempt attempt, Step step) {
        StoreEffects.AtHand atHand = store.new AtHand(MAX_READS_IN_A_TURN - 1);
        for (int reads = 1;
                reads < MAX_READS_IN_A_TURN
                        && step instanceof Step.Yielded(Effect.Read read, Continuation rest)
                        && attempt.journey().leg().goesOnWith(read)
                        && atHand.has(read);
                reads++) {
            attempt.history().note(read);
            attempt.journey().resumed(read, rest, false);
            step = rest.resume(store.readInPlace(read));
        }
        return step;
    }

    /** Runs guest code until its next step. */
    public Step turn(Attempt attempt, Supplier<Step> guest) {
        Step next = workers.run(attempt, () -> passLooks(attempt, guest.get()));
        attempt.journey().reached(next);
        return next;
    }

    /** A pause before a look is only a chance to hand the state to other invocations, so the turn goes on. */
    private Step passLooks(Attempt attempt, Step step) {
        attempt.share(step, followers);
        while (step instanceof Step.Yielded(Effect.Look _, Continuation rest)) {
            step = rest.resume(new Answer.Proceed());
            attempt.share(step, followers);
        }
        return step;
    }

    private Answer lookUp(Attempt attempt, String key) throws PermanentFailureException, SupersededException {
        Optional<Answer> pinned = CapturedOutputs.pinnedSource(attempt, key);
        if (pinned.isPresent()) {
            return pinned.get();
        }
        attempt.lookedUp(key);
        return RenditionDependencies.note(
                attempt, new Effect.Stat(key), attempt.history().answer(() -> store.lookUp(key)));
    }
}
