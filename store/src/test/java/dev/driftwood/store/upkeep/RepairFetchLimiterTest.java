package dev.driftwood.store.upkeep;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RepairFetchLimiterTest {
    private static final long ROUND_TRIP_NANOS = Duration.ofMillis(3).toNanos();
    private static final int CHUNKS = 20_000;

    private long now;

    private record Pull(RepairFetchLimiter window, long began, long arrives) {}

    @ParameterizedTest
    @CsvSource({"1, 8000", "40, 8000", "1, 250", "2, 250"})
    void receiversBehindOneUplinkFillItAndKeepItsQueueShort(int receivers, int megabits) throws InterruptedException {
        long chunkNanos = (256 << 10) * 8_000L / megabits;
        List<RepairFetchLimiter> windows = Stream.generate(() -> new RepairFetchLimiter(() -> now))
                .limit(receivers)
                .toList();
        Queue<Pull> pulls = new ArrayDeque<>();
        long linkFreeAt = 0;
        long longestQueue = 0;
        for (int chunk = 0; chunk < CHUNKS; chunk++) {
            for (RepairFetchLimiter window : windows) {
                while (window.hasRoom()) {
                    longestQueue = Math.max(longestQueue, linkFreeAt - now);
                    linkFreeAt = Math.max(linkFreeAt, now) + chunkNanos;
                    pulls.add(new Pull(window, window.begin(), linkFreeAt + ROUND_TRIP_NANOS));
                }
            }
            Pull next = pulls.remove();
            now = next.arrives();
            next.window().end(next.began(), 256 << 10);
        }

        assertThat((double) CHUNKS * (double) chunkNanos / (double) now).isGreaterThan(0.9);
        assertThat(Duration.ofNanos(longestQueue)).isLessThan(Duration.ofMillis(50));
    }

    @Test
    void aStalledSenderHoldsUpOthersForOneSecond() throws InterruptedException {
        var window = new RepairFetchLimiter(() -> now);
        var _ = window.begin();
        assertThat(window.hasRoom()).isFalse();

        now += Duration.ofSeconds(1).toNanos();

        assertThat(window.hasRoom()).isTrue();
    }
}
