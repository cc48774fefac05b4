package dev.driftwood.invocation.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.base.Budget;
import dev.driftwood.continuation.Continuation;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.EffectAnswer;
import dev.driftwood.continuation.ResourceUsage;
import dev.driftwood.continuation.RunSupervisor;
import dev.driftwood.continuation.Step;
import dev.driftwood.invocation.Reserving;
import dev.driftwood.invocation.memory.GuestMemoryLease;
import dev.driftwood.invocation.memory.GuestMemoryPool;
import dev.driftwood.invocation.memory.SpillFolder;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ForkedHeapTest {
    private static final int LARGE = 8 << 20;

    private final Budget budget = new Budget("functions", 64 << 20);
    private final List<String> events = new ArrayList<>();
    private final GuestMemoryPool pool;
    private final GuestMemoryLease parent;
    private Duration timeLeft = Duration.ofSeconds(5);
    private boolean isNextRestoreRefused;

    ForkedHeapTest(@TempDir Path folder) throws IOException {
        pool = new GuestMemoryPool(budget, new SpillFolder(folder, 0), () -> () -> {});
        parent = pool.newLease(1, () -> 0);
    }

    @AfterEach
    void close() {
        pool.close();
    }

    @Test
    void tasksGetCopiesUntilHalfOfTheCallsTimeIsGoneAndThenShareOne() {
        try (ForkedHeap heap = heapOf(LARGE)) {
            timeLeft = Duration.ofSeconds(12);
            runTasks(heap, 2);
            timeLeft = Duration.ofSeconds(10);
            runTasks(heap, 2);

            assertThat(heap.canShare()).isTrue();
            assertThat(budget.usedBytes()).as("the shared heap").isEqualTo(LARGE);
        }

        assertThat(events).containsExactly("restore", "restore", "restore", "free encoded", "share", "share");
        assertThat(budget.usedBytes()).isZero();
    }

    @Test
    void aSmallHeapIsNeverShared() {
        try (ForkedHeap heap = heapOf(LARGE - 1)) {
            runTasks(heap, 2);
        }

        assertThat(events).containsExactly("restore", "restore", "free encoded");
    }

    @Test
    void theEncodedFormIsKeptUntilThereIsRoomForTheSharedHeap() {
        try (ForkedHeap heap = heapOf(LARGE)) {
            isNextRestoreRefused = true;
            runTasks(heap, 2);
        }

        assertThat(events).containsExactly("restore", "restore", "free encoded", "share");
    }

    private ForkedHeap heapOf(int bytes) {
        return new ForkedHeap(
                payer -> restore(payer, bytes),
                bytes,
                parent,
                () -> timeLeft,
                Optional.of(() -> events.add("free encoded")));
    }

    private Step restore(RunSupervisor payer, int bytes) {
        if (isNextRestoreRefused) {
            isNextRestoreRefused = false;
            return Step.Abandoned.OUT_OF_BUDGET;
        }
        events.add("restore");
        return new Step.Yielded(new Effect.Fork(2), new Shareable(new Reserving(payer, bytes), events));
    }

    private void runTasks(ForkedHeap heap, int count) {
        for (int i = 0; i < count; i++) {
            try (GuestMemoryLease task = parent.newTask(() -> 0)) {
                ((Step.Yielded) heap.copyFor(task)).rest().close();
            }
        }
    }

    private record Shareable(Reserving heap, List<String> events) implements Continuation {
        @Override
        public Step copy(RunSupervisor payer) {
            events.add("share");
            return new Step.Yielded(new Effect.Fork(2), new Reserving(payer, heap.residentBytes()));
        }

        @Override
        public Step resume(EffectAnswer answer) {
            return heap.resume(answer);
        }

        @Override
        public long estimatedBytes() {
            return heap.estimatedBytes();
        }

        @Override
        public int encodedBytes() {
            return heap.encodedBytes();
        }

        @Override
        public void encodeTo(MemorySegment target) {
            heap.encodeTo(target);
        }

        @Override
        public long residentBytes() {
            return heap.residentBytes();
        }

        @Override
        public ResourceUsage usage() {
            return heap.usage();
        }

        @Override
        public void close() {
            heap.close();
        }
    }
}
