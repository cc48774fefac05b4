package dev.driftwood.invocation.attempt;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ParkedCallLimitTest {
    private static final long FUNCTION_MEMORY_OF_ONE_GIB = 287L << 20;

    @Test
    void manyCoresParkNoMoreCallsThanASmallNodesMemoryHolds() {
        assertThat(StoreEffects.mostStalledReads(32, FUNCTION_MEMORY_OF_ONE_GIB))
                .isBetween(1000L, 1100L);
    }

    @Test
    void muchMemoryParksNoMoreCallsThanTheCoresCanFinish() {
        assertThat(StoreEffects.mostStalledReads(2, 64 * FUNCTION_MEMORY_OF_ONE_GIB))
                .isEqualTo(1000);
    }
}
