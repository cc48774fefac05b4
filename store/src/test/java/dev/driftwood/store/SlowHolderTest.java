package dev.driftwood.store;

import static dev.driftwood.store.StoreRig.deadline;
import static dev.driftwood.store.StoreRig.random;
import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.net.transport.Transport;
import dev.driftwood.store.object.WriteResult;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class SlowHolderTest extends StoreScenario {
    @Test
    void aHolderWithASlowDiskTakesAFileThatAQuickOneTurnsOutNotToTake() throws IOException {
        byte[] content = random(1 << 20);
        try (Transport takesNoFiles = rig.addScripted("r2");
                var slowness = Executors.newSingleThreadScheduledExecutor()) {
            rig.setRoster(List.of(a.id(), b.id(), takesNoFiles.self()));
            a.transport().ownDisk().noteStall();
            var _ = slowness.scheduleAtFixedRate(a.transport().ownDisk()::noteStall, 0, 1, TimeUnit.SECONDS);

            assertThat(a.store().write(putting(content), deadline())).isInstanceOf(WriteResult.Written.class);
        }
        assertThat(a.files()).hasSize(1);
        assertThat(b.read(NAME)).isEqualTo(content);
    }
}
