package dev.driftwood.lab.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.lab.chaos.check.Promise;
import dev.driftwood.lab.chaos.check.Report;
import dev.driftwood.lab.chaos.fault.FaultKind;
import dev.driftwood.lab.chaos.history.Request;
import dev.driftwood.lab.chaos.workload.Traffic;
import dev.driftwood.lab.cluster.ClusterSpec;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** Clients that race, while shards move and disks go back in time. The other campaigns of the suite judge time as well. */
class RaceCampaignTest {
    private static final long SEED = 10_000;
    private static final Duration LENGTH = Duration.ofSeconds(45);
    private static final double CLIENTS_PER_SECOND = 12;
    private static final Set<FaultKind> KINDS =
            Set.of(FaultKind.CUT_LEADER_DURING_MOVE, FaultKind.OLDEST_DISK, FaultKind.FORGOTTEN_MOMENT);

    @Test
    void noDataIsLostAndNoAnswerIsWrong() {
        Path dir = Path.of("target", "chaos", UUID.randomUUID().toString()).toAbsolutePath();
        ClusterSpec spec =
                Campaign.cluster(4, 0).withJvmOptions("-XX:TieredStopAtLevel=1", "-XX:ActiveProcessorCount=2");
        var recording = new Recording(dir, SEED, LENGTH, Traffic.RACES, CLIENTS_PER_SECOND, System.out::println);

        new Campaign(recording, spec, KINDS).run();

        Set<Promise> promises = EnumSet.range(Promise.SAVED, Promise.ALIKE);
        promises.addAll(Set.of(Promise.REPLICATED, Promise.BOUNDED));
        Report report = CampaignAssertions.assertKept(recording, promises);
        assertThat(report.history().calls()).anyMatch(call -> call.request() instanceof Request.Complete);
        assertThat(report.summary()).containsPattern("Replicas compared at the end [1-9]");
    }
}
