package dev.driftwood.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class JsonTextTest {
    /** The expected text is that of JSON.stringify in Node.js. */
    @Test
    void numbersAndControlCharactersAreWrittenAsJavaScriptWritesThem() {
        assertThat(JsonText.write(
                        List.of(1.0, -0.0, 5e-4, 12345678.5, 1e-6, -1.5e-7, 1e20, 1e21, 2e23, 0.1f, "\u001f")))
                .isEqualTo(
                        "[1,0,0.0005,12345678.5,0.000001,-1.5e-7,100000000000000000000,1e+21,2e+23,0.1,\"\\u001f\"]");
        assertThatIllegalArgumentException().isThrownBy(() -> JsonText.write(List.of(Double.NaN)));
    }

    @Test
    void membersAreSortedAtEveryDepthAndListsKeepTheirOrder() {
        var backwards = new TreeMap<>(Map.of("a", 1, "b", 2)).descendingMap();

        assertThat(JsonText.of(Map.of("list", List.of(2, backwards, 1))))
                .isEqualTo("{\"list\":[2,{\"a\":1,\"b\":2},1]}");
    }

    @Test
    void aSetIsSortedUnlessItHasAnOrder() {
        // These have one hash code, so a hash set keeps them as they came.
        List<String> colliding = List.of("BB", "Aa");

        assertThat(JsonText.of(Map.of("set", new HashSet<>(colliding)))).isEqualTo("{\"set\":[\"Aa\",\"BB\"]}");
        assertThat(JsonText.of(Map.of("set", new LinkedHashSet<>(colliding)))).isEqualTo("{\"set\":[\"BB\",\"Aa\"]}");
    }

    @Test
    void halfOfASurrogatePairIsNotSentAsAQuestionMark() {
        String escaped = "{\"output\":\"box/😀\\ud83d\"}";

        assertThat(JsonText.of(Map.of("output", "box/😀\uD83D"))).isEqualTo(escaped);
        assertThat(JsonText.of("{\"output\":\"box/😀\uD83D\"}")).isEqualTo(escaped);
    }

    @Test
    void noUrlIsSignedForANameWithHalfOfASurrogatePair() {
        var signer = new RenditionSigner("access", "secret");

        assertThatIllegalArgumentException().isThrownBy(() -> signer.sign("thumbnail", "box/\uD83D", Map.of()));
    }
}
