package dev.driftwood.continuation.run;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.continuation.BothEngines;
import dev.driftwood.continuation.Guests;
import dev.driftwood.continuation.LoadedFunction;
import dev.driftwood.continuation.Outcome;
import dev.driftwood.continuation.RunSupervisor;
import dev.driftwood.continuation.Step;
import dev.driftwood.continuation.local.LocalRunner;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WideFramesTest {
    /** The function is long enough to be split, so the JVM engine counts its locals, whatever the JIT does. clang drops them. */
    @Test
    void aRecursionOfLargeFramesEndsAlikeOnBothEngines() {
        BothEngines recursion = Guests.wat("""
                (module (memory 1)
                  (func $down (param $left i32) (local %s) %s
                    (if (local.get $left) (then (call $down (i32.sub (local.get $left) (i32.const 1))))))
                  (func (export "_start") (call $down (i32.const 10000))))""".formatted("i64 ".repeat(1000), "(drop (local.get 1000))".repeat(9000)));

        var successes = recursion.each().stream()
                .map(engine ->
                        LocalRunner.inPlace(engine, Runs.objects()).run("{}").outcome())
                .map(Outcome.Succeeded.class::isInstance)
                .toList();

        assertThat(successes).as("whether it succeeds on each engine").containsOnly(successes.getFirst());
    }

    /** Every local is live across the call. Each run leaves the JIT's code warmer for the next. */
    @ParameterizedTest
    @ValueSource(ints = {56, 120, 500, 2_000})
    void theDeepestRecursionThatFitsIsTheSameOnBothEngines(int locals) {
        BothEngines recursion = recursion(
                locals,
                forEach(locals, "(local.set N (i64.load (i32.const N0)))"),
                forEach(locals, "(i64.store (i32.const N0) (local.get N))"));
        int fits = 0;
        for (int step = 1 << 15; step > 0; step /= 2) {
            fits += succeeds(recursion.each().getLast(), fits + step) ? step : 0;
        }

        assertThat((long) fits * locals).isGreaterThan(2_500_000);
        for (int warmth = 0; warmth < 5; warmth++) {
            assertThat(succeeds(recursion.each().getFirst(), fits)).isTrue();
            assertThat(succeeds(recursion.each().getFirst(), fits + 1)).isFalse();
        }
    }

    /** As in C that is built without optimisation, each local holds one intermediate value. */
    @ParameterizedTest
    @ValueSource(ints = {69, 1_000})
    void aFunctionWithManyLocalsNestsAsDeeplyAsAnyOther(int locals) {
        String steps = forEach(locals, "(local.set N (i64.const N)) (i64.store (i32.const 0) (local.get N))");
        for (LoadedFunction engine : recursion(locals, steps, "").each()) {
            assertThat(((Step.Finished) run(engine, 49_900)).outcome()).isInstanceOf(Outcome.Succeeded.class);
        }
    }

    @Test
    void soDoesOneWhoseLocalsAreNeverUsed() {
        assertThat(recursion(69, "", "").each()).allMatch(engine -> succeeds(engine, 49_900));
    }

    @Test
    void aFewMoreLiveLocalsCostOnlyALittleDepth() {
        BothEngines recursion = recursion(
                66,
                forEach(66, "(local.set N (i64.load (i32.const N0)))"),
                forEach(66, "(i64.store (i32.const N0) (local.get N))"));

        assertThat(recursion.each()).allMatch(engine -> succeeds(engine, 45_000));
    }

    /** clang computes each quotient once and keeps it across the call, though the function names none of them. */
    @Test
    void framesThatOnlyACompilerMakesLargeAreNeverTheFunctionsFault() {
        String quotients = forEach(1_000, "(i64.store (i32.const N0) (i64.div_u (i64.const -N) (local.get 1)))");
        BothEngines recursion =
                recursion(1, "(local.set 1 (i64.or (i64.load (i32.const 0)) (i64.const 1)))" + quotients, quotients);

        for (LoadedFunction engine : recursion.each()) {
            assertThat(succeeds(engine, 5_000)).isTrue();
            assertThat(run(engine, 45_000))
                    .matches(end -> end == Step.Abandoned.OUT_OF_BUDGET
                            || ((Step.Finished) end).outcome() instanceof Outcome.Succeeded);
        }
    }

    private static boolean succeeds(LoadedFunction engine, int depth) {
        Outcome outcome = ((Step.Finished) run(engine, depth)).outcome();
        if (outcome instanceof Outcome.Failed failed) {
            assertThat(failed.message()).contains("nested too deeply");
        }
        return outcome instanceof Outcome.Succeeded;
    }

    private static Step run(LoadedFunction engine, int depth) {
        return Runs.start(engine, Runs.inputs(" ".repeat(depth)), RunSupervisor.UNBOUNDED);
    }

    /** It goes as deep as its arguments are long. */
    private static BothEngines recursion(int locals, String before, String after) {
        return Guests.wat("""
                (module (import "driftwood" "arguments" (func $arguments (param i32 i32) (result i32))) (memory 2)
                  (func $down (param $left i32) (local %s) %s
                    (if (local.get $left) (then (call $down (i32.sub (local.get $left) (i32.const 1))))) %s)
                  (func (export "_start") (call $down (call $arguments (i32.const 0) (i32.const 0)))))""".formatted("i64 ".repeat(locals), before, after));
    }

    private static String forEach(int count, String code) {
        return IntStream.rangeClosed(1, count)
                .mapToObj(number -> code.replace("N", Integer.toString(number)))
                .collect(Collectors.joining());
    }
}
