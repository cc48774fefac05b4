package dev.driftwood.continuation.run;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.continuation.Condition;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.Guests;
import dev.driftwood.continuation.LoadedFunction;
import dev.driftwood.continuation.Outcome;
import dev.driftwood.continuation.local.LocalObjects;
import dev.driftwood.continuation.local.LocalTransaction;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Programs that mix files, the SDK, listings and forks end as {@link SerialModel} does, at the moment of their commits. */
class SerialProgramsTest {
    private static final LoadedFunction SCRIPTED = Guests.c("scripted");
    private static final int SEEDS = Integer.getInteger("driftwood.programs.seeds", 1000);
    private static final String KEYS = "abc";

    private LocalObjects objects = withBucket();

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ta0 w-0new; Aa-appended; c-0",
                "ta0 w-0first; Pa-second; c-0",
                "aa0 w-0first; Ba-second; w-0third; c-0",
                "ea0 w-0N Aa-appended; w-0E",
                "ta0 w-0newer; Oa0 R-0",
                "tb0 w-0new; Sb- w-0more; L--",
                "tb0 w-0new; F--Sb-L-- w-0more;",
                "tb0 w-0mine; Xb-second;"
            })
    void theSdkSeesAndFollowsWhatWasWrittenToAFileThatIsStillOpen(String program) {
        put('a', "old;");

        assertSerial(program, List.of(program.split(" ")), _ -> {});
    }

    @Test
    void anOpenObjectFollowsAFileThatIsStillOpen() {
        put('a', "old;");

        assertThat(call(List.of("Oa0", "ta0", "w-0new;", "R-0")).toItsEnd(true, _ -> {}))
                .isEqualTo(new Outcome.Succeeded("\n\n4\nnew;\n", ""));
    }

    @Test
    void aFileThatGrowsBetweenListingsIsPaidForOnce() {
        var written = new AtomicInteger();

        assertSerial(
                "growing",
                List.of(("ta0" + " w-0line; L--".repeat(20)).split(" ")),
                effect -> written.addAndGet(
                        effect instanceof Effect.Mutation write ? write.bytes().size() : 0));

        assertThat(written).hasValue(100);
    }

    /** A client puts {@code a} when the first run looks at {@code z}. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "Oa0 R-0 Sz- L-- Pa-one; Ba-two;",
                "F--Sa-Sz-L-- Pa-one; Ba-two;",
                "l-- Sz- ta0 w-0mine;",
                "Sa- Sz- Da-",
                "Pa-mine; Sa- Da- Sz-",
                "ta0 ua- Sz- sa-",
                "ta0 w-0mine; mab Sz-",
                "Xc-lock; L-- Sz- Db-",
                "Xc-lock; l-- Sz- Dc-"
            })
    void aClientsPutIsNeitherLostNorLeftWhereTheProgramDependsOnItsKey(String program) {
        put('b', "old;");
        var hasPut = new AtomicBoolean();

        assertSerial(program, List.of(program.split(" ")), effect -> {
            if (effect.key().equals("b/z") && !hasPut.getAndSet(true)) {
                put('a', "client;");
            }
        });
    }

    @Test
    void randomProgramsReadTheirOwnWrites() {
        for (int seed = 0; seed < SEEDS; seed++) {
            var random = new SplittableRandom(seed);
            fill(random);
            assertSerial("seed " + seed, randomProgram(random, 30), _ -> {});
        }
    }

    /** Only a program that takes a lock, or writes all that it reads, is promised that all of its reads are current. */
    @ParameterizedTest
    @ValueSource(strings = {"Xz- Dz-", "Ba-; Bb-; Bc-;", "Pa-; Bb-; Dc-", "Da- Db- Dc-"})
    void randomProgramsBesideAClientEndAsIfTheyHadRunAtTheirCommits(String ending) {
        for (int seed = 0; seed < SEEDS; seed++) {
            var random = new SplittableRandom(seed);
            fill(random);
            List<String> steps = randomProgram(random, 1 + random.nextInt(12));
            steps.addAll(List.of(ending.split(" ")));
            var writesLeft = new AtomicInteger(1 + random.nextInt(3));
            assertSerial("seed " + seed, steps, _ -> {
                if (random.nextInt(4) == 0 && writesLeft.getAndDecrement() > 0) {
                    writeAsAClient(random);
                }
            });
        }
    }

    private void assertSerial(String name, List<String> steps, Consumer<Effect> client) {
        var atCommit = new AtomicReference<>(contents());
        Outcome outcome = call(steps).toItsEnd(steps.size() % 4 == 0, client.andThen(_ -> atCommit.set(contents())));

        var model = new SerialModel(Objects.requireNonNull(atCommit.get()));
        assertThat(outcome)
                .as("%s: %s on %s", name, steps, atCommit)
                .isEqualTo(new Outcome.Succeeded(model.run(steps), ""));
        assertThat(contents()).as("%s: %s on %s", name, steps, atCommit).isEqualTo(model.objects());
    }

    private static List<String> randomProgram(SplittableRandom random, int length) {
        List<String> steps = new ArrayList<>();
        Map<Character, Character> modes = new HashMap<>();
        while (steps.size() < length) {
            char key = oneOf(KEYS, random);
            char slot = oneOf("012", random);
            String onFile =
                    !modes.containsKey(slot) ? "tae" : Objects.equals(modes.get(slot), 'a') ? "wwwyc" : "wwwryc";
            char call = oneOf(random.nextBoolean() ? onFile : "PBAXDSLLOFsuml", random);
            switch (call) {
                case 't', 'a', 'e' -> modes.put(slot, call);
                case 'c' -> modes.remove(slot);
                default -> {}
            }
            steps.addAll(
                    switch (call) {
                        case 'O' -> List.of("O" + key + slot, "R-" + slot);
                        case 'F' ->
                            List.of("F--" + oneOf("SLsl", random) + key + "-" + oneOf("SLsl", random) + key + "-");
                        case 'm' -> List.of("m" + key + oneOf(KEYS, random));
                        default -> List.of("" + call + key + slot + steps.size() + ";".repeat(1 + random.nextInt(3)));
                    });
        }
        return steps;
    }

    private void fill(SplittableRandom random) {
        objects = withBucket();
        for (int left = random.nextInt(5); left > 0; left--) {
            writeAsAClient(random);
        }
    }

    private void writeAsAClient(SplittableRandom random) {
        char key = oneOf(KEYS, random);
        if (random.nextInt(3) > 0) {
            put(key, "client" + "!".repeat(random.nextInt(20)));
        } else {
            var client = new LocalTransaction(objects);
            var _ = client.answer(new Effect.Delete("b/" + key, new Condition.Always(), false));
            assertThat(client.commit(new Outcome.Succeeded("", ""))).isTrue();
        }
    }

    private void put(char key, String text) {
        objects.put("b/" + key, text.getBytes(UTF_8));
    }

    private Map<Character, String> contents() {
        var all = new HashMap<Character, String>();
        KEYS.chars()
                .forEach(key -> objects.get("b/" + (char) key)
                        .ifPresent(bytes -> all.put((char) key, new String(bytes, UTF_8))));
        return all;
    }

    private SteppedCall call(List<String> steps) {
        return new SteppedCall(
                SCRIPTED, Runs.inputs("{\"argv\": [\"program\", \"" + String.join("\", \"", steps) + "\"]}"), objects);
    }

    private static char oneOf(String choices, SplittableRandom random) {
        return choices.charAt(random.nextInt(choices.length()));
    }

    private static LocalObjects withBucket() {
        var objects = new LocalObjects();
        objects.createBucket("b");
        return objects;
    }
}
