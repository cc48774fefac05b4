package dev.driftwood.base.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import dev.driftwood.base.load.AdmissionFlow.Kind;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class AdmissionControllerTest {
    private static final Duration CPU = Duration.ofMillis(6);
    private static final AdmissionFlow FLOOD = new AdmissionFlow("flood", Kind.FUNCTION);
    private static final AdmissionFlow BYSTANDER = new AdmissionFlow("bystander", Kind.FUNCTION);

    private long now;
    private Duration lag = Duration.ZERO;
    private final AdmissionController controller = new AdmissionController(2, () -> lag, () -> now);

    @Test
    void aFloodOnCrowdedCoresLeavesASmallFlowItsCalls() {
        lag = Duration.ofMillis(80);
        for (int tenth = 0; tenth < 40; tenth++) {
            now += Duration.ofMillis(100).toNanos();
            admitted(FLOOD, 100);
            var call = new Object();

            assertThat(controller.admit(BYSTANDER, CPU, call)).isTrue();
            controller.release(call, true);
        }
        assertThat(admitted(FLOOD, 100)).isZero();
    }

    /** The small flow asks for a fifth of the cores. */
    @Test
    void andSoDoesASurgeOfThumbnails() {
        Duration thumbnail = Duration.ofMillis(40);
        lag = Duration.ofMillis(80);
        for (int tenth = 0; tenth < 50; tenth++) {
            for (int sent = 0; sent < 100; sent++) {
                var _ = controller.admit(new AdmissionFlow("viral", Kind.HOT_OBJECT), thumbnail, new Object());
            }
            now += Duration.ofMillis(100).toNanos();
            controller.release(tenth - 1, true);

            assertThat(controller.admit(BYSTANDER, thumbnail, tenth)).isTrue();
        }
    }

    @Test
    void aNodeThatHasJustStartedTakesOnlyAFewCalls() {
        controller.beginSlowStart();

        assertThat(admitted(FLOOD, 1000)).isBetween(10L, 30L);
    }

    @Test
    void andNoMoreWhileItLags() {
        controller.beginSlowStart();
        lag = Duration.ofMillis(100);
        now += Duration.ofSeconds(20).toNanos();

        assertThat(admitted(FLOOD, 1000)).isBetween(10L, 30L);
    }

    @Test
    void aPauseOfTheNodeRefusesNothing() {
        lag = Duration.ofMillis(400);
        now += lag.toNanos();

        assertThat(admitted(FLOOD, 200)).isEqualTo(200);
    }

    @ParameterizedTest
    @CsvSource({"FUNCTION, 50, 20", "HOT_OBJECT, 50, 20", "STORAGE, 50, 20", "FUNCTION, 500, 7"})
    void aLightLoadIsNotRefusedThoughTheNodeIsColdAndLagsAndCallsTakeSeconds(Kind kind, int lagMillis, int atOnce) {
        controller.beginSlowStart();
        lag = Duration.ofMillis(lagMillis);
        for (int call = 0; call < 100; call++) {
            controller.noteWaitForCore(Duration.ofSeconds(1));
            now += Duration.ofMillis(200).toNanos();
            controller.release(call - atOnce, true);

            assertThat(controller.admit(new AdmissionFlow("light", kind), Duration.ofMillis(50), call))
                    .isTrue();
        }
    }

    @Test
    void butItIsOnceDozensOfItsCallsAreUnfinished() {
        controller.beginSlowStart();
        lag = Duration.ofMillis(50);
        long admitted = 0;
        for (int tenth = 0; tenth < 40; tenth++) {
            now += Duration.ofMillis(100).toNanos();
            admitted += admitted(FLOOD, 2);
        }

        assertThat(admitted).isLessThan(40);
    }

    @Test
    void clientsThatEachWaitForTheirAnswerAreNotRefusedAfterAStall() {
        lag = Duration.ofMillis(300);
        for (int round = 0; round < 5; round++) {
            List<Object> calls = Stream.generate(Object::new).limit(64).toList();

            assertThat(calls).allMatch(call -> controller.admit(FLOOD, CPU, call));
            for (int tenth = 0; tenth < 30; tenth++) {
                now += Duration.ofMillis(100).toNanos();
                assertThat(controller.unfinishedOf(FLOOD)).isEqualTo(calls.size());
            }
            calls.forEach(call -> controller.release(call, true));
        }
    }

    @Test
    void aStallJustOverTheHorizonCostsFewRefusals() {
        int sent = 0;
        int ended = 0;
        int refused = 0;
        for (int millis = 0; millis < 15_000; millis++) {
            now += Duration.ofMillis(1).toNanos();
            lag = Duration.ofMillis(millis >= 10_000 && millis < 11_500 ? 50 : 0);
            refused += controller.admit(FLOOD, CPU, sent++) ? 0 : 1;
            boolean isStalled = millis >= 10_000 && millis < 10_750;
            for (int turn = 0; turn < 2 && !isStalled && ended < sent - 50; turn++) {
                controller.release(ended++, true);
            }
        }

        assertThat(refused).isLessThan(100);
    }

    @Test
    void aHotObjectThatCannotSpreadGetsNoMoreWhileItsCallsAreOverdueThoughThisNodeIsIdle() {
        var viral = new AdmissionFlow("viral", Kind.HOT_OBJECT);
        controller.noteGateways(viral, 12);
        admitted(viral, 100);
        now += Duration.ofSeconds(1).toNanos();

        assertThat(admitted(viral, 10)).isZero();
        assertThat(admitted(BYSTANDER, 10)).isEqualTo(10);
    }

    @Test
    void aFloodThatMakesManyObjectsHotFillsTheBoundLittleMoreThanOnce() {
        long admitted = admitted(FLOOD, 4000);
        for (int round = 0; round < 60; round++) {
            now += Duration.ofMillis(5).toNanos();
            for (int rank = 1; rank <= 50; rank++) {
                admitted += admitted(new AdmissionFlow("object " + rank, Kind.HOT_OBJECT), round % rank == 0 ? 3 : 0);
            }
        }

        assertThat(admitted).isLessThan(300);
    }

    @ParameterizedTest
    @CsvSource({"100, 100, 100", "250, 250, 250", "400, 250, 280", "1000, 110, 130"})
    void aBurstStartsWhatFitsTheBoundAndAFloodHalfOfThat(int sent, int least, int most) {
        var started = new AtomicInteger();
        sendAtOnce(sent, started);

        assertThat(started.get()).isBetween(least, most);
        assertThat(controller.unfinishedOf(FLOOD)).isEqualTo(started.get());
    }

    @Test
    void neitherASteadyLoadNorABystanderOfAFloodIsMadeToPause() {
        for (int call = 0; call < 2000; call++) {
            now += CPU.toNanos() / 2;
            controller.release(call - 200, true);

            assertThat(startsWithoutPause(FLOOD, call)).isTrue();
        }
        admitted(FLOOD, 1000);
        assertThat(startsWithoutPause(BYSTANDER, new Object())).isTrue();
    }

    @ParameterizedTest
    @EnumSource(names = {"FUNCTION", "HOT_OBJECT"})
    void aBystanderIsNotRefusedThoughASurgeMakesItsCallsSlow(Kind kind) {
        var viral = new AdmissionFlow("viral", Kind.HOT_OBJECT);
        for (int call = 0; call < 400; call++) {
            now += Duration.ofMillis(10).toNanos();
            for (int sent = 0; sent < 20; sent++) {
                controller.release(List.of(call - 45, sent), true);
                var _ = controller.admit(viral, CPU, List.of(call, sent));
            }
            lag = Duration.ofMillis(20);
            controller.release(call - 45, true);

            assertThat(controller.admit(new AdmissionFlow("bystander", kind), CPU, call))
                    .as("call %d", call)
                    .isTrue();
        }
    }

    @Test
    void aGatewaysShareOfAnObjectsHoldersGrowsWhileItsCallsEndQuickly() {
        var viral = new AdmissionFlow("viral", Kind.HOT_OBJECT);
        controller.noteGateways(viral, 100);
        for (int calls = 0; calls < 50; calls++) {
            var call = new Object();
            assertThat(controller.admit(viral, CPU, call)).isTrue();
            controller.release(call, true);
        }

        assertThat(admitted(viral, 50)).isEqualTo(50);
    }

    @Test
    void aLaggingNodeWhereNothingEndsTakesNoMore() {
        lag = Duration.ofMillis(100);
        admitted(FLOOD, 1000);
        now += Duration.ofSeconds(3).toNanos();

        assertThat(admitted(FLOOD, 1000)).isZero();
    }

    @Test
    void callsWhoseEndingsWereNeverToldAreForgotten() {
        lag = Duration.ofMillis(100);
        admitted(FLOOD, 1000);
        now += Duration.ofSeconds(6).toNanos();

        assertThat(admitted(FLOOD, 10)).isEqualTo(10);
    }

    @Test
    void aFloodThatEndsWithNoFurtherCallLeavesRequestsForObjectsTheirWholeBound() {
        for (int tick = 0; tick < 140; tick++) {
            now += Duration.ofMillis(50).toNanos();
            if (tick < 100) {
                controller.noteWaitForCore(Duration.ofMillis(400));
            }
            assertThat(controller.admit(AdmissionFlow.OBJECT_READS, CPU, tick)).isTrue();
            controller.release(tick, false);
        }

        assertThat(admitted(AdmissionFlow.OBJECT_READS, 200)).isEqualTo(200);
    }

    @Test
    void aFullNodeStillAnswersQuestionsAndServesObjects() {
        assertThat(admitted(FLOOD, 1000)).isLessThan(300);

        assertThat(admitted(AdmissionFlow.OUTCOME_QUERIES, 50)).isEqualTo(50);
        assertThat(admitted(AdmissionFlow.OBJECT_READS, 50)).isEqualTo(50);
    }

    @Test
    void questionsAndRequestsForObjectsAreBoundedToo() {
        assertThat(admitted(AdmissionFlow.OBJECT_READS, 1000)).isLessThan(300);
        assertThat(admitted(AdmissionFlow.OUTCOME_QUERIES, 1000)).isLessThan(300);
    }

    private boolean startsWithoutPause(AdmissionFlow flow, Object call) {
        return controller.admit(flow, CPU, call) && controller.confirm(call, _ -> fail("it had to pause"));
    }

    /** The calls that follow one arrive while it pauses. */
    private void sendAtOnce(int calls, AtomicInteger started) {
        for (var left = new AtomicInteger(calls); left.getAndDecrement() > 0; ) {
            var call = new Object();
            if (controller.admit(FLOOD, CPU, call)
                    && controller.confirm(call, _ -> sendAtOnce(left.getAndSet(0), started))) {
                started.incrementAndGet();
            }
        }
    }

    private long admitted(AdmissionFlow flow, int sent) {
        return IntStream.range(0, sent)
                .filter(_ -> controller.admit(flow, CPU, new Object()))
                .count();
    }
}
