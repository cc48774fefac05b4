package dev.driftwood.invocation.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.base.load.AdmissionController;
import dev.driftwood.invocation.placement.HotObjects;
import dev.driftwood.invocation.placement.LegForecast;
import dev.driftwood.invocation.wire.AppliedWrite;
import dev.driftwood.invocation.wire.Code;
import dev.driftwood.invocation.wire.Ending;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.store.heat.ObjectHeat;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.Collections;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InvocationAdmissionTest {
    private static final String CODE = "thumbnail";
    private static final Duration CPU = Duration.ofMillis(40);

    private long now;
    private Duration schedulingDelay = Duration.ZERO;
    private Duration ownShortQueue = Duration.ZERO;
    private Duration ownQueue = Duration.ZERO;
    private final ObjectHeat heat = new ObjectHeat(() -> now);
    private final InvocationAdmission admission = new InvocationAdmission(
            new AdmissionController(2, () -> schedulingDelay, () -> now, _ -> {}),
            isShort -> isShort ? ownShortQueue : ownQueue,
            () -> true,
            new HotObjects(heat),
            new SimpleMeterRegistry());

    /**
     * Each call will turn out to compute for 3 s, so the two cores finish 14 in an invocation's time. An async one that is
     * admitted is accepted at once, unless it is in a burst.
     */
    @Test
    void noMoreOfABurstIsAcceptedUnseenThanCanEndThoughItsFunctionIsUsuallyCheap() {
        learn(0);

        assertThat(IntStream.range(0, 100).filter(seed -> {
                    now += Duration.ofMillis(2).toNanos();
                    Request send =
                            request("photos/any").toBuilder().setSeed(seed).build();
                    return admission
                            .admit(send, false)
                            .getNow(Optional.empty())
                            .filter(flow -> !admission.isInBurst(flow))
                            .isPresent();
                }))
                .hasSizeBetween(1, 14);
    }

    @Test
    void aBurstOfCallsThatAreOnlySlowIsAdmitted() {
        learn(0);

        assertThat(admittedOfAHundred(Duration.ofMillis(2))).isEqualTo(100);
    }

    @ParameterizedTest
    @CsvSource({"0, 100, 100", "100, 30, 75"})
    void aFunctionThatWritesOftenIsHeldBackAtADelayThatOthersBear(int writes, long least, long most) {
        schedulingDelay = Duration.ofMillis(15);
        learn(writes);

        assertThat(admittedOfAHundred(Duration.ofMillis(4))).isBetween(least, most);
    }

    @Test
    void oneCallWithThousandsOfWritesGetsNoCheapCallRefused() {
        learn(3000);

        assertThat(admittedOfAHundred(Duration.ofMillis(10))).isEqualTo(100);
    }

    @Test
    void norDoesOneThatComputedForSeconds() {
        learn(0);
        admission.learnFrom(Entry.newBuilder()
                .setRequest(request("photos/any"))
                .setEnding(Ending.newBuilder().setCpuMicros(9_000_000))
                .build());

        assertThat(admittedOfAHundred(Duration.ofMillis(10))).isEqualTo(100);
    }

    private long admittedOfAHundred(Duration apart) {
        return IntStream.range(0, 100)
                .filter(seed -> {
                    now += apart.toNanos();
                    Request send =
                            request("photos/any").toBuilder().setSeed(seed).build();
                    return admission.admit(send, false).getNow(Optional.empty()).isPresent();
                })
                .count();
    }

    @Test
    void theQueuesOfAHotObjectDoNotHoldBackOtherWorkOfTheSameFunction() {
        learn(1);
        heat.noteOpened("photos/viral");
        heat.noteReported("photos/viral", 400);
        admission
                .observerOf(request("photos/viral"))
                .joinedQueue(Duration.ofSeconds(1), new LegForecast(0, CPU.toNanos()));
        admission.observerOf(request("photos/any")).joinedQueue(Duration.ZERO, new LegForecast(0, CPU.toNanos()));

        assertThat(admittedOfTwenty(() -> {}, () -> admits("photos/viral"))).isLessThan(5);
        assertThat(admittedOfTwenty(() -> {}, () -> admits("photos/any"))).isEqualTo(20);
    }

    @Test
    void aSurgeOfCheapCallsGoesByItsOwnNodesQueueThoughItsReadsMeetNone() {
        heat.noteOpened("photos/viral");
        heat.noteReported("photos/viral", 400);
        ownQueue = Duration.ofSeconds(1);

        int admitted = 0;
        for (int call = 0; call < 500; call++) {
            now += Duration.ofMillis(2).toNanos();
            admitted += admits("photos/viral") ? 1 : 0;
        }

        assertThat(admitted).isLessThan(250);
    }

    @Test
    void atAModerateQueueRetriesGoOnAndBackgroundWorkStops() {
        learn(1);
        Runnable othersQueue = () -> admission
                .observerOf(request("photos/any"))
                .joinedQueue(Duration.ofMillis(200), new LegForecast(0, CPU.toNanos()));

        assertThat(admittedOfTwenty(othersQueue, () -> admission.admitRetry(CPU)))
                .isEqualTo(20);
        assertThat(admittedOfTwenty(othersQueue, () -> admission.admitBackground(CODE)))
                .isLessThan(6);
    }

    @Test
    void aQueueAtTheGatewayHoldsAFlowBackThoughItsFunctionsGoOnToIdleNodes() {
        learn(1);
        ownShortQueue = Duration.ofMillis(300);
        Runnable idleHolder = () -> admission
                .observerOf(request("photos/any"))
                .joinedQueue(Duration.ZERO, new LegForecast(0, CPU.toNanos()));

        assertThat(admittedOfTwenty(idleHolder, () -> admits("photos/any"))).isLessThan(6);
    }

    @Test
    void aNodeWithSecondsOfComputingAheadTakesNothing() {
        ownQueue = Duration.ofSeconds(6);

        assertThat(admits("photos/any")).isFalse();
        assertThat(admission.admitRetry(CPU)).isFalse();
    }

    private long admittedOfTwenty(Runnable meanwhile, BooleanSupplier admits) {
        return IntStream.range(0, 20)
                .filter(_ -> {
                    now += Duration.ofMillis(25).toNanos();
                    meanwhile.run();
                    return admits.getAsBoolean();
                })
                .count();
    }

    private void learn(int writes) {
        admission.learnFrom(Entry.newBuilder()
                .setRequest(request("photos/any"))
                .setEnding(Ending.newBuilder().setCpuMicros(writes != 1 ? 0 : CPU.toNanos() / 1000))
                .addAllWrites(Collections.nCopies(writes, AppliedWrite.getDefaultInstance()))
                .build());
    }

    private boolean admits(String key) {
        return admission.admit(request(key), false).getNow(Optional.empty()).isPresent();
    }

    private Request request(String key) {
        Request send = Request.newBuilder()
                .setId("id")
                .setCode(Code.newBuilder().setHash(CODE))
                .setArguments("{\"source\": \"" + key + "\"}")
                .build();
        return admission.classify(send, false);
    }
}
