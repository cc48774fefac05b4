package dev.driftwood.base.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.driftwood.base.load.AdmissionFlow.Kind;
import dev.driftwood.base.load.QueueingModel.Call;
import dev.driftwood.base.load.QueueingModel.Source;
import dev.driftwood.base.load.QueueingModel.Wait;
import dev.driftwood.testing.ExpectedToFail;
import java.time.Duration;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** How a cluster of simulated queues is shared among flows that all want more than it has. */
class AdmissionSharesTest {
    private static final Duration THUMBNAIL = Duration.ofMillis(40);
    private static final int SETTLED = 5;
    private static final int SECONDS = 20;

    private QueueingModel cluster = new QueueingModel(12, 2, 3);

    @Test
    void theQueuesAreNoLongerForThirtyFlowsThanForOne() {
        cluster = new QueueingModel(12, 2, 7);
        cluster.run(
                SECONDS,
                IntStream.range(0, 30)
                        .mapToObj(n -> function("function " + n, THUMBNAIL, 200))
                        .toArray(Source[]::new));

        assertThat(cluster.calls(Call::isAdmitted, SETTLED, SECONDS).stream()
                        .mapToDouble(Call::queueing)
                        .average()
                        .orElseThrow())
                .isBetween(0.15, 0.35);
        assertThat(perSecond(Call::isOnTime, SECONDS)).isGreaterThan(0.95 * cluster.capacityFor(THUMBNAIL));
    }

    /** The shares of calls and the CPU times are those of the mix of phones. */
    @Test
    void aTenfoldFloodOfAllFunctionsServesOverThreeQuartersOfTheCallsThatTheirUsualMixWould() {
        cluster = new QueueingModel(12, 8, 3);
        double capacity = cluster.capacityFor(Duration.ofMillis(96));
        cluster.run(
                SECONDS,
                function("thumbnail", Duration.ofMillis(76), 8 * capacity),
                function("contact_sheet", Duration.ofMillis(330), 0.5 * capacity),
                function("preview", Duration.ofMillis(115), capacity),
                function("transcode", Duration.ofMillis(150), 0.5 * capacity));

        assertThat(perSecond(Call::isOnTime, SECONDS)).isGreaterThan(0.75 * capacity);
    }

    @Test
    void flowsThatAllWantMoreGetEqualCpuWhateverTheirCallsCostOrHowOftenTheyAsk() {
        Source thumbnails = function("thumbnail", THUMBNAIL.dividedBy(4), 12_000);
        Source previews = function("preview", THUMBNAIL, 600);
        cluster.run(SECONDS, thumbnails, previews);

        assertThat(4 * admitted(previews))
                .as("the previews' CPU time")
                .isCloseTo(admitted(thumbnails), withinPercentage(30));
    }

    @Test
    @ExpectedToFail(
            issue = "Functions that all want more than there is get unequal shares",
            with = "the dear calls' share")
    void underOverloadDearCallsYieldSoThatMoreClientsAreServed() {
        Source thumbnails = function("thumbnail", THUMBNAIL, 6000);
        Source transcodes = function("transcode", THUMBNAIL.multipliedBy(3), 600);
        cluster.run(SECONDS, thumbnails, transcodes);

        assertThat(9 * admitted(transcodes))
                .as("the dear calls' share")
                .isCloseTo(admitted(thumbnails), withinPercentage(30));
    }

    @Test
    @ExpectedToFail(
            issue = "In a flood, retries get only half of the cores, and background work still gets some",
            with = "the retries' share")
    void acceptedWorkOutweighsNewWork() {
        Shares shares = sharesOfThreeFloods();

        assertThat(shares.retries()).as("the retries' share").isBetween(3 * shares.fresh(), 12 * shares.fresh());
    }

    @Test
    @ExpectedToFail(
            issue = "In a flood, retries get only half of the cores, and background work still gets some",
            with = "the background's share")
    void backgroundWorkYieldsButIsNotShutOut() {
        Shares shares = sharesOfThreeFloods();

        assertThat(shares.background())
                .as("the background's share")
                .isBetween(Math.max(1, shares.fresh() / 128), shares.fresh() / 32);
    }

    @Test
    @ExpectedToFail(
            issue = "A node on crowded cores admits too much before its calls are late",
            with = "the reads that it admits")
    void aCrowdedHostStillAdmitsSomeWork() {
        cluster = new QueueingModel(3, 2, 6);
        cluster.delayThreads(3, Duration.ofMillis(400), 0);
        var oneWaitForAThread = new Wait(_ -> 0.4, false);
        cluster.run(
                SECONDS,
                new Source(
                        AdmissionFlow.OBJECT_READS,
                        AdmissionController.LOOK_UP_COST,
                        false,
                        _ -> 5000,
                        oneWaitForAThread));

        assertThat(perSecond(Call::isAdmitted, SECONDS - 1))
                .as("the reads that it admits")
                .isBetween(50.0, 200.0);
    }

    private record Shares(double retries, double fresh, double background) {}

    private Shares sharesOfThreeFloods() {
        cluster = new QueueingModel(12, 2, 4);
        var retries = new Source(AdmissionFlow.RETRIES, THUMBNAIL, false, _ -> 2000);
        Source fresh = function("thumbnail", THUMBNAIL, 2000);
        var background = new Source(AdmissionFlow.BACKGROUND, THUMBNAIL, false, _ -> 2000);
        cluster.run(SECONDS, retries, fresh, background);
        return new Shares(admitted(retries), admitted(fresh), admitted(background));
    }

    private static Source function(String name, Duration cpu, double perSecond) {
        return new Source(new AdmissionFlow(name, Kind.FUNCTION), cpu, false, _ -> perSecond);
    }

    private double admitted(Source source) {
        return perSecond(call -> call.isAdmitted() && call.source().equals(source), SECONDS);
    }

    private double perSecond(Predicate<Call> filter, int toSecond) {
        return (double) cluster.calls(filter, SETTLED, toSecond).size() / (toSecond - SETTLED);
    }
}
