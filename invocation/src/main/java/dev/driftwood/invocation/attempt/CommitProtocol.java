package dev.driftwood.invocation.attempt;

import dev.driftwood.continuation.Answer;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.Outcome;
import dev.driftwood.invocation.function.Grants;
import dev.driftwood.invocation.home.AbandonedLocks;
import dev.driftwood.invocation.home.HomeUnreachable;
import dev.driftwood.invocation.home.InvocationIds;
import dev.driftwood.invocation.wire.Ending;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.FinalWrite;
import dev.driftwood.invocation.wire.Inheritance;
import dev.driftwood.invocation.wire.Intent;
import dev.driftwood.store.object.PreparedWrite;
import dev.driftwood.store.object.WriteId;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An attempt's side of exactly-once: its writes and its outcome. All that it must never do is write before home has granted
 * the intent, unless home itself applies the write together with the outcome. {@code InvocationLedger} has the argument.
 */
public record CommitProtocol(StoreEffects store, Steps steps) {
    private static final Logger log = LoggerFactory.getLogger(CommitProtocol.class);

    /** If the function may run on past this effect before it is saved, holds it and returns the answer to assume. */
    Optional<Answer> tryHold(Attempt attempt, Effect effect) {
        Optional<HeldWrite> held = effect instanceof Effect.Write write && attempt.mayRunAheadOf(write)
                ? store.tryHold(write, Grants.of(attempt.request().getCode()))
                : Optional.empty();
        held.ifPresent(attempt::hold);
        return held.map(HeldWrite::assumedAnswer);
    }

    Answer writeOnce(Attempt attempt, Effect.Mutation mutation)
            throws PermanentFailureException, SupersededException, HomeUnreachable {
        Optional<Answer> badName = StoreEffects.rejectBadName(mutation.key());
        if (badName.isPresent()) {
            return badName.get();
        }
        History history = attempt.history();
        Intent intent = AbandonedLocks.describe(mutation, history.intent(mutation.key()).toBuilder())
                .setIsOutOfCpu(attempt.isOutOfCpu())
                .build();
        if (!history.isReplaying()) {
            // An intent has to be settled, so one at a shard that is down would bind the invocation until it returns.
            store.requireWritable(mutation.key());
            steps.intend(attempt, intent);
        }
        WriteId id = attempt.number().write(history.step());
        history.advance(intent);
        Inheritance inherited = attempt.request().getOrigin().getInheritance();
        boolean isApplied = history.step() == inherited.getIntents() && inherited.getLastWriteVersion() != 0;
        return history.answer(() -> isApplied
                ? new Answer.Written(inherited.getLastWriteVersion(), inherited.getLastWriteSize())
                : store.write(mutation, causesOf(attempt), id, history.mark()));
    }

    /** The function did not end after its blind write, or home could not apply that, so it takes the ordinary way. */
    void saveHeldWrite(Attempt attempt) throws PermanentFailureException, SupersededException, HomeUnreachable {
        try (HeldWrite held = attempt.takeHeldWrite().orElse(null)) {
            if (held != null && !(writeOnce(attempt, held.write()) instanceof Answer.Written)) {
                throw new SupersededException("its function had run on past a write that was not saved");
            }
        }
    }

    /** Returns the ended entry, if its gateway has yet to hear of it. */
    Optional<Entry> finish(Attempt attempt, Outcome outcome)
            throws PermanentFailureException, SupersededException, HomeUnreachable {
        if (attempt.history().isReplaying()) {
            throw PermanentFailureException.endedEarly(outcome);
        }
        if (outcome instanceof Outcome.Failed failed) {
            // The function chose its code, and must not be able to forge a line of the log with it.
            log.info("The function failed: {}", failed.code().replaceAll("\\p{Cntrl}", " "));
        }
        Ending ending = attempt.ending(outcome);
        // Home may have to release a failure's locks, which comes after its last write and before its ending.
        boolean mayLeaveLocks =
                outcome instanceof Outcome.Failed && attempt.history().step() > 0;
        Optional<Effect.Write> last = attempt.heldWrite()
                .filter(write -> !mayLeaveLocks && InvocationIds.isAtHome(attempt.id(), write.key()));
        if (last.isPresent() && finishWith(attempt, ending, last.get()) instanceof Steps.Finish.Ended(var entry)) {
            return entry;
        }
        saveHeldWrite(attempt);
        return steps.finish(attempt, ending, Optional.empty()) instanceof Steps.Finish.Ended(var entry)
                ? entry
                : Optional.empty();
    }

    private static List<Long> causesOf(Attempt attempt) {
        return attempt.request().getOrigin().getCausesList();
    }

    private Steps.Finish finishWith(Attempt attempt, Ending ending, Effect.Write write)
            throws SupersededException, HomeUnreachable {
        try (PreparedWrite prepared = store.prepare(write, causesOf(attempt)).orElse(null)) {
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
