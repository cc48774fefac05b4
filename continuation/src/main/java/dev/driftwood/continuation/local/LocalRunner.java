package dev.driftwood.continuation.local;

import dev.driftwood.continuation.Continuation;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.EffectAnswer;
import dev.driftwood.continuation.GuestThread;
import dev.driftwood.continuation.InvalidContinuationException;
import dev.driftwood.continuation.Limits;
import dev.driftwood.continuation.LoadedFunction;
import dev.driftwood.continuation.Outcome;
import dev.driftwood.continuation.ResourceUsage;
import dev.driftwood.continuation.RunInputs;
import dev.driftwood.continuation.RunSupervisor;
import dev.driftwood.continuation.Step;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The smallest effect handler: it commits to {@link LocalObjects}, and runs a function again if that conflicts. Any thread may call it. */
public final class LocalRunner {
    private static final Executor GUESTS = Executors.newCachedThreadPool(GuestThread.factory("local-guest"));

    /**
     * @param effects those of the run that counted, without refetches
     * @param continuationBytes its encoded size at each of those effects, if it moved
     */
    public record Result(Outcome outcome, ResourceUsage usage, List<Effect> effects, List<Integer> continuationBytes) {}

    private final LoadedFunction function;
    private final @Nullable LocalWorkflow workflow;
    private final LocalObjects objects;
    private final boolean moving;
    private final boolean mayReuse;

    private LocalRunner(
            LoadedFunction function,
            LocalObjects objects,
            boolean moving,
            boolean mayReuse,
            @Nullable LocalWorkflow workflow) {
        this.workflow = workflow;
        this.function = function;
        this.objects = objects;
        this.moving = moving;
        this.mayReuse = mayReuse;
    }

    public static LocalRunner inPlace(LoadedFunction function, LocalObjects objects) {
        return new LocalRunner(function, objects, false, false, null);
    }

    /** At every effect, encodes the continuation and carries on from those bytes in another instance. */
    public static LocalRunner moving(LoadedFunction function, LocalObjects objects) {
        return new LocalRunner(function, objects, true, false, null);
    }

    /** Also makes the function's optional renditions, as a cluster does whose intermediates are on. None is kept. */
    public LocalRunner withReuse() {
        return new LocalRunner(function, objects, moving, true, workflow);
    }

    /** Lets it checkpoint, call and sleep. Nothing else may write to the objects meanwhile, since a step is never run again. */
    public LocalRunner within(LocalWorkflow tree) {
        return new LocalRunner(function, objects, moving, mayReuse, tree);
    }

    public Result run(String arguments) {
        return run(new RunInputs(arguments, 0, Instant.EPOCH), Limits.DEFAULT);
    }

    public Result run(RunInputs inputs, Limits limits) {
        while (true) {
            var handler = new Handler(limits, 0);
            Step.Finished end = onGuestThread(
                    () -> handler.handle(function.start(inputs.reusing(mayReuse), limits, RunSupervisor.UNBOUNDED)));
            if (handler.transaction.commit(end.outcome())) {
                if (workflow != null && end.outcome() instanceof Outcome.Succeeded) {
                    workflow.noteCommitted(handler.effectsOfStep());
                }
                return new Result(end.outcome(), end.usage(), handler.effects, handler.sizes);
            }
        }
    }

    /** For callers that drive a function by hand. What the work throws is thrown here. */
    public static <T> T onGuestThread(Supplier<T> work) {
        if (Thread.currentThread() instanceof GuestThread) {
            return work.get();
        }
        try {
            return CompletableFuture.supplyAsync(work, GUESTS).join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException thrown ? thrown : e;
        }
    }

    private final class Handler {
        private final Limits limits;
        private final int depth;
        private final List<Effect> effects = new ArrayList<>();
        private final List<Integer> sizes = new ArrayList<>();
        private LocalTransaction transaction = new LocalTransaction(objects);
        private int effectsOfEarlierSteps;

        Handler(Limits limits, int depth) {
            this.depth = depth;
            this.limits = limits;
        }

