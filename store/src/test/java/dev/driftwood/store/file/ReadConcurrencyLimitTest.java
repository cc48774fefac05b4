package dev.driftwood.store.file;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;

/** The disk here serves one read after another, so a sync would wait for all that are at it. */
class ReadConcurrencyLimitTest {
    private static final Duration SLOW_READ = Duration.ofMillis(25);
    private static final Duration QUICK_READ = Duration.ofMillis(1);

    private final Queue<Runnable> atTheDisk = new ArrayDeque<>();
    private long now;
    private final ReadConcurrencyLimit limit = new ReadConcurrencyLimit(atTheDisk::add, () -> now);

    @Test
    void aSlowDiskIsKeptBusyWithAShortQueueForAsLongAsTheFloodLasts() {
        flood(10_000);
        serve(2 * ReadConcurrencyLimit.MOST_AT_ONCE, SLOW_READ);

        for (int read = 0; read < 5000; read++) {
            assertThat(atTheDisk).hasSizeBetween(1, 2);
            assertThat(limit.isCongested()).isTrue();
            serve(1, SLOW_READ);
        }
    }

    @Test
    void aDiskThatRecoversGetsItsFullQueueAndItsReadingAheadBack() {
        flood(20_000);
        serve(100, SLOW_READ);
        serve(12_000, QUICK_READ);

        assertThat(atTheDisk).hasSize(ReadConcurrencyLimit.MOST_AT_ONCE);
        serve(7900, QUICK_READ);
        assertThat(limit.isCongested()).isFalse();
    }

    @Test
    void aReadThatHangsShowsCongestionBeforeItEndsAndLetsOneOtherBy() {
        flood(1);
        assertThat(limit.isCongested()).isFalse();
        now += Duration.ofSeconds(1).toNanos();
        assertThat(limit.isCongested()).isTrue();

        flood(100);
        assertThat(atTheDisk).hasSize(2);
    }

    private void flood(int reads) {
        for (int read = 0; read < reads; read++) {
            limit.execute(() -> {});
        }
    }

    private void serve(int reads, Duration each) {
        for (int read = 0; read < reads; read++) {
            now += each.toNanos();
            atTheDisk.remove().run();
        }
    }
}
