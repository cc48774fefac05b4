package dev.driftwood.base.load;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.driftwood.base.load.AdmissionFlow.Kind;
import dev.driftwood.base.load.QueueingModel.Call;
import dev.driftwood.base.load.QueueingModel.Source;
import java.time.Duration;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.DoubleUnaryOperator;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The controller on every node of a cluster at once, against floods, surges and slow nodes. */
class AdmissionSimulationTest {
    private static final int SMALL = 5;
    private static final int LIGHT_THUMBNAIL = 40;
    private static final int THUMBNAIL = 100;
    private static final int TRANSCODE = 3000;
    private static final int SECONDS = 20;
    private static final int NODES = 12;

    private QueueingModel cluster = new QueueingModel(NODES, 2, 1);

    @ParameterizedTest
    @CsvSource({"5, 1.3", "5, 2", "5, 10", "100, 1.3", "100, 2", "100, 10", "100, 50", "3000, 1.3", "3000, 10"})
    void inAFloodNineTenthsOfTheCapacityAreOnTime(int millis, double timesCapacity) {
        int seconds = millis == TRANSCODE ? 10 * SECONDS : SECONDS;
        Source flood = source("flood", Kind.FUNCTION, millis, _ -> timesCapacity);
        cluster.run(seconds, flood);

        assertThat(servedOnTime(0, seconds, flood)).isGreaterThan(0.9);
    }

    @ParameterizedTest
    @CsvSource({"5, 0.33", "5, 3", "100, 0.5", "100, 2"})
    void aFloodIsServedAtTheTrueCapacityThoughEveryWeightIsWrong(int millis, double speed) {
        Source flood = source("flood", Kind.FUNCTION, millis, _ -> 3 * speed);
        cluster.changeSpeed(NODES, speed, 0);
        cluster.run(SECONDS, flood);

        assertThat(servedOnTime(5, SECONDS, flood)).isGreaterThan(0.9 * speed);
    }

    @ParameterizedTest
    @CsvSource({"5, 1.5", "5, 10", "40, 2", "100, 1.5", "100, 2", "100, 10"})
    void nodesThatGetUnderHalfOfTheirCoresServeAFloodOnTimeFromItsOnset(int millis, double timesCapacity) {
        double speed = cluster.drawSpeeds(0.4, 0.5);
        Source flood = source("flood", Kind.FUNCTION, millis, second -> speed * (second < 4 ? 0.6 : timesCapacity));
        cluster.run(8, flood);

        assertThat(servedOnTime(4, 8, flood)).isGreaterThan(0.9 * speed);
    }

    @ParameterizedTest
    @ValueSource(ints = {25, 130})
    void justAboveTheCapacityOfCrowdedNodesALastingQueueForThreadsIsAFloodToo(int waitsForAThread) {
        double speed = 0.45;
        cluster.changeSpeed(NODES, speed, 0);
        cluster.queueForThreads(waitsForAThread);
        Source flood = source("flood", Kind.FUNCTION, SMALL, _ -> 1.1 * speed);
        cluster.run(SECONDS, flood);

        assertThat(servedOnTime(0, SECONDS, flood)).isGreaterThan(0.9 * speed);
    }

    @Test
    void busyNodesWhoseThreadsLagAndWhoseCommitsAreSlowRefuseNoThumbnailThatTheyHaveCoresFor() {
        cluster = new QueueingModel(24, 8, 1);
        double speed = cluster.drawSpeeds(0.65, 0.7);
        cluster.delayThreads(24, Duration.ofMillis(2), 0);
        Duration cpu = Duration.ofMillis(THUMBNAIL);
        var load = new Source(
                new AdmissionFlow("load", Kind.FUNCTION),
                cpu,
                false,
                _ -> 0.9 * speed * cluster.capacityFor(cpu),
                new QueueingModel.Wait(_ -> 0.25, false));
        cluster.run(SECONDS, load);

        assertThat(shareOnTime(0, SECONDS, load)).isGreaterThan(0.99);
    }

    @ParameterizedTest
    @CsvSource({"12, 1.1", "12, 2", "12, 10", "12, 50", "3, 10", "100, 10"})
    void aFloodSettlesWithTheCoresFullAndTheQueuesShort(int nodes, double timesCapacity) {
        cluster = new QueueingModel(nodes, 2, 1);
        Source flood = source("flood", Kind.FUNCTION, LIGHT_THUMBNAIL, _ -> timesCapacity);
        cluster.run(SECONDS, flood);

        assertThat(servedOnTime(0, SECONDS, flood)).isGreaterThan(0.85);
        assertThat(servedOnTime(SECONDS / 2, SECONDS, flood)).isGreaterThan(0.95);
        assertSteady(flood, Call::took, 0.6);
    }

