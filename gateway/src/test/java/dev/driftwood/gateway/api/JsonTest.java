package dev.driftwood.gateway.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JsonTest {
    @Test
    void aByteOrderMarkIsNoPartOfABody() throws Exception {
        byte[] body = "\uFEFF[\"\uFEFF\"]".getBytes(UTF_8);

        assertThat(Json.unambiguous(body)).isEqualTo("[\"\uFEFF\"]");
        assertThat(Json.parse(body, String[].class)).containsExactly("\uFEFF");
    }

    @ParameterizedTest
    @ValueSource(strings = {"{'output': 'a', 'output': 'b'}", "{'sizes': [{'output': 1, 'output': 1}]}"})
    void aFieldThatIsGivenTwiceIsRefusedAtAnyDepth(String body) {
        assertThatThrownBy(() -> Json.unambiguous(body.replace('\'', '"').getBytes(UTF_8)))
                .hasMessageContaining("Duplicate field 'output'");
    }
}
