package dev.driftwood.invocation.attempt;

import dev.driftwood.continuation.Answer;
import dev.driftwood.continuation.Continuation;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.Outcome;
import dev.driftwood.continuation.Step;
import dev.driftwood.invocation.function.Grants;
import dev.driftwood.invocation.home.HomeUnreachable;
import dev.driftwood.invocation.placement.Place;
import dev.driftwood.invocation.placement.Placement;
import dev.driftwood.invocation.wire.Ending;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.FinalWrite;
import dev.driftwood.invocation.wire.Intent;
import dev.driftwood.store.object.PreparedWrite;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.object.WriteId;
import java.util.Optional;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a function from effect to effect, for as long as it is best run on this node.
 *
 * <p>An attempt is soft state. Whatever goes wrong, it may simply stop: its home notices the silence and starts
 * another. All that it must never do is write before home has granted the intent, unless home itself applies the write
 * together with the outcome ({@link HeldWrite}).
 */
public record EffectHandler(
        Placement placement, Courier courier, Workers workers, StoreEffects store, Steps steps, Followers followers) {
    private static final int MAX_READS_IN_A_TURN = 8;
    private static final Logger log = LoggerFactory.getLogger(EffectHandler.class);

    /** Returns the invocation's entry if it ended here, and its gateway should be told. */
    public Optional<Entry> run(Attempt attempt, Step first) {
        try {
            try {
                return handle(attempt, first);
            } catch (Doomed doomed) {
                return steps.giveUp(attempt, doomed.fault());
            } catch (ShardUnavailable unavailable) {
                steps.block(attempt, unavailable.blocked());
                return Optional.empty();
            }
        } catch (Superseded | HomeUnreachable | StoreException e) {
            log.info("An attempt stopped: {}", e.getMessage());
            return Optional.empty();
        } finally {
            attempt.takeHeldWrite().ifPresent(HeldWrite::close);
        }
    }

    private Optional<Entry> handle(Attempt attempt, Step step) throws Doomed, Superseded, HomeUnreachable {
        while (step instanceof Step.Yielded(Effect effect, Continuation rest)) {
            try (rest) {
                saveHeldWrite(attempt);
                while (placement.choose(effect, rest, attempt.journey()) instanceof Place.At(var node)) {
                    if (courier.ship(node, attempt, rest)) {
                        store.missed(effect);
                        return Optional.empty();
                    }
                    attempt.journey().refusedBy(node);
                }
                step = resume(attempt, effect, rest);
            }
        }
        if (step instanceof Step.Finished(Outcome outcome, var _)) {
            return finish(attempt, outcome);
        }
        throw new Superseded("this node abandoned it: " + step);
    }

    private Step resume(Attempt attempt, Effect effect, Continuation rest) throws Doomed, Superseded, HomeUnreachable {
        History history = attempt.history();
        history.note(effect);
        Optional<HeldWrite> held = effect instanceof Effect.Write write && attempt.mayRunAheadOf(write)
                ? store.tryHold(write, Grants.of(attempt.request().getCode()))
                : Optional.empty();
        if (held.isPresent()) {
            attempt.hold(held.get());
            attempt.journey().resumed(effect, rest, false);
            return turn(attempt, () -> rest.resume(held.get().assumedAnswer()));
        }
        boolean pulls = effect instanceof Effect.Read read && store.startPulling(read, attempt.journey());
        try (var scratch = store.scratch()) {
            Answer answer = perform(attempt, effect, scratch);
            attempt.journey().resumed(effect, rest, pulls);
            return turn(attempt, () -> readOn(attempt, rest.resume(answer)));
        } catch (StoreException.VersionGone gone) {
            if (history.isBoundByIntents()) {
                throw Doomed.versionGone(gone);
            }
            throw gone;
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

    private Answer perform(Attempt attempt, Effect effect, Scratch scratch) throws Doomed, Superseded, HomeUnreachable {
        Optional<Answer> denied =
                StoreEffects.deny(effect, Grants.of(attempt.request().getCode()));
        if (denied.isPresent()) {
            return denied.get();
        }
        return switch (effect) {
            case Effect.Read read -> store.read(read, scratch);
            case Effect.Refetch(var read) -> store.read(read, scratch);
            case Effect.Open(var key) -> lookUp(attempt, key);
            case Effect.Stat(var key) -> lookUp(attempt, key);
            case Effect.List list -> attempt.history().answer(() -> store.list(list));
            case Effect.Mutation mutation -> writeOnce(attempt, mutation);
        };
    }

    /** Runs guest code until its next step. */
    public Step turn(Attempt attempt, Supplier<Step> guest) {
        Step next = workers.run(attempt, guest);
        attempt.journey().reached(next);
        attempt.share(next, followers);
        return next;
    }

    private Answer lookUp(Attempt attempt, String key) throws Doomed, Superseded {
        attempt.lookedUp(key);
        return attempt.history().answer(() -> store.lookUp(key));
    }

    private Answer writeOnce(Attempt attempt, Effect.Mutation mutation) throws Doomed, Superseded, HomeUnreachable {
        Optional<Answer> badName = StoreEffects.rejectBadName(mutation.key());
        if (badName.isPresent()) {
            return badName.get();
        }
        History history = attempt.history();
        Intent intent = history.intent(mutation.key());
        if (!history.isReplaying()) {
            // An intent has to be settled, so one at a shard that is down would bind the invocation until it returns.
            store.requireWritable(mutation.key());
            steps.intend(attempt, intent);
        }
        WriteId id = attempt.number().write(history.step());
        history.advance(intent);
        return history.answer(() -> store.write(mutation, id, history.mark()));
    }

    /** The function did not end after its blind write, or home could not apply that, so it takes the ordinary way. */
    private void saveHeldWrite(Attempt attempt) throws Doomed, Superseded, HomeUnreachable {
        try (HeldWrite held = attempt.takeHeldWrite().orElse(null)) {
            if (held != null && !(writeOnce(attempt, held.write()) instanceof Answer.Written)) {
                throw new Superseded("its function had run on past a write that was not saved");
            }
        }
    }

    private Optional<Entry> finish(Attempt attempt, Outcome outcome) throws Doomed, Superseded, HomeUnreachable {
        if (Doomed.ranOutOfCpu(outcome) && attempt.fallbackReason().isPresent()) {
            throw Doomed.slowEngine(attempt.fallbackReason().get());
        }
        if (attempt.history().isReplaying()) {
            throw Doomed.endedEarly(outcome);
        }
        if (outcome instanceof Outcome.Failed failed) {
            // The function chose its code, and must not be able to forge a line of the log with it.
            log.info("The function failed: {}", failed.code().replaceAll("\\p{Cntrl}", " "));
        }
        Ending ending = attempt.ending(outcome);
        if (attempt.heldWrite().isPresent()
                && finishWith(attempt, ending, attempt.heldWrite().get()) instanceof Steps.Finish.Ended(var entry)) {
            return entry;
        }
        saveHeldWrite(attempt);
        return steps.finish(attempt, ending, Optional.empty()) instanceof Steps.Finish.Ended(var entry)
                ? entry
                : Optional.empty();
    }

    private Steps.Finish finishWith(Attempt attempt, Ending ending, Effect.Write write)
            throws Superseded, HomeUnreachable {
        try (PreparedWrite prepared = store.prepare(write).orElse(null)) {
            if (prepared == null) {
                return new Steps.Finish.Denied();
            }
            var last = FinalWrite.newBuilder().setKey(write.key()).setPrepared(prepared.command());
            Steps.Finish finish = steps.finish(attempt, ending, Optional.of(last.build()));
            if (finish instanceof Steps.Finish.Ended) {
                prepared.noteCommitted();
            }
            return finish;
        }
    }
}
