package dev.driftwood.invocation.host;

import static dev.driftwood.invocation.attempt.AttemptsAtKeys.fresh;
import static dev.driftwood.invocation.attempt.AttemptsAtKeys.holding;
import static dev.driftwood.invocation.attempt.AttemptsAtKeys.waiting;
import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.invocation.attempt.Attempt;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class ContestedFunctionsTest {
    private final ContestedFunctions contested = new ContestedFunctions();

    @Test
    void aCallInAQueueIsHeldBackAndOneInItsTurnAwaitsItsCommit() {
        assertThat(contested.holdsBack(waiting())).isTrue();
        assertThat(contested.holdsBack(holding())).isFalse();
        assertThat(contested.awaitsCommit(holding())).isTrue();
        assertThat(contested.awaitsCommit(fresh())).isFalse();
    }

    @Test
    void onceOneCallIsLateAtAKeyTheOthersAwaitTheirCommitsForAWhileAndNoneIsRefusedForIt() {
        Attempt late = waiting();
        List<Attempt> here = List.of(late);

        contested.review(here, whenAged(late, 1));
        assertThat(contested.awaitsCommit(fresh())).isFalse();

        contested.review(here, whenAged(late, 2));
        assertThat(contested.awaitsCommit(fresh())).isTrue();
        assertThat(contested.holdsBack(fresh())).isFalse();

        contested.review(List.of(), whenAged(late, 13));
        assertThat(contested.awaitsCommit(fresh())).isFalse();
    }

    @Test
    void onFullCoresOneWithRivalsThatHasNotReachedItsCommitInTimeIsRefused() {
        Attempt slow = holding();
        Duration full = Duration.ofMillis(50);
        assertThat(contested.isTooSlowForItsRivals(slow, full, whenAged(slow, 4)))
                .isFalse();

        Attempt rival = waiting();
        contested.review(List.of(rival), whenAged(rival, 2));

        assertThat(contested.isTooSlowForItsRivals(slow, full, whenAged(slow, 3)))
                .isFalse();
        assertThat(contested.isTooSlowForItsRivals(slow, Duration.ZERO, whenAged(slow, 4)))
                .isFalse();
        assertThat(contested.isTooSlowForItsRivals(slow, full, whenAged(slow, 4)))
                .isTrue();
    }

    @Test
    void theTimeBeforeItBeganCountsTooSinceItsGatewayCountsIt() {
        Attempt slow = holding();
        slow.journey().wasAdmittedAfter(Duration.ofSeconds(2));
        Attempt rival = waiting();
        contested.review(List.of(rival), whenAged(rival, 2));
        Duration full = Duration.ofMillis(50);

        assertThat(contested.isTooSlowForItsRivals(slow, full, whenAged(slow, 1)))
                .isFalse();
        assertThat(contested.isTooSlowForItsRivals(slow, full, whenAged(slow, 2)))
                .isTrue();
    }

    private static long whenAged(Attempt attempt, int seconds) {
        return attempt.journey().beganAtNanos() + Duration.ofSeconds(seconds).toNanos();
    }
}
