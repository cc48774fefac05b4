package dev.driftwood.replication.witness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.net.identity.NodeId;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OutsideCounterTest {
    @Test
    void aFileThatCannotBeReadCountsAsMissing(@TempDir Path unreadable) throws Exception {
        try (var counter = new OutsideCounter(unreadable, new NodeId("s0", 1))) {
            assertThat(counter.found()).isZero();
        }
    }
}
