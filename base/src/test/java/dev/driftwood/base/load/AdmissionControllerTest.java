package dev.driftwood.base.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.testing.ExpectedToFail;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AdmissionControllerTest {
    private static final AdmissionFlow THUMBNAILS = AdmissionFlow.ofInvocations("thumbnail");
    private static final Duration THUMBNAIL = Duration.ofMillis(40);

    private final Queue<Runnable> ticks = new ArrayDeque<>();
    private Duration schedulingDelay = Duration.ZERO;
    private long now;
    private final AdmissionController controller =
            new AdmissionController(2, () -> schedulingDelay, () -> now, ticks::add);

    @Test
    void aBurstOfASecondsWorkWaitsAndNoneOfItIsRefused() {
        List<CompletableFuture<Boolean>> burst = send(THUMBNAILS, THUMBNAIL, 50);
        assertThat(burst).anyMatch(verdict -> !verdict.isDone());

        pass(FlowLimiter.LONGEST_WAIT);
        assertThat(burst).allMatch(verdict -> verdict.getNow(false));
    }

    @Test
    void aSurgeCannotAllPassBeforeItsQueueIsSeen() {
        List<CompletableFuture<Boolean>> surge = send(THUMBNAILS, THUMBNAIL, 1000);
        pass(Duration.ofMillis(50));

        assertThat(surge.stream().filter(verdict -> verdict.getNow(false))).hasSizeBetween(5, 20);
    }

    @Test
    void theLagThatASurgeCausesHoldsBackNoFlowThatAsksForLessThanItsShare() {
        schedulingDelay = Duration.ofMillis(40);
        for (int tenth = 0; tenth < 50; tenth++) {
            var _ = send(AdmissionFlow.ofInvocations("photos/viral"), THUMBNAIL, 100);
            pass(Duration.ofMillis(100));

            assertThat(send(THUMBNAILS, THUMBNAIL, 1).getFirst()).isCompletedWithValue(true);
        }
    }

    /** The small flow asks for a fifth of the cores, as it does above. */
    @Test
    @ExpectedToFail(issue = "A surge on crowded cores makes other calls late", with = "the small flow's call")
    void norDoesTheLagOfOneThatFillsCrowdedCores() {
        schedulingDelay = Duration.ofMillis(80);
        for (int tenth = 0; tenth < 50; tenth++) {
            var _ = send(AdmissionFlow.ofInvocations("photos/viral"), THUMBNAIL, 100);
            pass(Duration.ofMillis(100));
            assertThat(send(THUMBNAILS, THUMBNAIL, 1).getFirst())
                    .as("the small flow's call")
                    .isCompletedWithValue(true);
        }
    }

    @Test
    void aPauseOfTheNodeRefusesNothing() {
        schedulingDelay = Duration.ofMillis(400);
        List<CompletableFuture<Boolean>> arrived = send(THUMBNAILS, Duration.ofMillis(3), 400);
        pass(Duration.ofMillis(300));
        schedulingDelay = Duration.ZERO;
        pass(Duration.ofMillis(600));

        assertThat(arrived).allMatch(verdict -> verdict.getNow(false));
    }

    @Test
    void underOverloadRefusalsComeAtOnceExceptForAFlowThatWouldOnlyAskAgain() {
        schedulingDelay = Duration.ofMillis(400);
        assertThat(send(THUMBNAILS, THUMBNAIL, 1000).getLast()).isCompletedWithValue(false);

        CompletableFuture<Boolean> read = send(AdmissionFlow.OBJECT_READS, AdmissionController.LOOK_UP_COST, 10_000)
                .getLast();
        pass(FlowLimiter.LONGEST_WAIT.minusMillis(10));
        assertThat(read).isNotDone();
        pass(Duration.ofMillis(20));
        assertThat(read).isCompletedWithValue(false);
        pass(FlowLimiter.LONGEST_WAIT);
        assertThat(ticks).isEmpty();
    }

    @Test
    void oneWildDelayDoesNotShutAFlowOutForLong() {
        controller.observe(THUMBNAILS, Duration.ofSeconds(65), false, THUMBNAIL);
        var _ = send(THUMBNAILS, THUMBNAIL, 3);
        assertThat(controller.tryAdmit(THUMBNAILS, THUMBNAIL)).isFalse();

        pass(Duration.ofSeconds(6));
        assertThat(controller.tryAdmit(THUMBNAILS, THUMBNAIL)).isTrue();
    }

    @Test
    void aFullLogHoldsItsFlowBackButAnElectionInOneShardDoesNot() {
        Duration cheap = Duration.ofMillis(3);
        var _ = send(THUMBNAILS, cheap, 40);
        IntStream.range(0, 100)
                .forEach(n -> controller.observeCommit(THUMBNAILS, Duration.ofMillis(n < 20 ? 5 : 2000)));
        List<CompletableFuture<Boolean>> afterAnElection = send(THUMBNAILS, cheap, 100);
        pass(Duration.ofMillis(200));
        assertThat(afterAnElection).allMatch(verdict -> verdict.getNow(false));

        pass(Duration.ofSeconds(2));
        IntStream.range(0, 100).forEach(_ -> controller.observeCommit(THUMBNAILS, Duration.ofMillis(800)));
        List<CompletableFuture<Boolean>> behindAFullLog = send(THUMBNAILS, cheap, 100);
        pass(Duration.ofMillis(200));
        assertThat(behindAFullLog.getLast()).isNotDone();
    }

    @Test
    void aFewSlowCommitsOfAQuietFlowDoNotHoldBackItsCallsToOtherShards() {
        Duration cheap = Duration.ofMillis(3);
        for (int second = 0; second < 20; second++) {
            pass(Duration.ofSeconds(1));
            var _ = send(THUMBNAILS, cheap, 1);
            controller.observeCommit(THUMBNAILS, Duration.ofMillis(second < 17 ? 5 : 3000));
        }

        List<CompletableFuture<Boolean>> next = send(THUMBNAILS, cheap, 100);
        pass(Duration.ofMillis(200));

        assertThat(next).allMatch(verdict -> verdict.getNow(false));
    }

    @Test
    void shortTurnsThatDoNotWaitDoNotHideALongOneThatDoes() {
        controller.observe(THUMBNAILS, Duration.ofSeconds(1), false, THUMBNAIL);
        pass(Duration.ofMillis(100));
        controller.observe(THUMBNAILS, Duration.ZERO, true, Duration.ofMillis(1));
        List<CompletableFuture<Boolean>> sent = send(THUMBNAILS, THUMBNAIL, 6);
        pass(Duration.ofMillis(300));

        assertThat(sent.getLast()).isNotDone();
    }

    private List<CompletableFuture<Boolean>> send(AdmissionFlow flow, Duration cpu, int count) {
        return IntStream.range(0, count)
                .mapToObj(_ -> controller.admit(flow, cpu))
                .toList();
    }

    private void pass(Duration time) {
        for (long end = now + time.toNanos(); now < end; ) {
            now += AdmissionController.TICK.toNanos();
            assertThat(ticks).hasSizeLessThanOrEqualTo(1);
            if (!ticks.isEmpty()) {
                ticks.remove().run();
            }
        }
    }
}
