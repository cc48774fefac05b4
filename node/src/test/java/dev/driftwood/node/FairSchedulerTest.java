package dev.driftwood.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class FairSchedulerTest {
    private volatile boolean over;

    @Test
    void aQueueThatIsNeverEmptyStarvesNeitherOtherThreadsNorTimeouts() throws InterruptedException {
        try (var scheduler = new FairScheduler(1, ForkJoinPool.defaultForkJoinWorkerThreadFactory)) {
            var busy = new CountDownLatch(1000);
            scheduler.execute(() -> keepBusy(scheduler, busy));
            busy.await();

            var served = new CountDownLatch(2);
            scheduler.execute(served::countDown);
            var _ = scheduler.schedule(() -> scheduler.execute(served::countDown), 1, TimeUnit.MILLISECONDS);

            boolean wereServed = served.await(60, TimeUnit.SECONDS);
            over = true;
            assertThat(wereServed).isTrue();
        }
    }

    private void keepBusy(FairScheduler scheduler, CountDownLatch rounds) {
        rounds.countDown();
        if (!over) {
            scheduler.execute(() -> keepBusy(scheduler, rounds));
        }
    }
}
