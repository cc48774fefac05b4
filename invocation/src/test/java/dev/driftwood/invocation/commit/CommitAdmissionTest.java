package dev.driftwood.invocation.commit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class CommitAdmissionTest {
    private static final int SHARDS = CommitAdmission.MAX_RUNNING_COST;

    private final CommitAdmission admission = new CommitAdmission();

    @Test
    void ofABurstOfLargeCommitsOneRunsSomeWaitInOrderAndTheRestAreRefusedUnlessAccepted() throws InterruptedException {
        CommitAdmission.Permit running = admission.admit(SHARDS, 0, false).orElseThrow();
        Queue<Integer> began = new ConcurrentLinkedQueue<>();
        List<Thread> waiting = IntStream.rangeClosed(0, CommitAdmission.MAX_WAITING_COST / SHARDS)
                .mapToObj(i -> startWaiting(i * SHARDS >= CommitAdmission.MAX_WAITING_COST, () -> began.add(i)))
                .toList();

        assertThat(admission.admit(SHARDS, 0, false)).isEmpty();
        assertThat(admission.admit(4, 4, false)).as("a small commit").isPresent();
        assertThat(began).isEmpty();

        running.close();
        for (Thread thread : waiting) {
            thread.join();
        }
        assertThat(List.copyOf(began)).hasSameSizeAs(waiting).isSorted();
    }

    @Test
    void largeEndingsWaitForThoseUnderWayAndAreRefusedBehindTooMany() throws InterruptedException {
        int bytes = CommitAdmission.MAX_RUNNING_ENDING_BYTES;
        CommitAdmission.Permit running = admission.admitEnding(bytes, false).orElseThrow();
        var began = new AtomicInteger();
        List<Thread> waiting = IntStream.range(0, CommitAdmission.MAX_WAITING_ENDING_BYTES / bytes)
                .mapToObj(_ -> startWaiting(() -> admission.admitEnding(bytes, false), began::incrementAndGet))
                .toList();

        assertThat(admission.admitEnding(bytes, false)).isEmpty();
        assertThat(admission.admitEnding(CommitAdmission.SMALL_ENDING_BYTES, false))
                .isPresent();
        assertThat(began).hasValue(0);

        running.close();
        for (Thread thread : waiting) {
            thread.join();
        }
        assertThat(began).hasValue(waiting.size());
    }

    private Thread startWaiting(boolean isAccepted, Runnable commit) {
        return startWaiting(() -> admission.admit(SHARDS, 0, isAccepted), commit);
    }

    private static Thread startWaiting(Supplier<Optional<CommitAdmission.Permit>> admit, Runnable commit) {
        Thread thread = Thread.ofPlatform().daemon().start(() -> {
            try (var _ = admit.get().orElseThrow()) {
                commit.run();
            }
        });
        while (thread.isAlive() && thread.getState() != Thread.State.TIMED_WAITING) {
            Thread.onSpinWait();
        }
        return thread;
    }
}
