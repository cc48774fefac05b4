package dev.driftwood.continuation.run;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.driftwood.continuation.BothEngines;
import dev.driftwood.continuation.Condition;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.EffectAnswer;
import dev.driftwood.continuation.Guests;
import dev.driftwood.continuation.Limits;
import dev.driftwood.continuation.Outcome;
import dev.driftwood.continuation.RunSupervisor;
import dev.driftwood.continuation.Step;
import dev.driftwood.continuation.local.LocalObjects;
import dev.driftwood.continuation.local.LocalRunner;
import dev.driftwood.continuation.local.LocalTransaction;
import java.lang.foreign.MemorySegment;
import java.nio.charset.StandardCharsets;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Programs of file and SDK calls, with rivals that write between their steps, against a model that knows no versions or steps. */
class StepsBesideRivalsTest {
    private static final int SEEDS = 1500;
    private static final int KEYS = 2;
    private static final String CALLS = "KKKKPADUORRcorrww";

    private final BothEngines function = Guests.c("random_steps");

    /** In each word of a checkpoint, the text is what a rival then does. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "c0 w0head K0Prival w0tail",
                "c0 w0head K0D w0tail",
                "c0 w0head K0 w0tail r0",
                "P0own O0 D0 K0Pstranger R0",
                "c0 w0own U0 K0Pstranger r0 w0more r0",
                "P0longer-text O0 R0 D0 K0 P0short O0 R0"
            })
    void nothingUncommittedOutlivesItsStep(String program) {
        check(List.of(program.split(" ")));
    }

    @Test
    void aRandomProgramGivesWhatItsStepsWouldInTurnWithItsRivals() {
        for (int seed = 0; seed < SEEDS; seed++) {
            var random = new Random(seed);
            check(IntStream.range(0, 20)
                    .mapToObj(at -> {
                        char call = CALLS.charAt(random.nextInt(CALLS.length()));
                        String text = "<" + at + "-".repeat(random.nextInt(5)) + ">";
                        return "" + call + random.nextInt(KEYS)
                                + (call == 'K' ? "PPAD--".charAt(random.nextInt(6)) : "") + text;
                    })
                    .toList());
        }
    }

    private void check(List<String> program) {
        var objects = new LocalObjects();
        Outcome outcome = LocalRunner.onGuestThread(() -> run(program, objects));
        var model = new Model();
        boolean succeeds = program.stream().allMatch(model::perform);
        assertThat(outcome instanceof Outcome.Failed failed ? failed.code() : ((Outcome.Succeeded) outcome).stdout())
                .as("%s", program)
                .isEqualTo(succeeds ? model.printed.toString() : Outcome.Failed.CONFLICT);
        for (int key = 0; key < KEYS; key++) {
            assertThat(contentOf(objects, "b/" + key))
                    .as("%s", program)
                    .isEqualTo(succeeds ? model.stored[key] : model.committed[key]);
        }
    }

    /** Each step goes on from the encoded form, on the other engine. */
    private Outcome run(List<String> program, LocalObjects objects) {
        Iterator<String> rivals =
                program.stream().filter(word -> word.startsWith("K")).iterator();
        var transaction = new LocalTransaction(objects);
        Step step = function.start(Runs.sdk(String.join(" ", program)), Limits.DEFAULT, RunSupervisor.UNBOUNDED);
        while (step instanceof Step.Yielded(var effect, var rest)) {
            Optional<EffectAnswer> answer = effect instanceof Effect.Checkpoint checkpoint
                    ? transaction.obstacleTo(checkpoint, rest)
                    : Optional.of(transaction.answer(effect));
            if (answer.isPresent()) {
                step = rest.resume(answer.get());
            } else {
                byte[] saved = rest.encode();
                assertThat(transaction.commit(((Step.Finished) rest.resume(new EffectAnswer.Saved())).outcome()))
                        .isTrue();
                interfere(rivals.next(), objects);
                transaction = new LocalTransaction(objects);
                step = CheckpointTest.restore(function, saved).resume(CheckpointTest.resumed());
            }
        }
        Outcome outcome = ((Step.Finished) step).outcome();
        assertThat(transaction.commit(outcome)).isTrue();
        return outcome;
    }

