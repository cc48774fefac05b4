package dev.driftwood.gateway.render;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FormatNegotiationTest {
    @ParameterizedTest
    @CsvSource({
        "'image/png,image/svg+xml,image/*;q=0.8', jpeg",
        "'image/png,image/webp,*/*;q=0.5', webp",
        "image/png, png"
    })
    void pngComesFirstOnlyForAClientThatTakesNoJpeg(String accept, String best) {
        assertThat(FormatNegotiation.formatsFor(accept)).startsWith(best).contains("png");
    }
}
