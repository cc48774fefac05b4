package dev.driftwood.base;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class DirectHandOffTest {
    private final Queue<Runnable> givenBack = new ConcurrentLinkedQueue<>();

    @Test
    void whatWaitsBehindAThreadThatBlocksIsGivenBackAndItsOwnerIsReplaced() {
        // A busy machine may let the alarm ring before the first thread has begun, which shows nothing.
        while (true) {
            var replaced = new CompletableFuture<Boolean>();
            var hasBlocked = new AtomicBoolean();
            Runnable second = () -> {
                throw new AssertionError("it was given back, and must not be run here too");
            };
            DirectHandOff handOff = DirectHandOff.begin(() -> replaced.complete(true));
            var _ = DirectHandOff.offer(
                    () -> hasBlocked.set(DirectHandOff.offer(second, givenBack::add) && replaced.join()), _ -> {});

            boolean goesOn = handOff.finish();

            if (hasBlocked.get()) {
                assertThat(goesOn).isFalse();
                assertThat(givenBack).containsExactly(second);
                return;
            }
        }
    }

    @Test
    void anOwnerThatIsLateToFinishHasNothingLeftToRun() {
        var returned = new CompletableFuture<Runnable>();
        var runs = new AtomicInteger();
        DirectHandOff handOff = DirectHandOff.begin(() -> {});
        Runnable thread = runs::incrementAndGet;
        if (!DirectHandOff.offer(thread, returned::complete)) {
            returned.complete(thread);
        }

        returned.join().run();
        var _ = handOff.finish();

        assertThat(runs).hasValue(1);
        assertThat(DirectHandOff.offer(thread, givenBack::add)).isFalse();
    }

    @Test
    void whenTheOwnerAndTheAlarmRaceEachThreadRunsOnceAndExactlyOneOfThemGoesOn() throws InterruptedException {
        int rounds = 500;
        int each = DirectHandOff.MAX_WAITING + 1;
        var runs = new Semaphore(0);
        var goingOn = new Semaphore(0);
        for (int round = 0; round < rounds; round++) {
            long nanos = DirectHandOff.TIME_LIMIT.toNanos() * round / rounds;
            DirectHandOff handOff = DirectHandOff.begin(goingOn::release);
            for (int i = 0; i < each; i++) {
                Runnable thread = () -> {
                    LockSupport.parkNanos(nanos);
                    runs.release();
                };
                if (!DirectHandOff.offer(thread, Thread::startVirtualThread)) {
                    Thread.startVirtualThread(thread);
                }
            }
            goingOn.release(handOff.finish() ? 1 : 0);
        }

        runs.acquire(rounds * each);
        goingOn.acquire(rounds);
        assertThat(runs.availablePermits() + goingOn.availablePermits()).isZero();
    }
}
