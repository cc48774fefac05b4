package dev.driftwood.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.base.Deadline;
import dev.driftwood.testing.ExpectedToFail;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecoveryEpochTest {
    private static final int REVIVALS = 300;

    @ParameterizedTest
    @ValueSource(strings = {"1970", "2024", "2030", "2055", "2056", "9999"})
    void erasAndTheirIndicesRiseWhateverYearAStoppedClockShows(String year) throws NotApplied {
        RecoveryEpoch present = eraIn(year);
        var era = new RecoveryEpoch(0);
        for (int revival = 0; revival < REVIVALS; revival++) {
            RecoveryEpoch next = era.next(present);
            assertThat(next.firstIndex()).isGreaterThan(era.firstIndex());
            assertThat(next.number()).isLessThan(1 << RecoveryEpoch.BITS);
            assertThat(RecoveryEpoch.of(next.firstIndex())).isEqualTo(next);
            assertThat(RecoveryEpoch.of(next.firstIndex() - 1).number()).isEqualTo(next.number() - 1);
            era = next;
        }
    }

    @Test
    @ExpectedToFail(issue = "With a wrong clock, a second revival can use versions again", with = "the second era")
    void aRevivalThatKnowsNothingOfAnEarlierOneBeginsALaterEraEvenIfItsClockIsBehind() throws NotApplied {
        var known = new RecoveryEpoch(0);
        RecoveryEpoch first = known.next(eraIn("2030"));

        RecoveryEpoch second = known.next(eraIn("2029"));

        assertThat(second.number()).as("the second era").isGreaterThan(first.number());
    }

    private static RecoveryEpoch eraIn(String year) throws NotApplied {
        var clock = InstantSource.fixed(Instant.parse(year + "-09-01T00:00:01.999Z"));
        return RecoveryEpoch.awaitNew(clock, Deadline.after(Duration.ofMinutes(1)));
    }
}
