package dev.driftwood.continuation.run;

import dev.driftwood.continuation.Continuation;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.EffectAnswer;
import dev.driftwood.continuation.InvalidContinuationException;
import dev.driftwood.continuation.Limits;
import dev.driftwood.continuation.LoadedFunction;
import dev.driftwood.continuation.Outcome;
import dev.driftwood.continuation.RunInputs;
import dev.driftwood.continuation.RunSupervisor;
import dev.driftwood.continuation.Step;
import dev.driftwood.continuation.local.LocalObjects;
import dev.driftwood.continuation.local.LocalRunner;
import dev.driftwood.continuation.local.LocalTransaction;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** A call that a test advances an effect at a time, so that others can act in between. It is run again if its commit conflicts. */
final class SteppedCall {
    private final LoadedFunction function;
    private final RunInputs inputs;
    private final LocalObjects objects;
    private LocalTransaction transaction;
    private Optional<Step> step = Optional.empty();
    private Optional<Outcome> outcome = Optional.empty();
    private int runs;

    SteppedCall(LoadedFunction function, RunInputs inputs, LocalObjects objects) {
        this.function = function;
        this.inputs = inputs;
        this.objects = objects;
        transaction = new LocalTransaction(objects);
    }

    /** Returns their outcomes in their own order. Each moves now and then. */
    static List<Outcome> interleave(List<SteppedCall> calls, Random order) {
        return interleave(calls, order, _ -> {});
    }

    static List<Outcome> interleave(List<SteppedCall> calls, Random order, Consumer<SteppedCall> afterEachStep) {
        return LocalRunner.onGuestThread(() -> {
            var running = new ArrayList<>(calls);
            while (!running.isEmpty()) {
                SteppedCall next = running.get(order.nextInt(running.size()));
                next.advance(order.nextInt(8) == 0, _ -> {});
                afterEachStep.accept(next);
                running.removeIf(call -> call.outcome.isPresent());
            }
            return calls.stream().map(call -> call.outcome.orElseThrow()).toList();
        });
    }

    Outcome toItsEnd(boolean moves, Consumer<Effect> beforeEach) {
        return LocalRunner.onGuestThread(() -> {
            while (outcome.isEmpty()) {
                advance(moves, beforeEach);
            }
            return outcome.orElseThrow();
        });
    }

    int runs() {
        return runs;
    }

    /** Present once it has committed. */
    Optional<Outcome> outcome() {
        return outcome;
    }

    private void advance(boolean moves, Consumer<Effect> before) {
        switch (step.orElse(null)) {
            case null -> {
                runs++;
                transaction = new LocalTransaction(objects);
                step = Optional.of(function.start(inputs, Limits.DEFAULT, RunSupervisor.UNBOUNDED));
            }
            case Step.Yielded(Effect.Refetch refetch, var rest) ->
                step = Optional.of(rest.resume(transaction.answer(refetch)));
            case Step.Yielded(var effect, var here) -> {
                before.accept(effect);
                Continuation rest = moves ? move(here) : here;
                step = Optional.of(rest.resume(answer(effect, rest, before)));
            }
            case Step.Finished(var ended, var _) -> {
                outcome = Optional.of(ended).filter(transaction::commit);
                step = Optional.empty();
            }
            case Step.Abandoned why -> throw new AssertionError(why);
        }
    }

    private EffectAnswer answer(Effect effect, Continuation rest, Consumer<Effect> before) {
        return effect instanceof Effect.Fork(var tasks)
                ? new EffectAnswer.Joined(IntStream.range(0, tasks)
                        .mapToObj(index -> transaction.inTask(() -> runTask(rest, index, before)))
                        .toList())
                : transaction.answer(effect);
    }

    private Step.Finished runTask(Continuation parent, int index, Consumer<Effect> before) {
        Step task = copyOf(parent).resume(new EffectAnswer.Task(index, Limits.DEFAULT.cpu()));
        while (task instanceof Step.Yielded(var effect, var rest)) {
            before.accept(effect);
            task = rest.resume(transaction.answer(effect));
        }
        return (Step.Finished) task;
    }

    private Continuation move(Continuation here) {
        try (here) {
            return copyOf(here);
        }
    }

    private Continuation copyOf(Continuation original) {
        try {
            return ((Step.Yielded) function.restore(MemorySegment.ofArray(original.encode()), RunSupervisor.UNBOUNDED))
                    .rest();
        } catch (InvalidContinuationException e) {
            throw new AssertionError(e);
        }
    }
}
