package dev.driftwood.gateway.route;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.base.MonotonicClock;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class RequestDeadlineTest implements MonotonicClock {
    private long now;
    private long awaitedNanos;

    @Test
    void aStepHasWhatEarlierStepsHaveLeft() throws IOException {
        assertThat(leftAfter(() -> sleep(Duration.ofSeconds(4)))).isEqualTo(Duration.ofSeconds(3));
    }

    @Test
    void aStepOfALongRequestStillHasAMoment() throws IOException {
        assertThat(leftAfter(() -> sleep(Duration.ofMinutes(1)))).isEqualTo(RequestDeadline.LEAST_FOR_A_STEP);
    }

    @Test
    void aSlowClientUsesNoneOfTheTime() throws IOException {
        assertThat(leftAfter(() -> {
                    sleep(Duration.ofMinutes(1));
                    awaitedNanos = now;
                }))
                .isEqualTo(Api.PATIENCE);
    }

    @Test
    void aTransferStartsTheTimeAgain() throws IOException {
        assertThat(leftAfter(() -> {
                    sleep(Duration.ofMinutes(1));
                    var _ = Api.transferDeadline();
                }))
                .isEqualTo(Api.PATIENCE);
    }

    private Duration leftAfter(Runnable steps) throws IOException {
        return new RequestDeadline(this, () -> awaitedNanos).govern(() -> {
            steps.run();
            return RequestDeadline.timeLeft();
        });
    }

    @Override
    public long nanos() {
        return now;
    }

    @Override
    public void sleep(Duration time) {
        now += time.toNanos();
    }
}
