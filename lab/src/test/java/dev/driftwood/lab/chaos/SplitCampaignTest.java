package dev.driftwood.lab.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.lab.chaos.check.Promise;
import dev.driftwood.lab.chaos.fault.FaultKind;
import dev.driftwood.lab.chaos.workload.Traffic;
import dev.driftwood.lab.cluster.ClusterSpec;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

/** One round of the faults that are aimed at splits. {@code ./driftwood chaos --faults split} runs more. */
class SplitCampaignTest {
    private static final long SEED = 1;
    private static final double CLIENTS_PER_SECOND = 12;

    @Test
    void everyPromiseIsKeptWhileShardsSplitAndTheirHoldersFail() {
        Path dir = Path.of("target", "chaos", UUID.randomUUID().toString()).toAbsolutePath();
        ClusterSpec spec =
                Campaign.cluster(3, 1).withJvmOptions("-XX:TieredStopAtLevel=1", "-XX:ActiveProcessorCount=2");
        List<String> progress = new CopyOnWriteArrayList<>();
        var recording =
                new Recording(dir, SEED, Duration.ofSeconds(1), Traffic.MIXED, CLIENTS_PER_SECOND, progress::add);

        new Campaign(recording, spec, Set.of(FaultKind.SPLIT)).run();

        CampaignAssertions.assertKept(recording, EnumSet.allOf(Promise.class));
        assertThat(progress).filteredOn(line -> line.contains("\"splitting\"")).isNotEmpty();
    }
}
