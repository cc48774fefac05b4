package dev.driftwood.node.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.driftwood.gateway.http.HttpExchange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MemoryPlanTest {
    private static final long MIB = 1 << 20;

    @ParameterizedTest
    @CsvSource({"512,163", "1024,327", "1024,150", "1024,560", "3072,1014", "65536,2000", "65536,50000"})
    void allBudgetsFullAtOnceFitWhateverTheHeapIs(long totalMib, long heapMib) {
        var plan = new MemoryPlan(totalMib * MIB, heapMib * MIB);

        double onHeapMib = 0;
        double offHeapMib = (double) plan.compilerBytes() / MIB;
        for (MemoryShare share : MemoryShare.values()) {
            onHeapMib += (double) plan.bytesFor(share) * share.mostOnHeap / MIB;
            offHeapMib += (double) plan.bytesFor(share) * share.mostOffHeap / MIB;
        }

        assertThat(plan.compilerBytes()).isNotNegative();
        assertThat(onHeapMib).isLessThan(0.8 * (double) heapMib);
        assertThat((double) heapMib + offHeapMib).isLessThan((double) totalMib - 240);
    }

    @ParameterizedTest
    @CsvSource({"1024,80", "1024,800", "1024,8000"})
    void aHeapThatLeavesNoRoomIsRefusedWithOneThatWould(long totalMib, long heapMib) {
        assertThatThrownBy(() -> new MemoryPlan(totalMib * MIB, heapMib * MIB)).hasMessageContaining("-Xmx337m");
    }

    @ParameterizedTest
    @CsvSource({"512,170", "512,172", "513,170", "514,170", "516,172"})
    void theLeastMemoryIsEnoughThoughTheJvmRoundsItsHeapUp(long totalMib, long heapMib) {
        var plan = new MemoryPlan(totalMib * MIB, heapMib * MIB);

        assertThat(plan.compilerBytes()).isNotNegative();
        assertThat(plan.bytesFor(MemoryShare.TRANSPORT) / 8)
                .as("the lane for consensus")
                .isGreaterThan(MIB + (64 << 10));
    }

    @Test
    void aNodeOfTwoGibHasRoomForTheLargestFunctionAndItsCode() {
        var plan = new MemoryPlan(2048 * MIB, 676 * MIB);

        // One call may have 85% of that budget.
        assertThat(plan.bytesFor(MemoryShare.FUNCTIONS) * 85 / 100).isGreaterThan(530 * MIB);
    }

    @Test
    void aNodeOfOneGibAdmitsSixtyFourUploads() {
        var plan = new MemoryPlan(1024 * MIB, 327 * MIB);

        assertThat(plan.bytesFor(MemoryShare.BODIES)).isGreaterThan(64L * HttpExchange.BODY_BUFFER_BYTES);
    }

    @Test
    void theUsualHeapIsTheOneThatLaunchersGive() throws IOException {
        assertThat(Files.readAllLines(Path.of(System.getProperty("driftwood.home"), "jvm.options")))
                .contains("-XX:MaxRAMPercentage=" + MemoryPlan.USUAL_HEAP_PERCENT);
    }
}
