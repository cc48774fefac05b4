package dev.driftwood.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.testing.ExpectedToFail;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecoveryEpochTest {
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

    /** The second has what it would have if the first had never happened, so whichever lane is the lower can come second. */
    @Test
    @ExpectedToFail(issue = "A revival from a banned disk can give out lower versions", with = "the second epoch")
    void aRevivalThatKnowsNothingOfAnEarlierOneBeginsALaterEpochWhateverItsLane() {
        var known = new RecoveryEpoch(0);
        RecoveryEpoch first = known.next(1);

        RecoveryEpoch second = known.next(0);

        assertThat(second.number()).as("the second epoch").isGreaterThan(first.number());
    }

    private static long firstVersionOf(RecoveryEpoch epoch) {
        return RecoveryEpoch.versionAt(epoch.firstIndex());
    }
}
