package dev.driftwood.continuation.run;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.continuation.BothEngines;
import dev.driftwood.continuation.Continuation;
import dev.driftwood.continuation.EffectAnswer;
import dev.driftwood.continuation.Guests;
import dev.driftwood.continuation.InvalidContinuationException;
import dev.driftwood.continuation.Limits;
import dev.driftwood.continuation.LoadedFunction;
import dev.driftwood.continuation.Outcome;
import dev.driftwood.continuation.RunSupervisor;
import dev.driftwood.continuation.Step;
import dev.driftwood.continuation.local.LocalRunner;
import java.lang.foreign.MemorySegment;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The tasks of a fork that share the pages of one copy of their parent. */
class SharedPagesTest {
    private static final BothEngines GUEST = Guests.c("shared_pages");

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void eachHasItsParentsHeapAndNoWriteOfAnotherEvenIfItMoves(int engine) throws InvalidContinuationException {
        LoadedFunction function = GUEST.each().get(engine);
        try (Continuation parent = atTheFork(function);
                Continuation shared =
                        restOf(function.restore(MemorySegment.ofArray(parent.encode()), RunSupervisor.UNBOUNDED))) {
            assertThat(resultOf(copyOf(shared))).isEqualTo("whole");
            assertThat(resultOf(copyOf(shared))).isEqualTo("whole");
            try (Continuation moving = copyOf(shared)) {
                assertThat(resultOf(restOf(
                                function.restore(MemorySegment.ofArray(moving.encode()), RunSupervisor.UNBOUNDED))))
                        .isEqualTo("whole");
            }
        }

        // The function traps unless its new heap is all zeros.
        Stream.generate(() -> atTheFork(function)).limit(4).toList().forEach(Continuation::close);
    }

    private static Continuation atTheFork(LoadedFunction function) {
        return restOf(LocalRunner.onGuestThread(
                () -> function.start(Runs.inputs("{}"), Limits.DEFAULT, RunSupervisor.UNBOUNDED)));
    }

    private static Continuation copyOf(Continuation shared) {
        return restOf(shared.copy(RunSupervisor.UNBOUNDED));
    }

    private static Continuation restOf(Step step) {
        return ((Step.Yielded) step).rest();
    }

    private static String resultOf(Continuation task) {
        var end =
                (Step.Finished) LocalRunner.onGuestThread(() -> task.resume(new EffectAnswer.Task(0, Limits.MAX_CPU)));
        return ((Outcome.Returned) end.outcome()).result().toStringUtf8();
    }
}
