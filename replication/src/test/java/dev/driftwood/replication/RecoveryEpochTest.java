package dev.driftwood.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.testing.ExpectedToFail;
import java.time.Duration;
import java.time.Instant;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecoveryEpochTest {
    private static final Instant NOW = Instant.parse("2027-01-01T00:00:00Z");
    private static final int REVIVALS = 600;
    private static final long VERSIONS_OF_A_KEY = 1_000_000_000_000L;
    private static final long LARGEST_INTEGER_OF_JAVASCRIPT = 1L << 53;

    /** Format V37 numbered an epoch by the clock, which gave the second of these in 2027. */
    @ParameterizedTest
    @ValueSource(ints = {0, 47_654_321})
    void epochsAndTheirIndicesAndVersionsRise(int first) {
        var epoch = new RecoveryEpoch(first);
        for (int revival = 0; revival < REVIVALS; revival++) {
            RecoveryEpoch next = epoch.next(3);
            assertThat(next.firstIndex()).isGreaterThan(epoch.firstIndex());
            assertThat(next.number()).isLessThan(1 << RecoveryEpoch.BITS);
            assertThat(RecoveryEpoch.of(next.firstIndex())).isEqualTo(next);
            assertThat(RecoveryEpoch.of(next.firstIndex() - 1).number()).isEqualTo(next.number() - 1);
            assertThat(firstVersionOf(next))
                    .isBetween(firstVersionOf(epoch) + VERSIONS_OF_A_KEY, LARGEST_INTEGER_OF_JAVASCRIPT);
            epoch = next;
        }
    }

    @Test
    void revivalsInDifferentLanesShareNoVersionHoweverManyFollow() {
        var firstVersions = new TreeSet<Long>();
        for (int lane = 0; lane < RecoveryEpoch.LANES; lane++) {
            var epoch = new RecoveryEpoch(0);
            for (int revival = 0; revival < REVIVALS; revival++) {
                epoch = epoch.next(lane);
                long first = firstVersionOf(epoch);
                assertThat(firstVersions.subSet(first - VERSIONS_OF_A_KEY, false, first + VERSIONS_OF_A_KEY, false))
                        .isEmpty();
                firstVersions.add(first);
            }
        }
    }

    /** Both follow the same revival, if there was one. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 3})
    void aRevivalThatKnowsNothingOfAnEarlierOneBeginsALaterEpochWhateverItsLane(int revivalsBefore) {
        var known = new RecoveryEpoch(0);
        for (int i = revivalsBefore; i > 0; i--) {
            known = known.next(2, NOW.minus(Duration.ofMinutes(i)));
        }
        RecoveryEpoch first = known.next(RecoveryEpoch.LANES - 1, NOW);

        RecoveryEpoch second = known.next(0, NOW.plusSeconds(16));

        assertThat(second.number()).as("the second epoch").isGreaterThan(first.number());
    }

    @ParameterizedTest
    @ValueSource(longs = {-2_000_000_000, -1_000_000, 0, 20, 1_000_000, 800_000_000, 2_000_000_000})
    void noClockBringsARevivalNearTheVersionsOfOneThatItKnows(long secondsLater) {
        RecoveryEpoch first = new RecoveryEpoch(0).next(1, NOW);

        RecoveryEpoch second = first.next(0, NOW.plusSeconds(secondsLater));

        assertThat(second.revival()).isGreaterThan(first.revival());
        assertThat(firstVersionOf(second))
                .isBetween(firstVersionOf(first) + VERSIONS_OF_A_KEY, LARGEST_INTEGER_OF_JAVASCRIPT);
    }

    /** Its disk and its clock are as they would be if the first had never happened. */
    @Test
    @ExpectedToFail(issue = "A revival from a banned disk can give out lower versions", with = "the second epoch")
    void aRevivalThatKnowsNothingOfAnEarlierOneBeginsALaterEpochEvenIfItsClockIsBehind() {
        var known = new RecoveryEpoch(0);
        RecoveryEpoch first = known.next(1, NOW);

        RecoveryEpoch second = known.next(0, NOW.minus(Duration.ofHours(1)));

        assertThat(second.number()).as("the second epoch").isGreaterThan(first.number());
    }

    private static long firstVersionOf(RecoveryEpoch epoch) {
        return RecoveryEpoch.versionAt(epoch.firstIndex());
    }
}
