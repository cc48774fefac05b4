package dev.driftwood.base;

import static java.time.Duration.ofHours;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DeadlineTest {
    /** Its readings overflow within the test, as those of the real clock may. */
    private final VirtualClock clock = new VirtualClock(Long.MAX_VALUE - 1);

    private final Deadline deadline = Deadline.after(clock, ofHours(3));

    @Test
    void itPassesByItsOwnClock() {
        clock.sleep(ofHours(2));
        assertThat(deadline.remaining()).isEqualTo(ofHours(1));

        clock.sleep(ofHours(2));
        assertThat(deadline.hasPassed()).isTrue();
        assertThat(deadline.remaining()).isZero();
    }

    @Test
    void aShorterOneKeepsTheClock() {
        Deadline oneTry = deadline.atMost(ofHours(1));
        clock.sleep(ofHours(1));

        assertThat(oneTry.hasPassed()).isTrue();
        assertThat(deadline.hasPassed()).isFalse();
    }

    @Test
    void aPauseEndsAtTheDeadline() {
        assertThat(deadline.pause(ofHours(2))).isTrue();
        assertThat(deadline.pause(ofHours(2))).isFalse();
        assertThat(clock.nanos()).isEqualTo(deadline.nanoTime());
    }
}
