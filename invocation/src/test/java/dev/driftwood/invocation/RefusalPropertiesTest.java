package dev.driftwood.invocation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.base.load.AdmissionFlow;
import dev.driftwood.base.load.AdmissionFlow.Kind;
import dev.driftwood.base.load.QueueingModel;
import dev.driftwood.base.load.QueueingModel.Call;
import dev.driftwood.base.load.QueueingModel.Source;
import dev.driftwood.base.load.QueueingModel.Wait;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * What admission promises, in a cluster that is drawn from each seed: 3 to 600 gateways of unequal speed, each with the real
 * controller and forwarder, and calls that take from a millisecond to 10 s.
 */
class RefusalPropertiesTest {
    private static final double ONSET = 4;
    private static final double TIME_TO_RECOVER = 2;
    private static final double TIME_WATCHED = 5;

    static LongStream seeds() {
        long first = Long.getLong("simulation.first", 1);
        return LongStream.range(first, first + Long.getLong("simulation.seeds", 24));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void onlyTimeInAQueueIsOverloadSoNeitherLongCallsNorTheirRefusalInABurstKeepAnyRefused(long seed) {
        var world = new World(seed);
        double end = ONSET + world.between(1, 5);
        double burst = world.between(2, 10);
        Source load =
                world.calls(world.anyFlow(), world.anyLength(), at -> at >= ONSET && at < end ? burst : world.load);
        world.run(end + TIME_TO_RECOVER + TIME_WATCHED, load);

        world.assertOnTime(load, 0, ONSET);
        world.assertOnTime(load, end + TIME_TO_RECOVER, end + TIME_TO_RECOVER + TIME_WATCHED);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void callsThatWaitForAShardAnElectionOrAServiceHoldNoPlace(long seed) {
        var world = new World(seed);
        AdmissionFlow flow = world.anyFlow();
        double share = world.between(0.1, 0.6);
        double seconds = world.between(1, 10);
        var wait = new Wait(at -> at < ONSET ? 0 : seconds, world.random.nextBoolean());
        Source waiting = world.calls(flow, wait, _ -> share * world.load);
        Source others = world.calls(flow, Wait.NONE, _ -> (1 - share) * world.load);
        world.run(ONSET + seconds + TIME_WATCHED, waiting, others);

        world.assertOnTime(others, ONSET, ONSET + seconds + TIME_WATCHED);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void norDoTheyAfterABurstOnHostsWhoseOtherProgramsMakeEveryThreadWait(long seed) {
        var world = new World(seed);
        world.cluster.delayThreads(world.nodes, Duration.ofMillis(world.random.nextInt(5, 50)), 0);
        AdmissionFlow flow = world.anyFlow();
        boolean asksAService = world.random.nextBoolean();
        double share = asksAService ? 1 : world.between(0.1, 0.4);
        double seconds = world.between(0.5, 3);
        double end = ONSET + world.between(1, 5);
        DoubleUnaryOperator load = at -> at >= ONSET && at < end ? 3 : world.load;
        Source waiting = world.calls(flow, new Wait(_ -> seconds, asksAService), at -> share * load.applyAsDouble(at));
        Source others = world.calls(flow, Wait.NONE, at -> (1 - share) * load.applyAsDouble(at));
        world.run(end + TIME_TO_RECOVER + TIME_WATCHED, waiting, others);

        world.assertOnTime(
                asksAService ? waiting : others, end + TIME_TO_RECOVER, end + TIME_TO_RECOVER + TIME_WATCHED);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aGatewayThatIsColdSlowOrSentTooMuchPassesCallsOn(long seed) {
        var world = new World(seed);
        world.cluster.beginSlowStart(1, ONSET);
        world.cluster.delayThreads(1, Duration.ofMillis(world.random.nextInt(200)), ONSET);
        world.cluster.favourFirstGateway(world.between(0, 1) / world.nodes);
        Source load =
                world.calls(world.anyFlow(), world.anyLength(), _ -> world.load * (world.nodes - 1) / world.nodes);
        world.run(ONSET + 2 * TIME_WATCHED, load);

        world.assertOnTime(load, ONSET, ONSET + 2 * TIME_WATCHED);
        assertThat(world.cluster
                        .calls(call -> !call.isAdmitted() && call.gateway() == 0, ONSET, Double.MAX_VALUE)
                        .size())
                .as("refusals at that gateway, in %s", world)
                .isLessThanOrEqualTo(world.sent(load, ONSET, Double.MAX_VALUE).size() / world.nodes / 100);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void noStateOutlastsItsCauseByTwoSeconds(long seed) {
        var world = new World(seed);
        double end = ONSET + world.between(1, 8);
        int struck = 1 + world.random.nextInt(world.nodes);
        world.cluster.delayThreads(struck, Duration.ofMillis(world.random.nextInt(400)), ONSET);
        world.cluster.delayThreads(struck, Duration.ZERO, end);
        Wait usual = world.anyLength();
        double stall = world.random.nextBoolean() ? 1 : 0;
        var wait = new Wait(
                at -> usual.secondsIfSentAt().applyAsDouble(at) + (at >= ONSET && at < end ? stall * (end - at) : 0),
                usual.isForeseen());
        double burst = world.between(world.load, 4);
        Source load = world.calls(world.anyFlow(), wait, at -> at >= ONSET && at < end ? burst : world.load);
        world.run(end + TIME_TO_RECOVER + TIME_WATCHED, load);

        world.assertOnTime(load, end + TIME_TO_RECOVER, end + TIME_TO_RECOVER + TIME_WATCHED);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aSurgesNeighboursAreUntouchedFromItsFirstSecond(long seed) {
        var world = new World(seed);
        double size = world.between(2, 10);
        Source usual = world.calls(new AdmissionFlow("usual", Kind.FUNCTION), world.anyLength(), _ -> world.load);
        Source surge = world.calls(new AdmissionFlow("viral", Kind.HOT_OBJECT), Wait.NONE, at -> at < ONSET ? 0 : size);
        world.run(ONSET + TIME_WATCHED, usual, surge);

        world.assertOnTime(usual, ONSET, ONSET + 1);
        world.assertOnTime(usual, ONSET, ONSET + TIME_WATCHED);
    }

    private static final class World {
        private static final int CORES = 2;

        /** Large clusters get dearer calls, or a seed would take minutes. */
        private static final double MOST_CALLS_A_SECOND = 8000;

        final SplittableRandom random;
        final int nodes;
        final QueueingModel cluster;

        /** As a share of the capacity. */
        final double load;

        private final Duration cpu;
        private final double meanSpeed;
        private final StringBuilder description = new StringBuilder();

        World(long seed) {
            random = new SplittableRandom(seed);
            nodes = (int) Math.round(ofAnyMagnitude(3, 600));
            cluster = new QueueingModel(nodes, CORES, seed);
            cluster.enterThrough(new ForwardingModel(cluster, nodes, random.split()));
            cpu = Duration.ofNanos(
                    (long) (1e9 * ofAnyMagnitude(Math.max(0.001, nodes * CORES / MOST_CALLS_A_SECOND), 0.2)));
            meanSpeed = cluster.drawSpeeds(between(0.5, 1), between(1, 1.5));
            load = between(0.3, 0.7);
            int waitsForAThread = cpu.toMillis() < 20 && random.nextBoolean() ? random.nextInt(20, 130) : 0;
            cluster.queueForThreads(waitsForAThread);
            description.append("%d nodes at %.2f of their capacity, with calls of %d ms that wait %d times for a thread"
                    .formatted(nodes, load, cpu.toMillis(), waitsForAThread));
        }

        double between(double least, double most) {
            return random.nextDouble(least, most);
        }

        AdmissionFlow anyFlow() {
            Kind kind = random.nextBoolean() ? Kind.FUNCTION : Kind.HOT_OBJECT;
            description.append(", in a flow of kind ").append(kind);
            return new AdmissionFlow("flow", kind);
        }

        /** Either all disks are slow, or calls ask a service. Neither need take equally long each time. */
        Wait anyLength() {
            boolean asksAService = random.nextBoolean();
            double mean = asksAService ? ofAnyMagnitude(0.1, 10) : between(0, 0.7);
            double spread = between(0, 1);
            description.append(", waiting %.2f s ± %.0f%% for %s"
                    .formatted(mean, 100 * spread, asksAService ? "a service" : "disks"));
            return new Wait(_ -> mean * (1 + spread * between(-1, 1)), asksAService);
        }

        Source calls(AdmissionFlow flow, Wait wait, DoubleUnaryOperator shareOfCapacityAt) {
            double capacity = meanSpeed * cluster.capacityFor(cpu);
            return new Source(flow, cpu, false, at -> capacity * shareOfCapacityAt.applyAsDouble(at), wait);
        }

        void run(double seconds, Source... sources) {
            cluster.run((int) Math.ceil(seconds), sources);
        }

        List<Call> sent(Source source, double fromSecond, double toSecond) {
            return cluster.calls(call -> call.source().equals(source), fromSecond, toSecond);
        }

        void assertOnTime(Source source, double fromSecond, double toSecond) {
            List<Call> sent = sent(source, fromSecond, toSecond);
            long refused = sent.stream().filter(call -> !call.isAdmitted()).count();
            assertThat((double) sent.stream().filter(Call::isOnTime).count() / sent.size())
                    .as(
                            "on time from %.1f to %.1f s, when %d of %d were refused, in %s",
                            fromSecond, toSecond, refused, sent.size(), this)
                    .isGreaterThanOrEqualTo(0.99);
        }

        private double ofAnyMagnitude(double least, double most) {
            return Math.exp(between(Math.log(least), Math.log(most)));
        }

        @Override
        public String toString() {
            return description.toString();
        }
    }
}
