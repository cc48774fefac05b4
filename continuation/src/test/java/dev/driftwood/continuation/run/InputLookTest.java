package dev.driftwood.continuation.run;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.continuation.BothEngines;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.Guests;
import dev.driftwood.continuation.Limits;
import dev.driftwood.continuation.Outcome;
import dev.driftwood.continuation.OwnInputQuery;
import dev.driftwood.continuation.RandomSeed;
import dev.driftwood.continuation.RunInputs;
import dev.driftwood.continuation.RunSupervisor;
import dev.driftwood.continuation.Step;
import dev.driftwood.continuation.local.LocalRunner;
import java.lang.foreign.MemorySegment;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InputLookTest {
    private static final BothEngines LOOKS = Guests.c("looks");
    private static final String MINE = "{'a/~b': 'caf\\u00e9', 'list': [7, {'n': 42}], 'output': 'b/mine.jpg'}";

    @Test
    void aRunPausesOnceBeforeEachLookAndPrintsTheSameAsOneThatNeverPauses() {
        LocalRunner.Result paused = Runs.bothWays(LOOKS, inputs(MINE, 5, true));

        assertThat(Runs.stdout(paused))
                .isEqualTo("café 42 jpg b/mine.jpg 5")
                .isEqualTo(Runs.stdout(Runs.bothWays(LOOKS, inputs(MINE, 5, false))));
        assertThat(paused.effects())
                .map(effect -> ((Effect.Look) effect).look())
                .isEqualTo(paused.usage().looks());
        assertThat(paused.usage().looks())
                .map(OwnInputQuery::toString)
                .containsExactly(
                        "OUTLINE ",
                        "VALUE /a~1~0b",
                        "VALUE /list/1/n",
                        "IS_OBJECT_NAME /output",
                        "EXTENSION /output",
                        "VALUE /output",
                        "ENTROPY ");
    }

    @Test
    void aStateFromBeforeALookHoldsNothingOfTheAnswerAndGoesOnWithAnothersInputs() throws Exception {
        List<byte[]> states = Runs.encodedAtEachEffect(LOOKS, inputs(MINE, 5, true), Limits.DEFAULT);
        MemorySegment beforeOutput = MemorySegment.ofArray(states.get(states.size() - 2));

        Step other = LOOKS.restoreForAnother(
                beforeOutput, inputs(MINE.replace("mine", "yours"), 9, true), RunSupervisor.UNBOUNDED);

        assertThat(((Step.Yielded) other).rest().encode()).asString().doesNotContain("mine");
        assertThat(((Step.Finished) Runs.finish(other, Runs.objects())).outcome())
                .isEqualTo(new Outcome.Succeeded("café 42 jpg b/yours.jpg 9", ""));
    }

    @Test
    void tooManyLooksCountAsOneAtEverything() {
        String many = MINE.replace("'list'", "'many': [" + "1,".repeat(500) + "2], 'list'");

        assertThat(Runs.bothWays(LOOKS, inputs(many, 5, false)).usage().looks())
                .contains(OwnInputQuery.ALL_ARGUMENTS, OwnInputQuery.ENTROPY)
                .hasSizeLessThan(100);
    }

    @Test
    void whatAPlainProgramReadsOfItsArgumentsIsALookToo() {
        assertThat(Runs.bothWays(Guests.c("plain"), Runs.plain("numbers"))
                        .usage()
                        .looks())
                .contains(new OwnInputQuery(OwnInputQuery.Kind.VALUE, "/argv"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', nullValues = "absent", textBlock = """
            VALUE /a          | {'a' : [ 1.50, 'x\\/y' ]}        | [1.50,'x/y']
            VALUE /a          | {'a': 1, 'a': 2}                 | 1
            VALUE /a          | {'a': '\\ud800'}                 | '\\ud800'
            VALUE /a/b        | {'a': 1, 'b': 2}                 | absent
            VALUE /a/1        | {'a': [0], 'b': 2}               | absent
            `OUTLINE `        | {'a': [5, true, null], 'b': 'x'} | {'a':[0,false,null],'b':''}
            `OUTLINE `        | {} {}                            | absent
            EXTENSION /a      | {'a': 'b.c/d'}                   | ``
            IS_OBJECT_NAME /a | {'a': 'b/'}                      | absent
            IDENTITY /b       | {'a': 'x', 'b': 'x'}             | 2
            IDENTITY /b       | {'a': 'x', 'b': 'y'}             | 4
            """)
    void eachKindOfLookSeesOnlyItsPart(String look, String arguments, String answer) {
        assertThat(OwnInputQuery.parse(look)
                        .answerFor(inputs(arguments, 0, false))
                        .map(text -> text.toStringUtf8().replace('"', '\''))
                        .orElse(null))
                .isEqualTo(answer);
    }

    private static RunInputs inputs(String arguments, long second, boolean pauses) {
        return new RunInputs(
                arguments.replace('\'', '"'), RandomSeed.predictable(second), Instant.ofEpochSecond(second), pauses);
    }
}
