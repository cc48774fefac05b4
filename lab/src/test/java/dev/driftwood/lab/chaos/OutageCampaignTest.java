package dev.driftwood.lab.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.lab.chaos.check.Promise;
import dev.driftwood.lab.chaos.check.Report;
import dev.driftwood.lab.chaos.fault.Outages;
import dev.driftwood.lab.chaos.fault.Outages.Failure;
import dev.driftwood.lab.chaos.fault.Outages.Target;
import dev.driftwood.lab.chaos.workload.Traffic;
import dev.driftwood.lab.cluster.ClusterSpec;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** Outages that are just longer than an invocation may take. {@code ./driftwood chaos outage} makes long ones. */
class OutageCampaignTest {
    private static final long SEED = 1;
    private static final Duration LENGTH = Duration.ofSeconds(35);
    private static final Duration CALM = Duration.ofSeconds(3);
    private static final double CLIENTS_PER_SECOND = 12;

    @Test
    void losingAShardOrARackHarmsNoCallThatDoesNotNeedIt() {
        Path dir = Path.of("target", "chaos", UUID.randomUUID().toString()).toAbsolutePath();
        ClusterSpec spec =
                Campaign.unhurried(6, 1).withJvmOptions("-XX:TieredStopAtLevel=1", "-XX:ActiveProcessorCount=2");
        var recording = new Recording(dir, SEED, LENGTH, Traffic.OUTAGE, CLIENTS_PER_SECOND, System.out::println);
        var plan = new Outages.Plan(
                List.of(Target.SHARD, Target.RACK), List.of(Failure.KILL), 1, false, CALM, LENGTH, SEED);

        new Campaign(recording, spec, Set.of()).run(plan);

        Report report = CampaignAssertions.assertKept(recording, EnumSet.allOf(Promise.class));
        assertThat(report.history().faults()).extracting("kind").contains("kill_shard", "kill_rack");
        assertThat(report.summary())
                .as("ISOLATED has judged some calls in each outage")
                .containsPattern("during kill_shard .*]: [1-9]")
                .containsPattern("during kill_rack .*]: [1-9]");
    }
}
