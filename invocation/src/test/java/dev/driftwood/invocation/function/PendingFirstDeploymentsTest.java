package dev.driftwood.invocation.function;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.invocation.MemoryCatalog;
import dev.driftwood.store.catalog.Catalog;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class PendingFirstDeploymentsTest {
    private final Catalog catalog = MemoryCatalog.create();
    private final Functions functions = CatalogOnly.functionsIn(catalog);

    @Test
    void aDeletionThatStopsOneHasFoundSomethingEvenIfALaterOneHasFailed() {
        var _ = begin();
        PendingFirstDeployments.end(catalog, "f", begin(), MonotonicClock.SYSTEM);

        assertThat(functions.delete("f")).isTrue();
        assertThat(functions.delete("f")).isFalse();
    }

    @Test
    void oneThatHasFailedLeavesNothingToDelete() {
        PendingFirstDeployments.end(catalog, "f", begin(), MonotonicClock.SYSTEM);

        assertThat(functions.delete("f")).isFalse();
    }

    private long begin() {
        return catalog.change(
                Deadline.after(Duration.ofMinutes(1)), transaction -> PendingFirstDeployments.begin(transaction, "f"));
    }
}
