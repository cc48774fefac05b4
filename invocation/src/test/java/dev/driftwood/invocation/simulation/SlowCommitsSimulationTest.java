package dev.driftwood.invocation.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.invocation.simulation.SlowCommits.Load;
import dev.driftwood.invocation.simulation.SlowCommits.Tally;
import dev.driftwood.testing.ExpectedToFail;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SlowCommitsSimulationTest {
    private static final int SEEDS = 10;

    @ParameterizedTest
    @CsvSource({"1, 0, 2000", "3, 0, 2000", "2, 3, 0"})
    void belowCapacityEveryCallSucceeds(int keysOfEach, int sharedKeys, int commitMillis) {
        for (Tally tally : run(new Load(keysOfEach, sharedKeys, Duration.ofMillis(commitMillis)))) {
            assertThat(tally.succeeded()).isEqualTo(tally.sent());
        }
    }

    @ParameterizedTest
    @CsvSource({"1, 5, 8", "1, 7, 8", "3, 4, 8", "3, 5, 8", "1, 7, 2", "3, 7, 2"})
    void everyOutcomeIsOnTimeWhenCommitsTurnSlow(int keys, int commitSeconds, int slowShards) {
        assertThatNoneIsLate(new Load(keys, 0, Duration.ofSeconds(commitSeconds)).inShards(slowShards));
    }

    @Test
    void onEveryPathOfACommit() {
        assertThatNoneIsLate(new Load(3, 0, Duration.ofSeconds(5)).ofAnyFunctions());
    }

    @Test
    @ExpectedToFail(issue = "Two slow disks under heavy writes can delay outcomes past 30 s", with = "late outcomes")
    void evenIfARoundIsDecidedJustAsTheyBeginToTakeSixSeconds() {
        assertThatNoneIsLate(new Load(3, 0, Duration.ofSeconds(6)));
    }

    @Test
    void namedCallsThatCannotCommitInTimeAreSeldomAccepted() {
        Tally tally = SlowCommits.tally(5 * SEEDS, new Load(3, 0, Duration.ofSeconds(5)), true);

        assertThat(tally.failed()).as("failed calls of %s", tally).isLessThanOrEqualTo(25);
    }

    @Test
    @ExpectedToFail(
            issue = "Calls can be accepted and then time out as commits begin to take seconds",
            with = "failed calls")
    void noCallIsAcceptedInVainWhenCommitsBeginToTakeFourSeconds() {
        Tally tally = SlowCommits.tally(SEEDS, new Load(3, 0, Duration.ofSeconds(4)), true);

        assertThat(tally.failed()).as("failed calls of %s", tally).isLessThanOrEqualTo(5);
    }

    @Test
    void aCallOfOneKeyWaitsForCommandsThatOutlastItsPatienceWithASilentShard() {
        for (Tally tally : run(new Load(1, 0, Duration.ofSeconds(4)))) {
            assertThat(100 * tally.succeeded()).isGreaterThanOrEqualTo(99 * tally.accepted());
        }
    }

    @ParameterizedTest
    @CsvSource({"2, 3, 200", "2, 3, 500", "1, 1, 2000"})
    void ofCallsThatQueueForKeysOnlyThoseThatSucceedAreAccepted(int keysOfEach, int sharedKeys, int commitMillis) {
        assertThatTheKeysServeAndNoneFails(new Load(keysOfEach, sharedKeys, Duration.ofMillis(commitMillis)));
    }

    @ParameterizedTest
    @CsvSource({"2, 3, 300", "1, 1, 500"})
    void thoughOthersWriteThoseKeysWithoutTakingTurns(int keysOfEach, int sharedKeys, int commitMillis) {
        assertThatTheKeysServeAndNoneFails(
                new Load(keysOfEach, sharedKeys, Duration.ofMillis(commitMillis)).amongBlindAppends());
    }

    @Test
    void writersWithoutTurnsSpoilNoneAsCommitsTurnSlow() {
        assertThatTheKeysServeAndNoneFails(new Load(2, 3, Duration.ofMillis(500)).amongBlindAppends());
    }

    @ParameterizedTest
    @ValueSource(ints = {500, 1500})
    void thoughTheirGatewaysHearOfThemLate(int millis) {
        assertThatTheKeysServeAndNoneFails(
                new Load(2, 3, Duration.ofMillis(500)).reportingLateBy(Duration.ofMillis(millis)));
    }

    @Test
    void aCallWhoseEarlyRunIsSlowlyLoggedIsStillRefusedForItsQueue() {
        Tally tally = SlowCommits.tally(3 * SEEDS, new Load(1, 1, Duration.ofSeconds(2)), simulation -> {
            simulation.countsEarlyRuns = true;
            simulation.holdersOfNotes = 1;
        });

        assertThat(tally.failed()).as("failed calls").isZero();
        assertThat(tally.succeeded())
                .as("a sixth come before the commits turn slow")
                .isGreaterThan(tally.sent() / 5);
    }

    @Test
    void orTheirClientsSendThemTwiceAtOnce() {
        assertThatTheKeysServeAndNoneFails(new Load(2, 3, Duration.ofMillis(200)).sentTwice());
    }

    @Test
    void orTheirLeaderShedsManyRequestsForTurns() {
        assertThatTheKeysServeAndNoneFails(new Load(1, 1, Duration.ofMillis(500)).withTurnsShed(0.4));
    }

    @Test
    @ExpectedToFail(issue = "Calls that contend for the same keys can be accepted and then fail", with = "failed calls")
    void orTheyComputeForSecondsBeforeTheyQueue() {
        assertThatTheKeysServeAndNoneFails(new Load(2, 3, Duration.ofMillis(200)).computingFor(Duration.ofSeconds(2)));
    }

    /** A sixth of the calls come before the commits turn slow. */
    private static void assertThatTheKeysServeAndNoneFails(Load load) {
        List<Tally> tallies = run(load);

        tallies.forEach(tally -> assertThat(tally.late()).isZero());
        tallies.forEach(tally -> assertThat(tally.failed()).as("failed calls").isZero());
        tallies.forEach(tally -> assertThat(tally.succeeded()).isGreaterThan(tally.sent() / 4));
    }

    private static void assertThatNoneIsLate(Load load) {
        run(load).forEach(tally -> assertThat(tally.late()).as("late outcomes").isZero());
    }

    /** The calls are tallied without the count of early runs and with it. */
    private static List<Tally> run(Load load) {
        List<Tally> tallies = List.of(SlowCommits.tally(SEEDS, load, false), SlowCommits.tally(SEEDS, load, true));
        System.out.println(load + ": " + tallies);
        return tallies;
    }
}
