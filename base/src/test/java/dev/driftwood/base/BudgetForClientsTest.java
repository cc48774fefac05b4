package dev.driftwood.base;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class BudgetForClientsTest {
    private static final int KIB = 1024;

    private final Budget budget = Budget.forClients("test", 3 * KIB, 2 * KIB);

    private static final class FakeBorrower implements BudgetOwner {
        private final boolean isStranger;
        private final long overdueNanos;
        private boolean isEvicted;

        FakeBorrower(boolean isStranger, long overdueNanos) {
            this.isStranger = isStranger;
            this.overdueNanos = overdueNanos;
        }

        @Override
        public boolean isStranger() {
            return isStranger;
        }

        @Override
        public long overdueNanos() {
            return overdueNanos;
        }

        @Override
        public void evict() {
            isEvicted = true;
        }
    }

    @Test
    void strangersGetOnlyTheirPartAndNobodyWhoMakesProgressIsEvicted() {
        var stranger = new FakeBorrower(true, 0);

        assertThat(budget.tryTake(2 * KIB, stranger)).isPresent();
        assertThat(budget.tryTake(KIB, new FakeBorrower(true, 0))).isEmpty();
        assertThat(budget.tryTake(KIB, new FakeBorrower(false, 0))).isPresent();
        assertThat(budget.tryTake(KIB, new FakeBorrower(false, 0))).isEmpty();
        assertThat(stranger.isEvicted).isFalse();
    }

    @Test
    void aStrangerEvictsNobodyWhoHasAKeyButTheNodesOwnWorkDoes() {
        var keyed = new FakeBorrower(false, 1);
        assertThat(budget.tryTake(3 * KIB, keyed)).isPresent();

        assertThat(budget.tryTake(KIB, new FakeBorrower(true, 0))).isEmpty();
        assertThat(keyed.isEvicted).isFalse();
        assertThat(budget.bytesUsedByStrangers()).isZero();

        assertThat(budget.take(KIB, Deadline.after(Duration.ZERO))).isPresent();
        assertThat(keyed.isEvicted).isTrue();
    }

    @Test
    void onlyTheWorstIsEvictedAndItsBytesComeBackOnce() {
        var slow = new FakeBorrower(true, 1);
        var slower = new FakeBorrower(true, 2);
        Budget.Lease kept = budget.tryTake(KIB, slow).orElseThrow();
        Budget.Lease lost = budget.tryTake(KIB, slower).orElseThrow();

        budget.tryTake(2 * KIB, new FakeBorrower(false, 0)).orElseThrow().close();

        assertThat(slow.isEvicted).isFalse();
        assertThat(slower.isEvicted).isTrue();
        kept.close();
        lost.close();
        assertThat(budget.usedBytes()).isZero();
        assertThat(budget.bytesUsedByStrangers()).isZero();
    }
}
