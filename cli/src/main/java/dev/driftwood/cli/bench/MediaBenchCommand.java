package dev.driftwood.cli.bench;

import dev.driftwood.cli.client.Connection;
import dev.driftwood.lab.bench.BenchmarkCluster;
import dev.driftwood.lab.bench.report.MediaReport;
import dev.driftwood.lab.bench.scenario.MediaScenario;
import dev.driftwood.lab.bench.scenario.MediaScenario.Row;
import dev.driftwood.tooling.CommandException;
import java.net.URI;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "media",
        header = "Goodput of thumbnails, previews, transcodes and contact sheets, against native code.",
        description = {
            "Goodput is correct, committed invocations a second, at the highest open-loop rate at which 99%% are on"
                    + " time. It starts the reference lab, which needs root: 10 storage and 2 compute nodes of 2 cores"
                    + " and 3g, in 6 racks behind 250mbit. See docs/goodput.md.",
            ""
        },
        sortOptions = false,
        abbreviateSynopsis = true,
        footer = {
            "",
            "Examples:",
            "  ./driftwood bench media --unshaped --json media.json",
            "  ./driftwood bench media --mix phones --rows guest,goodput",
            "  ./driftwood bench media --short --rows quiet,kill --capacity 90",
            "  ./driftwood bench media --short --storage 4 --compute 0 --unshaped --uncapped",
            "  DRIFTWOOD_TOKEN=... ./driftwood bench media --url http://a:7400,http://b:7400 --cluster-cores 16"
        })
public final class MediaBenchCommand implements Runnable {
    @Option(
            names = "--rows",
            paramLabel = "ROW",
            split = ",",
            description =
                    "Of ${COMPLETION-CANDIDATES}. Default: all but SUSTAINED, or with --url those that need no lab.")
    List<Row> rows = new ArrayList<>();

    @Mixin
    CapacityOption capacity;

    @Mixin
    BenchOptions options;

    @Option(names = "--url", paramLabel = "URL", split = ",", description = "Drive these nodes, and start no lab.")
    List<URI> urls = new ArrayList<>();

    @Option(names = "--cluster-cores", paramLabel = "N", description = "With --url: that cluster's cores in all.")
    int clusterCores;

    @Override
    public void run() {
        Set<Row> usual = urls.isEmpty()
                ? EnumSet.complementOf(EnumSet.of(Row.SUSTAINED))
                : EnumSet.of(Row.GUEST, Row.QUIET, Row.GOODPUT);
        Set<Row> chosen = rows.isEmpty() ? usual : EnumSet.copyOf(rows);
        Function<BenchmarkCluster, MediaReport> scenario = rig -> MediaScenario.run(rig, chosen, capacity.known());
        if (urls.isEmpty()) {
            options.publish(BenchmarkCluster.onLab(options.plan(), options.cluster(), scenario));
        } else if (clusterCores < 1 || options.describesALab()) {
            throw new CommandException(
                    "--url needs --cluster-cores N, and takes none of the flags that describe a lab");
        } else {
            options.publish(
                    BenchmarkCluster.onCluster(options.plan(), Connection.clientsAt(urls), clusterCores, scenario));
        }
    }
}
