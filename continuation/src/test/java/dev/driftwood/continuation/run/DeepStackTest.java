package dev.driftwood.continuation.run;

import static dev.driftwood.continuation.RunSupervisor.HEAP_WEIGHT;
import static dev.driftwood.continuation.run.Runs.bothWays;
import static dev.driftwood.continuation.run.Runs.failure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.continuation.BothEngines;
import dev.driftwood.continuation.CountingSupervisor;
import dev.driftwood.continuation.GuestThread;
import dev.driftwood.continuation.Guests;
import dev.driftwood.continuation.InvalidContinuationException;
import dev.driftwood.continuation.LoadedFunction;
import dev.driftwood.continuation.Outcome;
import dev.driftwood.continuation.RunInputs;
import dev.driftwood.continuation.RunSupervisor;
import dev.driftwood.continuation.Step;
import dev.driftwood.continuation.local.LocalRunner;
import dev.driftwood.continuation.local.LocalTransaction;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DeepStackTest {
    private static final int MIB = 1 << 20;
    private static final int DEPTH = 40_000;
    private static final int LIVE_LOCALS = 24;
    private static final long LEAST_STACK_BYTES = (long) DEPTH * LIVE_LOCALS * Long.BYTES;
    private static final RunInputs NONE = Runs.inputs("{}");

    /** A window has this byte, so the read pauses only if the function has moved. */
    private static final String READ = "(call $read_a_byte)";

    private static final String LOAD = "(local.set N (i64.load (i32.const N00)))";
    private static final String STORE = "(i64.store (i32.const N00) (local.get N))";
    private static final BothEngines READS = recursion(30, READ);
    private static final BothEngines PAUSES = recursion(LIVE_LOCALS, "(call $open_it)");
    private static final BothEngines COMPUTES = recursion(LIVE_LOCALS, "");

    @Test
    void aDeepRecursionSucceedsWhetherOrNotItHasToPause() {
        assertThat(bothWays(READS, NONE).outcome()).isInstanceOf(Outcome.Succeeded.class);
    }

    @Test
    void aStackThatCouldNotBeSavedTrapsWhetherOrNotItHasToPause() {
        LoadedFunction compiled = recursion(54, READ).each().getLast();

        assertThat(failure(LocalRunner.inPlace(compiled, Runs.objects()).run("{}")))
                .isEqualTo(failure(LocalRunner.moving(compiled, Runs.objects()).run("{}")))
                .matches(failed -> failed.message().contains("nested too deeply"));
    }

    @Test
    void aPausedStackIsPaidForUntilItIsGone() throws InvalidContinuationException {
        for (LoadedFunction engine : PAUSES.each()) {
            var budget = new CountingSupervisor(Long.MAX_VALUE);
            Step.Yielded deep = pauseAtTheBottom(engine, budget);
            assertThat(budget.held()).isEqualTo(deep.rest().residentBytes());
            assertThat(budget.held()).isGreaterThan(HEAP_WEIGHT * LEAST_STACK_BYTES);

            var encoded = MemorySegment.ofArray(deep.rest().encode());
            deep.rest().close();
            assertThat(engine.restore(encoded, new CountingSupervisor(MIB))).isEqualTo(Step.Abandoned.OUT_OF_BUDGET);
            Step restored = engine.restore(encoded, budget);
            assertThat(budget.held()).isGreaterThan(HEAP_WEIGHT * LEAST_STACK_BYTES);

            assertThat(Runs.finish(restored, Runs.objects())).isInstanceOf(Step.Finished.class);
            assertThat(budget.held()).isZero();
        }
    }

    @Test
    void aThreadsStackIsPaidForWhileAFunctionUsesIt() {
        for (LoadedFunction engine : COMPUTES.each()) {
            var budget = new CountingSupervisor(LEAST_STACK_BYTES / 2);

            assertThat(Runs.finish(Runs.start(engine, NONE, budget), Runs.objects()))
                    .isEqualTo(Step.Abandoned.OUT_OF_BUDGET);
            assertThat(budget.held()).isZero();
        }
    }

    @Test
    void aThreadDoesNotKeepTheStackThatAFunctionUsed() throws Exception {
        for (LoadedFunction engine : COMPUTES.each()) {
            try (var thread = Executors.newSingleThreadExecutor(GuestThread.factory("deep"))) {
                long before = thread.submit(DeepStackTest::residentStackBytes).get();
                thread.submit(() -> Runs.finish(Runs.start(engine, NONE, RunSupervisor.UNBOUNDED), Runs.objects()))
                        .get();

                assertThat(thread.submit(DeepStackTest::residentStackBytes).get())
                        .isLessThan(before + LEAST_STACK_BYTES / 2);
            }
        }
    }

    /** Of the mapping that holds the calling thread's stack. */
    private static long residentStackBytes() throws IOException {
        String[] call =
                Files.readString(Path.of("/proc/thread-self/syscall")).strip().split(" ", -1);
        long pointer = Long.decode(call[call.length - 2]);
        List<String> lines = Files.readAllLines(Path.of("/proc/self/smaps"));
        return lines.stream()
                .dropWhile(line -> !line.matches("\\p{XDigit}+-.*")
                        || Long.parseUnsignedLong(line.split("[- ]", -1)[1], 16) <= pointer)
                .filter(line -> line.startsWith("Rss:"))
                .mapToLong(line -> 1024 * Long.parseLong(line.replaceAll("\\D", "")))
                .findFirst()
                .orElseThrow();
    }

    private static Step.Yielded pauseAtTheBottom(LoadedFunction engine, RunSupervisor budget) {
        var objects = new LocalTransaction(Runs.objects());
        return LocalRunner.onGuestThread(() -> {
            var step = (Step.Yielded) Runs.start(engine, NONE, budget);
            for (int effectsBefore = 3; effectsBefore > 0; effectsBefore--) {
                step = (Step.Yielded) step.rest().resume(objects.answer(step.effect()));
            }
            return step;
        });
    }

    private static BothEngines recursion(int locals, String atTheBottom) {
        return Guests.wat("""
                (module
                  (import "driftwood" "open" (func $open (param i32 i32) (result i32)))
                  (import "driftwood" "read" (func $read (param i32 i64 i32 i32) (result i32)))
                  (memory 1) (data (i32.const 0) "b/one") (global $object (mut i32) (i32.const 0))
                  (func $open_it (global.set $object (call $open (i32.const 0) (i32.const 5))))
                  (func $read_a_byte (drop (call $read (global.get $object) (i64.const 0) (i32.const 8) (i32.const 1))))
                  (func $down (param $left i32) (local %s) %s
                    (if (local.get $left) (then (call $down (i32.sub (local.get $left) (i32.const 1)))) (else %s)) %s)
                  (func (export "_start") (call $open_it) (call $read_a_byte) (call $open_it) (call $down (i32.const %d))))""".formatted(
                        "i64 ".repeat(locals), forEach(locals, LOAD), atTheBottom, forEach(locals, STORE), DEPTH));
    }

    private static String forEach(int locals, String code) {
        return IntStream.rangeClosed(1, locals)
                .mapToObj(local -> code.replace("N", Integer.toString(local)))
                .collect(Collectors.joining());
    }
}
