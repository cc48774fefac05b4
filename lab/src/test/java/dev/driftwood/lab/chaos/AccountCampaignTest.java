package dev.driftwood.lab.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.lab.chaos.check.Promise;
import dev.driftwood.lab.chaos.check.Report;
import dev.driftwood.lab.chaos.fault.FaultKind;
import dev.driftwood.lab.chaos.history.Reply;
import dev.driftwood.lab.chaos.workload.Traffic;
import dev.driftwood.lab.cluster.ClusterSpec;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** Transfers between keys on different shards, while leaders die and are cut off in the middle of commits. It does not judge time. */
class AccountCampaignTest {
    private static final long SEED = 1;
    private static final Duration LENGTH = Duration.ofSeconds(30);
    private static final double CLIENTS_PER_SECOND = 12;
    private static final Set<FaultKind> KINDS =
            Set.of(FaultKind.KILL_LEADER_AFTER_WRITE, FaultKind.PAUSE, FaultKind.CUT_LEADER);

    @Test
    void everyTransferIsMadeWhollyOrNotAtAll() {
        Path dir = Path.of("target", "chaos", UUID.randomUUID().toString()).toAbsolutePath();
        ClusterSpec spec =
                Campaign.cluster(4, 0).withJvmOptions("-XX:TieredStopAtLevel=1", "-XX:ActiveProcessorCount=2");
        var recording = new Recording(dir, SEED, LENGTH, Traffic.ACCOUNTS, CLIENTS_PER_SECOND, System.out::println);

        new Campaign(recording, spec, KINDS).run();

        Report report = CampaignAssertions.assertKept(recording, EnumSet.range(Promise.SAVED, Promise.ALIKE));
        assertThat(report.history().calls())
                .as("some transfer succeeded")
                .anyMatch(call -> call.reply() instanceof Reply.Standing outcome
                        && outcome.writes().stream()
                                .anyMatch(write -> write.key().contains("/account-")));
    }
}
