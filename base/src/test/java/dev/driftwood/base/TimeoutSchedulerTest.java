package dev.driftwood.base;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class TimeoutSchedulerTest {
    @Test
    void aNearAlarmOvertakesAFarOneWhichDoesNotRing() throws InterruptedException {
        var rung = new CountDownLatch(1);
        Future<?> far = TimeoutScheduler.schedule(() -> {}, Long.MAX_VALUE);

        var _ = TimeoutScheduler.schedule(rung::countDown, 1000);
        rung.await();

        assertThat(far.cancel(false)).isTrue();
    }

    @Test
    void noAlarmIsLostOrEarlyWhileOtherThreadsSetAndCancelTheirs() {
        try (var threads = Executors.newFixedThreadPool(8)) {
            var early = IntStream.range(0, 4000)
                    .mapToObj(i -> CompletableFuture.supplyAsync(
                            () -> ringsEarly(Duration.ofNanos(i % 50 * 10_000L)), threads))
                    .toList();

            assertThat(early).noneMatch(CompletableFuture::join);
        }
    }

    private static boolean ringsEarly(Duration wait) {
        Deadline due = Deadline.after(wait);
        var isEarly = new CompletableFuture<Boolean>();
        Future<?> nearer = TimeoutScheduler.schedule(() -> {}, wait.toNanos() / 2);
        var _ = TimeoutScheduler.schedule(() -> isEarly.complete(!due.hasPassed()), wait.toNanos());
        nearer.cancel(false);
        return isEarly.orTimeout(30, TimeUnit.SECONDS).join();
    }
}
