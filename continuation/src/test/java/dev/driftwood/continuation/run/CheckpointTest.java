package dev.driftwood.continuation.run;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.continuation.BothEngines;
import dev.driftwood.continuation.Continuation;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.EffectAnswer;
import dev.driftwood.continuation.EffectAnswer.Resumed;
import dev.driftwood.continuation.Guests;
import dev.driftwood.continuation.InvalidContinuationException;
import dev.driftwood.continuation.Limits;
import dev.driftwood.continuation.LoadedFunction;
import dev.driftwood.continuation.Outcome;
import dev.driftwood.continuation.RandomSeed;
import dev.driftwood.continuation.RunSupervisor;
import dev.driftwood.continuation.Step;
import dev.driftwood.continuation.local.LocalObjects;
import dev.driftwood.continuation.local.LocalRunner;
import dev.driftwood.continuation.local.LocalTransaction;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CheckpointTest {
    private final BothEngines function = Guests.c("checkpoints");

    /**
     * The two files are never made again. The module recursed from 3 to 1, and stopped at a checkpoint with 3, 2 and 1 on its stack and a
     * 7 in its memory. It exits with their sum.
     */
    @Test
    void whatTheFirstReleaseWithWorkflowsSavedResumesOnEitherEngine() throws IOException {
        Path folder = Guests.HOME.resolve("continuation/src/test/resources/saved");
        byte[] saved = Files.readAllBytes(folder.resolve("continuation.bin"));
        for (LoadedFunction engine :
                Guests.load(Files.readAllBytes(folder.resolve("module.bin"))).each()) {
            Step end = LocalRunner.onGuestThread(() -> restore(engine, saved).resume(resumed()));

            assertThat(((Outcome.Failed) ((Step.Finished) end).outcome()).message())
                    .contains("13");
        }
    }

    @Test
    void whatWasMappedIsSavedSoThatItsObjectMayGo() {
        assertThat(run("mapped", Limits.DEFAULT))
                .isEqualTo(new Outcome.Succeeded(String.valueOf(Runs.ONE[1 << 19] & 0xFF), ""));
    }

    @Test
    void eachStepHasAllOfItsLimits() {
        assertThat(run("effects", new Limits(Limits.MAX_MEMORY_BYTES, Limits.MAX_CPU, 100, 15, 4)))
                .isInstanceOf(Outcome.Succeeded.class);
    }

    @Test
    void aResultKeepsItsNuls() {
        assertThat(run("[]", Limits.DEFAULT, new Resumed.Result("", "a\0\u00e9")))
                .isEqualTo(new Outcome.Succeeded("a\0\u00e9", ""));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "{", "{} {}", "nonsense"})
    void aChildsArgumentsMustBeJson(String arguments) {
        assertThat(((Outcome.Failed) run(arguments, Limits.DEFAULT)).code()).isEqualTo(Outcome.Failed.BAD_ARGUMENTS);
    }

    @Test
    void aTaskCannotCheckpoint() {
        assertThat(Runs.failure(Runs.bothWays(function, Runs.sdk("task"))).message())
                .contains("a task cannot checkpoint");
    }

    /** Each step goes on from the encoded form, on the other engine, and finds no object left. */
    private Outcome run(String name, Limits limits, Resumed.Result... results) {
        return LocalRunner.onGuestThread(() -> {
            var objects = new LocalTransaction(Runs.objects());
            Step step = function.start(Runs.sdk(name), limits, RunSupervisor.UNBOUNDED);
            while (step instanceof Step.Yielded(var effect, var rest)) {
                if (effect instanceof Effect.Checkpoint) {
                    byte[] saved = rest.encode();
                    assertThat(rest.resume(new EffectAnswer.Saved())).isInstanceOf(Step.Finished.class);
                    objects = new LocalTransaction(new LocalObjects());
                    step = restore(function, saved).resume(resumed(results));
                } else {
                    step = rest.resume(objects.answer(effect));
                }
            }
            return ((Step.Finished) step).outcome();
        });
    }

    static Resumed resumed(Resumed.Result... results) {
        return new Resumed(Instant.EPOCH, RandomSeed.random(), false, List.of(results));
    }

    static Continuation restore(LoadedFunction function, byte[] saved) {
        try {
            return ((Step.Yielded) function.restore(MemorySegment.ofArray(saved), RunSupervisor.UNBOUNDED)).rest();
        } catch (InvalidContinuationException e) {
            throw new AssertionError(e);
        }
    }
}
