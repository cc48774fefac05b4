package dev.driftwood.continuation.local;

import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.EffectAnswer;
import dev.driftwood.continuation.EffectAnswer.Resumed;
import dev.driftwood.continuation.LoadedFunction;
import dev.driftwood.continuation.Outcome;
import dev.driftwood.continuation.RandomSeed;
import dev.driftwood.continuation.RunInputs;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;

/** What the members of one workflow share when it runs without a cluster. Its children run in turn, and a sleep only moves its clock. */
public final class LocalWorkflow {
    private static final int MAX_DEPTH = 8;

    private final Function<String, Optional<LoadedFunction>> loader;
    private final Map<String, Optional<LoadedFunction>> loaded = new HashMap<>();
    private final List<Effect> committed = new ArrayList<>();
    private Instant time;
    private int depth;

    /** @param loader gives the function of a name, and is asked once for each */
    public LocalWorkflow(Instant start, Function<String, Optional<LoadedFunction>> loader) {
        this.time = start;
        this.loader = loader;
    }

    /** Those of every member's steps that were committed, which stay so whatever the workflow's end. */
    public List<Effect> committedEffects() {
        return List.copyOf(committed);
    }

    void noteCommitted(List<Effect> effects) {
        committed.addAll(effects);
    }

    EffectAnswer await(
            Effect.Checkpoint checkpoint, LoadedFunction caller, BiFunction<LoadedFunction, RunInputs, Outcome> run) {
        if (!checkpoint.arguments().isEmpty() && depth == MAX_DEPTH) {
            return new EffectAnswer.Rejected("a workflow's children may be only " + MAX_DEPTH + " deep");
        }
        time = time.plus(checkpoint.sleep());
        String name = checkpoint.function();
        Optional<LoadedFunction> function = name.isEmpty() ? Optional.of(caller) : loaded.computeIfAbsent(name, loader);
        List<Resumed.Result> results = new ArrayList<>();
        depth++;
        for (String arguments : checkpoint.arguments()) {
            results.add(function.map(
                            child -> run.apply(child, new RunInputs(arguments, RandomSeed.random(), time, false)))
                    .map(LocalWorkflow::resultOf)
                    .orElseGet(() -> new Resumed.Result("no_such_function", "no function is named " + name)));
        }
        depth--;
        return new Resumed(time, RandomSeed.random(), false, results);
    }

    private static Resumed.Result resultOf(Outcome outcome) {
        return switch (outcome) {
            case Outcome.Succeeded succeeded -> new Resumed.Result("", succeeded.stdout());
            case Outcome.Failed failed -> new Resumed.Result(failed.code(), failed.message());
            case Outcome.Returned _ -> throw new IllegalStateException("only a task returns");
        };
    }
}
