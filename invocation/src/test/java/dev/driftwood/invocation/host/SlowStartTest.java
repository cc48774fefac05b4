package dev.driftwood.invocation.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SlowStartTest {
    private static final int FLOOD = 10_000;

    private long now;
    private final SlowStart slowStart = new SlowStart(2, () -> now);

    @Test
    void theLimitIsNilUntilTheWarmUpEndsAndThenDoublesUntilItIsLifted() {
        pass(Duration.ofSeconds(3));
        assertThat(mostOpenAtOnce()).isZero();

        slowStart.begin();
        pass(Duration.ofMillis(1));
        assertThat(mostOpenAtOnce()).isEqualTo(2);
        pass(Duration.ofSeconds(5));
        assertThat(mostOpenAtOnce()).isEqualTo(8);
        pass(Duration.ofSeconds(15));
        assertThat(mostOpenAtOnce()).isEqualTo(FLOOD);
    }

    @Test
    void aNodeThatNeverWarmsUpServesInTheEndAndIsNotSetBackIfItThenDoes() {
        pass(Duration.ofSeconds(40));
        slowStart.begin();

        assertThat(mostOpenAtOnce()).isEqualTo(FLOOD);
    }

    private void pass(Duration time) {
        now += time.toNanos();
    }

    private long mostOpenAtOnce() {
        long opened = IntStream.range(0, FLOOD).filter(_ -> slowStart.tryOpen()).count();
        for (int i = 0; i < opened; i++) {
            slowStart.close();
        }
        return opened;
    }
}
