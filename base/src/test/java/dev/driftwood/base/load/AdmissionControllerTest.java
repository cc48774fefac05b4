package dev.driftwood.base.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.base.load.AdmissionFlow.Kind;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
        controller.noteWaitForCore(Duration.ofSeconds(1));
        for (int call = 0; call < 100; call++) {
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
    void aHotObjectWhoseCallsAreOverdueGetsNoMoreThoughThisNodeIsIdle() {
        var viral = new AdmissionFlow("viral", Kind.HOT_OBJECT);
        admitted(viral, 100);
        now += Duration.ofSeconds(1).toNanos();

        assertThat(admitted(viral, 10)).isZero();
        assertThat(admitted(BYSTANDER, 10)).isEqualTo(10);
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

    private long admitted(AdmissionFlow flow, int sent) {
        return IntStream.range(0, sent)
                .filter(_ -> controller.admit(flow, CPU, new Object()))
                .count();
    }
}
