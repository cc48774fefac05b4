package dev.driftwood.invocation.memory;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.cluster.Budget;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LodgingsTest {
    private static final int MIB = 1 << 20;

    @TempDir
    Path folder;

    @Test
    void whenTwoHeapsWaitForEachOthersMemoryTheYoungerGivesWay() throws IOException {
        try (var lodgings = lodgings()) {
            Lodger older = lodgings.newLodger(1, () -> 0);
            Lodger younger = lodgings.newLodger(2, () -> 0);
            assertThat(older.tryReserve(40 * MIB) && younger.tryReserve(40 * MIB))
                    .isTrue();

            var youngerGrew = CompletableFuture.supplyAsync(() -> {
                try (younger) {
                    return younger.tryReserve(20 * MIB);
                }
            });

            assertThat(older.tryReserve(20 * MIB)).isTrue();
            assertThat(youngerGrew.join()).isFalse();
            assertThat(younger.isCancelled()).isTrue();
            assertThat(younger.wasEvicted()).isTrue();
        }
    }

    @Test
    void largeHeapsLeaveRoomForSmallFunctions() throws IOException {
        try (var lodgings = lodgings()) {
            Lodger large = lodgings.newLodger(1, () -> 0);
            assertThat(large.tryReserve(84 * MIB)).isTrue();
            assertThat(large.tryReserve(2 * MIB)).isFalse();

            assertThat(large.wasEvicted()).as("it would never fit").isFalse();
            assertThat(lodgings.hasRoom()).isTrue();
            assertThat(lodgings.newLodger(2, () -> 0).tryReserve(4 * MIB)).isTrue();
        }
    }

    private Lodgings lodgings() throws IOException {
        return new Lodgings(new Budget("functions", 100 * MIB), new SpillFolder(folder, MIB), () -> () -> {});
    }
}
