package dev.driftwood.cli.chaos;

import dev.driftwood.cli.cluster.ClusterOptions;
import dev.driftwood.lab.chaos.Campaign;
import dev.driftwood.lab.chaos.Recording;
import dev.driftwood.lab.chaos.fault.Outages;
import dev.driftwood.lab.chaos.fault.Outages.Failure;
import dev.driftwood.lab.chaos.fault.Outages.Target;
import dev.driftwood.lab.chaos.workload.Traffic;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "outage",
        header = "Age a cluster, lose parts of it for minutes under load, and check that the rest is not harmed.",
        description =
                "Each outage lasts for --minutes. Choose a --rate that the surviving nodes have the CPU for. The"
                        + " cluster has 9 storage and 3 compute nodes in 3 racks, and the default settings. See docs/promises.md.",
        footer = {
            "",
            "Examples:",
            "  ./driftwood chaos outage --minutes 2 --rate 40",
            "  ./driftwood chaos outage --lose each_rack --by cut,pause --storage 12 --racks 6 --minutes 2",
            "  ./driftwood chaos outage --lose shard --minutes 15"
        })
final class OutageCommand implements Callable<Integer> {
    private static final int STORAGE_NODES = 9;
    private static final int COMPUTE_NODES = 3;

    @Mixin
    LoadOptions load;

    @Mixin
    ClusterOptions cluster;

    @Option(
            names = "--lose",
            split = ",",
            paramLabel = "WHAT",
            defaultValue = "each_rack,shard,map",
            description = "In this order, and in either case: ${COMPLETION-CANDIDATES}. Default: ${DEFAULT-VALUE}.")
    List<Target> targets = List.of();

    @Option(
            names = "--by",
            split = ",",
            paramLabel = "HOW",
            defaultValue = "kill",
            description = "How nodes are lost, taken in turn: ${COMPLETION-CANDIDATES}. Default: ${DEFAULT-VALUE}.")
    List<Failure> failures = List.of();

    @Option(
            names = "--restarts",
            paramLabel = "N",
            description = "Restarts that age the cluster. Default: ${DEFAULT-VALUE}.")
    int restarts = 3;

    /**
     * Reaches the outage sooner. It is off because some bugs show only in a cluster that has a history (journal 76).
     * Use it to study one long outage, as journal 95 did. The time that it saves was not measured.
     */
    @Option(names = "--no-repairs", description = "Do not replace a disk and a node first.")
    boolean noRepairs;

    @Option(
            names = "--calm",
            paramLabel = "SECONDS",
            description = "Load without a fault before each outage. Default: ${DEFAULT-VALUE}.")
    int calmSeconds = 20;

    @Override
    public Integer call() {
        Recording recording = load.recording(Traffic.OUTAGE);
        var plan = new Outages.Plan(
                targets,
                failures,
                restarts,
                !noRepairs,
                Duration.ofSeconds(calmSeconds),
                recording.length(),
                recording.seed());
        var campaign =
                new Campaign(recording, cluster.over(Campaign.unhurried(STORAGE_NODES, COMPUTE_NODES)), Set.of());
        return CheckCommand.announce(campaign.run(plan), recording.dir());
    }
}
