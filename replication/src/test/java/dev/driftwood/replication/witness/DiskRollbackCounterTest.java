package dev.driftwood.replication.witness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.net.identity.NodeId;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskRollbackCounterTest {
    @Test
    void aFileThatCannotBeReadCountsAsMissing(@TempDir Path unreadable) throws Exception {
        try (var counter = new DiskRollbackCounter(unreadable, new NodeId("s0", 1))) {
            assertThat(counter.found()).isZero();
        }
    }
}
