package dev.driftwood.base.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.driftwood.base.load.QueueingModel.Call;
import dev.driftwood.base.load.QueueingModel.Source;
import java.time.Duration;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The controller on every node of a cluster at once, against floods, surges and slow nodes. */
class AdmissionSimulationTest {
    private static final Duration THUMBNAIL = Duration.ofMillis(40);
    private static final AdmissionFlow THUMBNAILS = AdmissionFlow.ofInvocations("thumbnail");
    private static final AdmissionFlow VIRAL = AdmissionFlow.ofInvocations("photos/viral");
    private static final int SECONDS = 20;

    @ParameterizedTest
    @CsvSource({"12, 1.1", "12, 2", "12, 10", "12, 50", "3, 10", "100, 10"})
    void aFloodSettlesWithTheCoresFullAndTheQueuesShort(int nodes, double timesCapacity) {
        var cluster = new QueueingModel(nodes, 1);
        double capacity = cluster.capacityFor(THUMBNAIL);
        cluster.run(SECONDS, new Source(THUMBNAILS, THUMBNAIL, false, _ -> timesCapacity * capacity));

        assertThat(perSecond(cluster, Call::isOnTime, 0, SECONDS)).isGreaterThan(0.85 * capacity);
        assertThat(perSecond(cluster, Call::isOnTime, SECONDS / 2, SECONDS)).isGreaterThan(0.95 * capacity);
        assertSteady(cluster, THUMBNAILS, SECONDS / 2, 0.3);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void nothingIsRefusedNearTheCapacity(int seed) {
        var cluster = new QueueingModel(12, seed);
        cluster.run(60, new Source(THUMBNAILS, THUMBNAIL, false, _ -> 0.95 * cluster.capacityFor(THUMBNAIL)));

        assertThat(cluster.calls(call -> !call.isOnTime(), 0, 60)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"12, true, 0.45", "12, false, 0.35", "100, true, 0.8"})
    void aSurgeCostsOtherFlowsNothingEvenInItsFirstSecond(int nodes, boolean hasFewHolders, double settlesBelow) {
        var cluster = new QueueingModel(nodes, 2);
        double usual = 0.3 * cluster.capacityFor(THUMBNAIL);
        cluster.run(
                SECONDS,
                new Source(THUMBNAILS, THUMBNAIL, false, _ -> usual),
                new Source(VIRAL, THUMBNAIL, hasFewHolders, second -> second < 5 ? 0 : 6000));

        assertThat(cluster.calls(call -> call.flow().equals(THUMBNAILS) && !call.isOnTime(), 0, SECONDS))
                .isEmpty();
        assertSteady(cluster, VIRAL, 10, settlesBelow);
    }

    @Test
    void theQueuesAreNoLongerForThirtyFlowsThanForOne() {
        var cluster = new QueueingModel(12, 7);
        Source[] sources = IntStream.range(0, 30)
                .mapToObj(n -> new Source(AdmissionFlow.ofInvocations("function " + n), THUMBNAIL, false, _ -> 200))
                .toArray(Source[]::new);
        cluster.run(SECONDS, sources);

        assertThat(meanQueueing(cluster.calls(Call::isAdmitted, 5, SECONDS))).isBetween(0.15, 0.35);
        assertThat(perSecond(cluster, Call::isOnTime, 5, SECONDS)).isGreaterThan(0.95 * cluster.capacityFor(THUMBNAIL));
    }

    @Test
    void flowsThatAllWantMoreGetEqualCpuWhateverTheirCallsCostOrHowOftenTheyAsk() {
        var cluster = new QueueingModel(12, 3);
        var previews = AdmissionFlow.ofInvocations("preview");
        cluster.run(
                SECONDS,
                new Source(THUMBNAILS, THUMBNAIL.dividedBy(4), false, _ -> 12_000),
                new Source(previews, THUMBNAIL, false, _ -> 600));

        assertThat(4 * perSecond(cluster, admitted(previews), 5, SECONDS))
                .isCloseTo(perSecond(cluster, admitted(THUMBNAILS), 5, SECONDS), withinPercentage(30));
    }

    @Test
    void underOverloadDearCallsYieldSoThatMoreClientsAreServed() {
        var cluster = new QueueingModel(12, 3);
        var transcodes = AdmissionFlow.ofInvocations("transcode");
        cluster.run(
                SECONDS,
                new Source(THUMBNAILS, THUMBNAIL, false, _ -> 6000),
                new Source(transcodes, THUMBNAIL.multipliedBy(3), false, _ -> 600));

        assertThat(9 * perSecond(cluster, admitted(transcodes), 5, SECONDS))
                .isCloseTo(perSecond(cluster, admitted(THUMBNAILS), 5, SECONDS), withinPercentage(30));
    }

    @Test
    void acceptedWorkOutweighsNewWorkAndBackgroundWorkYieldsButNoneIsShutOut() {
        var cluster = new QueueingModel(12, 4);
        cluster.run(
                SECONDS,
                new Source(AdmissionFlow.RETRIES, THUMBNAIL, false, _ -> 2000),
                new Source(THUMBNAILS, THUMBNAIL, false, _ -> 2000),
                new Source(AdmissionFlow.BACKGROUND, THUMBNAIL, false, _ -> 2000));

        double fresh = perSecond(cluster, admitted(THUMBNAILS), 5, SECONDS);
        assertThat(perSecond(cluster, admitted(AdmissionFlow.RETRIES), 5, SECONDS))
                .isBetween(3 * fresh, 12 * fresh);
        assertThat(perSecond(cluster, admitted(AdmissionFlow.BACKGROUND), 5, SECONDS))
                .isBetween(Math.max(1, fresh / 128), fresh / 32);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 12})
    void whenNodesSlowDownTenfoldAdmissionFollowsAndReturnsAtOnceAfterwards(int slowNodes) {
        var cluster = new QueueingModel(12, 5);
        double offered = 0.8 * cluster.capacityFor(THUMBNAIL);
        cluster.slowDown(slowNodes, 0.1, 2);
        cluster.slowDown(slowNodes, 1, SECONDS);
        cluster.run(SECONDS + 10, new Source(THUMBNAILS, THUMBNAIL, false, _ -> offered));

        double canDo = Math.min(offered, (12 - 0.9 * slowNodes) / 12 * cluster.capacityFor(THUMBNAIL));
        assertThat(perSecond(cluster, Call::isAdmitted, 10, SECONDS)).isCloseTo(canDo, withinPercentage(10));
        assertThat(cluster.calls(call -> call.queueing() > 3, 0, SECONDS)).isEmpty();
        assertThat(cluster.calls(call -> !call.isOnTime(), SECONDS + 3, SECONDS + 10))
                .isEmpty();
    }

