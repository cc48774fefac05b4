package dev.driftwood.invocation.memory;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.base.Budget;
import dev.driftwood.continuation.BothEngines;
import dev.driftwood.continuation.Continuation;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.EffectAnswer;
import dev.driftwood.continuation.Guests;
import dev.driftwood.continuation.InvalidContinuationException;
import dev.driftwood.continuation.Limits;
import dev.driftwood.continuation.Outcome;
import dev.driftwood.continuation.OwnInputQuery;
import dev.driftwood.continuation.RandomSeed;
import dev.driftwood.continuation.RunInputs;
import dev.driftwood.continuation.SelfCheck;
import dev.driftwood.continuation.Step;
import dev.driftwood.continuation.local.LocalObjects;
import dev.driftwood.continuation.local.LocalRunner;
import dev.driftwood.continuation.local.LocalTransaction;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A seed decides what a function that checks itself does, and what is done to its continuation at each effect. It must ask
 * for the same effects, and end in the same way, as a run that was left alone.
 */
class CombinationsTest {
    private static final int SEEDS = 60;
    private static final BothEngines FUNCTION = Guests.c(SelfCheck.GUEST).deployed(Limits.DEFAULT);
    private static final SelfCheck CHECK = new SelfCheck(List.of("b/0", "b/1", "b/2", "b/3"), 4, 256);
    private static final OwnInputQuery LATE = new OwnInputQuery(OwnInputQuery.Kind.VALUE, "/late");

    private enum Event {
        SPILL,
        SPILL_AT_A_REFETCH,
        MOVE,
        MOVE_FROM_DISK,
        FORK,
        HEDGE,
        SHARE
    }

    private final Budget budget = new Budget("functions", 1 << 30);
    private final Set<Event> seen = EnumSet.noneOf(Event.class);
    private GuestMemoryPool guestMemoryPool;

    @BeforeEach
    void open(@TempDir Path folder) throws IOException {
        guestMemoryPool =
                new GuestMemoryPool(budget, new SpillFolder(folder, 1 << 30, Duration.ofMinutes(5)), () -> () -> {});
    }

    @AfterEach
    void close() {
        guestMemoryPool.close();
    }

    @Test
    void aFunctionCannotTellWhatIsDoneToItsContinuation() {
        for (int seed = 0; seed < SEEDS; seed++) {
            RunInputs inputs = inputs(seed, 1);
            LocalRunner.Result alone = LocalRunner.inPlace(FUNCTION, objects()).run(inputs, Limits.DEFAULT);
            assertThat(alone.outcome()).as("seed %d", seed).isInstanceOf(Outcome.Succeeded.class);

            var disturbed = new Handler(new Random(seed), inputs, objects(), new ArrayList<>(), true);
            RunInputs ofLeader = inputs(seed, 2);
            Step.Finished end = LocalRunner.onGuestThread(() -> disturbed.run(ofLeader));

            assertThat(end.outcome()).as("seed %d", seed).isEqualTo(alone.outcome());
            assertThat(disturbed.history).as("seed %d", seed).isEqualTo(ofItsHistory(alone.effects()));
            assertThat(budget.usedBytes()).as("seed %d", seed).isZero();
        }
        assertThat(seen).containsExactlyInAnyOrder(Event.values());
    }

    private final class Handler {
        private final Random random;
        private final RunInputs inputs;
        private final LocalTransaction objects;
        private final List<Effect> history;
        private final boolean mayBeCopied;

        Handler(Random random, RunInputs inputs, LocalObjects objects, List<Effect> history, boolean mayBeCopied) {
            this.random = random;
            this.inputs = inputs;
            this.objects = new LocalTransaction(objects);
            this.history = history;
            this.mayBeCopied = mayBeCopied;
        }

        /** It begins as a leader whose late argument differs, and takes that run over just before it looks. */
        Step.Finished run(RunInputs ofLeader) {
            return handle(lodged(lease -> FUNCTION.start(ofLeader, Limits.DEFAULT, lease)));
        }

