package dev.driftwood.continuation.run;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.continuation.BothEngines;
import dev.driftwood.continuation.Guests;
import dev.driftwood.continuation.Outcome;
import dev.driftwood.continuation.local.LocalRunner;
import dev.driftwood.testing.ExpectedToFail;
import org.junit.jupiter.api.Test;

class WideFramesTest {
    /** The function is long enough to be split, so the JVM engine counts its locals, whatever the JIT does. clang drops them. */
    @Test
    @ExpectedToFail(issue = "How deep very large frames nest depends on the engine", with = "on each engine")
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
}
