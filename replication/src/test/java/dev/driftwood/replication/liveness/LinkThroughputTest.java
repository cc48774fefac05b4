package dev.driftwood.replication.liveness;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class LinkThroughputTest {
    private static final int CHUNK = 256 << 10;

    private long now;
    private final LinkThroughput link = new LinkThroughput(() -> now);

    @Test
    void parcelsShowAFullLinkButBusyCoresDoNot() {
        var full = new LinkThroughput(() -> 0);
        var busy = new LinkThroughput(() -> 0);
        for (int i = 0; i < 50; i++) {
            full.answered(Duration.ofMillis(2));
            full.delivered(128 << 10, Duration.ofMillis(60));
            busy.answered(Duration.ofMillis(59));
            busy.delivered(128 << 10, Duration.ofMillis(60));
        }
        assertThat(full.nanosPerByte()).isGreaterThan(200);
        assertThat(busy.nanosPerByte()).isLessThan(5);
    }

    @Test
    void itFollowsAChangeOfSpeedWithinTwoSeconds() {
        stream(32, Duration.ofSeconds(2));
        assertThat(link.nanosPerByte()).isBetween(28.0, 34.0);

        stream(8, Duration.ofSeconds(2));
        assertThat(link.nanosPerByte()).isBetween(7.0, 9.0);
    }

    @Test
    void timeWithNothingUnderWayDoesNotMakeItLookSlow() {
        for (int i = 0; i < 20; i++) {
            stream(8, Duration.ofMillis(10));
            now += Duration.ofMillis(100).toNanos();
        }
        assertThat(link.nanosPerByte()).isLessThan(9);
    }

    @Test
    void aSlowLinkThatIsLeftAloneIsTriedAgain() {
        stream(80, Duration.ofSeconds(2));
        now += Duration.ofSeconds(30).toNanos();
        assertThat(link.nanosPerByte()).isLessThan(2);
    }

    private void stream(long nanosPerByte, Duration duration) {
        for (long end = now + duration.toNanos(); now < end; ) {
            try (var transfer = link.begin(CHUNK)) {
                now += nanosPerByte * CHUNK;
                transfer.arrived();
            }
        }
    }
}
