package dev.driftwood.continuation.run;

import static dev.driftwood.continuation.run.Runs.bothWays;
import static dev.driftwood.continuation.run.Runs.failure;
import static dev.driftwood.continuation.run.Runs.sdk;
import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.continuation.BothEngines;
import dev.driftwood.continuation.Guests;
import dev.driftwood.continuation.Limits;
import dev.driftwood.continuation.LoadedFunction;
import dev.driftwood.continuation.Outcome;
import dev.driftwood.continuation.Outcome.Failed;
import dev.driftwood.continuation.local.LocalRunner;
import dev.driftwood.continuation.local.LocalRunner.Result;
import dev.driftwood.continuation.memory.WrittenPages;
import dev.driftwood.wasm.engine.Guest;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class HostileFunctionTest {
    private static final BothEngines SDK = Guests.c("sdk");
    private static final Limits TIGHT = new Limits(32 << 20, Limits.MAX_CPU, 1000, 10_000, 50);
    private static final Limits BRIEF = new Limits(32 << 20, Duration.ofMillis(100), 1000, 10_000, Integer.MAX_VALUE);

    /** Reads as "module with this start": one page of memory, a table, a write to stdout and a way to pause. */
    private static String module(String start, String... functions) {
        return """
            (module
              (import "wasi_snapshot_preview1" "fd_write" (func $write (param i32 i32 i32 i32) (result i32)))
              (import "driftwood" "stat" (func $stat (param i32 i32 i32) (result i32)))
              (import "driftwood" "arguments" (func $arguments (param i32 i32) (result i32)))
              (memory 1) (table 2 funcref) (elem (i32.const 1) $pause)
              (func $pause (drop (call $stat (i32.const 0) (i32.const 0) (i32.const 16))))
              %s
              (func (export "_start") (local $i i32) %s))""".formatted(String.join("\n", functions), start);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            (i32.store (i32.const 65533) (i32.const 1))                                      | out of bounds
            (call $pause) (i32.store8 (i32.const 65536) (i32.const 1))                       | out of bounds
            (memory.fill (i32.const 1) (i32.const 1) (i32.const -1))                         | out of bounds
            (memory.copy (i32.const 0) (i32.const 65000) (i32.const 1000))                   | out of bounds
            (unreachable)                                                                    | aborted
            (i32.store (i32.const 0) (i32.div_u (i32.const 1) (i32.load (i32.const 0))))     | by zero
            (i32.store (i32.const 0) (i32.trunc_f32_s (f32.div (f32.const 1) (f32.load (i32.const 0))))) | overflowed
            (call_indirect (i32.load (i32.const 0)))                                         | function pointer
            (call_indirect (i32.sub (i32.load (i32.const 0)) (i32.const 9)))                 | function pointer
            (call_indirect (param i32) (i32.const 0) (i32.eqz (i32.load (i32.const 0))))     | function pointer
            (drop (call $write (i32.const 1) (i32.const 65535) (i32.const 1) (i32.const 0))) | bad pointer
            (drop (call $stat (i32.const -1) (i32.const 2) (i32.const 0)))                   | bad pointer
            (drop (call $stat (i32.const 0) (i32.const 2) (i32.const 65530)))                | bad pointer
            """)
    void aTrapEndsOnlyThatRunAndSaysWhy(String start, String reason) {
        Failed failed = failure(bothWays(Guests.wat(module(start)), Runs.inputs("{}")));

        assertThat(failed.code()).isEqualTo(Failed.TRAP);
        assertThat(failed.message()).contains(reason);
    }

    /** In C, the first float on a function's stack must not have the name of the first function. */
    @Test
    void aFunctionWithFloatsCanCallItsFirstImport() {
        String start = """
                (f32.store (i32.const 16) (f32.sqrt (f32.load (i32.const 16))))
                (drop (call $write (i32.const 1) (i32.const 0) (i32.const 0) (i32.const 8)))""";

        assertThat(bothWays(Guests.wat(module(start)), Runs.inputs("{}")).outcome())
                .isInstanceOf(Outcome.Succeeded.class);
    }

    @Test
    void aTrapNamesTheSameStackOnEachEngineAndAfterAMove() {
        Failed failed = failure(bothWays(Guests.c("crash"), Runs.inputs("{\"source\": \"b/one\"}")));

        assertThat(failed.stderr()).containsSubsequence("at poke\n", "at visit\n", "main\n");
    }

    @Test
    void recursionEndsAtTheSameDepthWhetherOrNotItHasBeenCompiled() {
        String recursive = """
                (func $down (param $n i32)
                  (if (local.get $n) (then (call $down (i32.sub (local.get $n) (i32.const 1)))) (else (call $pause)))
                  (i32.store (i32.const 0) (local.get $n)))""";
        BothEngines down = Guests.wat(module("(call $down (call $arguments (i32.const 0) (i32.const 0)))", recursive));

        for (int warmth = 0; warmth < 5; warmth++) {
            assertThat(bothWays(down, Runs.inputs(" ".repeat(Guest.MAX_CALL_DEPTH - 5)))
                            .outcome())
                    .isInstanceOf(Outcome.Succeeded.class);
            assertThat(failure(bothWays(down, Runs.inputs(" ".repeat(Guest.MAX_CALL_DEPTH))))
                            .message())
                    .contains("nested too deeply");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "(loop (br 0))",
                "(loop (br_if 0 (i32.eqz (i32.load (i32.const 0)))))",
                "(block (loop (br_table 0 1 (i32.load (i32.const 0)))))",
                "(loop (i32.store (i32.const 0) (local.get $i)) (br_if 0 (i32.ne (i32.const 1)"
                        + " (local.tee $i (i32.add (local.get $i) (i32.const 2))))))",
                "(call $twice (i32.const 100))"
            })
    void anEndlessLoopEndsAtTheCpuLimit(String start) {
        String twice = """
                (func $twice (param $n i32) (i32.store (i32.const 0) (local.get $n))
                  (if (local.tee $n (i32.sub (local.get $n) (i32.const 1)))
                    (then (call $twice (local.get $n)) (call $twice (local.get $n)))))""";

        assertThat(failure(bothWays(Guests.wat(module(start, twice)), Runs::objects, Runs.inputs("{}"), BRIEF)))
                .isEqualTo(new Failed(Failed.CPU_LIMIT, "it used more than 100 ms of CPU time", ""));
    }

    /** Each would take far longer than its limit, and then abort. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            (memory.copy (i32.const 0) (i32.const 1) (i32.const 30000000))            | 50   | 50
            (memory.fill (i32.load (i32.const 0)) (i32.const 0) (i32.const 30000000)) | 50   | 50
            (f64.store (i32.const 0) (f64.sqrt (f64.load (i32.const 1))))             | 4000 | 40000
            """)
    void workWithoutALoopEndsAtTheCpuLimitToo(String step, int steps, int calls) {
        String start = "(drop (memory.grow (i32.const 480)))" + "(call $work)".repeat(calls) + "(unreachable)";
        BothEngines function = Guests.wat(module(start, "(func $work " + step.repeat(steps) + ")"));

        assertThat(failure(bothWays(function, Runs::objects, Runs.inputs("{}"), BRIEF))
                        .code())
                .isEqualTo(Failed.CPU_LIMIT);
    }

    /** No loop and no call to a function of its own comes between these, and they would take many seconds. */
    @Test
    void hostCallsEndAtTheCpuLimit() {
        String call = "(drop (call $random (i32.const 0) (i32.const 30000000)))";
        BothEngines function = Guests.wat("""
                (module
                  (import "wasi_snapshot_preview1" "random_get" (func $random (param i32 i32) (result i32)))
                  (memory 480) (func (export "_start") %s (unreachable)))""".formatted(call.repeat(1_500)));

        assertThat(failure(bothWays(function, Runs::objects, Runs.inputs("{}"), BRIEF))
                        .code())
                .isEqualTo(Failed.CPU_LIMIT);
    }

    /** All of its work is in short functions, on the way back from a recursion that itself takes no time. */
    @Test
    void workWhileReturningEndsAtTheCpuLimit() {
        String step = "(f64.store (i32.const 0) (f64.sqrt (f64.add (f64.load (i32.const 1)) (f64.const 2))))";
        String down = """
                (func $down (param $n i32)
                  (if (local.get $n) (then (call $down (i32.sub (local.get $n) (i32.const 1))))) %s)""".formatted("(call $leaf)".repeat(300));
        BothEngines function = Guests.wat(
                module("(call $down (i32.const 40000)) (unreachable)", down, "(func $leaf " + step.repeat(20) + ")"));

        assertThat(failure(bothWays(function, Runs::objects, Runs.inputs("{}"), BRIEF))
                        .code())
                .isEqualTo(Failed.CPU_LIMIT);
    }

    @Test
    void aFunctionTooLargeForTheJvmStillPausesAndStillStops() {
        String bulk = "(i32.store (local.get $i) (local.tee $i (i32.load offset=4 (local.get $i))))".repeat(6_000);
        BothEngines huge = Guests.wat(module("(call $pause)" + bulk + "(call $pause) (loop (br 0))"));
        var second = new Limits(1 << 20, Duration.ofSeconds(1), 0, 0, 2);

        Result result = bothWays(huge, Runs::objects, Runs.inputs("{}"), second);

        assertThat(result.effects()).hasSize(2);
        assertThat(failure(result).code()).isEqualTo(Failed.CPU_LIMIT);
    }

    @Test
    void recursionWithHugeFramesEndsBeforeTheRealStackDoes() {
        int live = 400;
        var wide = new StringBuilder("(func $wide (local" + " i64".repeat(live) + ")");
        for (int i = 0; i < live; i++) {
            wide.append("(local.set %d (i64.load (i32.const %d)))".formatted(i, 8 * i));
        }
        wide.append("(if (i32.eqz (i32.load (i32.const 0))) (then (call $wide)))");
        for (int i = 0; i < live; i++) {
            wide.append("(i64.store (i32.const %d) (local.get %d))".formatted(8 * i + 8, i));
        }

        for (LoadedFunction engine :
                Guests.wat(module("(call $wide)", wide + ")")).each()) {
            assertThat(failure(LocalRunner.inPlace(engine, Runs.objects()).run("{}"))
                            .message())
                    .contains("nested too deeply");
        }
    }

    @Test
    void movingDoesNotRenewTheCpuLimit() {
        Result result = LocalRunner.moving(SDK, Runs.objects()).run(sdk("spin_between_effects"), BRIEF);

        assertThat(failure(result).code()).isEqualTo(Failed.CPU_LIMIT);
    }

    @ParameterizedTest
    @CsvSource({
        "bomb, memory_limit",
        "flood_stdout, output_limit",
        "flood_objects, write_limit",
        "flood_file, write_limit",
        "flood_effects, effect_limit"
    })
    void eachLimitEndsTheFunctionUnderItsOwnName(String name, String code) {
        Result result = bothWays(SDK, Runs::objects, sdk(name), TIGHT);

        assertThat(failure(result).code()).isEqualTo(code);
        assertThat(result.effects()).hasSizeLessThanOrEqualTo(TIGHT.effects());
        assertThat(result.usage().writtenBytes()).isLessThanOrEqualTo(TIGHT.writtenBytes());
    }

    @Test
    void standardErrorIsCutOffInstead() {
        assertThat(bothWays(SDK, Runs::objects, sdk("flood_stderr"), TIGHT).outcome())
                .isEqualTo(new Outcome.Succeeded("", "a warning\n".repeat(100)));
    }

    /** Each run grows, requires every word to be as in the image, soils all of them, and pauses at that size. */
    @ParameterizedTest
    @ValueSource(strings = {"(nop)", "(call $pause)", "(call $pause) (i32.store (i32.const -1) (i32.const 0))"})
    void aReusedSlotNeverShowsAByteOfTheRunBefore(String ending) {
        String start = """
                (drop (memory.grow (call $arguments (i32.const 0) (i32.const 0))))
                (loop
                  (if (i64.ne (i64.load (local.get $i)) (select (i64.const 0) (i64.const 0x41) (local.get $i)))
                    (then (unreachable)))
                  (i64.store (local.get $i) (i64.const -1))
                  (br_if 0 (i32.lt_u (local.tee $i (i32.add (local.get $i) (i32.const 8)))
                                     (i32.shl (memory.size) (i32.const 16)))))""";
        byte[] prepared = Guests.prepare(Guests.assemble(module(start + ending, "(data (i32.const 0) \"A\")")));

        for (WrittenPages pages : WrittenPages.available()) {
            BothEngines soiler = Guests.load(prepared, pages);
            for (int grownPages : new int[] {0, 3, 200, 1, 70, 300, 300}) {
                assertThat(bothWays(soiler, Runs.inputs(" ".repeat(grownPages)))
                                .outcome()
                                .toString())
                        .doesNotContain("aborted");
            }
        }
    }
}
