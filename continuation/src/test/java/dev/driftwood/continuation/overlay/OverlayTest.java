package dev.driftwood.continuation.overlay;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.driftwood.continuation.Condition;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.EffectAnswer;
import dev.driftwood.continuation.Outcome;
import dev.driftwood.continuation.local.LocalObjects;
import dev.driftwood.continuation.local.LocalTransaction;
import dev.driftwood.continuation.wire.OverlayState;
import dev.driftwood.continuation.wire.StoredKey;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OverlayTest {
    private static final Outcome SUCCESS = new Outcome.Succeeded("", "");
    private static final Outcome FAILURE = new Outcome.Failed("broken", "", "");
    private static final Condition ALWAYS = new Condition.Always();
    private static final List<String> KEYS = List.of("b/a", "b/a/x", "b/b", "b/c", "b/\uffff", "b/\ud83d\ude00", "c/a");

    private final LocalObjects objects = new LocalObjects();
    private final LocalTransaction run = new LocalTransaction(objects);

    /** The model commits each effect by itself. */
    @Test
    void aRunIsToldAndLeavesWhatItWouldIfEachWriteWereCommittedAtOnce() {
        for (int seed = 0; seed < 500; seed++) {
            var random = new Random(seed);
            var model = new LocalObjects();
            var real = new LocalObjects();
            for (String key : KEYS.subList(0, random.nextInt(KEYS.size()))) {
                model.put(key, key.getBytes(UTF_8));
                real.put(key, key.getBytes(UTF_8));
            }
            var transaction = new LocalTransaction(real);
            for (int step = 0; step < 40; step++) {
                Effect effect = randomEffect(random, model);
                var alone = new LocalTransaction(model);
                Object expected = shown(effect, alone.answer(effect));
                assertThat(alone.commit(SUCCESS)).isTrue();
                assertThat(shown(effect, transaction.answer(effect)))
                        .as("seed %d: %s", seed, effect)
                        .isEqualTo(expected);
            }
            assertThat(transaction.commit(SUCCESS)).isTrue();
            for (String key : KEYS) {
                assertThat(real.get(key).orElse(null))
                        .as("seed %d", seed)
                        .isEqualTo(model.get(key).orElse(null));
            }
        }
    }

    @Test
    void theNumbersThatARunIsToldAreThoseThatItLeaves() {
        objects.put("b/log", new byte[3]);

        assertThat(run.answer(append("b/log", false))).isEqualTo(new EffectAnswer.Written(2, 4));
        assertThat(run.answer(append("b/log", false))).isEqualTo(new EffectAnswer.Written(3, 5));

        assertThat(objects.get("b/log").orElseThrow()).hasSize(3);
        assertThat(run.commit(SUCCESS)).isTrue();
        assertThat(Overlay.answerTo(objects.lookUp("b/log"))).isEqualTo(new EffectAnswer.Found(3, 5));
    }

    @Test
    void aWriteThatWasToldItsNumbersConflictsWithAnotherAndABlindOneDoesNot() {
        var blind = new LocalTransaction(objects);
        var _ = run.answer(append("b/log", false));
        var _ = blind.answer(append("b/log", true));

        objects.put("b/log", new byte[3]);

        assertThat(run.commit(SUCCESS)).isFalse();
        assertThat(blind.commit(SUCCESS)).isTrue();
        assertThat(objects.get("b/log").orElseThrow()).hasSize(4);
    }

    @ParameterizedTest
    @CsvSource({"b/a, b/a, false", "b/0, b/0, false", "b/a, b/0, true", "b/z, b/z, true"})
    void aKeyThatAListingCoveredIsCheckedIfItIsThenWritten(String own, String anothers, boolean commits) {
        objects.put("b/a", new byte[1]);
        var _ = run.answer(new Effect.List("b/", "", 1));

        objects.put(anothers, new byte[2]);
        var _ = run.answer(put(own, ALWAYS));

        assertThat(run.commit(SUCCESS)).isEqualTo(commits);
    }

    @Test
    void aLaterListingDoesNotReplaceWhatTheRunHadReadInItsCheck() {
        var overlay = new Overlay(OverlayState.getDefaultInstance(), 0);
        objects.put("b/index", new byte[1]);
        StoredKey read = objects.lookUp("b/index");
        var _ = overlay.lookUp("b/index", objects);
        objects.put("b/index", new byte[2]);

        var _ = overlay.list(new Effect.List("b/", "", 10), objects);
        var _ = overlay.write(put("b/index", ALWAYS), objects);

        assertThat(overlay.commits(SUCCESS).getFirst().expected()).contains(read);
    }

    /** Pages come in the order of a fork's tasks, which need not be that of time. */
    @Test
    void everyPageThatCoversAWrittenKeyIsChecked() {
        var earlier = new LocalObjects();
        earlier.put("b/a", new byte[1]);
        objects.put("b/a", new byte[1]);
        objects.put("b/a", new byte[10]);
        var overlay = new Overlay(OverlayState.getDefaultInstance(), 0);

        var _ = overlay.list(new Effect.List("b/", "", 10), objects);
        var _ = overlay.list(new Effect.List("b/", "", 10), earlier);
        var _ = overlay.write(put("b/a", ALWAYS), objects);

        assertThat(objects.commit(overlay.commits(SUCCESS))).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"1, b/d/0", "1, b/d/sub/0", "2, b/d/0", "1000, b/d/sub/0"})
    void aFolderThatWasFoundEmptyCoversEveryKeyInIt(int limit, String key) {
        var _ = run.answer(new Effect.List("b/d/", "", limit, true));

        objects.put(key, new byte[1]);
        var _ = run.answer(put(key, ALWAYS));

        assertThat(run.commit(SUCCESS)).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"b/d/old, true", "b/elsewhere, false"})
    void aLockGuardsWhetherAFolderExistsAndNoMore(String earlier, boolean commits) {
        objects.put(earlier, new byte[1]);
        var _ = run.answer(put("b/lock", new Condition.IfAbsent()));
        var _ = run.answer(Effect.List.anyIn("b/d/"));

        objects.put("b/d/new", new byte[1]);

        assertThat(run.commit(SUCCESS)).isEqualTo(commits);
    }

    @Test
    void aLockSeesANameBehindAFolderThatHasFilledThePage() {
        objects.put("b/d/sub/0", new byte[1]);
        var _ = run.answer(put("b/lock", new Condition.IfAbsent()));
        var _ = run.answer(new Effect.List("b/d/", "", 10, true));

        IntStream.range(1, 10).forEach(i -> objects.put("b/d/sub/" + i, new byte[1]));
        objects.put("b/d/zebra", new byte[1]);

        assertThat(run.commit(SUCCESS)).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"true", "false"})
    void aFolderThatTheRunHasEmptiedCountsAsNotShown(boolean takesALock) {
        objects.put("b/d/sub/0", new byte[1]);
        var _ = run.answer(new Effect.Delete("b/d/sub/0", ALWAYS, false));
        var _ = run.answer(new Effect.List("b/d/", "", 10, true));

        objects.put("b/d/sub/new", new byte[1]);
        var _ = run.answer(takesALock ? put("b/lock", new Condition.IfAbsent()) : put("b/d/sub/new", ALWAYS));

        assertThat(run.commit(SUCCESS)).isFalse();
    }

    @Test
    void whatIsOnlyReadIsNotCheckedWithoutALock() {
        var _ = run.answer(new Effect.Open("b/source"));
        var _ = run.answer(put("b/out", ALWAYS));

        objects.put("b/source", new byte[1]);

        assertThat(run.commit(SUCCESS)).isTrue();
    }

    @Test
    void ofTwoThatOnlyListUnderOneLockAndThenWriteOnlyOneCommits() {
        var rival = new LocalTransaction(objects);
        for (LocalTransaction each : List.of(run, rival)) {
            var _ = each.answer(put("b/lock", new Condition.IfAbsent()));
            var _ = each.answer(new Effect.List("b/", "", 10));
            var _ = each.answer(put("b/" + each.equals(run), ALWAYS));
            var _ = each.answer(new Effect.Delete("b/lock", ALWAYS, false));
        }

        assertThat(run.commit(SUCCESS)).isTrue();
        assertThat(rival.commit(SUCCESS)).isFalse();
    }

    @Test
    void aFailureUnderALockCountsOnlyIfWhatItReadIsStillCurrent() {
        var _ = run.answer(put("b/lock", new Condition.IfAbsent()));
        var _ = run.answer(new Effect.Open("b/source"));
        assertThat(run.commit(FAILURE)).isTrue();
        assertThat(objects.get("b/lock")).isEmpty();

        objects.put("b/source", new byte[1]);

        assertThat(run.commit(FAILURE)).isFalse();
    }

    @Test
    void aReplacedWriteIsKeptOnlyIfTheFunctionCanStillReadIt() {
        var overlay = new Overlay(OverlayState.getDefaultInstance(), 0);
        ByteString large = ByteString.copyFrom(new byte[100_000]);
        for (int i = 0; i < 10; i++) {
            var _ = overlay.write(new Effect.Write("b/db", large, ALWAYS), objects);
        }
        assertThat(overlay.heapBytes()).isLessThan(101_000);

        var _ = overlay.write(new Effect.Delete("b/db", ALWAYS, true), objects);

        assertThat(overlay.locate(new Effect.Read("b/db", 10, 0, 100_000, 100_000)))
                .containsExactly(new ReadSegment.Held(large));
    }

    @Test
    void onlyTheTicketOfAnUploadTravelsAndAReadFindsEachPart() {
        objects.put("b/log", new byte[10]);
        ByteString ticket = ByteString.copyFromUtf8("ticket");
        var overlay = new Overlay(OverlayState.getDefaultInstance(), 0);
        var _ = overlay.write(new Effect.Append("b/log", ByteString.copyFrom(new byte[100_000]), true), objects);
        overlay.upload("b/log", 1000, _ -> ticket);
        var _ = overlay.write(append("b/log", false), objects);

        assertThat(overlay.pack().getSerializedSize()).isLessThan(100);
        assertThat(new Overlay(overlay.pack(), 0).locate(new Effect.Read("b/log", 3, 4, 100_007, 100_011)))
                .containsExactly(
                        new ReadSegment.Stored(new Effect.Read("b/log", 1, 4, 6, 10)),
                        new ReadSegment.Uploaded(ticket, 100_000, 0, 100_000),
                        new ReadSegment.Held(ByteString.copyFromUtf8("x")));
    }

    private static Effect randomEffect(Random random, LocalObjects model) {
        String key = KEYS.get(random.nextInt(KEYS.size()));
        StoredKey now = model.lookUp(key);
        Condition condition = List.of(
                        ALWAYS, ALWAYS, new Condition.IfAbsent(), new Condition.IfVersion(now.getVersion()))
                .get(random.nextInt(4));
        return switch (random.nextInt(6)) {
            case 0 -> put(key, condition);
            case 1 -> append(key, false);
            case 2 -> new Effect.Delete(key, ALWAYS, false);
            case 3 -> new Effect.List("b/", random.nextBoolean() ? "" : key, 1 + random.nextInt(4));
            default -> new Effect.Stat(key);
        };
    }

    private static Object shown(Effect effect, EffectAnswer answer) {
        return effect instanceof Effect.Delete ? answer.getClass() : answer;
    }

    private static Effect.Write put(String key, Condition condition) {
        return new Effect.Write(key, ByteString.copyFromUtf8("put"), condition);
    }

    private static Effect.Append append(String key, boolean isBlind) {
        return new Effect.Append(key, ByteString.copyFromUtf8("x"), isBlind);
    }
}
