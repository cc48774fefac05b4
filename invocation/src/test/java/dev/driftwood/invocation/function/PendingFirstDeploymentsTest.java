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
    void aDeletionThatStopsOneHasFoundSomethingEvenIfALaterOneHasFailed() throws Exception {
        var _ = begin();
        PendingFirstDeployments.end(catalog, "f", begin(), MonotonicClock.SYSTEM);

        assertThat(functions.delete("f", Deployer.OWNER)).isTrue();
        assertThat(functions.delete("f", Deployer.OWNER)).isFalse();
    }

    @Test
    void oneThatHasFailedLeavesNothingToDelete() throws Exception {
        PendingFirstDeployments.end(catalog, "f", begin(), MonotonicClock.SYSTEM);

        assertThat(functions.delete("f", Deployer.OWNER)).isFalse();
    }

    private long begin() {
        return catalog.change(
                Deadline.after(Duration.ofMinutes(1)), transaction -> PendingFirstDeployments.begin(transaction, "f"));
    }
}
