package dev.driftwood.invocation.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.testing.ExpectedToFail;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OutageSimulationTest {
    private static final long FEW = Math.ceilDiv(Seeds.COUNT, 12);

    /** As many as a campaign's checker puts down to chance. */
    private static final int TOLERATED_LATE_CALLS = 5;

    private static final Map<Long, Lateness> CONTESTED_OUTAGES = new TreeMap<>();

    private record Lateness(LongOutage.Punctuality punctuality, List<Duration> lateCalls) {}

    @Test
    void everyPromiseHoldsThroughALongOutage() {
        Seeds.assertMostSucceeded(Seeds.runEach(Seeds.FIRST, FEW, seed -> new LongOutage(seed, Sabotage.NONE)));
    }

    @Test
    void everyPromiseHoldsThroughALongOutageWhileCallsContendForKeys() {
        var total = new AtomicReference<>(new LongOutage.Punctuality(0, 0));
        Seeds.forEach(Seeds.FIRST, FEW, seed -> {
            LongOutage outage = new LongOutage(seed, Sabotage.NONE).withContestedKeys();
            var _ = Seeds.run(seed, outage);
            total.accumulateAndGet(outage.punctuality(), LongOutage.Punctuality::plus);
        });
        System.out.println(total);
        Objects.requireNonNull(total.get()).check();
    }

    @Test
    void noSingleOutageMakesMoreThanAFewOfThoseLate() {
        contestedOutages()
                .forEach((seed, outage) -> assertThat(outage.lateCalls())
                        .as("late calls with seed %d", seed)
                        .hasSizeLessThanOrEqualTo(TOLERATED_LATE_CALLS));
    }

    @Test
    void callsThatContendForKeysAreOnTimeInEachOutage() {
        contestedOutages().values().forEach(outage -> outage.punctuality().check());
    }

    @Test
    void evenIfTheyAreSentJustBeforeItEnds() {
        contestedOutages()
                .forEach((seed, outage) -> assertThat(outage.lateCalls())
                        .as("late calls that were sent just before the shard's return, with seed %d", seed)
                        .noneMatch(beforeTheReturn -> beforeTheReturn.toSeconds() < 2));
    }

    @Test
    @ExpectedToFail(
            issue = "Calls that share keys can be late during an outage",
            with = "just before the shard's return")
    void orInItsLastFiveSeconds() {
        // About one outage in 400 has such a call, and any change to the protocol moves them. The search ends at the
        // first.
        Seeds.forEach(860, 3000, seed -> {
            LongOutage outage = new LongOutage(seed, Sabotage.NONE).withContestedKeys();
            var _ = Seeds.run(seed, outage);
            assertThat(outage.lateCalls())
                    .as("late calls that were sent just before the shard's return, with seed %d", seed)
                    .noneMatch(beforeTheReturn -> beforeTheReturn.toSeconds() < 5);
        });
    }

    @Test
    @ExpectedToFail(
            issue = "A home that is down blocks the keys of its commits",
            with = "blocked keys of healthy shards")
    void aHomeThatIsDownBlocksNoKeyOfAHealthyShard() {
        Seeds.forEach(0, 250, seed -> {
            var outage = new LongOutage(seed, Sabotage.NONE);
            var _ = Seeds.run(seed, outage);
            assertThat(outage.keysBlockedByADeadHome())
                    .as("blocked keys of healthy shards, with seed %d", seed)
                    .isEmpty();
        });
    }

    @Test
    void aShardThatIsDownForAnHourDisturbsNoOtherCall() {
        Seeds.forEach(
                Seeds.FIRST,
                1,
                seed -> assertThat(runContested(seed, new LongOutage(seed, Sabotage.NONE, Duration.ofHours(1))))
                        .isGreaterThan(10_000));
    }

    @Test
    void aClusterIsIdleInAnOutageApartFromTheExpiryOfRecords() {
        Seeds.runEach(9_100_000, 1, seed -> new LongOutage(seed, Sabotage.NONE, Duration.ofMinutes(10)));
    }

    @ParameterizedTest
    @ValueSource(longs = {77_001_218, 77_003_592})
    void whatHasWaitedForAShardDoesNotMakeOtherCallsLateWhenItReturns(long first) {
        for (boolean countsEarlyRuns : List.of(false, true)) {
            var outage = new LongOutage(first, Sabotage.NONE);
            outage.countsEarlyRuns = countsEarlyRuns;
            Seeds.forEach(first, 1, seed -> runContested(seed, outage));
        }
    }

    @Test
    void norInAnOutageWhoseFewOtherCallsContendForKeys() {
        whatHasWaitedForAShardDoesNotMakeOtherCallsLateWhenItReturns(77_004_836);
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 9})
    void outagesOfAHomeDoNotAddUp(int shortestSeconds) {
        assertThat(repeatOutages(Duration.ofSeconds(shortestSeconds), false).keySet())
                .isSubsetOf("succeeded", "recovered", "trap");
    }

    /** A silence can pass for slowness, and so use up the time of an invocation that has not committed. It then writes nothing. */
    @ParameterizedTest
    @ValueSource(ints = {9, 31})
    void whatHasCommittedIsFinishedAfterAnySilencesOfItsHome(int shortestSeconds) {
        Seeds.assertMostSucceeded(repeatOutages(Duration.ofSeconds(shortestSeconds), true));
    }

    @Test
    void anInvocationSucceedsHoweverManyPowerCutsKillItsAttempts() {
        assertThat(Seeds.runEach(0, 20, seed -> new FatalOutages(seed, 5)).keySet())
                .isSubsetOf("succeeded", "recovered", "trap");
    }

    @Test
    @ExpectedToFail(
            issue = "Five kills of the process that runs it fail an invocation",
            with = "the endings of sound calls")
    void orHoweverOftenItsProcessIsKilled() {
        var endings = Seeds.runEach(0, 20, seed -> new FatalOutages(seed, 0)).keySet();

        assertThat(endings).isSubsetOf("succeeded", "recovered", "trap", "too_many_attempts");
        assertThat(endings).as("the endings of sound calls").doesNotContain("too_many_attempts");
    }

    @Test
    void anInvocationWhoseAttemptsAreAllKilledFailsWithoutWriting() {
        assertThat(Seeds.runEach(0, 20, seed -> new FatalOutages(seed, 0))).containsKey("too_many_attempts");
    }

    /** They run once, and are judged afterwards by their seeds, so that no verdict depends on which run ends first. */
    private static synchronized Map<Long, Lateness> contestedOutages() {
        if (CONTESTED_OUTAGES.isEmpty()) {
            Map<Long, Lateness> all = new ConcurrentHashMap<>();
            Seeds.forEach(0, 250, seed -> {
                LongOutage outage = new LongOutage(seed, Sabotage.NONE).withContestedKeys();
                var _ = Seeds.run(seed, outage);
                all.put(seed, new Lateness(outage.punctuality(), outage.lateCalls()));
            });
            CONTESTED_OUTAGES.putAll(all);
        }
        return CONTESTED_OUTAGES;
    }

    /** Returns how many invocations it had. */
    private static int runContested(long seed, LongOutage outage) {
        int invocations = Seeds.run(seed, outage.withContestedKeys()).size();
        outage.punctuality().check();
        return invocations;
    }

    private static Map<String, Long> repeatOutages(Duration shortest, boolean holdersAreHeard) {
        return Seeds.runEach(
                Seeds.FIRST, FEW, seed -> new RepeatedOutages(seed, Sabotage.NONE, shortest, holdersAreHeard));
    }
}
