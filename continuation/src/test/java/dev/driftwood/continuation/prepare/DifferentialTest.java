package dev.driftwood.continuation.prepare;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.continuation.BothEngines;
import dev.driftwood.continuation.Guests;
import dev.driftwood.continuation.LoadedFunction;
import dev.driftwood.continuation.Outcome;
import dev.driftwood.continuation.local.LocalObjects;
import dev.driftwood.continuation.local.LocalRunner;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A random program must do on Driftwood what it does on V8, which shares no code with preparing or with either
 * engine. That covers everything between the two: lowering exceptions, unwinding, both compilers, splitting, and moving.
 */
class DifferentialTest {
    private static final String ORACLE =
            Guests.HOME.resolve("continuation/src/test/resources/oracles/v8.js").toString();

    /** For a longer search, set these properties. */
    static LongStream seeds() {
        long first = Long.getLong("driftwood.differential.from", 0);
        return LongStream.range(first, first + Long.getLong("driftwood.differential.programs", 8));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aRandomProgramDoesWhatItDoesOnV8(long seed) {
        compareWithV8(RandomPrograms.of(seed));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void branchesAndExceptionsInsideExpressionsDoWhatTheyDoOnV8(long seed) {
        compareWithV8(RandomControlFlow.of(seed));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void vectorsThatAreLiveAcrossBranchesAndMovesKeepTheirValues(long seed) {
        compareWithV8(RandomControlFlow.withVectors(seed));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void tablesSegmentsGlobalsAndParametersOfBlocksDoWhatTheyDoOnV8(long seed) {
        compareWithV8(RandomState.of(seed));
    }

    private static void compareWithV8(RandomPrograms.Program program) {
        byte[] wasm = Guests.assemble(program.text());
        List<String> expected = new String(Guests.output(wasm, "node", ORACLE, "" + program.choices()), UTF_8)
                .lines()
                .toList();
        byte[] prepared = Guests.prepare(wasm);

        for (BothEngines function : List.of(Guests.load(prepared), Guests.load(Guests.splitEverywhere(prepared)))) {
            for (LoadedFunction engine : function.each()) {
                assertThat(runEach(LocalRunner.inPlace(engine, new LocalObjects()), program.choices()))
                        .isEqualTo(expected);
            }
            assertThat(runEach(LocalRunner.moving(function, new LocalObjects()), program.choices()))
                    .isEqualTo(expected);
        }
    }

    private static List<String> runEach(LocalRunner runner, int choices) {
        return IntStream.rangeClosed(1, choices)
                .mapToObj(count -> runner.run("{\"argv\": " + Collections.nCopies(count, "\"\"") + "}"))
                .map(result -> switch (result.outcome()) {
                    case Outcome.Returned _ -> throw new AssertionError("no program here forks");
                    case Outcome.Succeeded(var _, var logged) -> logged + "ended";
                    case Outcome.Failed(var code, var _, var logged) ->
                        logged.replaceAll("(?s)\n?    at .*", "")
                                + (code.equals(Outcome.Failed.TRAP) ? "trapped" : code);
                })
                .toList();
    }
}
