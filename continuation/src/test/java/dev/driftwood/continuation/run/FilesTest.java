package dev.driftwood.continuation.run;

import static dev.driftwood.continuation.run.Runs.bothWays;
import static dev.driftwood.continuation.run.Runs.failure;
import static dev.driftwood.continuation.run.Runs.stdout;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.continuation.BothEngines;
import dev.driftwood.continuation.CountingSupervisor;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.Guests;
import dev.driftwood.continuation.Limits;
import dev.driftwood.continuation.Outcome;
import dev.driftwood.continuation.Outcome.Failed;
import dev.driftwood.continuation.RunInputs;
import dev.driftwood.continuation.Step;
import dev.driftwood.continuation.local.LocalObjects;
import dev.driftwood.continuation.local.LocalRunner;
import dev.driftwood.continuation.local.LocalRunner.Result;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Files and WASI's other calls behave as docs/programs.md says, whether or not the program moves. */
class FilesTest {
    private static final BothEngines FILES = Guests.c("files");

    /** Those of the last run, which is the one that moved. */
    private LocalObjects objects = Runs.objects();

    @ParameterizedTest
    @CsvSource({"/tmp, tree", "/b, flat"})
    void randomCallsHaveTheResultsThatTheyHaveOnLinux(String root, String mode, @TempDir Path folder)
            throws IOException {
        String linux = folder.resolve("random_files").toString();
        Guests.output(
                new byte[0],
                "clang-19",
                "-O1",
                "-w",
                Guests.source("random_files").toString(),
                "-o",
                linux);

        for (int seed = 0; seed < Integer.getInteger("driftwood.files.seeds", 200); seed++) {
            Path real = Files.createDirectory(folder.resolve("" + seed));
            String expected = new String(Guests.output(new byte[0], linux, real.toString(), "" + seed, mode), UTF_8);

            Result result = bothWays(
                    Guests.c("random_files"),
                    () -> objects = emptyBucket(),
                    argv(root, "" + seed, mode),
                    Limits.DEFAULT);

            assertThat(stdout(result).lines())
                    .as("seed %d", seed)
                    .containsExactlyElementsOf(expected.lines().toList());
            for (String name : mode.equals("flat") ? List.of("a", "b", "c", "kept/x") : List.<String>of()) {
                assertThat(objects.get("b/" + name).orElse(null))
                        .as("%s after seed %d", name, seed)
                        .isEqualTo(Files.exists(real.resolve(name)) ? Files.readAllBytes(real.resolve(name)) : null);
            }
            assertThat(mode.equals("flat") || result.effects().isEmpty()).isTrue();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"prefixes", "calls_on_descriptors", "calls_on_paths", "calls_on_the_process"})
    void everyCallWorksOrFailsWithTheRightError(String name) {
        assertThat(run(name).outcome()).isEqualTo(new Outcome.Succeeded("", ""));
    }

    @Test
    void aTruncatedFileStillAppends() {
        stdout(run("append_and_truncate"));

        assertThat(textOf("b/out")).isEqualTo("onetwo");
    }

    @Test
    void aFileThatIsUnlinkedWhileOpenIsNeverStored() {
        Result result = run("unlink_while_open");

        assertThat(stdout(result)).isEmpty();
        assertThat(result.effects()).noneMatch(Effect.Write.class::isInstance);
        assertThat(objects.get("b/one")).isEmpty();
    }

    @Test
    void writingATemporaryNameAndRenamingItWritesItsBytesOnceUnderTheFinalName() {
        Result result = run("rename_temporary");

        assertThat(result.effects())
                .filteredOn(effect ->
                        effect instanceof Effect.Write write && !write.bytes().isEmpty())
                .allMatch(effect -> ((Effect.Write) effect).isBlind())
                .extracting(Effect::key)
                .containsExactly("b/out", "b/second", "b/third");
        assertThat(textOf("b/out") + textOf("b/second") + textOf("b/third")).isEqualTo("firstsecondthird");
        assertThat(objects.get("b/.unique")).isEmpty();
    }

    @Test
    void aFileThatWasClosedIsDroppedIfTheProgramThenFails() {
        Result result = run("fail_after_closing");

        assertThat(failure(result).code()).isEqualTo(Failed.TRAP);
        assertThat(failure(result).stderr()).contains("at fail_after_closing");
        assertThat(objects.get("b/out")).isEmpty();
    }

    @Test
    void aFileThatWasClosedIsDroppedIfTheProgramIsThenStoppedForItsCpuTime() {
        var brief = new Limits(16 << 20, Duration.ofSeconds(2), 1000, 1000, 1000);

        Result result = LocalRunner.moving(FILES, objects).run(argv("spin_after_closing"), brief);

        assertThat(failure(result).code()).isEqualTo(Failed.CPU_LIMIT);
        assertThat(objects.get("b/out")).isEmpty();
    }

    @Test
    void whatItHasWrittenAndReplacedCanStillBeReadThroughAnOpenFileOrAView() {
        assertThat(stdout(run("read_own_replaced_writes"))).isEmpty();
    }

    @Test
    void aCallThatMovesWhileAnotherFileIsSavedStillSeesItsView() {
        assertThat(writtenKeys(run("write_view_after_closing"))).containsExactly("b/first", "b/out");
        assertThat(objects.get("b/out").orElseThrow()).isEqualTo(Arrays.copyOf(Runs.ONE, 1 << 20));
    }

    @Test
    void aCharacterThatTwoTasksPrintBetweenThemIsWhole() {
        assertThat(Runs.stdout(run("print_across_tasks"))).isEqualTo("é");
    }

