package dev.driftwood.continuation.run;

import static dev.driftwood.continuation.run.Runs.bothWays;
import static dev.driftwood.continuation.run.Runs.failure;
import static dev.driftwood.continuation.run.Runs.stdout;
import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.continuation.BothEngines;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.Guests;
import dev.driftwood.continuation.Limits;
import dev.driftwood.continuation.RunInputs;
import dev.driftwood.continuation.local.LocalObjects;
import dev.driftwood.continuation.local.LocalRunner.Result;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ForkTest {
    private static final BothEngines FORK = Guests.c("fork");

    @Test
    void eachTaskStartsFromItsOwnCopyAndResultsAndOutputComeInOrder() {
        assertThat(stdout(run("plain", 3, Limits.DEFAULT))).isEqualTo("before,0,1,2,7/0,8/0,9/0,0");
        assertThat(stdout(run("plain", 0, Limits.DEFAULT))).isEqualTo("before,0");
    }

    @Test
    void noTwoTasksDrawTheSameRandomNumbersEvenInDifferentForks() {
        assertThat(stdout(run("draw", 4, Limits.DEFAULT)).split(" "))
                .hasSize(3 * 4 + 1)
                .doesNotHaveDuplicates();
    }

    @ParameterizedTest
    @CsvSource({
        "fail,3,second",
        "put,3,rejected",
        "delete,3,rejected",
        "nest,3,rejected",
        "exit,3,exit",
        "huge,3,output_limit",
        "plain,257,rejected"
    })
    void aTasksFailureIsTheFunctions(String name, int tasks, String code) {
        Result result = run(name, tasks, Limits.DEFAULT);

        assertThat(failure(result).code()).isEqualTo(code);
        assertThat(result.effects()).noneMatch(Effect.Mutation.class::isInstance);
    }

    @Test
    void tasksShareTheFunctionsLimits() {
        Limits usual = Limits.DEFAULT;
        var fewEffects = new Limits(usual.memoryBytes(), usual.cpu(), usual.outputBytes(), usual.writtenBytes(), 10);

        assertThat(failure(run("plain", 20, fewEffects)).code()).isEqualTo("effect_limit");
        assertThat(failure(run("spin", 20, usual.withCpu(Duration.ofSeconds(1))))
                        .code())
                .isEqualTo("cpu_limit");
    }

    private static Result run(String name, int tasks, Limits limits) {
        RunInputs inputs =
                Runs.inputs("{\"case\": \"%s\", \"source\": \"b/bytes\", \"tasks\": %d}".formatted(name, tasks));
        return bothWays(FORK, ForkTest::objects, inputs, limits);
    }

    private static LocalObjects objects() {
        var objects = new LocalObjects();
        var bytes = new byte[100];
        for (int i = 0; i < bytes.length; i++) {
            bytes[i] = (byte) (7 + i);
        }
        objects.put("b/bytes", bytes);
        return objects;
    }
}
