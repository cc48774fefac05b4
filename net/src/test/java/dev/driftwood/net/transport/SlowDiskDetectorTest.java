package dev.driftwood.net.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class SlowDiskDetectorTest {
    private long now;
    private final SlowDiskDetector disk = new SlowDiskDetector(() -> now);

    @Test
    void aSlowSyncNowAndThenIsNoSlowDisk() {
        for (int i = 0; i < 5; i++) {
            syncs(1, 600);
            assertThat(disk.isSlow()).isFalse();
            syncs(5, 2);
        }

        assertThat(disk.isBrisk()).isTrue();
    }

    @Test
    void twoThatAreCloseTogetherAreAndItTakesAWhileToBeWellAgain() {
        syncs(2, 300);
        assertThat(disk.isSlow()).isTrue();
        syncs(8, 2);
        assertThat(disk.isSlow()).isFalse();
        assertThat(disk.hasBeenSlow()).isTrue();

        syncs(2, 2);

        assertThat(disk.hasBeenSlow()).isFalse();
    }

    @Test
    void aSyncThatDoesNotEndCountsWhileItLasts() {
        disk.time(() -> {
            now += Duration.ofSeconds(1).toNanos();
            assertThat(disk.isSlow()).isTrue();
        });
    }

    @Test
    void aDiskThatIsNearlySlowIsNotGivenTheWorkOfOneThatIs() {
        syncs(5, 200);

        assertThat(disk.isSlow()).isFalse();
        assertThat(disk.isBrisk()).isFalse();
    }

    private void syncs(int count, int millisEach) {
        for (int i = 0; i < count; i++) {
            now += Duration.ofSeconds(1).toNanos();
            disk.time(() -> now += Duration.ofMillis(millisEach).toNanos());
        }
    }
}