        private Step.Finished handle(Step first) {
            Step step = first;
            while (step instanceof Step.Yielded paused) {
                Step.Yielded disturbed = disturb(paused);
                EffectAnswer answer = answer(disturbed);
                maybeSpill(disturbed);
                step = disturbed.rest().resume(answer);
            }
            return (Step.Finished) step;
        }

        private Step.Yielded disturb(Step.Yielded paused) {
            boolean isOnDisk = maybeSpill(paused);
            if (mayBeCopied && !hasWritten() && random.nextInt(100) == 0) {
                seen.add(Event.HEDGE);
                assertThat(aside().run(inputs).outcome()).isInstanceOf(Outcome.Succeeded.class);
            }
            boolean isShared = paused.effect().equals(new Effect.Look(LATE));
            if (!isShared && random.nextInt(4) > 0) {
                return paused;
            }
            seen.add(isShared ? Event.SHARE : isOnDisk ? Event.MOVE_FROM_DISK : Event.MOVE);
            try (Continuation _ = paused.rest()) {
                return copy(paused, isShared);
            }
        }

        private boolean maybeSpill(Step.Yielded paused) {
            boolean isSpilled = random.nextInt(8) == 0 && ((ParkedContinuation) paused.rest()).spill();
            if (isSpilled) {
                seen.add(paused.effect() instanceof Effect.Refetch ? Event.SPILL_AT_A_REFETCH : Event.SPILL);
            }
            return isSpilled;
        }

        private EffectAnswer answer(Step.Yielded paused) {
            history.addAll(ofItsHistory(List.of(paused.effect())));
            if (!(paused.effect() instanceof Effect.Fork(int tasks))) {
                return objects.answer(paused.effect());
            }
            seen.add(Event.FORK);
            var ended = new ArrayList<Step.Finished>();
            while (ended.size() < tasks) {
                Step.Yielded task = copy(paused);
                maybeSpill(task);
                ended.add(handle(task.rest().resume(new EffectAnswer.Task(ended.size(), Limits.MAX_CPU))));
            }
            return new EffectAnswer.Joined(ended);
        }

        private boolean hasWritten() {
            return history.stream().anyMatch(Effect.Mutation.class::isInstance);
        }

        /** For a run beside this one, whose writes nobody sees. */
        private Handler aside() {
            return new Handler(random, inputs, objects(), new ArrayList<>(), false);
        }

        private Step.Yielded copy(Step.Yielded original) {
            return copy(original, false);
        }

        private Step.Yielded copy(Step.Yielded original, boolean isShared) {
            var encoded = MemorySegment.ofArray(original.rest().encode());
            return (Step.Yielded) lodged(lease -> {
                try {
                    return isShared
                            ? FUNCTION.restoreForAnother(encoded, inputs, lease)
                            : FUNCTION.restore(encoded, lease);
                } catch (InvalidContinuationException e) {
                    throw new AssertionError(e);
                }
            });
        }
    }

    private Step lodged(Function<GuestMemoryLease, Step> opening) {
        GuestMemoryLease lease = guestMemoryPool.newLease(0, () -> 0);
        return lease.park(opening.apply(lease), FUNCTION);
    }

    private static List<Effect> ofItsHistory(List<Effect> effects) {
        return effects.stream()
                .filter(effect -> !(effect instanceof Effect.Refetch || effect instanceof Effect.Look))
                .toList();
    }

    private static RunInputs inputs(int seed, int late) {
        return new RunInputs(
                CHECK.arguments(seed, late, "b/log", "b/copy"), RandomSeed.predictable(late), Instant.EPOCH, true);
    }

    private static LocalObjects objects() {
        var objects = new LocalObjects();
        for (int i = 0; i < SelfCheck.SOURCES; i++) {
            objects.put(CHECK.sources().get(i), CHECK.bytesOfSource(i));
        }
        return objects;
    }
}
