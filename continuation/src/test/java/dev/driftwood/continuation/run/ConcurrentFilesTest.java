package dev.driftwood.continuation.run;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.continuation.Answer;
import dev.driftwood.continuation.Condition;
import dev.driftwood.continuation.Continuation;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.Guests;
import dev.driftwood.continuation.Inputs;
import dev.driftwood.continuation.InvalidContinuationException;
import dev.driftwood.continuation.Limits;
import dev.driftwood.continuation.LoadedFunction;
import dev.driftwood.continuation.Outcome;
import dev.driftwood.continuation.Outcome.Failed;
import dev.driftwood.continuation.RunSupervisor;
import dev.driftwood.continuation.Step;
import dev.driftwood.continuation.local.LocalObjects;
import dev.driftwood.continuation.local.LocalRunner;
import dev.driftwood.testing.ExpectedToFail;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Programs that share files with others lose nobody's update, and none of their own. */
class ConcurrentFilesTest {
    private static final LoadedFunction UPDATES = Guests.c("random_updates");
    private static final LoadedFunction FILES = Guests.c("files");
    private static final int SEEDS = Integer.getInteger("driftwood.files.seeds", 300);

    private LocalObjects objects = new LocalObjects();
    private int counterWhenLocked;

    @ParameterizedTest
    @ValueSource(strings = {"folder", "file", "sdk", "append"})
    void randomProgramsOnlyEverRaiseACounterByOneAndEverySuccessCounts(String ways) {
        long successes = 0;
        for (int seed = 0; seed < SEEDS; seed++) {
            for (Outcome outcome : race(seed, ways, 3)) {
                if (outcome instanceof Failed failed) {
                    assertThat(failed.code()).as("seed %d: %s", seed, failed).isIn(Failed.CONFLICT, "gave_up");
                } else {
                    successes++;
                }
            }
        }
        assertThat(successes).isGreaterThan(SEEDS);
    }

    @Test
    void thoseThatWaitForOneLockAllSucceed() {
        for (int seed = 0; seed < SEEDS; seed++) {
            assertThat(race(seed, "waiting", 3)).as("seed %d", seed).allMatch(Outcome.Succeeded.class::isInstance);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"folder", "file", "sdk", "append"})
    void aProgramThatRunsAloneNeverMeetsAConflict(String ways) {
        for (int seed = 0; seed < SEEDS; seed++) {
            assertThat(race(seed, ways, 1)).as("seed %d", seed).allMatch(Outcome.Succeeded.class::isInstance);
        }
    }

    @Test
    void notEvenWithAFileThatItCreatesExclusivelyAfterItHasUnlinkedAnUnsavedOne() {
        objects.createBucket("b");
        Inputs inputs = Runs.inputs("{\"argv\": [\"files\", \"claim_a_name_that_was_seen_empty\"]}");

        assertThat(Runs.interleaved(FILES, inputs, 1, objects, new Random(0)))
                .containsExactly(new Outcome.Succeeded("", ""));
        assertThat(textOf("b/second")).isEqualTo("first");
    }

    @Test
    void randomCallsBesideAnotherWriterHaveTheSameEffectsWhetherOrNotTheyMove() {
        for (int seed = 0; seed < SEEDS; seed++) {
            assertThat(randomCalls(seed, true)).as("seed %d", seed).isEqualTo(randomCalls(seed, false));
        }
    }

    @Test
    void ofThoseThatUnlinkOneFileOnlyOneSucceeds() {
        for (int seed = 0; seed < 20; seed++) {
            objects.put("b/data", "job".getBytes(UTF_8));
            Inputs inputs = Runs.inputs("{\"argv\": [\"files\", \"claim_by_unlinking\"]}");

            assertThat(Runs.interleaved(FILES, inputs, 3, objects, new Random(seed)))
                    .map(outcome -> ((Outcome.Succeeded) outcome).stdout())
                    .containsExactlyInAnyOrder("mine", "", "");
        }
    }

