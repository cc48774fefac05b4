package dev.driftwood.continuation.run;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.EffectAnswer;
import dev.driftwood.continuation.Guests;
import dev.driftwood.continuation.LoadedFunction;
import dev.driftwood.continuation.Outcome;
import dev.driftwood.continuation.Outcome.Failed;
import dev.driftwood.continuation.local.LocalObjects;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Programs that share files take effect one after another, and lose nobody's update. */
class ConcurrentFilesTest {
    private static final LoadedFunction UPDATES = Guests.c("random_updates");
    private static final LoadedFunction FILES = Guests.c("files");
    private static final int SEEDS = Integer.getInteger("driftwood.files.seeds", 300);

    private LocalObjects objects = withData("old");

    /** The model is a counter, which rises only at a call's commit, and then by as many increments as the call has printed. */
    @ParameterizedTest
    @ValueSource(strings = {"folder", "file", "sdk", "append", "waiting"})
    void randomProgramsThatRaiseOneCounterAllSucceedAndEveryIncrementCounts(String ways) {
        for (int seed = 0; seed < SEEDS; seed++) {
            objects = new LocalObjects();
            objects.put("b/n", "00000000".getBytes(UTF_8));
            var random = new Random(seed);
            List<SteppedCall> calls = Stream.generate(() -> call(UPDATES, "" + random.nextLong(Long.MAX_VALUE), ways))
                    .limit(3)
                    .toList();
            var expected = new AtomicInteger();
            String description = "seed " + seed;

            SteppedCall.interleave(calls, random, call -> {
                call.outcome().ifPresent(outcome -> {
                    assertThat(outcome).as(description).isInstanceOf(Outcome.Succeeded.class);
                    expected.addAndGet(((Outcome.Succeeded) outcome).stdout().length());
                });
                String counter = textOf("b/n");
                assertThat(counter).as(description).endsWith("%08d".formatted(expected.get()));
                assertThat(contents())
                        .as(description)
                        .doesNotContainKeys("b/lock", "b/lock/")
                        .doesNotContainValue("(");
            });
        }
    }

