package dev.driftwood.cli.chaos;

import dev.driftwood.cli.cluster.ClusterOptions;
import dev.driftwood.lab.chaos.Campaign;
import dev.driftwood.lab.chaos.Recording;
import dev.driftwood.lab.chaos.check.Report;
import dev.driftwood.lab.chaos.fault.ClusterExpansion;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.tooling.CommandException;
import dev.driftwood.tooling.Json;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "grow",
        header = "Grow a cluster from 6 nodes to 60 under load, check every promise, and report how even it is.",
        description =
                "It lasts until the cluster is at rest, and so takes no --minutes. Each node takes about 0.5 GiB.",
        footer = {"", "Example:", "  ./driftwood chaos grow --to 24 --kills 4 --rate 30"})
final class GrowCommand implements Callable<Integer> {
    private static final ClusterSpec SMALL_NODES = Campaign.cluster(6, 0)
            .withMemory(null)
            .withSetting("memory", "1g")
            .withJvmOptions("-XX:ActiveProcessorCount=2", "-XX:TieredStopAtLevel=1");

    @Mixin
    LoadOptions load;

    @Mixin
    ClusterOptions cluster;

    @Option(names = "--to", paramLabel = "N", description = "Storage nodes at the end. Default: ${DEFAULT-VALUE}.")
    int storage = 60;

    @Option(names = "--step", paramLabel = "N", description = "Nodes that start at once. Default: ${DEFAULT-VALUE}.")
    int step = 6;

    @Option(names = "--objects", paramLabel = "N", description = "Files that it holds. Default: ${DEFAULT-VALUE}.")
    int objects = 10_000;

    @Option(names = "--kills", paramLabel = "N", description = "Crashes on the way. Default: ${DEFAULT-VALUE}.")
    int kills = 6;

    @Option(names = "--json", paramLabel = "FILE", description = "Also write the evenness there.")
    @Nullable
    Path json;

    @Override
    public Integer call() {
        ClusterSpec spec = cluster.over(SMALL_NODES);
        if (step < 1 || objects < 1 || storage <= spec.storage()) {
            throw new CommandException("--to must be above --storage, and --step and --objects above zero");
        }
        Recording recording = load.recording();
        var expansion = new ClusterExpansion(storage, step, objects, kills, recording.seed());
        var measured = new AtomicReference<ClusterExpansion.Evenness>();
        Report report =
                new Campaign(recording, spec, Set.of()).run(false, (stage, _) -> measured.set(expansion.play(stage)));

        ClusterExpansion.Evenness even = Objects.requireNonNull(measured.get());
        System.out.printf(
                "%d shards became %d on %d nodes in %d s. On a node:%n  replicas %s%n  leaders  %s%n  objects  %s%n%n",
                even.shardsBefore(),
                even.shards(),
                even.nodes(),
                even.seconds(),
                even.replicas(),
                even.leaders(),
                even.objects());
        if (json != null) {
            Json.write(json, even);
        }
        return CheckCommand.announce(report, recording.dir());
    }
}
