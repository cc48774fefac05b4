package dev.driftwood.invocation.memory;

import static dev.driftwood.continuation.Supervisor.HEAP_WEIGHT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.driftwood.cluster.Budget;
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

class ParkedTest {
    private static final int MIB = 1 << 20;
    private static final int ARGUMENTS_BYTES = 64 << 10;

    private final Budget budget = new Budget("functions", 100 * MIB);

    @TempDir
    Path folder;

    private Lodgings lodgings;

    @BeforeEach
    void open() throws IOException {
        lodgings = new Lodgings(budget, new SpillFolder(folder, MIB, Duration.ofMinutes(5)), () -> () -> {});
    }

    @AfterEach
    void close() {
        lodgings.close();
    }

    @Test
    void whatStaysInMemoryAfterASpillIsPaidForUntilTheContinuationGoes() {
        Parked parked = parkAtAWrite(20 * MIB, MIB);

        assertThat(parked.spill()).isTrue();
        assertThat(budget.usedBytes()).isEqualTo(HEAP_WEIGHT * (MIB + ARGUMENTS_BYTES));

        parked.close();
        assertThat(budget.usedBytes()).isZero();
    }

    @Test
    void aWriteThatCouldNotBePaidForKeepsItsContinuationInMemory() {
        Parked parked = parkAtAWrite(70 * MIB, 20 * MIB);

        assertThat(parked.spill()).isFalse();
        assertThat(budget.usedBytes()).isEqualTo(70 * MIB);

        parked.close();
        assertThat(budget.usedBytes()).isZero();
    }

    private Parked parkAtAWrite(long residentBytes, int writtenBytes) {
        Lodger lodger = lodgings.newLodger(0, () -> ARGUMENTS_BYTES);
        var write = new Effect.Append("test/output", ByteString.copyFrom(new byte[writtenBytes]));
        Step step = new Step.Yielded(write, new Reserving(lodger, residentBytes));
        return (Parked) ((Step.Yielded) lodger.park(step, Reserving.NEVER_RESTORED)).rest();
    }
}
