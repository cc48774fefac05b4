package dev.driftwood.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.continuation.GuestThread;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class FifoVirtualThreadSchedulerTest {
    private volatile boolean over;

    @Test
    void aQueueThatIsNeverEmptyStarvesNeitherOtherThreadsNorTimeouts() throws InterruptedException {
        try (var scheduler = new FifoVirtualThreadScheduler(1, ForkJoinPool.defaultForkJoinWorkerThreadFactory)) {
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

    @Test
    void noCarrierIsStartedByAGuestWhoseNicenessItWouldInherit() {
        var starter = new CompletableFuture<Thread>();
        try (var scheduler = new FifoVirtualThreadScheduler(1, pool -> {
            starter.complete(Thread.currentThread());
            return ForkJoinPool.defaultForkJoinWorkerThreadFactory.newThread(pool);
        })) {
            GuestThread.backgroundFactory("guest")
                    .newThread(() -> scheduler.execute(() -> {}))
                    .start();

            assertThat(starter.join()).isNotInstanceOf(GuestThread.class);
        }
    }

    @Test
    void carriersThatAreAddedTakeTheThreadsThatWereWaitingAlready() throws InterruptedException {
        int threads = 8;
        var needed = new CountDownLatch(1);
        try (var scheduler = new FifoVirtualThreadScheduler(1, ForkJoinPool.defaultForkJoinWorkerThreadFactory)) {
            for (int i = 0; i < threads; i++) {
                scheduler.execute(() -> holdCarrierUntil(needed));
            }
            scheduler.execute(needed::countDown);
            while (scheduler.getQueuedSubmissionCount() > threads) {
                Thread.onSpinWait();
            }

            scheduler.setParallelism(threads + 1);

            boolean wasServed = needed.await(20, TimeUnit.SECONDS);
            needed.countDown();
            assertThat(wasServed).isTrue();
        }
    }

    private static void holdCarrierUntil(CountDownLatch needed) {
        try {
            needed.await();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private void keepBusy(FifoVirtualThreadScheduler scheduler, CountDownLatch rounds) {
        rounds.countDown();
        if (!over) {
            scheduler.execute(() -> keepBusy(scheduler, rounds));
        }
    }
}
