package dev.driftwood.replication.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ElectionPatienceTest {
    private static final Duration USUAL = Duration.ofSeconds(1);

    @Test
    void quickDisksBeginWithTheUsualTimeoutWhichEachFailureDoubles() {
        assertThat(LongStream.rangeClosed(-1, 5)
                        .map(failed -> ElectionPatience.ofCandidate(USUAL, failed, Duration.ZERO)
                                .toSeconds()))
                .containsExactly(1L, 1L, 2L, 4L, 8L, 8L, 8L);
    }

    @Test
    void aDiskThatHasStalledHoldsNoElectionOpenForEver() {
        assertThat(ElectionPatience.ofCandidate(USUAL, 0, Duration.ofHours(1))).isEqualTo(ElectionPatience.LONGEST);
        assertThat(ElectionPatience.ofVoter(Duration.ofHours(1))).isEqualTo(ElectionPatience.LONGEST);
    }
}
