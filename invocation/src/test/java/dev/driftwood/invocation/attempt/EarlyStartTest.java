package dev.driftwood.invocation.attempt;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.base.VirtualClock;
import dev.driftwood.invocation.placement.AttemptTrace;
import dev.driftwood.invocation.placement.FunctionProfiles;
import dev.driftwood.invocation.wire.FirstStep;
import dev.driftwood.invocation.wire.PackedEarlyStart;
import dev.driftwood.invocation.wire.Request;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class EarlyStartTest {
    private final VirtualClock clock = new VirtualClock(0);
    private final AttemptTrace.Stop here = new AttemptTrace.Stop("node", new FunctionProfiles(), _ -> {}, clock);
    private Attempt attempt = begin(Duration.ZERO, true);

    @Test
    void aSlowCallSaysNothingForThreeSecondsAndThenAsksToBeAccepted() {
        assertThat(firstWordWithin(2900, false, false)).isEmpty();
        assertThat(attempt.mayBeRefused()).isFalse();

        assertThat(firstWordWithin(100, false, false).orElseThrow().hasBlocked())
                .isFalse();
    }

    @Test
    void aCallThatIsHeldBackSaysNothingEitherAndThenAsksToBeRefused() {
        assertThat(firstWordWithin(2900, true, false)).isEmpty();
        assertThat(attempt.mayBeRefused()).isTrue();

        assertThat(firstWordWithin(100, true, false).orElseThrow().hasBlocked()).isTrue();
    }

    @Test
    void anAdmittedCallIsNotRefusedForACrowdThatItMeetsLaterOnAnotherNode() {
        assertThat(firstWordWithin(400, false, false)).isEmpty();
        attempt = Attempt.unpack(attempt.pack(), 0, here);

        assertThat(firstWordWithin(2500, true, false)).isEmpty();
        assertThat(firstWordWithin(100, true, false).orElseThrow().hasBlocked()).isFalse();
    }

    @Test
    void aCallWithRivalsCanBeRefusedForHalfASecondLonger() {
        assertThat(firstWordWithin(3300, false, true)).isEmpty();

        assertThat(firstWordWithin(100, true, true).orElseThrow().hasBlocked()).isTrue();
    }

    @Test
    void aCallThatGetsItsTurnLateIsAcceptedWithoutItsCommit() {
        assertThat(firstWordWithin(2900, true, true)).isEmpty();
        assertThat(firstWordWithin(500, false, true)).isEmpty();

        assertThat(firstWordWithin(100, false, true).orElseThrow().hasBlocked()).isFalse();
    }

    @Test
    void aCallWhoseClientDoesNotWaitAsksAsSoonAsItIsAdmitted() {
        attempt = begin(Duration.ZERO, false);

        assertThat(firstWordWithin(400, false, true).orElseThrow().hasBlocked()).isFalse();
    }

    @Test
    void theWaitAtItsGatewayCountsTowardsItsTimeToAsk() {
        attempt = begin(Duration.ofSeconds(2), true);

        assertThat(firstWordWithin(1000, true, false)).isPresent();
    }

    private Attempt begin(Duration age, boolean mayAwaitCommit) {
        return Attempt.beginEarly(
                Request.getDefaultInstance(),
                here,
                age,
                PackedEarlyStart.newBuilder().setMayAwaitCommit(mayAwaitCommit).build());
    }

    private Optional<FirstStep> firstWordWithin(int millis, boolean isHeldBack, boolean hasRivals) {
        Optional<FirstStep> word = Optional.empty();
        for (int passed = 0; passed < millis && word.isEmpty(); passed += 100) {
            clock.sleep(Duration.ofMillis(100));
            word = attempt.earlyStart().review(isHeldBack, hasRivals);
        }
        return word;
    }
}
