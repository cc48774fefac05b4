package dev.driftwood.invocation.host;

import static dev.driftwood.invocation.host.LongRunLimiter.LEAST_PLACES;
import static dev.driftwood.invocation.host.LongRunLimiter.MANY_EFFECTS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.RunSupervisor;
import dev.driftwood.continuation.Step;
import dev.driftwood.invocation.Reserving;
import dev.driftwood.invocation.attempt.Attempt;
import dev.driftwood.invocation.attempt.AttemptsAtKeys;
import dev.driftwood.invocation.home.InvocationNumber;
import dev.driftwood.replication.map.KeyHash;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LongRunLimiterTest {
    private static final Duration BUSY = Duration.ofMillis(20);

    private final LongRunLimiter limiter = new LongRunLimiter(2);

    @Test
    void aBusyNodeAcceptsAFewOfABurstAndOneMoreForEachThatEnds() {
        List<Attempt> burst = callsWith(MANY_EFFECTS);

        assertThat(acceptedAfterAReviewOf(burst, BUSY)).isEqualTo(burst.subList(0, LEAST_PLACES));
        assertThat(acceptedAfterAReviewOf(burst, Duration.ZERO)).isEmpty();
        assertThat(acceptedAfterAReviewOf(burst.subList(1, burst.size()), BUSY))
                .containsExactly(burst.get(LEAST_PLACES));
    }

    @Test
    void callsWithFewEffectsOrOnIdleCoresAreNotHeldBack() {
        assertThat(acceptedAfterAReviewOf(callsWith(MANY_EFFECTS - 1), BUSY)).hasSize(100);
        assertThat(acceptedAfterAReviewOf(callsWith(MANY_EFFECTS), Duration.ZERO))
                .hasSize(100);
    }

    private List<Attempt> acceptedAfterAReviewOf(List<Attempt> calls, Duration lag) {
        limiter.review(calls, lag);
        List<Attempt> accepted = calls.stream()
                .filter(call -> !call.isAccepted() && !limiter.holdsBack(call))
                .toList();
        accepted.forEach(call -> call.acceptedAs(new InvocationNumber(new KeyHash(0), 1, 1)));
        return accepted;
    }

    private static List<Attempt> callsWith(int effects) {
        List<Attempt> calls = Stream.generate(AttemptsAtKeys::fresh).limit(100).toList();
        for (int i = 0; i < effects; i++) {
            var lookUp = new Step.Yielded(new Effect.Stat("box/" + i), new Reserving(RunSupervisor.UNBOUNDED, 0));
            calls.forEach(call -> call.journey().reached(lookUp));
        }
        return calls;
    }
}