    /** Another client writes {@code b/data} in the middle of the program's first run. */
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
                "put_a_stale_read_under_a_lock_of_the_sdk",
                "copy_a_stale_read",
                "copy_a_stale_read_after_unlocking",
                "copy_a_stale_read_after_removing_a_folder",
                "copy_a_stale_read_through_the_sdk",
                "copy_a_stale_read_to_a_new_file",
                "copy_a_stale_read_by_renaming_the_lock",
                "copy_a_stale_read_of_a_task",
                "copy_beside_a_new_folder",
                "append_beside_a_new_folder",
                "edit_beside_a_new_folder",
                "copy_through_a_temporary_file",
                "copy_through_a_saved_temporary_file",
                "replace_what_tasks_read_again",
                "swap_again_after_a_refusal",
                "swap_again_with_a_saved_log",
                "swap_again_with_an_unsaved_log",
                "swap_again_after_creating_a_file",
                "give_up_after_a_refusal",
                "ignore_a_refusal",
                "replace_after_eight_ranges",
                "replace_after_nine_ranges",
                "replace_with_an_old_descriptor",
                "cut_into_new_objects",
                "cut_and_remove_the_first_name",
                "write_after_renaming",
                "replace_under_anothers_folder",
                "copy_under_a_folder_that_is_removed",
                "replace_without_a_lock",
                "fill_a_new_folder",
                "only_read_under_a_lock",
                "read_across_a_lock"
            })
    void aProgramThatDependsOnWhatAnotherReplacesEndsAsIfTheOtherHadComeFirst(String name) {
        Outcome overtaken = besideAnotherWriter(name);
        Map<String, String> left = contents();

        objects = withData("another");
        assertThat(overtaken).isEqualTo(call(FILES, name).toItsEnd(true, _ -> {}));
        assertThat(left).isEqualTo(contents());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "fail_after_removing_a_folder",
                "fail_after_removing_anothers_folder",
                "fail_after_failing_to_remove_a_folder",
                "fail_after_renaming_a_temporary_file",
                "fail_after_releasing_another_lock",
                "fail_after_releasing_the_lock_of_a_write",
                "fail_while_writing_a_new_file"
            })
    void aProgramThatFailsLeavesNoFileAndNoLock(String name) {
        Map<String, String> before = contents();

        assertThat(call(FILES, name).toItsEnd(true, _ -> {}))
                .isInstanceOfSatisfying(
                        Failed.class, failed -> assertThat(failed.code()).isEqualTo(Failed.TRAP));
        assertThat(contents()).isEqualTo(before);
    }

    @Test
    void aProgramThatOnlyCreatesAFileLeavesWhatAnotherSavedThere() {
        objects = new LocalObjects();
        objects.createBucket("b");

        assertThat(besideAnotherWriter("only_touch")).isInstanceOf(Outcome.Succeeded.class);
        assertThat(textOf("b/data")).isEqualTo("another");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"edit_own_writes_however_they_were_read", "claim_a_name_that_was_seen_empty", "reuse_a_journal"})
    void aProgramNeverConflictsWithItself(String name) {
        objects.put("b/db", new byte[4096]);
        SteppedCall call = call(FILES, name);

        assertThat(call.toItsEnd(true, _ -> {})).isInstanceOf(Outcome.Succeeded.class);
        assertThat(call.runs()).isOne();
    }

    @ParameterizedTest
    @ValueSource(strings = {"claim_by_unlinking", "claim_by_renaming", "claim_by_a_folder", "claim_by_a_closed_file"})
    void ofThoseThatClaimOneFileExactlyOneSucceeds(String name) {
        for (int seed = 0; seed < SEEDS / 10; seed++) {
            objects = withData("job");
            List<SteppedCall> calls =
                    Stream.generate(() -> call(FILES, name)).limit(3).toList();

            assertThat(SteppedCall.interleave(calls, new Random(seed)))
                    .map(outcome -> ((Outcome.Succeeded) outcome).stdout())
                    .containsExactlyInAnyOrder("mine", "", "");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"claim_by_an_open_file", "claim_by_a_closed_file"})
    void ofAFileAndAFolderExactlyOneGetsTheNameAndTheOtherLeavesNothing(String byFile) {
        for (int seed = 0; seed < SEEDS; seed++) {
            objects = withData("old");

            List<Outcome> outcomes = SteppedCall.interleave(
                    List.of(call(FILES, "claim_by_a_folder"), call(FILES, byFile)), new Random(seed));

            var mine = new Outcome.Succeeded("mine", "");
            assertThat(outcomes).as("seed %d", seed).containsOnlyOnce(mine);
            assertThat(objects.get("b/name/").isPresent())
                    .isEqualTo(outcomes.getFirst().equals(mine));
            assertThat(objects.get("b/name").isPresent())
                    .isEqualTo(outcomes.getLast().equals(mine));
        }
    }

    @Test
    void randomCallsBesideAnotherWriterHaveTheSameEffectsWhetherOrNotTheyMove() {
        for (int seed = 0; seed < SEEDS; seed++) {
            assertThat(randomCalls(seed, true)).as("seed %d", seed).isEqualTo(randomCalls(seed, false));
        }
    }

    private List<Effect> randomCalls(int seed, boolean moves) {
        objects = new LocalObjects();
        objects.createBucket("b");
        var random = new Random(seed);
        var effects = new ArrayList<Effect>();
        SteppedCall call = call(Guests.c("random_files"), "/b", "" + seed, "flat");
        Outcome outcome = call.toItsEnd(moves, effect -> {
            effects.add(effect);
            if (call.runs() == 1 && random.nextInt(10) == 0) {
                objects.put("b/" + "abc".charAt(random.nextInt(3)), new byte[random.nextInt(50)]);
            }
        });
        assertThat(outcome).as("seed %d", seed).isInstanceOf(Outcome.Succeeded.class);
        return effects;
    }

    private Outcome besideAnotherWriter(String name) {
        SteppedCall call = call(FILES, name);
        return call.toItsEnd(true, effect -> {
            if (call.runs() == 1 && effect.key().equals("b/turn")) {
                objects.put("b/data", "another".getBytes(UTF_8));
            }
        });
    }

    private SteppedCall call(LoadedFunction function, String... words) {
        return new SteppedCall(
                function, Runs.inputs("{\"argv\": [\"program\", \"" + String.join("\", \"", words) + "\"]}"), objects);
    }

    private static LocalObjects withData(String text) {
        var objects = new LocalObjects();
        objects.put("b/data", text.getBytes(UTF_8));
        objects.put("b/earlier/", new byte[0]);
        return objects;
    }

    private Map<String, String> contents() {
        return ((EffectAnswer.Listing) objects.list(new Effect.List("b/", "", Integer.MAX_VALUE)))
                .entries().stream()
                        .map(EffectAnswer.Listing.Entry::key)
                        .collect(Collectors.toMap(key -> key, this::textOf));
    }

    private String textOf(String key) {
        return new String(objects.get(key).orElseThrow(), UTF_8);
    }
}
