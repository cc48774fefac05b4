package dev.driftwood.invocation.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.base.load.AdmissionController;
import dev.driftwood.invocation.placement.HotObjects;
import dev.driftwood.invocation.wire.AppliedWrite;
import dev.driftwood.invocation.wire.Code;
import dev.driftwood.invocation.wire.Ending;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.store.heat.ObjectHeat;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.Collections;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class InvocationAdmissionTest {
    private static final String CODE = "thumbnail";
    private static final Duration CPU = Duration.ofMillis(40);

    private long now;
    private int sends;
    private Duration ownQueue = Duration.ZERO;
    private double cpuShare = 1;
    private static final long CACHE_BYTES = 1 << 20;

    private final ObjectHeat heat = new ObjectHeat(() -> now, () -> 100, CACHE_BYTES);
    private final InvocationAdmission admission = new InvocationAdmission(
            new AdmissionController(2, () -> Duration.ZERO, () -> now),
            new InvocationAdmission.CoreQueues() {
                @Override
                public Duration waitFor(boolean isShort) {
                    return ownQueue;
                }

                @Override
                public double cpuShare() {
                    return cpuShare;
                }
            },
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
                    return admission.admit(send, false) && !admission.isInBurst(InvocationAdmission.flowOf(send));
                }))
                .hasSizeBetween(1, 14);
    }

    @Test
    void aBurstOfCallsThatAreOnlySlowIsAdmitted() {
        learn(0);

        assertThat(admittedOfAHundred(Duration.ofMillis(2))).isEqualTo(100);
    }

    @Test
    void oneCallWithThousandsOfWritesGetsNoCheapCallRefused() {
        learn(3000);

        assertThat(admittedOfAHundred(Duration.ofMillis(10))).isEqualTo(100);
    }

    @Test
    void oneCallThatComputedForSecondsGetsNoCheapCallRefused() {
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
                    return admission.admit(send, false);
                })
                .count();
    }

    @Test
    void aSurgeOnAHotObjectIsRefusedAndOtherCallsOfItsFunctionAreNot() {
        learn(1);
        heat.noteOpened("photos/viral");
        heat.noteReported("photos/viral", 400, 0);

        assertThat(IntStream.range(0, 100).filter(_ -> admits("photos/viral"))).hasSizeBetween(10, 40);
        assertThat(IntStream.range(0, 10).filter(_ -> admits("photos/any"))).hasSize(10);
    }

    @Test
    void amongManyGatewaysEachTakesOnlyItsShareOfASurgeThatCannotSpread() {
        learn(1);
        heat.noteOpened("photos/viral");
        heat.noteReported("photos/viral", 400, CACHE_BYTES + 1);

        assertThat(IntStream.range(0, 100).filter(_ -> admits("photos/viral")))
                .as("no more than any light load gets")
                .hasSizeBetween(1, 10);
    }

    @Test
    void whileNewCallsAreRefusedRetriesGoOnAndBackgroundWorkIsOneCallAtATime() {
        learn(1);
        assertThat(IntStream.range(0, 100).filter(_ -> admits("photos/any"))).hasSizeLessThan(50);

        assertThat(IntStream.range(0, 100).filter(_ -> admission.admitRetry(CPU)))
                .hasSizeBetween(5, 10);
        assertThat(IntStream.range(0, 10).filter(_ -> admission.admitBackground(CODE)))
                .hasSize(1);
    }

    @Test
    void aNodeWithSecondsOfComputingAheadTakesNothing() {
        ownQueue = Duration.ofSeconds(6);

        assertThat(admits("photos/any")).isFalse();
        assertThat(admission.admitRetry(CPU)).isFalse();
    }

    @Test
    void aNodeWhoseTurnsGetAQuarterOfACoreAdmitsFarFewerCallsThatCompute() {
        learn(1);
        int onWholeCores = admittedAtOnce();
        now += Duration.ofMinutes(1).toNanos();
        cpuShare = 0.25;

        assertThat(admittedAtOnce()).isBetween(1, onWholeCores / 2);
    }

    @Test
    void butAsManyThatHardlyCompute() {
        learn(0);
        cpuShare = 0.1;

        assertThat(admittedAtOnce()).isEqualTo(100);
    }

    private int admittedAtOnce() {
        return (int) IntStream.range(0, 100).filter(_ -> admits("photos/any")).count();
    }

    private void learn(int writes) {
        admission.learnFrom(Entry.newBuilder()
                .setRequest(request("photos/any"))
                .setEnding(Ending.newBuilder().setCpuMicros(writes != 1 ? 0 : CPU.toNanos() / 1000))
                .addAllWrites(Collections.nCopies(writes, AppliedWrite.getDefaultInstance()))
                .build());
    }

    private boolean admits(String key) {
        return admission.admit(request(key), false);
    }

    private Request request(String key) {
        Request send = Request.newBuilder()
                .setId("id " + sends++)
                .setCode(Code.newBuilder().setHash(CODE))
                .setArguments("{\"source\": \"" + key + "\"}")
                .build();
        return admission.classify(send, false);
    }
}
