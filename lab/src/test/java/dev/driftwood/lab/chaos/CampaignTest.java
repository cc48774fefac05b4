package dev.driftwood.lab.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.lab.chaos.check.Report;
import dev.driftwood.lab.chaos.fault.FaultKind;
import dev.driftwood.lab.chaos.workload.Traffic;
import dev.driftwood.lab.cluster.ClusterSpec;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** A short campaign, light enough for two cores. {@code ./driftwood chaos} runs long ones, with every kind of fault. */
class CampaignTest {
    /** For ISOLATED. A test shares its host, so it tells a call that is held up by a fault only from one that is not. */
    static final Duration ON_TIME = Duration.ofSeconds(5);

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

        Report report = new Campaign(recording, spec, KINDS).run().withOnTimeMeaning(ON_TIME);

        System.out.println(report.summary());
        assertThat(report.verdict().passed())
                .withFailMessage("%s%nSee %s", report.summary(), dir.resolve(Report.TIMELINE_FILE))
                .isTrue();
        assertThat(report.history().faults()).isNotEmpty();
    }
}
