package dev.driftwood.continuation.run;

import static dev.driftwood.continuation.run.Runs.bothWays;
import static dev.driftwood.continuation.run.Runs.failure;
import static dev.driftwood.continuation.run.Runs.sdk;
import static dev.driftwood.continuation.run.Runs.stdout;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.continuation.BothEngines;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.Guests;
import dev.driftwood.continuation.Limits;
import dev.driftwood.continuation.Outcome.Failed;
import dev.driftwood.continuation.local.LocalObjects;
import dev.driftwood.continuation.local.LocalRunner.Result;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SdkTest {
    private static final BothEngines SDK = Guests.c("sdk");

    @Test
    void aViewTravelsAsAReferenceButForThePagesThatWereChanged() {
        byte[] expected = Arrays.copyOfRange(Runs.ONE, 1000, Runs.ONE.length);
        expected[300_000] ^= (byte) 0xff;
        Arrays.fill(expected, 8 * 4096, 9 * 4096, (byte) 0);
        int hash = 0;
        for (byte value : expected) {
            hash = hash * 31 + Byte.toUnsignedInt(value);
        }

        Result result = bothWays(SDK, sdk("views"));

        assertThat(stdout(result)).isEqualTo(Integer.toUnsignedString(hash));
        assertThat(Runs.sizesAt(Effect.Stat.class, result)).hasSize(3).allMatch(bytes -> bytes < 96 << 10);
        assertThat(result.effects())
                .filteredOn(Effect.Write.class::isInstance)
                .map(write -> ((Effect.Write) write).bytes().toByteArray())
                .containsExactly(Arrays.copyOfRange(expected, 500_000, 600_000));
    }

    @Test
    void conditionsHoldAndAnOpenObjectFollowsTheFunctionsOwnWrites() {
        assertThat(stdout(bothWays(SDK, sdk("changes")))).isEqualTo("1010 6 three+ 00");
    }

    @Test
    void aWriteCarriesItsContentTypeWhereverTheFunctionMoves() {
        Result result = bothWays(SDK, Runs.inputs("{\"case\": \"typed\", \"type\": \"text/plain; charset=utf-8\"}"));

        assertThat(result.effects())
                .map(write -> ((Effect.Write) write).contentType().orElseThrow())
                .containsExactly("text/plain; charset=utf-8");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "png", "a/b\\r\\nSet-Cookie: c", "a/b; c\\n", "a/\\u00e9"})
    void aContentTypeThatIsNoSafeHeaderIsRefused(String type) {
        Result result = bothWays(SDK, Runs.inputs("{\"case\": \"typed\", \"type\": \"" + type + "\"}"));

        assertThat(failure(result).message()).contains("content type");
        assertThat(result.effects()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "1234567890123456789, 1234567890123456789",
        "-9223372036854775808, -9223372036854775808",
        "9007199254740993.00, 9007199254740993",
        "1.5e3, 1500"
    })
    void anIntegerArgumentIsExact(String given, String expected) {
        assertThat(stdout(bothWays(SDK, Runs.inputs("{\"case\": \"integer\", \"n\": " + given + "}"))))
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "9223372036854775807",
                "-9223372036854775809",
                "4503599627370497.5",
                "9007199254740993e0",
                "1e-400"
            })
    void aNumberThatWouldHaveToBeRoundedOrIsOutOfRangeIsNoIntegerArgument(String given) {
        Result result = bothWays(SDK, Runs.inputs("{\"case\": \"integer\", \"n\": " + given + "}"));

        assertThat(failure(result).code()).isEqualTo(Failed.BAD_ARGUMENTS);
    }

    @Test
    void aListedKeyWithANulNamesItsOwnObject() {
        var objects = new LocalObjects();
        objects.put("b/n/a", new byte[1]);
        objects.put("b/n/a\0x", new byte[2]);
        objects.put("b/n/b", new byte[3]);

        assertThat(stdout(bothWays(SDK, () -> objects, sdk("open_what_is_listed"), Limits.DEFAULT)))
                .isEqualTo("1 2 3 ");
    }

    @Test
    void aListingComesInPages() {
        LocalObjects objects = Runs.objects();
        objects.put("b/three", new byte[3]);
        objects.put("c/elsewhere", new byte[1]);

        assertThat(stdout(bothWays(SDK, () -> objects, sdk("listing"), Limits.DEFAULT)))
                .isEqualTo("b/one=1500000 b/three=3 b/two=1500000 ");
    }

    @Test
    void jsonIsParsedWithItsEscapes() {
        String text =
                " {\"a\": [1, -2.5e3, true, false, null, [], {}], \"\\u00e9\": \"x\\\"\\\\\\n\\u20ac\\ud83c\\udf0a\"} ";

        assertThat(stdout(parse(text))).isEqualTo("2(a=7(1;-2500;true;false;null;0();0(););é=<x\"\\\n€🌊>;)");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "[1,]",
                "[1",
                "{\"a\" 1}",
                "{1: 2}",
                "\"open",
                "\"\\",
                "\"\\x\"",
                "\"\\ud83c\"",
                "\"\\u12\"",
                "1 2",
                "-",
                "nul"
            })
    void whatIsNotJsonIsRefused(String text) {
        assertThat(failure(parse(text)).code()).isEqualTo("not_json");
    }

    @Test
    void jsonThatNestsWithoutEndIsRefusedBeforeTheStackOverflows() {
        assertThat(failure(parse("[".repeat(100_000))))
                .isEqualTo(new Failed("not_json", "b/json has 100000 bytes", ""));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            []                                        | bad_arguments | must be a JSON object
            {}                                        | bad_arguments | "case" is missing
            {"case": 1}                               | bad_arguments | "case" must be a string
            {"case": "hold", "live_state_kib": 1.5}   | bad_arguments | must be a whole number from 0 to
            {"case": "hold", "live_state_kib": -1}    | bad_arguments | must be a whole number from 0 to
            {"case": "typed", "tpye": "a/b"}          | bad_arguments | "tpye" is unknown. These are known here: case, type
            {"case": "typed", "nested": {"case": 1}}  | bad_arguments | "case" is unknown. These are known here: width
            {"case": "json"}                          | not_found     | there is no object b/json
            """)
    void aFailureNamesItsCause(String arguments, String code, String message) {
        Failed failed = failure(bothWays(SDK, Runs.inputs(arguments)));

        assertThat(failed.code()).isEqualTo(code);
        assertThat(failed.message()).contains(message);
    }

    private static Result parse(String text) {
        var objects = new LocalObjects();
        objects.put("b/json", text.getBytes(UTF_8));
        return bothWays(SDK, () -> objects, sdk("json"), Limits.DEFAULT);
    }
}