    @Test
    void neitherAnExclusiveFileNorARenamedOneTakesTheNameOfAFolderThatWasMade() {
        Result result = run("take_a_folders_name");

        assertThat(Runs.stdout(result)).isEmpty();
        assertThat(writtenKeys(result)).containsExactly("b/made/", "b/file");
    }

    @Test
    void anObjectThatHasAFoldersNameAlreadyCanBeReplacedByARename() {
        Result result = run("replace_an_object_that_hides_a_folder");

        assertThat(Runs.stdout(result)).isEmpty();
        assertThat(writtenKeys(result)).containsExactly("b/photo", "b/photo/small", "b/photo/draft", "b/photo");
    }

    @Test
    void tasksSeeTheirParentsFilesAndMayWriteOnlyToTheirOwnCopyOfTheScratchFolder() {
        Result result = run("fork_after_closing");

        assertThat(failure(result).message()).startsWith("a task may only read");
        assertThat(writtenKeys(result)).containsExactly("b/out");
        assertThat(result.effects()).filteredOn(Effect.Fork.class::isInstance).hasSize(2);
    }

    @Test
    void theScratchFolderIsTheWorkingDirectoryAndTravelsButIsNeverStored() {
        Result result = run("scratch");
        Result fromTheRoot = run("scratch_from_the_root");

        assertThat(stdout(result)).isEqualTo("b tmp ");
        assertThat(writtenKeys(result)).isEmpty();
        assertThat(stdout(fromTheRoot)).isEqualTo("b note tmp ");
        assertThat(writtenKeys(fromTheRoot)).containsExactly("b/out");
    }

    @Test
    void aProgramThatWorksInTheRootMakesScratchFoldersThereIfItsCallerSaysSo() {
        RunInputs inputs = Runs.inputs("{\"argv\": [\"files\", \"relative_folders\"], \"relative_folders\": true}");

        Result result = bothWays(FILES, inputs);

        assertThat(stdout(result)).isEqualTo("b done tmp note ");
        assertThat(writtenKeys(result)).containsExactly("b/out");
    }

    @Test
    void aPathInAMisspeltBucketNeverLeadsToTheScratchFolder() {
        Result result = run("misspelt_bucket");

        assertThat(stdout(result)).isEmpty();
        assertThat(writtenKeys(result)).containsExactly("photso/out");
    }

    /** A listing asks every shard, so it waits for any that is down. */
    @Test
    void creatingFilesAndMissingOnesNeedNoListing() {
        Result result = run("files_without_folders");

        assertThat(stdout(result)).isEmpty();
        assertThat(result.effects()).noneMatch(Effect.List.class::isInstance);
    }

    @Test
    void aLockThatIsUnlinkedWhileOpenIsHeldDuringTheWritesBeforeThat() {
        Result result = run("write_under_an_open_lock");

        assertThat(stdout(result)).isEmpty();
        assertThat(writtenKeys(result)).containsExactly("b/lock", "b/out", "b/lock");
        assertThat(objects.get("b/lock")).isEmpty();
    }

    @Test
    void scratchFilesAreBoundedAndCountAsMemory() {
        var small = new Limits(16 << 20, Limits.MAX_CPU, 1000, 0, 0);
        var budget = new CountingSupervisor(32 << 20);

        assertThat(stdout(run("fill_scratch"))).isEqualTo("64 MiB, 4096 entries");
        assertThat(failure(bothWays(FILES, Runs::objects, argv("fill_scratch"), small))
                        .code())
                .isEqualTo(Failed.MEMORY_LIMIT);
        assertThat(Runs.start(FILES, argv("fill_scratch"), budget)).isEqualTo(Step.Abandoned.OUT_OF_BUDGET);
        assertThat(budget.held()).isZero();
    }

    @Test
    void standardInputAndTheEnvironmentComeFromTheArguments() {
        String arguments = "{\"argv\": [\"files\", \"inputs\"], \"stdin\": \"one\\ntwo\", \"env\": {\"GREETING\": %s}}";

        assertThat(stdout(bothWays(FILES, Runs.inputs(arguments.formatted("\"h\u00e9\"")))))
                .isEqualTo("<one\n><two>h\u00e9");
        assertThat(failure(bothWays(FILES, Runs.inputs(arguments.formatted(1)))).code())
                .isEqualTo(Failed.BAD_ARGUMENTS);
    }

    @ParameterizedTest
    @ValueSource(strings = {"lock_by_folder", "lock_by_file", "edit_in_place"})
    void concurrentIncrementsAllSucceedAndAllCount(String name) {
        for (int seed = 0; seed < 30; seed++) {
            objects.put("counters/n", "0".getBytes(UTF_8));

            assertThat(Runs.interleaved(FILES, argv(name), 12, objects, new Random(seed)))
                    .allMatch(Outcome.Succeeded.class::isInstance);
            assertThat(textOf("counters/n")).isEqualTo("12");
        }
    }

    private Result run(String name) {
        return bothWays(FILES, () -> objects = Runs.objects(), argv(name), Limits.DEFAULT);
    }

    private static LocalObjects emptyBucket() {
        var empty = new LocalObjects();
        empty.createBucket("b");
        return empty;
    }

    private String textOf(String key) {
        return new String(objects.get(key).orElseThrow(), UTF_8);
    }

    private static List<String> writtenKeys(Result result) {
        return result.effects().stream()
                .filter(Effect.Mutation.class::isInstance)
                .map(Effect::key)
                .toList();
    }

    private static RunInputs argv(String... words) {
        return Runs.inputs("{\"argv\": [\"files\", \"" + String.join("\", \"", words) + "\"]}");
    }
}