    @Test
    void justAboveCapacityTheQueuesSettleBelowThreeTenthsOfASecond() {
        assertThatAFloodQueuesBriefly(NODES, 1.1);
    }

    @ParameterizedTest
    @CsvSource({"12, 2", "12, 10", "12, 50", "3, 10", "100, 10"})
    void andSoTheyDoInALargerFlood(int nodes, double timesCapacity) {
        assertThatAFloodQueuesBriefly(nodes, timesCapacity);
    }

    /** The platform's share makes calls dearer than their weights. */
    @ParameterizedTest
    @ValueSource(doubles = {1.02, 1.1, 1.5, 2.2})
    void justAboveCapacityEachOfManyGatewaysGetsItsShareAndFewCallsAreLate(double timesCapacity) {
        double speed = 0.65;
        cluster = new QueueingModel(240, 8, 1);
        cluster.changeSpeed(240, speed, 0);
        Source flood = source("flood", Kind.FUNCTION, THUMBNAIL, _ -> timesCapacity * speed);
        cluster.run(2 * SECONDS, flood);

        List<Call> admitted = cluster.calls(Call::isAdmitted, SECONDS / 2, 2 * SECONDS);
        LongSummaryStatistics shares =
                admitted.stream().collect(groupingBy(Call::gateway, counting())).values().stream()
                        .mapToLong(Long::longValue)
                        .summaryStatistics();
        assertThat((double) shares.getMin()).isGreaterThan(0.7 * shares.getAverage());
        assertThat(servedOnTime(0, 2 * SECONDS, flood)).isGreaterThan(0.95 * speed);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void nothingIsRefusedNearTheCapacity(int seed) {
        cluster = new QueueingModel(NODES, 2, seed);
        Source load = source("load", Kind.FUNCTION, LIGHT_THUMBNAIL, _ -> 0.95);
        cluster.run(3 * SECONDS, load);

        assertThat(shareOnTime(0, 3 * SECONDS, load)).isEqualTo(1);
    }

    @ParameterizedTest
    @CsvSource({"12, true", "12, false", "100, true"})
    void aSurgeCostsOtherFlowsNothingEvenInItsFirstSecond(int nodes, boolean hasFewHolders) {
        cluster = new QueueingModel(nodes, 2, 2);
        Source usual = source("usual", Kind.FUNCTION, LIGHT_THUMBNAIL, _ -> 0.3);
        cluster.run(SECONDS, usual, viralSurge(hasFewHolders));

        assertThat(shareOnTime(0, SECONDS, usual)).isEqualTo(1);
    }

    @ParameterizedTest
    @CsvSource({"12, 0.45", "100, 0.8"})
    void theQueueOfASurgeOnThreeHoldersSettles(int nodes, double belowSeconds) {
        assertThatASurgeQueuesBriefly(nodes, true, belowSeconds);
    }

    @Test
    void theQueueOfASurgeThatSpreadsSettles() {
        assertThatASurgeQueuesBriefly(NODES, false, 0.35);
    }

    @Test
    void oneNodeThatSlowsDownTenfoldCostsOnlyItsOwnCapacity() {
        Source load = source("load", Kind.FUNCTION, LIGHT_THUMBNAIL, _ -> 0.8);
        cluster.changeSpeed(1, 0.1, 2);
        cluster.changeSpeed(1, 1, SECONDS);
        cluster.run(SECONDS + 10, load);

        assertThat(admitted(10, SECONDS, load)).isCloseTo(0.8, withinPercentage(10));
        assertThat(cluster.calls(call -> call.took() > 3, 0, SECONDS)).isEmpty();
        assertThat(shareOnTime(SECONDS + 3, SECONDS + 10, load)).isEqualTo(1);
    }

    @Test
    void aFloodOnHundredsOfHotObjectsIsServedAtCapacityToo() {
        Source[] floods = IntStream.rangeClosed(1, 200)
                .mapToObj(n -> source("object " + n, Kind.HOT_OBJECT, SMALL, _ -> 1.0 / n))
                .toArray(Source[]::new);
        cluster.run(SECONDS, floods);

        assertThat(servedOnTime(0, SECONDS, floods)).isGreaterThan(0.9);
    }

    @Test
    void aFloodOfSmallCallsThumbnailsAndTranscodesIsServedAtCapacityAndShutsNoneOut() {
        Source[] floods = IntStream.of(SMALL, THUMBNAIL, TRANSCODE)
                .mapToObj(millis -> source("function " + millis, Kind.FUNCTION, millis, _ -> 1))
                .toArray(Source[]::new);
        cluster.run(3 * SECONDS, floods);

        double served = 0;
        for (Source flood : floods) {
            assertThat(admitted(0, 3 * SECONDS, flood)).isGreaterThan(0.05);
            served += admitted(0, 3 * SECONDS, flood);
        }
        assertThat(served).isBetween(0.95, 1.1);
    }

    @ParameterizedTest
    @CsvSource({"5, 0.95", "100, 0.9", "3000, 0.6"})
    void anIdleClusterTakesASuddenLoadWithinItsCapacity(int millis, double share) {
        Source load = source("load", Kind.FUNCTION, millis, _ -> share);
        cluster.run(3 * SECONDS, load);

        assertThat(shareOnTime(0, 3 * SECONDS, load)).isGreaterThan(0.99);
    }

    @ParameterizedTest
    @ValueSource(ints = {SMALL, THUMBNAIL})
    void burstsThatAreBelowCapacityInEachSecondAreServedInFull(int millis) {
        Source bursts = source("bursts", Kind.FUNCTION, millis, second -> second % 1 < 0.1 ? 5 : 0);
        cluster.run(SECONDS, bursts);

        assertThat(shareOnTime(0, SECONDS, bursts)).isGreaterThan(0.99);
    }

    @ParameterizedTest
    @CsvSource({
        "5, 0.3, HOT_OBJECT, 5, 10",
        "5, 0.7, HOT_OBJECT, 5, 1",
        "5, 0.3, FUNCTION, 100, 10",
        "5, 0.3, FUNCTION, 3000, 10",
        "100, 0.3, HOT_OBJECT, 100, 10",
        "100, 0.3, HOT_OBJECT, 5, 10",
    })
    void aSurgeLeavesOtherCallsOnTimeFromItsFirstSecond(
            int millis, double share, Kind kind, int surgeMillis, double timesCapacity) {
        Source usual = source("usual", Kind.FUNCTION, millis, _ -> share);
        Source surge = source("surge", kind, surgeMillis, second -> second < 5 ? 0 : timesCapacity);
        cluster.run(SECONDS, usual, surge);

        assertThat(shareOnTime(5, 6, usual)).isGreaterThan(0.99);
        assertThat(shareOnTime(5, SECONDS, usual)).isGreaterThan(0.99);
        assertThat(admitted(5, SECONDS, surge)).isGreaterThan(0.85 * (1 - share));
    }

    @ParameterizedTest
    @ValueSource(ints = {SMALL, THUMBNAIL})
    void allIsOnTimeASecondAfterAFlood(int millis) {
        Source load = source("load", Kind.FUNCTION, millis, second -> second < 10 ? 10 : 0.6);
        cluster.run(SECONDS, load);

        assertThat(shareOnTime(11, SECONDS, load)).isGreaterThan(0.99);
    }

    @ParameterizedTest
    @ValueSource(ints = {1000, TRANSCODE, 10_000})
    void longCallsAreServedAgainOnceThoseOfTheirFloodHaveEnded(int millis) {
        cluster = new QueueingModel(100, 2, 1);
        Source load = source("load", Kind.FUNCTION, millis, second -> second < SECONDS ? 10 : 0.4);
        int drainedAt = SECONDS + 2 + 2 * millis / 1000;
        cluster.run(drainedAt + SECONDS, load);

        assertThat(shareOnTime(drainedAt, drainedAt + SECONDS, load)).isGreaterThan(0.99);
    }

    @Test
    void whenNodesSlowDownTenfoldAdmissionFollowsAndReturnsAfterwards() {
        Source load = source("load", Kind.FUNCTION, SMALL, _ -> 0.8);
        cluster.changeSpeed(NODES, 0.1, 2);
        cluster.changeSpeed(NODES, 1, SECONDS);
        cluster.run(SECONDS + 10, load);

        assertThat(servedOnTime(14, SECONDS, load)).isGreaterThan(0.09);
        assertThat(cluster.calls(call -> call.took() > 10, 0, SECONDS)).isEmpty();
        assertThat(shareOnTime(SECONDS + 2, SECONDS + 10, load)).isGreaterThan(0.99);
    }

    @Test
    void noCallQueuesForOverThreeSecondsWhenAllNodesSlowDownTenfold() {
        cluster = new QueueingModel(NODES, 2, 5);
        cluster.changeSpeed(NODES, 0.1, 2);
        cluster.changeSpeed(NODES, 1, SECONDS);
        cluster.run(SECONDS + 10, source("load", Kind.FUNCTION, LIGHT_THUMBNAIL, _ -> 0.8));

        double longest = cluster.calls(Call::isAdmitted, 0, SECONDS).stream()
                .mapToDouble(Call::queueing)
                .max()
                .orElseThrow();
        assertThat(longest).as("the longest wait").isLessThanOrEqualTo(3);
    }

    @ParameterizedTest
    @CsvSource({"0.3, 0.8, 20", "1, 0.5, 10"})
    void callsThatOnlyWaitForAShardGetNoOthersRefused(double stalled, double share, int seconds) {
        Source load = source("load", Kind.FUNCTION, SMALL, _ -> share);
        cluster.stall(stalled);
        cluster.run(seconds, load);

        assertThat(cluster.calls(call -> !call.isAdmitted(), 0, seconds).size()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"5, 0.05", "100, 0.05", "3000, 0.05", "5, 0.5", "100, 0.5"})
    void backgroundWorkTakesWhatIsIdleAndGetsNoCallRefused(int millis, double callersShare) {
        Source callers = source("callers", Kind.FUNCTION, SMALL, _ -> callersShare);
        var job = new Source(
                AdmissionFlow.BACKGROUND,
                Duration.ofMillis(millis),
                false,
                _ -> Math.max(500, 2 * cluster.capacityFor(Duration.ofMillis(millis))));
        cluster.run(2 * SECONDS, callers, job);

        assertThat(shareOnTime(0, 2 * SECONDS, callers)).isEqualTo(1);
        assertThat(admitted(0, 2 * SECONDS, job)).isGreaterThan(0.9 * (1 - callersShare));
    }

    private void assertThatAFloodQueuesBriefly(int nodes, double timesCapacity) {
        cluster = new QueueingModel(nodes, 2, 1);
        Source flood = source("flood", Kind.FUNCTION, LIGHT_THUMBNAIL, _ -> timesCapacity);
        cluster.run(SECONDS, flood);

        assertSteady(flood, Call::queueing, 0.3);
    }

    private void assertThatASurgeQueuesBriefly(int nodes, boolean hasFewHolders, double belowSeconds) {
        cluster = new QueueingModel(nodes, 2, 2);
        Source surge = viralSurge(hasFewHolders);
        cluster.run(SECONDS, source("usual", Kind.FUNCTION, LIGHT_THUMBNAIL, _ -> 0.3), surge);

        assertSteady(surge, Call::queueing, belowSeconds);
    }

    /** The mean time of each half second's calls stays in a narrow band, so the queues neither run dry nor swing. */
    private void assertSteady(Source source, ToDoubleFunction<Call> time, double belowSeconds) {
        DoubleSummaryStatistics times = IntStream.range(SECONDS, 2 * SECONDS - 2)
                .mapToObj(half -> cluster.calls(
                        call -> call.isAdmitted() && call.source().equals(source), half / 2.0, (half + 1) / 2.0))
                .mapToDouble(calls -> calls.stream().mapToDouble(time).average().orElse(0))
                .summaryStatistics();
        assertThat(times.getMax()).as("the longest mean wait").isLessThan(belowSeconds);
        assertThat(times.getMin()).isGreaterThan(0.6 * times.getMax());
    }

    private static Source viralSurge(boolean hasFewHolders) {
        return new Source(
                new AdmissionFlow("viral", Kind.HOT_OBJECT),
                Duration.ofMillis(LIGHT_THUMBNAIL),
                hasFewHolders,
                second -> second < 5 ? 0 : 6000);
    }

    private Source source(String name, Kind kind, int millis, DoubleUnaryOperator shareOfCapacityAt) {
        Duration cpu = Duration.ofMillis(millis);
        return new Source(
                new AdmissionFlow(name, kind),
                cpu,
                false,
                second -> shareOfCapacityAt.applyAsDouble(second) * cluster.capacityFor(cpu));
    }

    /** As a share of the capacity. */
    private double servedOnTime(int fromSecond, int toSecond, Source... sources) {
        List<Source> wanted = List.of(sources);
        return cluster.calls(call -> call.isOnTime() && wanted.contains(call.source()), fromSecond, toSecond)
                        .size()
                / cluster.capacityFor(sources[0].cpu())
                / (toSecond - fromSecond);
    }

    /** As a share of the capacity. */
    private double admitted(int fromSecond, int toSecond, Source source) {
        return cluster.calls(call -> call.isAdmitted() && call.source().equals(source), fromSecond, toSecond)
                        .size()
                / cluster.capacityFor(source.cpu())
                / (toSecond - fromSecond);
    }

    private double shareOnTime(int fromSecond, int toSecond, Source source) {
        List<Call> sent = cluster.calls(call -> call.source().equals(source), fromSecond, toSecond);
        return (double) sent.stream().filter(Call::isOnTime).count() / sent.size();
    }
}
