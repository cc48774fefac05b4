package dev.driftwood.continuation.run;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.continuation.BothEngines;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.EffectAnswer;
import dev.driftwood.continuation.Guests;
import dev.driftwood.continuation.Limits;
import dev.driftwood.continuation.LoadedFunction;
import dev.driftwood.continuation.Outcome;
import dev.driftwood.continuation.RunInputs;
import dev.driftwood.continuation.RunSupervisor;
import dev.driftwood.continuation.Step;
import dev.driftwood.continuation.local.LocalObjects;
import dev.driftwood.continuation.local.LocalRunner;
import dev.driftwood.continuation.local.LocalRunner.Result;
import dev.driftwood.continuation.local.LocalTransaction;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** What the tests of running have in common. */
final class Runs {
    static final byte[] ONE = Guests.randomBytes(1, 1_500_000);
    static final byte[] TWO = Guests.randomBytes(2, 1_500_000);

    private Runs() {}

    static LocalObjects objects() {
        var objects = new LocalObjects();
        objects.put("b/one", ONE);
        objects.put("b/two", TWO);
        return objects;
    }

    static RunInputs inputs(String arguments) {
        return new RunInputs(arguments, 0, Instant.EPOCH);
    }

    static RunInputs plain(String name) {
        return inputs("{\"other\": {\"argv\": 1}, \"argv\": [\"plain\", \"" + name + "\", \"/b\"]}");
    }

    static RunInputs sdk(String name) {
        return inputs("{\"case\": \"" + name + "\"}");
    }

    static RunInputs holding(int kib) {
        return inputs("{\"case\": \"hold\", \"live_state_kib\": " + kib + "}");
    }

    /**
     * Runs it in place on each engine, and then moving between them. It also moves once from its captured start-up.
     * Requires the same history and outcome of all four, and returns the first moving run.
     */
    static Result bothWays(BothEngines function, Supplier<LocalObjects> objects, RunInputs inputs, Limits limits) {
        var others = new ArrayList<Result>();
        function.each()
                .forEach(engine ->
                        others.add(LocalRunner.inPlace(engine, objects.get()).run(inputs, limits)));
        BothEngines deployed = function.deployed(limits);
        others.add(LocalRunner.moving(deployed, objects.get()).run(inputs, limits));
        deployed.each().forEach(LoadedFunction::unload);
        Result moved = LocalRunner.moving(function, objects.get()).run(inputs, limits);
        for (Result other : others) {
            assertThat(moved.outcome()).isEqualTo(other.outcome());
            assertThat(moved.effects()).isEqualTo(other.effects());
            assertThat(moved.usage().effects()).isEqualTo(other.usage().effects());
        }
        return moved;
    }

    static Result bothWays(BothEngines function, RunInputs inputs) {
        return bothWays(function, Runs::objects, inputs, Limits.DEFAULT);
    }

    static Step start(LoadedFunction function, RunInputs inputs, RunSupervisor supervisor) {
        return LocalRunner.onGuestThread(() -> function.start(inputs, Limits.DEFAULT, supervisor));
    }

    /** Commits it too, if it comes to its end. */
    static Step finish(Step first, LocalObjects objects) {
        var transaction = new LocalTransaction(objects);
        return LocalRunner.onGuestThread(() -> {
            Step step = first;
            while (step instanceof Step.Yielded(var effect, var rest)) {
                step = rest.resume(
                        effect instanceof Effect.Fork
                                ? new EffectAnswer.Rejected("no tasks run here")
                                : transaction.answer(effect));
            }
            if (step instanceof Step.Finished(var outcome, var _)) {
                assertThat(transaction.commit(outcome)).isTrue();
            }
            return step;
        });
    }

    /** Starts several calls, and answers their effects one at a time in a random order. */
    static List<Outcome> interleaved(
            LoadedFunction function, RunInputs inputs, int runs, LocalObjects objects, Random order) {
        return SteppedCall.interleave(
                IntStream.range(0, runs)
                        .mapToObj(run -> new SteppedCall(
                                function, new RunInputs(inputs.arguments(), run, inputs.time()), objects))
                        .toList(),
                order);
    }

    static List<byte[]> encodedAtEachEffect(LoadedFunction function, RunInputs inputs, Limits limits) {
        var objects = new LocalTransaction(objects());
        return LocalRunner.onGuestThread(() -> {
            var encoded = new ArrayList<byte[]>();
            Step step = function.start(inputs, limits, RunSupervisor.UNBOUNDED);
            while (step instanceof Step.Yielded(var effect, var rest)) {
                encoded.add(rest.encode());
                step = rest.resume(objects.answer(effect));
            }
            return encoded;
        });
    }

    static String stdout(Result result) {
        assertThat(result.outcome()).isInstanceOf(Outcome.Succeeded.class);
        return ((Outcome.Succeeded) result.outcome()).stdout();
    }

    static Outcome.Failed failure(Result result) {
        assertThat(result.outcome()).isInstanceOf(Outcome.Failed.class);
        return (Outcome.Failed) result.outcome();
    }

    static List<Integer> sizesAt(Class<? extends Effect> kind, Result moved) {
        return IntStream.range(0, moved.effects().size())
                .filter(i -> kind.isInstance(moved.effects().get(i)))
                .mapToObj(moved.continuationBytes()::get)
                .toList();
    }
}
