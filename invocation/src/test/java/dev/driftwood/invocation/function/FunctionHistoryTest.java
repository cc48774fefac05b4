package dev.driftwood.invocation.function;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.invocation.wire.Code;
import dev.driftwood.invocation.wire.FunctionRecord;
import dev.driftwood.store.catalog.CatalogSection.Entry;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FunctionHistoryTest {
    private FunctionRecord entry = FunctionRecord.getDefaultInstance();

    @Test
    void theLastTenAreKeptFromTheCollector() {
        IntStream.rangeClosed(1, 12).forEach(version -> deploy(version, "module" + version));

        assertThat(versions())
                .map(kept -> kept.getCode().getVersion())
                .hasSize(10)
                .startsWith(12L)
                .endsWith(3L);
        assertThat(FunctionCatalog.hashesNamedBy(List.of(inCatalog()), List.of()))
                .hasSize(10)
                .contains("module3");
    }

    @Test
    void aVersionThatWasRolledBackIsNotWhatTheNextRollbackGoesTo() {
        deploy(1, "good");
        deploy(2, "bad");
        entry = FunctionHistory.afterRollingBack(versions().getLast(), versions(), 3);
        deploy(4, "worse");
        deploy(5, "worse");

        assertThat(entry.getReplacedVersion()).isOne();
        assertThat(versions()).map(FunctionRecord::getSha256).containsExactly("worse", "good", "bad");
    }

    private void deploy(long version, String module) {
        var record = FunctionRecord.newBuilder()
                .setVersion(version)
                .setSha256(module)
                .setCode(Code.newBuilder().setVersion(version).setHash(module));
        entry = FunctionHistory.afterDeploying(record.build(), versions(), Instant.EPOCH);
    }

    private List<FunctionRecord> versions() {
        return FunctionHistory.versionsIn(inCatalog());
    }

    private Entry<FunctionRecord> inCatalog() {
        return new Entry<>("f", entry, 1, Instant.EPOCH);
    }
}
