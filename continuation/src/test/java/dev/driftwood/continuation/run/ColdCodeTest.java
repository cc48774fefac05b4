package dev.driftwood.continuation.run;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.HotSpotDiagnosticMXBean;
import dev.driftwood.continuation.Limits;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** What the JVM engine's warming up takes of a call's CPU time. */
class ColdCodeTest {
    /** A generous guess, for an interpreter's loop while several threads update the same profile. */
    private static final Duration PROFILED_TURN = Duration.ofNanos(2_000);

    @Test
    void aLoopIsHandedToTheOptimisingCompilerLongBeforeItHasUsedItsCpuTime() {
        long turns = Long.parseLong(ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .getVMOption("Tier4BackEdgeThreshold")
                .getValue());

        assertThat(PROFILED_TURN.multipliedBy(turns)).isLessThan(Limits.MAX_CPU.dividedBy(4));
    }
}
