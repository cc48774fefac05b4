package dev.driftwood.continuation.run;

import static dev.driftwood.continuation.run.Runs.bothWays;
import static dev.driftwood.continuation.run.Runs.failure;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.continuation.BothEngines;
import dev.driftwood.continuation.CountingSupervisor;
import dev.driftwood.continuation.Guests;
import dev.driftwood.continuation.LoadedFunction;
import dev.driftwood.continuation.Outcome;
import dev.driftwood.continuation.Step;
import dev.driftwood.continuation.local.LocalRunner;
import dev.driftwood.continuation.memory.WrittenPages;
import dev.driftwood.wasm.engine.jvm.JvmEngine;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Functions that are too long for one JVM method, and modules that are too long for one batch. */
class LongFunctionTest {
    private static final String IMPORTS = """
            (import "driftwood" "stat" (func $stat (param i32 i32 i32) (result i32)))
            (import "wasi_snapshot_preview1" "proc_exit" (func $exit (param i32)))
            (memory 1)
            (func $pause (drop (call $stat (i32.const 0) (i32.const 0) (i32.const 16))))""";

    @Test
    void theFramesOfADeepRecursionDrawOnTheBudgetAndEndInATrap() throws Exception {
        int locals = 4_000;
        String wide = "(func $f (local%s) (if (i32.load (i32.const 0)) (then %s (call $pause) %s) (else (call $f))))"
                .formatted(
                        " i64".repeat(locals),
                        repeat(locals, i -> "(local.set %d (i64.load (i32.const %d)))".formatted(i, 8 * i)),
                        repeat(locals, i -> "(i64.store (i32.const %d) (local.get %d))".formatted(8 * i + 8, i)));
        byte[] prepared = Guests.prepare(Guests.assemble(module(wide, "(call $f)")));
        LoadedFunction onJvm = new FunctionRuntime(new JvmEngine(), WrittenPages.best()).load(prepared);
        var small = new CountingSupervisor(8 << 20);

        assertThat(Runs.start(onJvm, Runs.inputs("{}"), small)).isEqualTo(Step.Abandoned.OUT_OF_BUDGET);
        assertThat(small.held()).isZero();
        assertThat(failure(LocalRunner.inPlace(onJvm, Runs.objects()).run("{}")).message())
                .contains("nested too deeply");
    }

    /** An interpreter's loop: each case changes the state in its own way, some pause, and one recurses. */
    @Test
    void aSwitchOfManyCasesComputesAlikeOnBothEnginesAndAcrossMoves() {
        int cases = 500;
        IntFunction<String> oneCase = i -> ")"
                + "(local.set $x (i32.add (i32.rotl (local.get $x) (i32.const %d)) (i32.load (i32.const %d))))"
                        .formatted(i, 4 * i)
                        .repeat(6)
                + "(i32.store (i32.const %d) (local.get $x))".formatted(100 + 4 * i)
                + (i % 50 == 0 ? "(call $pause)" : "")
                + (i == 7
                        ? "(local.set $x (call $run (i32.div_u (local.get $left) (i32.const 9)) (local.get $x)))"
                        : "")
                + "(br $next)";
        String run = """
                (func $run (param $left i32) (param $x i32) (result i32)
                  (loop $next
                    (if (i32.eqz (local.get $left)) (then (return (local.get $x))))
                    (local.set $left (i32.sub (local.get $left) (i32.const 1)))
                    %s (br_table %s (i32.rem_u (local.get $left) (i32.const %d))) %s)
                  (unreachable))""".formatted("(block ".repeat(cases), repeat(cases, i -> i + " "), cases, repeat(cases, oneCase));

        var moved = bothWays(
                Guests.wat(module(run, "(call $exit (call $run (i32.const 2000) (i32.const 1)))")), Runs.inputs("{}"));

        assertThat(failure(moved).code()).isEqualTo(Outcome.Failed.EXIT);
        assertThat(moved.effects()).hasSizeGreaterThan(40);
    }

    /** As in the constructors of a large program. One table could not reach them all, least of all inside a loop. */
    @Test
    void aFunctionResumesAtEachOfHundredsOfCalls() {
        IntFunction<String> step =
                i -> "(call $pause) (local.set $x (i32.add (i32.mul (local.get $x) (i32.const 3)) (i32.const %d)))"
                        .formatted(i);
        String twice = "(loop $again %s (br_if $again (local.tee $odd (i32.eqz (local.get $odd)))))"
                .formatted(repeat(300, step));
        String start = "(local $x i32) (local $odd i32)" + repeat(120, step) + twice + repeat(200, step)
                + "(call $exit (i32.shr_u (local.get $x) (i32.const 1)))";
        int x = Stream.of(120, 300, 300, 200)
                .flatMapToInt(steps -> IntStream.range(0, steps))
                .reduce(0, (sum, i) -> 3 * sum + i);

        var moved = bothWays(Guests.wat(module("", start)), Runs.inputs("{}"));

        assertThat(failure(moved).message()).isEqualTo("it exited with status " + (x >>> 1));
        assertThat(moved.effects()).hasSize(920);
    }

    @Test
    void aFunctionWithTenThousandCallsThatMayPauseCanBePrepared() throws Exception {
        var runtime = new FunctionRuntime();
        byte[] prepared = Guests.prepare(Guests.assemble(module("", "(call $pause)".repeat(10_000))));

        var result = LocalRunner.inPlace(runtime.load(prepared), Runs.objects()).run("{}");

        assertThat(result.effects()).hasSize(10_000);
    }

    @Test
    void functionsInDifferentBatchesCallOneAnother() {
        int functions = 300;
        // A constant is much WebAssembly for little work by the compilers.
        String padding = "(f64.store (i32.load (i32.const 0)) (f64.const 0x1.123456789abcdp-1000))";
        String chain = repeat(
                functions,
                i ->
                        "(func $f%d (result i32) (if (i32.load (i32.const 8)) (then %s)) (i32.add (i32.const %1$d) (call $f%d)))"
                                .formatted(i, padding.repeat(110), i + 1));
        String last = "(func $f%d (result i32) (call $pause) (i32.const 0))".formatted(functions);
        BothEngines function = Guests.wat(module(chain + last, "(call $exit (call $f0))"));

        assertThat(failure(bothWays(function, Runs.inputs("{}"))).message())
                .isEqualTo("it exited with status " + functions * (functions - 1) / 2);
    }

    private static String module(String functions, String start) {
        return "(module %s %s (func (export \"_start\") %s))".formatted(IMPORTS, functions, start);
    }

    private static String repeat(int count, IntFunction<String> each) {
        return IntStream.range(0, count).mapToObj(each).collect(joining());
    }
}
