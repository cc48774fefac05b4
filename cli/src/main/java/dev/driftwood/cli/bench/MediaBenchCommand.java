package dev.driftwood.cli.bench;

import dev.driftwood.cli.client.Connection;
import dev.driftwood.lab.bench.BenchmarkCluster;
import dev.driftwood.lab.bench.OtherCheckout;
import dev.driftwood.lab.bench.report.MediaReport;
import dev.driftwood.lab.bench.scenario.MediaScenario;
import dev.driftwood.lab.bench.scenario.MediaScenario.Row;
import dev.driftwood.tooling.CommandException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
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
            "  ./driftwood bench media --checkout ../older --seed 7 --rows outside,platform,goodput",
            "  ./driftwood bench media --short --rows quiet,kill --capacity 90",
            "  ./driftwood bench media --short --storage 4 --compute 0 --unshaped --uncapped",
            "  DRIFTWOOD_TOKEN=... ./driftwood bench media --url http://a:7400,http://b:7400 --cluster-cores 16"
        })
public final class MediaBenchCommand implements Runnable {
    /** These deploy functions or start nodes themselves. */
    private static final Set<Row> OF_THIS_CHECKOUT = Set.of(Row.FIRST, Row.KILL, Row.ONCE);

    @Option(
            names = "--rows",
            paramLabel = "ROW",
            split = ",",
            description =
                    "Of ${COMPLETION-CANDIDATES}. Default: all but PLATFORM, SUSTAINED and ONCE, or with --url those that need no lab.")
    List<Row> rows = new ArrayList<>();

    @Mixin
    CapacityOption capacity;

    @Mixin
    BenchOptions options;

    @Option(
            names = "--rate",
            paramLabel = "N",
            description = "Calls a second in OUTSIDE and PLATFORM. Default: saturate.")
    @Nullable
    Double rate;

    /**
     * Serves the objects from memory, which spared release 0.2.0 about 7 ms of CPU a call (journal 1780). It is off because a
     * real node holds far more than its memory does. Use it to tell the disk's cost from the rest.
     */
    @Option(names = "--page-cache", description = "Do not evict the objects from the page cache.")
    boolean keepsPageCache;

    @Option(names = "--checkout", paramLabel = "DIR", description = "Measure the nodes and functions of that checkout.")
    @Nullable
    Path checkout;

    @Option(names = "--url", paramLabel = "URL", split = ",", description = "Drive these nodes, and start no lab.")
    List<URI> urls = new ArrayList<>();

    @Option(names = "--cluster-cores", paramLabel = "N", description = "With --url: that cluster's cores in all.")
    int clusterCores;

    @Override
    public void run() {
        Set<Row> usual = urls.isEmpty()
                ? EnumSet.complementOf(EnumSet.of(Row.PLATFORM, Row.SUSTAINED, Row.ONCE))
                : EnumSet.of(Row.GUEST, Row.QUIET, Row.GOODPUT);
        if (checkout != null) {
            usual.removeAll(OF_THIS_CHECKOUT);
            if (!Collections.disjoint(rows, OF_THIS_CHECKOUT)) {
                throw new CommandException(
                        "--checkout cannot run the rows first, kill and once; run that checkout's own command");
            }
        }
        if (rate != null && !(rate > 0)) {
            throw new CommandException("--rate must be above zero");
        }
        Set<Row> chosen = rows.isEmpty() ? usual : EnumSet.copyOf(rows);
        OptionalDouble costRate = rate == null ? OptionalDouble.empty() : OptionalDouble.of(rate);
        Function<BenchmarkCluster, MediaReport> scenario =
                rig -> MediaScenario.run(rig, chosen, capacity.known(), costRate);
        if (urls.isEmpty()) {
            options.publish(BenchmarkCluster.onLab(
                    checkout == null ? options.plan() : options.plan().withCheckout(new OtherCheckout(checkout)),
                    keepsPageCache && (checkout == null || new OtherCheckout(checkout).knows("store.read_cache"))
                            ? options.cluster().withSetting("store.read_cache", "1024g")
                            : options.cluster(),
                    keepsPageCache ? scenario : rig -> rig.fromDisk(() -> scenario.apply(rig))));
        } else if (clusterCores < 1 || options.describesALab() || checkout != null || keepsPageCache) {
            throw new CommandException(
                    "--url needs --cluster-cores N, and takes none of the flags that describe a lab");
        } else {
            options.publish(
                    BenchmarkCluster.onCluster(options.plan(), Connection.clientsAt(urls), clusterCores, scenario));
        }
    }
}
