package dev.driftwood.invocation.function;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.base.Deadline;
import dev.driftwood.invocation.MemoryCatalog;
import dev.driftwood.replication.RecoveryEpoch;
import dev.driftwood.store.catalog.Catalog;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;

class FunctionCatalogTest {
    private static final long MAX_SAFE_INTEGER = (1L << 53) - 1;

    @Test
    void aFunctionsVersionsRiseThroughRevivalsAndStayExactInJavaScript() {
        var groups = new MemoryCatalog();
        var catalog = new Catalog(groups, new SimpleMeterRegistry());
        var versions = new ArrayList<Long>();

        for (int era : new int[] {0, 47_000_000, 47_000_001, 500_000_000}) {
            groups.reviveInto(new RecoveryEpoch(era));
            for (int i = 0; i < 2; i++) {
                versions.add(catalog.change(Deadline.after(Duration.ofSeconds(30)), FunctionCatalog::nextVersion));
            }
        }

        assertThat(versions).isSorted().doesNotHaveDuplicates().startsWith(1L, 2L);
        assertThat(versions.getLast()).isLessThanOrEqualTo(MAX_SAFE_INTEGER);
    }
}