    @Test
    void aFileThatIsWrittenWithoutPauseCanStillBeUnlinked() {
        Outcome outcome = LocalRunner.onGuestThread(() -> {
            Step step = start(FILES, "claim_by_unlinking");
            while (step instanceof Step.Yielded(var _, var rest)) {
                objects.put("b/data", "again".getBytes(UTF_8));
                Step.Yielded moved = move(FILES, rest);
                step = moved.rest().resume(objects.answer(moved.effect()));
            }
            return ((Step.Finished) step).outcome();
        });

        assertThat(outcome).isEqualTo(new Outcome.Succeeded("mine", ""));
        assertThat(objects.get("b/data")).isEmpty();
    }

    @Test
    void aProgramThatOnlyCreatesAFileLeavesWhatAnotherSavedThere() {
        objects.createBucket("b");

        assertThat(besideAnotherWriter("only_touch")).isInstanceOf(Outcome.Succeeded.class);
        assertThat(textOf("b/data")).isEqualTo("another");
    }

    @Test
    void whatItsTasksAndTheSdkReadOfItsOwnWritesIsNoConflict() {
        assertThat(besideAnotherWriter("edit_own_writes_however_they_were_read"))
                .isInstanceOf(Outcome.Succeeded.class);
        assertThat(textOf("b/data")).isEqualTo("new");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"replace_what_tasks_read_again", "swap_again_after_a_refusal", "swap_again_with_a_saved_log"})
    void aProgramThatHasReadTheNewerVersionMayReplaceIt(String name) {
        objects.put("b/data", "old".getBytes(UTF_8));

        assertThat(besideAnotherWriter(name)).isInstanceOf(Outcome.Succeeded.class);
        assertThat(textOf("b/data")).isEqualTo("new");
    }

    @Test
    @ExpectedToFail(
            issue = "A program that reads again after losing a race can still get a conflict",
            with = "code=conflict")
    void aConditionalWriteMayBeTriedAgainWhileAnUnrelatedFileIsUnsaved() {
        aProgramThatHasReadTheNewerVersionMayReplaceIt("swap_again_with_an_unsaved_log");
    }

    @Test
    @ExpectedToFail(
            issue = "A program that reads again after losing a race can still get a conflict",
            with = "code=conflict")
    void orAfterAnUnrelatedFileHasBeenCreated() {
        aProgramThatHasReadTheNewerVersionMayReplaceIt("swap_again_after_creating_a_file");
    }

    @Test
    void aProgramMayGiveUpWhenItsConditionalWriteIsRefused() {
        objects.put("b/data", "old".getBytes(UTF_8));

        assertThat(besideAnotherWriter("give_up_after_a_refusal")).isEqualTo(new Outcome.Succeeded("refused", ""));
        assertThat(textOf("b/data")).isEqualTo("another");
    }

    @Test
    @ExpectedToFail(
            issue = "A program that ignores a refused write succeeds without it, even under a lock",
            with = "it succeeded without its write")
    void oneThatTrustsItsLockAndIgnoresTheRefusalFails() {
        objects.put("b/data", "old".getBytes(UTF_8));

        assertThat(besideAnotherWriter("ignore_a_refusal"))
                .withFailMessage("it succeeded without its write")
                .isInstanceOf(Failed.class);
    }

    @Test
    void aTasksEighthRangeCountsAsReadAgain() {
        assertReplacesALongerVersion("replace_after_eight_ranges");
    }

    @Test
    @ExpectedToFail(
            issue = "A program that reads again after losing a race can still get a conflict",
            with = "code=conflict")
    void aTasksNinthRangeCountsAsReadAgain() {
        assertReplacesALongerVersion("replace_after_nine_ranges");
    }

    @Test
    @ExpectedToFail(
            issue = "A program that reads again after losing a race can still get a conflict",
            with = "code=conflict")
    void anOutdatedDescriptorThatNoTaskReadsIsNoConflict() {
        assertReplacesALongerVersion("replace_with_an_old_descriptor");
    }

    @Test
    void theSdkMayCreateObjectsFromTheVersionThatItOpened() {
        objects.put("b/data", "old".getBytes(UTF_8));

        assertThat(besideAnotherWriter("cut_into_new_objects")).isInstanceOf(Outcome.Succeeded.class);
        assertThat(List.of(textOf("b/out"), textOf("b/copy"))).containsOnly("old");
    }

    @Test
    void butItOverwritesNothingWithThat() {
        objects.put("b/data", "old".getBytes(UTF_8));
        objects.put("b/copy", "kept".getBytes(UTF_8));

        assertThat(besideAnotherWriter("cut_into_new_objects"))
                .isInstanceOfSatisfying(
                        Failed.class, failed -> assertThat(failed.code()).isEqualTo("conflict"));
        assertThat(textOf("b/copy")).isEqualTo("kept");
    }

    @Test
    void andItFailsIfANameThatItHadCreatedThenShowsItselfToBeALock() {
        objects.put("b/data", "old".getBytes(UTF_8));

        assertThat(besideAnotherWriter("cut_and_remove_the_first_name"))
                .isInstanceOfSatisfying(
                        Failed.class, failed -> assertThat(failed.code()).isEqualTo("conflict"));
    }

    @Test
    void aDatabasesJournalMayBeWrittenOverUnreadInEachTransaction() {
        objects.put("b/db", ("SQLite format 3\0" + " ".repeat(4080)).getBytes(UTF_8));

        assertThat(besideAnotherWriter("reuse_a_journal", effect -> effect.key().equals("b/turn"), "b/db-journal"))
                .isInstanceOf(Outcome.Succeeded.class);
    }

    @Test
    void aFileIsNotCreatedExclusivelyJustAfterAnotherHasMadeAFolderOfItsName() {
        objects.put("counters/n", "0".getBytes(UTF_8));

        assertThat(besideAnotherWriter("lock_by_file", Effect.Write.class::isInstance, "counters/lock/"))
                .withFailMessage("both took the lock")
                .isInstanceOf(Failed.class);
        assertThat(objects.get("counters/lock")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"claim_by_an_open_file", "claim_by_a_closed_file"})
    void inNoOrderDoAFileAndAFolderBothGetOneNameAndWhoeverLosesLeavesNothing(String byFile) {
        for (int seed = 0; seed < SEEDS; seed++) {
            objects = new LocalObjects();
            objects.createBucket("b");

            List<Outcome> outcomes = inRandomTurns(seed, "claim_by_a_folder", byFile);

            var mine = new Outcome.Succeeded("mine", "");
            assertThat(outcomes).as("seed %d", seed).isNotEqualTo(List.of(mine, mine));
            assertThat(objects.get("b/name/").isPresent())
                    .isEqualTo(outcomes.getFirst().equals(mine));
            assertThat(objects.get("b/name").isPresent())
                    .isEqualTo(outcomes.getLast().equals(mine));
        }
    }

    @Test
    void aDescriptorFollowsItsFileThroughARenameThoughAnotherHasWrittenIt() {
        objects.put("b/data", "old".getBytes(UTF_8));

        assertThat(besideAnotherWriter("write_after_renaming")).isInstanceOf(Outcome.Succeeded.class);
        assertThat(textOf("b/out")).isEqualTo("another last");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "edit_after_renaming",
                "edit_around_an_own_append",
                "edit_after_other_folders",
                "edit_unread_after_locking_again",
                "replace_after_a_stale_size",
                "append_after_a_stale_size",
                "edit_after_a_stale_read_and_a_fresh_one",
                "edit_what_a_task_read",
                "edit_a_stale_read_after_a_tasks_look",
                "replace_what_tasks_read_again_in_part",
                "replace_what_a_task_read_again_with_a_gap",
                "edit_what_tasks_read_of_two_versions",
                "swap_unread_after_a_refusal",
                "swap_again_after_another_stale_read_and_the_release",
                "swap_after_a_stale_read_without_a_refusal",
                "edit_what_the_sdk_read",
                "edit_what_the_sdk_mapped",
                "replace_a_stale_read_of_the_sdk",
                "put_a_stale_read_under_a_lock_of_the_sdk"
            })
    void anEditOfWhatAnotherHasReplacedIsAConflictWhateverCameBetween(String name) {
        objects.put("b/data", "old".getBytes(UTF_8));

        assertThat(besideAnotherWriter(name))
                .isInstanceOfSatisfying(
                        Failed.class, failed -> assertThat(failed.code()).isEqualTo(Failed.CONFLICT));
        assertThat(textOf(objects.get("b/out").isPresent() ? "b/out" : "b/data"))
                .isEqualTo("another");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"read_across_a_lock", "replace_without_a_lock", "fill_a_new_folder", "only_read_under_a_lock"})
    void aReaderKeepsItsVersionAndWithoutALockTheLastToReplaceAFileWins(String name) {
        objects.put("b/data", "old".getBytes(UTF_8));

        assertThat(besideAnotherWriter(name)).isInstanceOf(Outcome.Succeeded.class);
    }

    @Test
    void releasingOneLockDoesNotSaveHalfAnEditThatIsUnderALockOfItsOwn() {
        objects.put("b/data", "old".getBytes(UTF_8));

        assertThat(besideAnotherWriter("fail_after_releasing_another_lock"))
                .isInstanceOfSatisfying(
                        Failed.class, failed -> assertThat(failed.code()).isEqualTo(Failed.TRAP));
        assertThat(textOf("b/data")).isEqualTo("old");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "fail_after_removing_a_folder",
                "fail_after_removing_anothers_folder",
                "fail_after_failing_to_remove_a_folder",
                "fail_after_renaming_a_temporary_file"
            })
    void aFileThatIsStillOpenIsDroppedAtAFailureEvenIfAFolderWasRemovedMeanwhile(String name) {
        objects.put("b/data", "old".getBytes(UTF_8));
        objects.put("b/earlier/", new byte[0]);

        assertThat(besideAnotherWriter(name))
                .isInstanceOfSatisfying(
                        Failed.class, failed -> assertThat(failed.code()).isEqualTo(Failed.TRAP));
        assertThat(textOf("b/data")).withFailMessage("half of it was saved").isEqualTo("old");
    }

    @Test
    @ExpectedToFail(
            issue = "Releasing a lock saves what was written under it, even half a file",
            with = "half of it was saved")
    void aFileThatIsStillOpenIsDroppedAtAFailureEvenIfItWasWrittenUnderALockThatIsGone() {
        aFileThatIsStillOpenIsDroppedAtAFailureEvenIfAFolderWasRemovedMeanwhile(
                "fail_after_releasing_the_lock_of_a_write");
    }

    @Test
    void aFileThatWasCreatedExclusivelyIsEmptyUntilItIsClosed() {
        objects.put("b/data", "old".getBytes(UTF_8));

        assertThat(besideAnotherWriter("fail_while_writing_a_new_file")).isInstanceOf(Failed.class);
        assertThat(textOf("b/out")).isEmpty();
    }

    @Test
    void aFolderThatAnEarlierInvocationMadeStillLosesNoUpdateAsALock() {
        objects.put("b/earlier/", new byte[0]);

        anEditOfWhatAnotherHasReplacedIsAConflictWhateverCameBetween("replace_under_anothers_folder");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "copy_a_stale_read",
                "copy_a_stale_read_after_unlocking",
                "copy_a_stale_read_after_removing_a_folder",
                "copy_a_stale_read_through_the_sdk",
                "copy_a_stale_read_to_a_new_file",
                "copy_a_stale_read_by_renaming_the_lock",
                "copy_a_stale_read_of_a_task"
            })
    void whatIsCopiedUnderALockIsCurrentOrElseAConflict(String name) {
        objects.put("b/data", "old".getBytes(UTF_8));

        Outcome outcome = besideAnotherWriter(name);

        assertThat(outcome)
                .isInstanceOfSatisfying(
                        Failed.class, failed -> assertThat(failed.code()).isEqualTo(Failed.CONFLICT));
        assertThat(objects.get("b/out")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "copy_beside_a_new_folder",
                "append_beside_a_new_folder",
                "edit_beside_a_new_folder",
                "copy_through_a_temporary_file",
                "copy_through_a_saved_temporary_file"
            })
    void aProgramWithoutALockSavesTheVersionThatItOpenedButOverwritesNothingWithIt(String name) {
        objects.put("b/data", "old".getBytes(UTF_8));
        assertThat(besideAnotherWriter(name)).isInstanceOf(Outcome.Succeeded.class);
        assertThat(textOf("b/out")).isEqualTo("old");

        objects = new LocalObjects();
        objects.put("b/data", "old".getBytes(UTF_8));
        objects.put("b/out", "newer".getBytes(UTF_8));
        assertThat(besideAnotherWriter(name))
                .isInstanceOfSatisfying(
                        Failed.class, failed -> assertThat(failed.code()).isEqualTo(Failed.CONFLICT));
        assertThat(textOf("b/out")).isEqualTo("newer");
    }

    @ParameterizedTest
    @ValueSource(strings = {"copy_beside_a_new_folder", "copy_through_a_temporary_file"})
    @ExpectedToFail(
            issue = "A program without a lock can get a conflict when it overwrites its output",
            with = "code=conflict")
    void aProgramWithoutALockReplacesItsOutputWithTheVersionThatItOpened(String name) {
        objects.put("b/data", "old".getBytes(UTF_8));
        objects.put("b/out", "earlier".getBytes(UTF_8));

        assertThat(besideAnotherWriter(name)).isInstanceOf(Outcome.Succeeded.class);
        assertThat(textOf("b/out")).isEqualTo("old");
    }

    @Test
    void aFolderThatIsRemovedWasALockWhateverItIsCalled() {
        objects.put("b/data", "old".getBytes(UTF_8));

        assertThat(besideAnotherWriter("copy_under_a_folder_that_is_removed"))
                .isInstanceOfSatisfying(
                        Failed.class, failed -> assertThat(failed.code()).isEqualTo(Failed.CONFLICT));
        assertThat(objects.get("b/busy/")).isEmpty();
    }

    /**
     * Runs programs an effect at a time, in a random order, and moves them now and then. The model is a counter: each write of
     * it must be the next number, and a program that succeeds must have made one such write for each increment.
     */
    private List<Outcome> race(int seed, String ways, int programs) {
        record Running(Step step, int increments) {}
        objects = new LocalObjects();
        objects.put("b/n", "00000000".getBytes(UTF_8));
        var random = new Random(seed);
        return LocalRunner.onGuestThread(() -> {
            var running = new ArrayList<Running>();
            for (int i = 0; i < programs; i++) {
                running.add(new Running(start(UPDATES, "" + random.nextLong(Long.MAX_VALUE), ways), 0));
            }
            var outcomes = new ArrayList<Outcome>();
            while (!running.isEmpty()) {
                Running next = running.remove(random.nextInt(running.size()));
                if (next.step instanceof Step.Yielded(var _, var paused)) {
                    var step = random.nextInt(8) == 0 ? move(UPDATES, paused) : (Step.Yielded) next.step;
                    int before = counter();
                    Answer answer = objects.answer(step.effect());
                    if (step.effect() instanceof Effect.Write write && answer instanceof Answer.Written) {
                        checkOtherFile(seed, write);
                    }
                    int rise = counter() - before;
                    assertThat(rise).as("seed %d: %s", seed, step.effect()).isBetween(0, 1);
                    running.add(new Running(step.rest().resume(answer), next.increments + rise));
                } else {
                    outcomes.add(((Step.Finished) next.step).outcome());
                    if (outcomes.getLast() instanceof Outcome.Succeeded(var printed, var _)) {
                        assertThat(next.increments).as("seed %d", seed).isEqualTo(printed.length());
                    }
                }
            }
            return outcomes;
        });
    }

    /** A report is saved only when it is whole. A copy is made under the lock, which a change in place does not wait for. */
    private void checkOtherFile(int seed, Effect.Write write) {
        String text = write.bytes().toStringUtf8();
        if (write.key().startsWith("b/report-")) {
            assertThat(text).as("seed %d", seed).isEqualTo("()");
        } else if (write.key().equals("b/copy")) {
            assertThat(Integer.parseInt(text)).as("seed %d", seed).isBetween(counterWhenLocked, counter());
        } else if (write.key().startsWith("b/lock") && write.condition() instanceof Condition.IfAbsent) {
            counterWhenLocked = counter();
        }
    }

    private List<Outcome> inRandomTurns(int seed, String... names) {
        var random = new Random(seed);
        return LocalRunner.onGuestThread(() -> {
            Step[] steps = Stream.of(names).map(name -> start(FILES, name)).toArray(Step[]::new);
            while (Stream.of(steps).anyMatch(Step.Yielded.class::isInstance)) {
                int turn = random.nextInt(steps.length);
                if (steps[turn] instanceof Step.Yielded(var _, var rest)) {
                    Step.Yielded moved = move(FILES, rest);
                    steps[turn] = moved.rest().resume(answer(moved));
                }
            }
            return Stream.of(steps)
                    .map(step -> ((Step.Finished) step).outcome())
                    .toList();
        });
    }

    private List<Effect> randomCalls(int seed, boolean moves) {
        LoadedFunction program = Guests.c("random_files");
        objects = new LocalObjects();
        objects.createBucket("b");
        var random = new Random(seed);
        return LocalRunner.onGuestThread(() -> {
            var effects = new ArrayList<Effect>();
            Step step = start(program, "/b", "" + seed, "flat");
            while (step instanceof Step.Yielded yielded) {
                if (!(yielded.effect() instanceof Effect.Refetch)) {
                    effects.add(yielded.effect());
                    yielded = moves ? move(program, yielded.rest()) : yielded;
                    if (random.nextInt(10) == 0) {
                        objects.put("b/" + "abc".charAt(random.nextInt(3)), new byte[random.nextInt(50)]);
                    }
                }
                step = yielded.rest().resume(objects.answer(yielded.effect()));
            }
            if (((Step.Finished) step).outcome() instanceof Failed failed) {
                assertThat(failed.code()).as("seed %d", seed).isEqualTo(Failed.CONFLICT);
            }
            return effects;
        });
    }

    private void assertReplacesALongerVersion(String name) {
        objects.put("b/data", "old".getBytes(UTF_8));

        assertThat(besideAnotherWriter(name, effect -> effect.key().equals("b/turn"), "b/data", "another".repeat(6)))
                .isInstanceOf(Outcome.Succeeded.class);
        assertThat(textOf("b/data")).isEqualTo("new");
    }

    private Outcome besideAnotherWriter(String name) {
        return besideAnotherWriter(name, effect -> effect.key().equals("b/turn"), "b/data");
    }

    private Outcome besideAnotherWriter(String name, Predicate<Effect> comesBefore, String key) {
        return besideAnotherWriter(name, comesBefore, key, "another");
    }

    private Outcome besideAnotherWriter(String name, Predicate<Effect> comesBefore, String key, String text) {
        return LocalRunner.onGuestThread(() -> {
            Step step = start(FILES, name);
            while (step instanceof Step.Yielded(var effect, var rest)) {
                if (comesBefore.test(effect)) {
                    objects.put(key, text.getBytes(UTF_8));
                }
                Step.Yielded moved = effect instanceof Effect.Refetch ? (Step.Yielded) step : move(FILES, rest);
                step = moved.rest().resume(answer(moved));
            }
            return ((Step.Finished) step).outcome();
        });
    }

    private Answer answer(Step.Yielded step) {
        if (!(step.effect() instanceof Effect.Fork(var tasks))) {
            return objects.answer(step.effect());
        }
        return new Answer.Joined(IntStream.range(0, tasks)
                .mapToObj(index -> runTask(step, index))
                .toList());
    }

    private Step.Finished runTask(Step.Yielded step, int index) {
        try {
            var copy = (Step.Yielded)
                    FILES.restore(MemorySegment.ofArray(step.rest().encode()), RunSupervisor.UNBOUNDED);
            Step task = copy.rest().resume(new Answer.Task(index, Limits.DEFAULT.cpu()));
            while (task instanceof Step.Yielded(var effect, var rest)) {
                task = rest.resume(objects.answer(effect));
            }
            return (Step.Finished) task;
        } catch (InvalidContinuationException e) {
            throw new AssertionError(e);
        }
    }

    private static Step start(LoadedFunction function, String... words) {
        Inputs inputs = Runs.inputs("{\"argv\": [\"program\", \"" + String.join("\", \"", words) + "\"]}");
        return function.start(inputs, Limits.DEFAULT, RunSupervisor.UNBOUNDED);
    }

    private static Step.Yielded move(LoadedFunction function, Continuation here) {
        try (here) {
            return (Step.Yielded) function.restore(MemorySegment.ofArray(here.encode()), RunSupervisor.UNBOUNDED);
        } catch (InvalidContinuationException e) {
            throw new AssertionError(e);
        }
    }

    private int counter() {
        String text = textOf("b/n");
        return Integer.parseInt(text.substring(text.length() - 8));
    }

    private String textOf(String key) {
        return new String(objects.get(key).orElseThrow(), UTF_8);
    }
}
