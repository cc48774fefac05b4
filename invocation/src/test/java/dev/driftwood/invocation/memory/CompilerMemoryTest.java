package dev.driftwood.invocation.memory;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.base.Budget;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class CompilerMemoryTest {
    private static final long MIB = 1 << 20;

    private final Budget functions = new Budget("functions", 1000 * MIB);
    private final AtomicLong lent = new AtomicLong();
    private final CompilerMemory memory = new CompilerMemory(300 * MIB, functions, lent::set);

    @Test
    void compilersBorrowFromFunctionsOnlyWhatTheyLackAndNeverAllOfIt() {
        try (var _ = memory.tryTake(250 * MIB).orElseThrow()) {
            assertThat(functions.usedBytes()).isZero();
            try (var _ = memory.tryTake(850 * MIB).orElseThrow()) {
                assertThat(functions.usedBytes()).isEqualTo(800 * MIB);
                assertThat(memory.tryTake(MIB)).isEmpty();
            }
        }

        assertThat(functions.usedBytes() + memory.usedBytes()).isZero();
    }

    @Test
    void aRequestThatFunctionsLeaveNoRoomForTakesNothing() {
        try (var _ = functions.tryTake(900 * MIB).orElseThrow()) {
            assertThat(memory.tryTake(500 * MIB)).isEmpty();
            assertThat(memory.usedBytes()).isZero();
            assertThat(memory.tryTake(400 * MIB)).isPresent();
        }
    }

    @Test
    void theStoreGivesUpWhatIsLeftOverForAsLongAsAJobUsesIt() {
        try (var _ = memory.tryTake(400 * MIB).orElseThrow()) {
            assertThat(lent).hasValue(300 * MIB);
        }
        assertThat(lent).hasValue(0);
    }
}
