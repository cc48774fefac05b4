package dev.driftwood.cli.chaos;

import dev.driftwood.cli.cluster.ClusterOptions;
import dev.driftwood.lab.chaos.Campaign;
import dev.driftwood.lab.chaos.Recording;
import dev.driftwood.lab.chaos.fault.FaultKind;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "chaos",
        header = "Run load and faults against a new cluster, and check every promise.",
        description = "Exits with 1 if a promise was broken. Cuts, power loss, disk faults and memory caps need root."
                + " See docs/promises.md.",
        subcommands = {OutageCommand.class, GrowCommand.class, RecordCommand.class, CheckCommand.class},
        footer = {
            "",
            "Examples:",
            "  ./driftwood chaos --seed 7 --minutes 10",
            "  ./driftwood chaos --faults churn --rate 300"
        })
public final class ChaosCommand implements Callable<Integer> {
    private static final int STORAGE_NODES = 6;
    private static final int COMPUTE_NODES = 1;

    @Mixin
    LoadOptions load;

    @Mixin
    ClusterOptions cluster;

    @Option(
            names = "--faults",
            split = ",",
            paramLabel = "KIND",
            description =
                    "Only these, in either case: ${COMPLETION-CANDIDATES}. Default: all but the last three, and for a"
                            + " seed under 10000, those up to split.")
    Set<FaultKind> faults = new HashSet<>();

    @Override
    public Integer call() {
        Recording recording = load.recording();
        Set<FaultKind> kinds = faults.isEmpty() ? FaultKind.usual(recording.seed()) : faults;
        var campaign = new Campaign(recording, cluster.over(Campaign.cluster(STORAGE_NODES, COMPUTE_NODES)), kinds);
        return CheckCommand.announce(campaign.run(), recording.dir());
    }
}
