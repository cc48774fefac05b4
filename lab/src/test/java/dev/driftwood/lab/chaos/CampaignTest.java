package dev.driftwood.lab.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.lab.chaos.check.Promise;
import dev.driftwood.lab.chaos.check.Report;
import dev.driftwood.lab.chaos.fault.FaultKind;
import dev.driftwood.lab.chaos.workload.Traffic;
import dev.driftwood.lab.cluster.ClusterSpec;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** A short campaign, light enough for two cores. {@code ./driftwood chaos} runs long ones, with every kind of fault. */
class CampaignTest {
    private static final long SEED = 1;
    private static final Duration LENGTH = Duration.ofSeconds(90);
    private static final double CLIENTS_PER_SECOND = 12;
    private static final Set<FaultKind> KINDS = Set.of(
            FaultKind.KILL_LEADER_AFTER_WRITE,
            FaultKind.PAUSE,
            FaultKind.CUT_LEADER,
            FaultKind.CUT_ONE_WAY,
            FaultKind.POWER_LOSS_EVERYWHERE,
            FaultKind.EMPTY_DISK,
            FaultKind.FLIPPED_OBJECTS,
            FaultKind.FORGETFUL_MAJORITY);

    @Test
    void everyPromiseIsKeptUnderLoadWhileNodesFail() {
        Path dir = Path.of("target", "chaos", UUID.randomUUID().toString()).toAbsolutePath();
        // No node lives long enough to repay the optimizing compiler.
        ClusterSpec spec =
                Campaign.cluster(4, 1).withJvmOptions("-XX:TieredStopAtLevel=1", "-XX:ActiveProcessorCount=2");
        var recording = new Recording(dir, SEED, LENGTH, Traffic.MIXED, CLIENTS_PER_SECOND, System.out::println);

        new Campaign(recording, spec, KINDS).run();

        Report report = CampaignAssertions.assertKept(recording, EnumSet.allOf(Promise.class));
        assertThat(report.history().faults()).isNotEmpty();
    }
}
