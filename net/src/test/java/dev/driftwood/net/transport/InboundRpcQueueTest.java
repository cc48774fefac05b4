package dev.driftwood.net.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class InboundRpcQueueTest {
    private static final int FLOOD = 1000;

    private final AtomicLong now = new AtomicLong();
    private final Queue<Runnable> runQueue = new ArrayDeque<>();
    private final InboundRpcQueue inboundRpcQueue = new InboundRpcQueue(runQueue::add, now::get);
    private final List<String> answered = new ArrayList<>();
    private final List<String> refused = new ArrayList<>();

    @Test
    void aFloodNeverLengthensTheRunQueueAndIsAnsweredInFull() {
        join("look-up", FLOOD);

        while (!runQueue.isEmpty()) {
            assertThat(runQueue).hasSizeLessThanOrEqualTo(InboundRpcQueue.AT_A_TIME);
            runQueue.remove().run();
        }
        assertThat(answered).hasSize(FLOOD);
    }

    @Test
    void aCommitDoesNotWaitBehindAFloodOfLookUps() {
        join("look-up", FLOOD);
        join("commit", 1);
        runAll();

        assertThat(answered.indexOf("commit")).isBetween(0, InboundRpcQueue.AT_A_TIME + 1);
    }

    @Test
    void aCallThatHasWaitedTooLongIsRefusedAndNeverRuns() {
        join("look-up", FLOOD);
        now.addAndGet(InboundRpcQueue.LONGEST_WAIT.toNanos() + 1);
        join("commit", 1);
        runAll();

        assertThat(refused).hasSize(FLOOD - InboundRpcQueue.AT_A_TIME).containsOnly("look-up");
        assertThat(answered).hasSize(InboundRpcQueue.AT_A_TIME + 1).endsWith("commit");
    }

    private void join(String kind, int calls) {
        for (int call = 0; call < calls; call++) {
            inboundRpcQueue.join(kind, () -> answered.add(kind), () -> refused.add(kind));
        }
    }

    private void runAll() {
        while (!runQueue.isEmpty()) {
            runQueue.remove().run();
        }
    }
}
