package dev.driftwood.continuation.run;

import static dev.driftwood.continuation.run.Runs.bothWays;
import static dev.driftwood.continuation.run.Runs.failure;
import static dev.driftwood.continuation.run.Runs.inputs;
import static dev.driftwood.continuation.run.Runs.stdout;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.google.protobuf.ByteString;
import dev.driftwood.continuation.BothEngines;
import dev.driftwood.continuation.CountingSupervisor;
import dev.driftwood.continuation.Guests;
import dev.driftwood.continuation.InvalidContinuationException;
import dev.driftwood.continuation.Limits;
import dev.driftwood.continuation.RunInputs;
import dev.driftwood.continuation.RunSupervisor;
import dev.driftwood.continuation.local.LocalRunner;
import dev.driftwood.continuation.local.LocalRunner.Result;
import dev.driftwood.continuation.memory.WrittenPages;
import dev.driftwood.continuation.wire.ProgramImage;
import dev.driftwood.continuation.wire.Resource;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** {@link Runs#bothWays} requires of every program that it behaves the same with its start-up captured as without. */
class StartUpSnapshotTest {
    private static final RunInputs ONE_CALLER = caller("one", 1);
    private static final RunInputs ANOTHER_CALLER = caller("other", 2);

    @ParameterizedTest
    @ValueSource(
            strings = {"arguments", "argv", "environment", "input", "waiting", "clock", "random", "stamp", "sleep"})
    void aStartUpEndsBeforeEachWayOfLookingAtWhatDiffersBetweenCalls(String look) {
        BothEngines program = withFirstStep(look);
        BothEngines deployed = program.deployed(Limits.DEFAULT);

        List<Result> results = List.of(ONE_CALLER, ANOTHER_CALLER).stream()
                .map(caller -> LocalRunner.moving(deployed, Runs.objects()).run(caller, Limits.DEFAULT))
                .toList();

        assertThat(results.stream().map(Runs::stdout))
                .containsExactly(stdout(bothWays(program, ONE_CALLER)), stdout(bothWays(program, ANOTHER_CALLER)))
                .allMatch(printed -> printed.startsWith("started\n") && printed.endsWith("kept intact\n"))
                .doesNotHaveDuplicates();
        assertThat(results.getFirst().continuationBytes()).isNotEmpty().allMatch(bytes -> bytes < 32 << 10);
    }

    @ParameterizedTest
    @ValueSource(strings = {"object", "write", "nothing"})
    void aStartUpEndsBeforeTheFirstEffectOrAtTheEnd(String step) {
        BothEngines program = withFirstStep(step);

        assertThat(stdout(bothWays(program, ONE_CALLER))).startsWith("started\n");
        assertThat(program.startUp(Limits.DEFAULT).problem()).isEmpty();
    }

    /** Its pages are shared by every sandbox, and a sandbox keeps or drops its own copies by how many there are. */
    @ParameterizedTest
    @ValueSource(strings = {"scribble_little", "scribble_much"})
    void whatACallWritesOverTheImageTravelsWithItAndIsSeenByNoOther(String step) {
        BothEngines program = withFirstStep(step);
        BothEngines unaided = Guests.load(Guests.prepared("start_up"), WrittenPages.ALL);

        for (BothEngines deployed : List.of(
                program.deployed(Limits.DEFAULT),
                unaided.withImage(program.startUp(Limits.DEFAULT).image()))) {
            for (int call = 0; call < 4; call++) {
                var result = LocalRunner.moving(deployed, Runs.objects()).run(caller("any", call), Limits.DEFAULT);
                assertThat(stdout(result)).endsWith("kept intact\n");
            }
        }
    }

    @Test
    void bothEnginesCaptureTheSameImage() {
        BothEngines program = withFirstStep("clock");

        assertThat(program.startUpOn(0, Limits.DEFAULT.withCpu(Duration.ofSeconds(9)), RunSupervisor.UNBOUNDED))
                .isEqualTo(program.startUpOn(1, Limits.DEFAULT, RunSupervisor.UNBOUNDED));
    }

    @Test
    void aContinuationIsRefusedByTheSameCodeWithAnotherImage() {
        BothEngines program = withFirstStep("object");
        byte[] encoded = Runs.encodedAtEachEffect(program.deployed(Limits.DEFAULT), ONE_CALLER, Limits.DEFAULT)
                .getFirst();

        assertThatExceptionOfType(InvalidContinuationException.class)
                .isThrownBy(() -> program.restore(MemorySegment.ofArray(encoded), RunSupervisor.UNBOUNDED))
                .withMessageContaining("another module");
    }

    @ParameterizedTest
    @CsvSource({"spin,cpu_limit", "devour,memory_limit", "shout,output_limit", "crash,trap", "quit,exit"})
    void aHostileStartUpIsStoppedAndItsCallsFailAsTheyWouldHave(String step, String code) {
        BothEngines program = withFirstStep(step);
        var limits = new Limits(64 << 20, step.equals("spin") ? Duration.ofMillis(200) : Limits.MAX_CPU, 1 << 16, 0, 9);
        var supervisor = new CountingSupervisor(1 << 30);

        assertThat(program.startUpOn(1, limits, supervisor).problem().orElseThrow())
                .contains(code);
        assertThat(supervisor.held()).isZero();
        assertThat(failure(bothWays(program, Runs::objects, inputs("{}"), limits))
                        .code())
                .isEqualTo(code);
    }

    @ParameterizedTest
    @ValueSource(strings = {"hoard", "hoard_files"})
    void aStartUpThatLeavesTooMuchIsRunByEachCall(String step) {
        BothEngines program = withFirstStep(step);

        assertThat(program.startUp(Limits.DEFAULT).problem().orElseThrow()).contains("over 32 MiB");
        assertThat(stdout(bothWays(program, ONE_CALLER))).endsWith("kept intact\n");
    }

    @Test
    void aStartUpTakesNoMoreThanTheNodeCanSpare() {
        var supervisor = new CountingSupervisor(4 << 20);

        assertThat(withFirstStep("hoard")
                        .startUpOn(1, Limits.DEFAULT, supervisor)
                        .problem()
                        .orElseThrow())
                .contains("memory");
        assertThat(supervisor.held()).isZero();
    }

    /** The step is a resource, so all these modules have the same code. */
    private static BothEngines withFirstStep(String step) {
        var resource =
                Resource.newBuilder().setName(ByteString.copyFromUtf8("step")).setData(ByteString.copyFromUtf8(step));
        BothEngines program = Guests.c("start_up");
        return program.withImage(program.image()
                .concat(ProgramImage.newBuilder().addResources(resource).build().toByteString()));
    }

    private static RunInputs caller(String name, int number) {
        String arguments = "{\"argv\": [\"%s\"], \"env\": {\"WHO\": \"%<s\"}, \"stdin\": \"%<s\"}".formatted(name);
        return new RunInputs(arguments, number, Instant.ofEpochSecond(1_000_000L * number));
    }
}