    @Test
    void aCrowdedHostStillAdmitsSomeWork() {
        var cluster = new QueueingModel(3, 6);
        cluster.delayThreads(Duration.ofMillis(400));
        cluster.run(
                SECONDS, new Source(AdmissionFlow.OBJECT_READS, AdmissionController.LOOK_UP_COST, false, _ -> 5000));

        assertThat(perSecond(cluster, Call::isAdmitted, 5, SECONDS - 1)).isBetween(50.0, 200.0);
    }

    /** The mean delay of each half second stays in a narrow band, so the queues neither run dry nor swing. */
    private static void assertSteady(QueueingModel cluster, AdmissionFlow flow, int fromSecond, double belowSeconds) {
        DoubleSummaryStatistics delays = IntStream.range(2 * fromSecond, 2 * SECONDS - 2)
                .mapToObj(half -> cluster.calls(admitted(flow), half / 2.0, (half + 1) / 2.0))
                .mapToDouble(AdmissionSimulationTest::meanQueueing)
                .summaryStatistics();
        assertThat(delays.getMax()).isLessThan(belowSeconds);
        assertThat(delays.getMin()).isGreaterThan(0.6 * delays.getMax());
    }

    private static double meanQueueing(List<Call> calls) {
        return calls.stream().mapToDouble(Call::queueing).average().orElse(0);
    }

    private static Predicate<Call> admitted(AdmissionFlow flow) {
        return call -> call.isAdmitted() && call.flow().equals(flow);
    }

    private static double perSecond(QueueingModel cluster, Predicate<Call> filter, int fromSecond, int toSecond) {
        return (double) cluster.calls(filter, fromSecond, toSecond).size() / (toSecond - fromSecond);
    }
}