    private static void interfere(String word, LocalObjects objects) {
        String key = "b/" + word.charAt(1);
        ByteString text = ByteString.copyFromUtf8(word.substring(Math.min(3, word.length())));
        var rival = new LocalTransaction(objects);
        var _ = rival.answer(
                switch ((word + "-").charAt(2)) {
                    case 'P' -> new Effect.Write(key, text, new Condition.Always());
                    case 'A' -> new Effect.Append(key, text, true);
                    case 'D' -> new Effect.Delete(key, new Condition.Always(), false);
                    default -> new Effect.Stat(key);
                });
        assertThat(rival.commit(new Outcome.Succeeded("", ""))).isTrue();
    }

    private static @Nullable String contentOf(LocalObjects objects, String key) {
        var reader = new LocalTransaction(objects);
        if (!(reader.answer(new Effect.Stat(key)) instanceof EffectAnswer.Found found)) {
            return null;
        }
        var bytes = new byte[(int) found.size()];
        if (bytes.length > 0) {
            ((EffectAnswer.Bytes) reader.answer(new Effect.Read(key, found.version(), 0, bytes.length, bytes.length)))
                    .copyTo(MemorySegment.ofArray(bytes));
        }
        return new String(bytes, StandardCharsets.UTF_8);
    }

    /** What is open shows what it was opened on, and follows the program's own writes. Null stands for what is missing, or not open. */
    private static final class Model {
        final @Nullable String[] stored = new String[KEYS];
        final @Nullable String[] files = new String[KEYS];
        final @Nullable String[] objects = new String[KEYS];
        final boolean[] isLinked = new boolean[KEYS];
        final boolean[] isOvertaken = new boolean[KEYS];
        final StringBuilder printed = new StringBuilder();

        @Nullable
        String[] committed = stored.clone();

        /** Returns false if the program must fail, since it goes on with a file that a rival has changed. */
        boolean perform(String word) {
            int key = word.charAt(1) - '0';
            String text = word.substring(2);
            switch (word.charAt(0)) {
                case 'K' -> interfere(key, text + (text.isEmpty() ? "-" : ""));
                case 'P' -> write(key, text);
                case 'A' -> write(key, Objects.requireNonNullElse(stored[key], "") + text);
                case 'D', 'U' -> {
                    isLinked[key] &= word.charAt(0) == 'U' && stored[key] == null;
                    stored[key] = null;
                }
                case 'O' -> objects[key] = stored[key];
                case 'R' -> print(objects[key]);
                case 'r' -> print(files[key]);
                case 'c', 'o' -> {
                    files[key] = stored[key];
                    isLinked[key] = stored[key] != null || word.charAt(0) == 'c';
                    isOvertaken[key] = false;
                    if (word.charAt(0) == 'c') {
                        write(key, "");
                    }
                }
                default -> {
                    if (isLinked[key] && isOvertaken[key]) {
                        return false;
                    } else if (isLinked[key]) {
                        write(key, files[key] + text);
                    } else if (files[key] != null) {
                        files[key] += text;
                    }
                }
            }
            return true;
        }

        private void write(int key, String content) {
            stored[key] = content;
            objects[key] = objects[key] == null ? null : content;
            files[key] = isLinked[key] ? content : files[key];
            isOvertaken[key] = false;
        }

        private void interfere(int key, String deed) {
            isOvertaken[key] |= deed.charAt(0) != '-';
            switch (deed.charAt(0)) {
                case 'P' -> stored[key] = deed.substring(1);
                case 'A' -> stored[key] = Objects.requireNonNullElse(stored[key], "") + deed.substring(1);
                case 'D' -> stored[key] = null;
                default -> {}
            }
            committed = stored.clone();
        }

        private void print(@Nullable String content) {
            printed.append(content == null ? "" : content + ";");
        }
    }
}
