package dev.driftwood.continuation.run;

import static dev.driftwood.continuation.RunSupervisor.UNBOUNDED;
import static dev.driftwood.continuation.local.LocalRunner.onGuestThread;
import static dev.driftwood.continuation.run.Runs.holding;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.driftwood.continuation.Continuation;
import dev.driftwood.continuation.CountingSupervisor;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.EffectAnswer;
import dev.driftwood.continuation.Guests;
import dev.driftwood.continuation.InvalidContinuationException;
import dev.driftwood.continuation.Limits;
import dev.driftwood.continuation.LoadedFunction;
import dev.driftwood.continuation.Outcome;
import dev.driftwood.continuation.Outcome.Failed;
import dev.driftwood.continuation.RunSupervisor;
import dev.driftwood.continuation.Step;
import dev.driftwood.continuation.local.LocalRunner;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ContinuationTest {
    private static final LoadedFunction SDK = Guests.c("sdk");
    private static final Outcome SILENT_SUCCESS = new Outcome.Succeeded("", "");

    @ParameterizedTest
    @ValueSource(ints = {16, 256, 40 << 10})
    void itCarriesLittleMoreThanItsLiveStateAndSaysSoBeforeEncoding(int kib) {
        try (Continuation rest = paused(kib, UNBOUNDED)) {
            long estimate = rest.estimatedBytes();

            assertThat(rest.encode().length).isBetween(kib << 10, (kib << 10) + 32_768);
            assertThat(estimate).isCloseTo(rest.encodedBytes(), withinPercentage(10));
        }
    }

    @Test
    void afterEncodingItCanStillGoOnHereAndSoCanItsCopy() throws InvalidContinuationException {
        Continuation rest = paused(64, UNBOUNDED);
        Step copy = SDK.restore(MemorySegment.ofArray(rest.encode()), UNBOUNDED);
        assertThat(((Step.Yielded) copy).rest().usage()).isEqualTo(rest.usage());

        assertThat(outcome(onGuestThread(() -> rest.resume(new EffectAnswer.Missing()))))
                .isEqualTo(SILENT_SUCCESS);
        assertThat(outcome(Runs.finish(copy, Runs.objects()))).isEqualTo(SILENT_SUCCESS);
    }

    @Test
    void itCanBeUsedOnlyOnce() {
        Continuation rest = paused(16, UNBOUNDED);
        onGuestThread(() -> rest.resume(new EffectAnswer.Missing()));
        Continuation nextTenant = paused(16, UNBOUNDED);

        rest.close();
        assertThatIllegalStateException().isThrownBy(rest::encode);
        assertThatIllegalStateException()
                .isThrownBy(() -> onGuestThread(() -> rest.resume(new EffectAnswer.Missing())));
        assertThat(outcome(onGuestThread(() -> nextTenant.resume(new EffectAnswer.Missing()))))
                .isEqualTo(SILENT_SUCCESS);
    }

    @Test
    void aReadThatFailsHalfwayEndsTheRunAndGivesItsMemoryBack() {
        var budget = new CountingSupervisor(Long.MAX_VALUE / 2);
        var opening = (Step.Yielded) Runs.start(SDK, Runs.sdk("views"), budget);
        var reading = (Step.Yielded) onGuestThread(() -> opening.rest().resume(new EffectAnswer.Found(1, 1 << 20)));
        var broken = new EffectAnswer.Bytes(((Effect.Read) reading.effect()).length(), (_, into) -> {
            into.fill((byte) 1);
            throw new IllegalStateException("no sound copy");
        });

        assertThatIllegalStateException()
                .isThrownBy(() -> onGuestThread(() -> reading.rest().resume(broken)))
                .withMessage("no sound copy");
        assertThat(budget.held()).isZero();
    }

    @Test
    void anAnswerOfTheWrongKindNeverReachesTheFunction() {
        var budget = new CountingSupervisor(Long.MAX_VALUE / 2);
        Continuation rest = paused(16, budget);

        assertThatIllegalArgumentException()
                .isThrownBy(() -> onGuestThread(() -> rest.resume(new EffectAnswer.Written(1, 1))));
        assertThat(budget.held()).isZero();
    }

    @Test
    void aRejectedEffectEndsTheFunctionWithTheReason() {
        Continuation rest = paused(16, UNBOUNDED);

        assertThat(outcome(onGuestThread(() -> rest.resume(new EffectAnswer.Rejected("no such bucket")))))
                .isEqualTo(new Failed(Failed.REJECTED, "no such bucket", ""));
    }

    @Test
    void itsMemoryIsInTheBudgetUntilItIsClosed() {
        var budget = new CountingSupervisor(64 << 20);
        try (Continuation rest = paused(4096, budget)) {
            assertThat(budget.held()).isEqualTo(rest.residentBytes()).isGreaterThan(4 << 20);
        }
        assertThat(budget.held()).isZero();
    }

    @Test
    void aSpentBudgetAbandonsTheRunWithoutBlamingTheFunction() throws InvalidContinuationException {
        var small = new CountingSupervisor(2 << 20);

        assertThat(Runs.start(SDK, holding(16), new CountingSupervisor(0))).isEqualTo(Step.Abandoned.OUT_OF_BUDGET);
        assertThat(Runs.start(SDK, holding(4096), small)).isEqualTo(Step.Abandoned.OUT_OF_BUDGET);
        try (Continuation large = paused(4096, UNBOUNDED)) {
            assertThat(SDK.restore(MemorySegment.ofArray(large.encode()), small))
                    .isEqualTo(Step.Abandoned.OUT_OF_BUDGET);
        }
        assertThat(small.held()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aRunningFunctionCanBeCancelledOnEitherEngine(int engine) {
        var polls = new AtomicInteger();
        var cancelsOnceRunning = new RunSupervisor() {
            @Override
            public boolean tryReserve(long bytes) {
                return true;
            }

            @Override
            public void release(long bytes) {}

            @Override
            public boolean isCancelled() {
                return polls.incrementAndGet() > 1;
            }
        };

        assertThat(Runs.start(Guests.c("sdk").each().get(engine), Runs.sdk("spin"), cancelsOnceRunning))
                .isEqualTo(Step.Abandoned.CANCELLED);
    }

    @Test
    void manyRunsOfOneFunctionMoveAtOnceWithoutDisturbingEachOther() throws Exception {
        LoadedFunction plain = Guests.c("plain");
        List<String> cases = List.of("pointers", "numbers", "stack_buffers", "files", "missing");
        List<Outcome> alone = cases.stream().map(name -> moved(plain, name)).toList();
        var runs = new ArrayList<Callable<Outcome>>();
        for (int i = 0; i < 400; i++) {
            String name = cases.get(i % cases.size());
            runs.add(() -> moved(plain, name));
        }

        try (var threads = Executors.newFixedThreadPool(16)) {
            List<Future<Outcome>> together = threads.invokeAll(runs);
            for (int i = 0; i < together.size(); i++) {
                assertThat(together.get(i).get()).isEqualTo(alone.get(i % cases.size()));
            }
        }
    }

    private static Outcome moved(LoadedFunction plain, String name) {
        return LocalRunner.moving(plain, Runs.objects())
                .run(Runs.plain(name), Limits.DEFAULT)
                .outcome();
    }

    private static Continuation paused(int kib, RunSupervisor supervisor) {
        return ((Step.Yielded) Runs.start(SDK, holding(kib), supervisor)).rest();
    }

    private static Outcome outcome(Step step) {
        return ((Step.Finished) step).outcome();
    }
}
