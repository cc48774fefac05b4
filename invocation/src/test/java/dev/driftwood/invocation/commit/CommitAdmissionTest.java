package dev.driftwood.invocation.commit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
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

    private Thread startWaiting(boolean isAccepted, Runnable commit) {
        Thread thread = Thread.ofPlatform().daemon().start(() -> {
            try (var _ = admission.admit(SHARDS, 0, isAccepted).orElseThrow()) {
                commit.run();
            }
        });
        while (thread.isAlive() && thread.getState() != Thread.State.TIMED_WAITING) {
            Thread.onSpinWait();
        }
        return thread;
    }
}
