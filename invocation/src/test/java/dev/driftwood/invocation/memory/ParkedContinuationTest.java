package dev.driftwood.invocation.memory;

import static dev.driftwood.continuation.RunSupervisor.HEAP_WEIGHT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Budget;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.Step;
import dev.driftwood.invocation.Reserving;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ParkedContinuationTest {
    private static final int MIB = 1 << 20;
    private static final int ARGUMENTS_BYTES = 64 << 10;

    private final Budget budget = new Budget("functions", 100 * MIB);

    @TempDir
    Path folder;

    private GuestMemoryPool guestMemoryPool;

    @BeforeEach
    void open() throws IOException {
        guestMemoryPool =
                new GuestMemoryPool(budget, new SpillFolder(folder, MIB, Duration.ofMinutes(5)), () -> () -> {});
    }

    @AfterEach
    void close() {
        guestMemoryPool.close();
    }

    @Test
    void whatStaysInMemoryAfterASpillIsPaidForUntilTheContinuationGoes() {
        ParkedContinuation parked = parkAtAWrite(20 * MIB, MIB);

        assertThat(parked.spill()).isTrue();
        assertThat(budget.usedBytes()).isEqualTo(HEAP_WEIGHT * (MIB + ARGUMENTS_BYTES));

        parked.close();
        assertThat(budget.usedBytes()).isZero();
    }

    @Test
    void aWriteThatCouldNotBePaidForKeepsItsContinuationInMemory() {
        ParkedContinuation parked = parkAtAWrite(70 * MIB, 20 * MIB);

        assertThat(parked.spill()).isFalse();
        assertThat(budget.usedBytes()).isEqualTo(70 * MIB);

        parked.close();
        assertThat(budget.usedBytes()).isZero();
    }

    private ParkedContinuation parkAtAWrite(long residentBytes, int writtenBytes) {
        GuestMemoryLease lease = guestMemoryPool.newLease(0, () -> ARGUMENTS_BYTES);
        var write = new Effect.Append("test/output", ByteString.copyFrom(new byte[writtenBytes]), false);
        Step step = new Step.Yielded(write, new Reserving(lease, residentBytes));
        return (ParkedContinuation) ((Step.Yielded) lease.park(step, Reserving.NEVER_RESTORED)).rest();
    }
}
