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
