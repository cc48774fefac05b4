package dev.driftwood.invocation.attempt;

import dev.driftwood.continuation.Answer;
import dev.driftwood.continuation.Continuation;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.Limits;
import dev.driftwood.continuation.Outcome;
import dev.driftwood.continuation.Step;
import dev.driftwood.invocation.function.Grants;
import dev.driftwood.store.object.StoreException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Finds out whether a function would need an unavailable shard, before it makes its first write. Until that write the
 * invocation can be refused or failed without a trace. After it, the invocation could only wait for the shard or be left half
 * done, and in a long outage more would pile up than could be finished afterwards.
 *
 * <p>So while any shard is unavailable, a copy of the continuation runs ahead. It reads the real store, and its writes go to
 * a {@link WriteOverlay}. If it reaches an unavailable shard, the attempt stops as if it had reached that shard itself.
 *
 * <p><b>Why that is safe.</b> The copy only reads, and nothing that it sees or computes is kept. It is a forecast, which is
 * wrong if the function chooses its keys by the version numbers of its own writes, or by an object that changes in the
 * meantime. Then a call is refused that might have succeeded, or it writes and is suspended. Whenever the copy cannot go
 * on, the attempt proceeds.
 *
 * <p>A whole call can be run in the same way, to count its writes before it is admitted.
 */
public record DryRun(
        ContinuationCopier copier,
        StoreEffects store,
        GuestExecutor workers,
        Supplier<Duration> waitForCore,
        LongSupplier nanoTime) {
    /**
     * A call that needs no unavailable shard must still be on time. So a dry run may take only this long, waits included.
     */
    private static final Duration TIME_LIMIT = Duration.ofMillis(250);

    /** Nor may it add to a queue that delays other calls. */
    private static final Duration LONGEST_WAIT_FOR_A_CORE = Duration.ofMillis(25);

    /** A call whose writes are counted would otherwise be refused, so it can afford to wait. */
    private static final Duration TIME_TO_COUNT = Duration.ofSeconds(2);

    /**
     * Call it when the attempt is about to save a write, which is its held write or else the pending effect of {@code rest}.
     *
     * @throws ShardUnavailable if that is its first write, and the function would go on to need such a shard
     */
    void checkBeforeWriting(Attempt attempt, Continuation rest) {
        if (attempt.history().isBoundByIntents() || !store.isAnyShardUnavailable() || isBusy()) {
            return;
        }
        long endsAt = nanoTime.getAsLong() + TIME_LIMIT.toNanos();
        try (var session = copier.open(attempt, () -> isOver(attempt, endsAt))) {
            var run = new Run(attempt, session, new WriteOverlay(store), _ -> isOver(attempt, endsAt) || isBusy());
            attempt.heldWrite().ifPresent(run.overlay::apply);
            var _ = run.toItsEnd(session.copy(rest));
        } catch (SupersededException | StoreException _) {
            // The attempt will meet the same trouble if it matters.
        }
    }

    /** How often an attempt that has not begun would write, unless that reaches the limit or it cannot be run to its end in time. */
    public OptionalLong countWrites(Attempt attempt, long limit) {
        long endsAt = nanoTime.getAsLong() + TIME_TO_COUNT.toNanos();
        try (var session = copier.open(attempt, () -> isOver(attempt, endsAt))) {
            var run = new Run(
                    attempt, session, new WriteOverlay(store), writes -> writes >= limit || isOver(attempt, endsAt));
            var _ = run.toItsEnd(workers.run(attempt, session.starter()));
            return OptionalLong.of(run.writes);
        } catch (SupersededException | StoreException | ShardUnavailable _) {
            return OptionalLong.empty();
        }
    }

    private boolean isBusy() {
        return waitForCore.get().compareTo(LONGEST_WAIT_FOR_A_CORE) > 0;
    }

    private boolean isOver(Attempt attempt, long endsAt) {
        return attempt.isCancelled() || nanoTime.getAsLong() - endsAt >= 0;
    }

    private final class Run {
        private final Attempt attempt;
        private final Grants grants;
        private final ContinuationCopier.Session session;
        private final WriteOverlay overlay;
        private final LongPredicate mustStopAfter;
        private long writes;

        Run(Attempt attempt, ContinuationCopier.Session session, WriteOverlay overlay, LongPredicate mustStopAfter) {
            this.attempt = attempt;
            this.session = session;
            this.overlay = overlay;
            this.mustStopAfter = mustStopAfter;
            grants = Grants.of(attempt.request().getCode());
        }

        Step.Finished toItsEnd(Step step) throws SupersededException {
            while (step instanceof Step.Yielded(Effect effect, Continuation rest)) {
                try (rest;
                        var scratch = store.scratch()) {
                    step = resume(rest, answer(effect, rest, scratch));
                }
            }
            if (step instanceof Step.Finished end) {
                return end;
            }
            throw new SupersededException("its dry run was abandoned: " + step);
        }

        private Step resume(Continuation rest, Answer answer) {
            return mustStopAfter.test(writes)
                    ? Step.Abandoned.CANCELLED
                    : workers.run(attempt, () -> rest.resume(answer));
        }

        private Answer answer(Effect effect, Continuation rest, ReadBuffer scratch) throws SupersededException {
            Optional<Answer> denied = StoreEffects.deny(effect, grants);
            if (denied.isPresent()) {
                return denied.get();
            }
            return switch (effect) {
                case Effect.Read read -> overlay.read(read, scratch);
                case Effect.Refetch(var read) -> overlay.read(read, scratch);
                case Effect.Open(var key) -> overlay.lookUp(key);
                case Effect.Stat(var key) -> overlay.lookUp(key);
                case Effect.List list -> store.list(list, grants);
                case Effect.Look _ -> new Answer.Proceed();
                case Effect.Fork fork -> runTasksInTurn(fork, rest);
                case Effect.Mutation mutation -> {
                    if (!session.tryKeep(mutation.bytes().size())) {
                        throw new SupersededException("there is no memory for the writes of its dry run");
                    }
                    writes++;
                    yield overlay.apply(mutation);
                }
            };
        }

        private Answer runTasksInTurn(Effect.Fork fork, Continuation rest) throws SupersededException {
            List<Step.Finished> tasks = new ArrayList<>();
            while (tasks.size() < fork.tasks()) {
                if (!(session.copy(rest) instanceof Step.Yielded(Effect.Fork _, Continuation task))) {
                    throw new SupersededException("there is no memory for the tasks of its dry run");
                }
                try (task) {
                    tasks.add(toItsEnd(resume(task, new Answer.Task(tasks.size(), Limits.MAX_CPU))));
                }
                if (!(tasks.getLast().outcome() instanceof Outcome.Returned returned)) {
                    break;
                }
                if (!session.tryKeep(
                        (long) returned.result().size() + returned.reads().size())) {
                    throw new SupersededException("there is no memory for the results of its dry run");
                }
            }
            return new Answer.Joined(tasks);
        }
    }
}
