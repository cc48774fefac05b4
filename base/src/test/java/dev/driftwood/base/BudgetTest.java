package dev.driftwood.base;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class BudgetTest {
    private static final int MIB = 1 << 20;
    private final Budget budget = new Budget("test", 4 * MIB);

    @Test
    void noMoreIsLentThanThereIs() {
        assertThat(budget.tryTake(3 * MIB)).isPresent();

        assertThat(budget.tryTake(2 * MIB)).isEmpty();
        assertThat(budget.take(2 * MIB, Deadline.after(Duration.ZERO))).isEmpty();
        assertThat(budget.usedBytes()).isEqualTo(3 * MIB);
    }

    @Test
    void aPartLendsOnlyWhatBothItAndTheWholeHave() {
        Budget part = budget.part("part", 2 * MIB);
        assertThat(part.tryTake(3 * MIB)).isEmpty();
        try (var _ = budget.tryTake(3 * MIB).orElseThrow()) {
            assertThat(part.take(2 * MIB, Deadline.after(Duration.ZERO))).isEmpty();
        }

        try (var _ = part.tryTake(2 * MIB).orElseThrow()) {
            assertThat(budget.usedBytes()).isEqualTo(2 * MIB);
        }

        assertThat(budget.usedBytes() + part.usedBytes()).isZero();
    }

    @Test
    void closingALeaseTwiceReturnsItOnce() {
        var lease = budget.tryTake(MIB).orElseThrow();
        assertThat(budget.tryTake(MIB)).isPresent();

        lease.close();
        lease.close();

        assertThat(budget.usedBytes()).isEqualTo(MIB);
    }

    @Test
    void aWaiterGetsWhatIsReturned() {
        var all = budget.tryTake(4 * MIB).orElseThrow();
        var waiter = CompletableFuture.supplyAsync(() -> budget.take(MIB, Deadline.after(Duration.ofMinutes(1))));

        all.close();

        assertThat(waiter.join()).isPresent();
    }

    @Test
    void whatCouldNeverFitIsRefusedWithoutWaiting() {
        assertThat(budget.take(Long.MAX_VALUE, Deadline.after(Duration.ofDays(1))))
                .isEmpty();
    }
}
