package dev.driftwood.continuation.run;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.continuation.Guests;
import dev.driftwood.continuation.Limits;
import dev.driftwood.continuation.RandomSeed;
import dev.driftwood.continuation.RunInputs;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RandomBytesTest {
    /** The keystream of ChaCha20 under a key and a nonce of zeros begins so (RFC 8439, appendix A.1). */
    @Test
    void theyAreChaCha20UnderTheSeed() {
        assertThat(drawn(RandomSeed.predictable(0)).getFirst())
                .isEqualTo("76b8e0ada0f13d90405d6ae55386bd28bdd219b8a08ded1aa836efcc8b770dc7");
    }

    @Test
    void noDrawNoTaskAndNoRunRepeatsAnother() {
        assertThat(Stream.of(RandomSeed.random(), RandomSeed.random()).flatMap(seed -> drawn(seed).stream()))
                .hasSize(8)
                .doesNotHaveDuplicates();
    }

    @Test
    void theSeedIsNeverPrinted() {
        assertThat(new RunInputs("{}", RandomSeed.random(), Instant.EPOCH, false).toString())
                .contains("seed=(seed)");
    }

    private static List<String> drawn(RandomSeed seed) {
        var inputs = new RunInputs("{}", seed, Instant.EPOCH, false);
        return Runs.stdout(Runs.bothWays(Guests.c("random"), Runs::objects, inputs, Limits.DEFAULT))
                .lines()
                .toList();
    }
}
