package dev.driftwood.invocation.attempt;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.base.MonotonicClock;
import dev.driftwood.continuation.Outcome;
import dev.driftwood.invocation.placement.AttemptTrace;
import dev.driftwood.invocation.placement.FunctionProfiles;
import dev.driftwood.invocation.wire.Request;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class AttemptEndingTest implements MonotonicClock {
    private long nanos;

    @Test
    void anEndingSaysHowLongItsAttemptTook() {
        Attempt attempt = Attempt.beginEarly(
                Request.getDefaultInstance(), new AttemptTrace.Stop("s0", new FunctionProfiles(), _ -> {}, this));

        sleep(Duration.ofMillis(250));

        assertThat(attempt.ending(new Outcome.Succeeded("", "")).getElapsedMicros())
                .isEqualTo(250_000);
    }

    @Override
    public long nanos() {
        return nanos;
    }

    @Override
    public void sleep(Duration time) {
        nanos += time.toNanos();
    }
}