        Step.Finished handle(Step first) {
            Step step = first;
            while (step instanceof Step.Yielded yielded) {
                if (!(yielded.effect() instanceof Effect.Refetch)) {
                    if (moving) {
                        sizes.add(yielded.rest().encodedBytes());
                        yielded = move(yielded);
                        transaction.move();
                    }
                    effects.add(yielded.effect());
                }
                EffectAnswer answer = switch (yielded.effect()) {
                    case Effect.Fork fork -> runInTurn(fork, yielded.rest());
                    case Effect.OpenRendition open when open.function().isEmpty() -> render(open);
                    case Effect.Checkpoint checkpoint
                    when workflow != null && depth == 0 -> {
                        Optional<EffectAnswer> obstacle = transaction.obstacleTo(checkpoint, yielded.rest());
                        yield obstacle.isPresent() ? obstacle.get() : commitAndWait(workflow, checkpoint);
                    }
                    case Effect other -> transaction.answer(other);
                };
                step = yielded.rest().resume(answer);
            }
            if (step instanceof Step.Finished finished) {
                return finished;
            }
            throw new IllegalStateException("the run was abandoned: " + step);
        }

        List<Effect> effectsOfStep() {
            return effects.subList(effectsOfEarlierSteps, effects.size());
        }

        private EffectAnswer commitAndWait(LocalWorkflow tree, Effect.Checkpoint checkpoint) {
            if (!transaction.commit(new Outcome.Succeeded("", ""))) {
                throw new IllegalStateException("something else has written while a workflow ran");
            }
            tree.noteCommitted(effectsOfStep());
            effectsOfEarlierSteps = effects.size();
            transaction = new LocalTransaction(objects);
            return tree.await(
                    checkpoint,
                    function,
                    (child, inputs) -> new LocalRunner(child, objects, moving, mayReuse, tree)
                            .run(inputs, limits)
                            .outcome());
        }

        private EffectAnswer render(Effect.OpenRendition open) {
            if (!(transaction.answer(new Effect.Stat(open.key())) instanceof EffectAnswer.Found source)) {
                return EffectAnswer.Declined.forLackOf(open.key());
            }
            return open.obstacle(depth, transaction.hasWritten(open.key())).orElseGet(() -> {
                var maker = new Handler(limits, depth + 1);
                var inputs = new RunInputs(open.arguments().json(), 0, Instant.ofEpochMilli(source.modifiedMillis()));
                if (maker.handle(function.start(inputs.reusing(mayReuse), limits, RunSupervisor.UNBOUNDED))
                                .outcome()
                        instanceof Outcome.Failed failed) {
                    return new EffectAnswer.Declined(failed.code(), failed.message());
                }
                return maker.transaction
                        .contentOf(open.arguments().output())
                        .map(bytes -> transaction.addRendition(bytes, source.version()))
                        .orElse(EffectAnswer.Declined.because("the function wrote no output"));
            });
        }

        private EffectAnswer runInTurn(Effect.Fork fork, Continuation parent) {
            byte[] encoded = parent.encode();
            Duration cpuLeft = parent.cpuLeft().orElseThrow();
            List<Step.Finished> ended = new ArrayList<>();
            while (ended.size() < fork.tasks()
                    && (ended.isEmpty() || ended.getLast().outcome() instanceof Outcome.Returned)) {
                var task = new EffectAnswer.Task(ended.size(), cpuLeft.isNegative() ? Duration.ZERO : cpuLeft);
                ended.add(transaction.inTask(
                        () -> handle(restore(encoded).requireAt(fork).rest().resume(task))));
                cpuLeft = cpuLeft.minus(ended.getLast().usage().cpu());
            }
            return new EffectAnswer.Joined(ended);
        }
    }

    /** Restores before it closes, so that the instance is certainly another one. */
    private Step.Yielded move(Step.Yielded from) {
        try (Continuation here = from.rest()) {
            return restore(here.encode()).requireAt(from.effect());
        }
    }

    private Step.Yielded restore(byte[] encoded) {
        try {
            return (Step.Yielded) function.restore(MemorySegment.ofArray(encoded), RunSupervisor.UNBOUNDED);
        } catch (InvalidContinuationException e) {
            throw new IllegalStateException("a continuation that was just encoded was rejected", e);
        }
    }
}
