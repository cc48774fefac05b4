package dev.driftwood.base;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class RequestCoalescerTest {
    private final AtomicInteger begun = new AtomicInteger();
    private final Semaphore mayEnd = new Semaphore(0);

    /** Each look-up answers with its own number. */
    private final RequestCoalescer<String, Integer> lookUps = RequestCoalescer.ofQuery((_, _, _) -> {
        int number = begun.incrementAndGet();
        mayEnd.acquireUninterruptibly();
        return number;
    });

    @Test
    void thoseWhoArriveDuringALookUpShareTheNextAndNeverThatOne() throws Exception {
        Future<Integer> first = ask("hot");
        List<Future<Integer>> later =
                Stream.generate(() -> ask("hot")).limit(20).toList();
        mayEnd.release(2);

        assertThat(first.get()).isEqualTo(1);
        for (Future<Integer> each : later) {
            assertThat(each.get()).isEqualTo(2);
        }
        mayEnd.release();
        assertThat(lookUps.call("hot", Deadline.after(Duration.ofMinutes(1))).get())
                .isEqualTo(3);
    }

    @Test
    void aLookUpThatHangsHoldsUpNoOtherKeyAndNobodyPastTheirDeadline() {
        var _ = ask("stuck");
        var _ = ask("other");

        assertThat(begun).hasValue(2);
        assertThat(lookUps.call("stuck", Deadline.after(Duration.ZERO))).isCancelled();
        assertThat(lookUps.callDetached("third", Deadline.after(Duration.ZERO))).isNotDone();
        mayEnd.release(3);
    }

    /** Returns once the caller waits. */
    private Future<Integer> ask(String key) {
        var answer = new FutureTask<>(
                () -> lookUps.call(key, Deadline.after(Duration.ofMinutes(1))).get());
        Thread caller = Thread.ofPlatform().start(answer);
        while (caller.getState() != Thread.State.WAITING && caller.getState() != Thread.State.TIMED_WAITING) {
            Thread.onSpinWait();
        }
        return answer;
    }
}
