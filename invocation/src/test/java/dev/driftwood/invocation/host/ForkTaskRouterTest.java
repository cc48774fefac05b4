package dev.driftwood.invocation.host;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.base.Budget;
import dev.driftwood.continuation.Continuation;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.EffectAnswer;
import dev.driftwood.continuation.ResourceUsage;
import dev.driftwood.continuation.Step;
import dev.driftwood.invocation.LoneTransport;
import dev.driftwood.invocation.Reserving;
import dev.driftwood.invocation.attempt.Attempt;
import dev.driftwood.invocation.memory.GuestMemoryLease;
import dev.driftwood.invocation.memory.GuestMemoryPool;
import dev.driftwood.invocation.memory.SpillFolder;
import dev.driftwood.invocation.placement.AttemptTrace;
import dev.driftwood.invocation.placement.FunctionProfiles;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.net.transport.Transport;
import dev.driftwood.testing.ExpectedToFail;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ForkTaskRouterTest {
    private static final int HEAP_BYTES = 512 << 10;

    private final Budget budget = new Budget("functions", 64 << 20);
    private final Transport transport = LoneTransport.open();
    private final ForkTaskRouter router = new ForkTaskRouter(transport, budget);
    private final Attempt parent =
            Attempt.beginEarly(Request.getDefaultInstance(), new AttemptTrace.Stop("s0", new FunctionProfiles()));
    private final List<Byte> overwritten = new ArrayList<>();
    private final GuestMemoryPool pool;
    private final GuestMemoryLease lease;

    @SuppressWarnings("NullAway") // No task is started, so the executor is never used.
    ForkTaskRouterTest(@TempDir Path folder) throws IOException {
        pool = new GuestMemoryPool(budget, new SpillFolder(folder, 1 << 20), () -> () -> {});
        lease = pool.newLease(1, () -> 0);
        parent.useMemoryLease(lease);
        router.startOn(new AttemptExecutor(null, null, null, pool, null, null, null, _ -> {}));
    }

    @AfterEach
    void close() {
        pool.close();
        transport.close();
    }

    @Test
    void theMemoryOfACopyIsNotKeptAfterItsFork() {
        try (var rest = new PausedParent()) {
            for (int i = 0; i < 20; i++) {
                router.copy(parent, rest).orElseThrow().close();
            }
        }

        assertThat(overwritten).as("what earlier copies left").hasSize(20).containsOnly((byte) 0);
    }

    @Test
    void aLargeParentLeavesAllTheMemoryToItsTasks() {
        Step parked = lease.park(
                new Step.Yielded(new Effect.Fork(2), new Reserving(lease, budget.capacityBytes() / 2)),
                Reserving.NEVER_RESTORED);

        try (Continuation rest = ((Step.Yielded) parked).rest();
                var _ = router.copy(parent, rest).orElseThrow()) {
            assertThat(budget.usedBytes()).as("held before any task starts").isZero();
        }
    }

    @Test
    @ExpectedToFail(
            issue = "A fork of many tasks with a very large heap can fail for lack of memory",
            with = "what it lacks")
    void aHeapThatFitsOnceIsNotCopiedForEachTask() {
        Step parked = lease.park(
                new Step.Yielded(new Effect.Fork(256), new Reserving(lease, budget.capacityBytes() / 2)),
                Reserving.NEVER_RESTORED);

        try (Continuation rest = ((Step.Yielded) parked).rest();
                var copies = router.copy(parent, rest).orElseThrow()) {
            assertThat(copies.lackToShare())
                    .as("what it lacks to share its heap")
                    .isEmpty();
        }
    }

    private final class PausedParent implements Continuation {
        PausedParent() {
            assertThat(lease.tryReserve(HEAP_BYTES)).isTrue();
        }

        @Override
        public void encodeTo(MemorySegment target) {
            overwritten.add(target.get(JAVA_BYTE, HEAP_BYTES / 2));
            target.fill((byte) 1);
        }

        @Override
        public int encodedBytes() {
            return HEAP_BYTES;
        }

        @Override
        public long estimatedBytes() {
            return HEAP_BYTES;
        }

        @Override
        public long residentBytes() {
            return HEAP_BYTES;
        }

        @Override
        public Step resume(EffectAnswer answer) {
            throw new UnsupportedOperationException();
        }

        @Override
        public ResourceUsage usage() {
            throw new UnsupportedOperationException();
        }

        @Override
        public void close() {
            lease.release(HEAP_BYTES);
        }
    }
}
