package dev.driftwood.continuation.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CpuStopwatchTest {
    private static final long STRETCH = Duration.ofMillis(100).toNanos();

    private final Thread guest = Thread.currentThread();
    private long now;
    private long ownShift;
    private long othersShift;
    private final CpuStopwatch stopwatch =
            new CpuStopwatch(() -> now + (Thread.currentThread().equals(guest) ? ownShift : othersShift), () -> now);

    @ParameterizedTest
    @ValueSource(ints = {60, -60})
    void aWatcherWhoseClockIsShiftedNeitherStopsAGuestEarlyNorLosesSightOfIt(int seconds) {
        othersShift = Duration.ofSeconds(seconds).toNanos();
        now += STRETCH;
        assertThat(seenByAnother()).isBetween(0L, STRETCH);

        now += 5 * STRETCH;
        assertThat(seenByAnother()).isBetween(5 * STRETCH, 6 * STRETCH);
        assertThat(stopwatch.usedNanos()).isEqualTo(6 * STRETCH);
    }

    @ParameterizedTest
    @ValueSource(ints = {60, -60})
    void aJumpOfTheGuestsOwnClockIsNotCharged(int seconds) {
        now += STRETCH;
        assertThat(stopwatch.usedNanos()).isEqualTo(STRETCH);

        ownShift = Duration.ofSeconds(seconds).toNanos();
        assertThat(stopwatch.usedNanos()).isEqualTo(STRETCH);
        assertThat(seenByAnother()).isEqualTo(STRETCH);
    }

    private long seenByAnother() {
        return CompletableFuture.supplyAsync(stopwatch::usedNanos, Thread::startVirtualThread)
                .join();
    }
}
