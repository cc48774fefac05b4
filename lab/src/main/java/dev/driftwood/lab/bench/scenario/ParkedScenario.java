package dev.driftwood.lab.bench.scenario;

import dev.driftwood.client.NoReplyException;
import dev.driftwood.client.NodeClient;
import dev.driftwood.lab.Parallel;
import dev.driftwood.lab.bench.BenchmarkCluster;
import dev.driftwood.lab.bench.BenchmarkPlan;
import dev.driftwood.lab.bench.BenchmarkTrials;
import dev.driftwood.lab.bench.LoadRun;
import dev.driftwood.lab.bench.Traffic;
import dev.driftwood.lab.bench.report.Finding;
import dev.driftwood.lab.bench.report.Plot;
import dev.driftwood.lab.bench.report.ScenarioReport;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.cluster.LocalCluster;
import dev.driftwood.lab.host.ByteSize;
import dev.driftwood.lab.host.HostProcess;
import dev.driftwood.lab.host.LoopDisk;
import dev.driftwood.lab.load.Call;
import dev.driftwood.lab.load.LoadGenerator;
import dev.driftwood.lab.media.MediaObject;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Objects cannot be read, while functions that hold more than all the nodes' memory keep arriving. */
public record ParkedScenario(BenchmarkCluster rig, int calls) {
    private static final Duration STALL = Duration.ofSeconds(15);
    private static final int SECONDS_WATCHED = 30;
    private static final int RANGE_BYTES = 16 << 10;
    private static final int SMALL_HEAP_KIB = 256;
    private static final int BIG_HEAP_KIB = 200 << 10;
    private static final int SMALL_FOR_EACH_BIG = 400;
    private static final String PARKED_GAUGE = "driftwood_continuations_parked";
    private static final Pattern REFUSALS =
            Pattern.compile("driftwood_refusals_total\\{.*short_of=\"(\\w+)\".*} (\\S+)");
    private static final Duration SCRAPE_WAIT = Duration.ofMillis(900);

    /** Objects get a disk of their own. Were the logs' disk to stall, nothing could be accepted, and so nothing parked. */
    public static ScenarioReport run(BenchmarkPlan plan, ClusterSpec spec, int calls) {
        var disks = new ArrayList<LoopDisk>();
        Consumer<LocalCluster> layOut = lab -> lab.nodes().forEach(node -> disks.add(new LoopDisk(node.objectsDir())));
        return BenchmarkCluster.onLab(plan, spec, layOut, rig -> {
            try {
                return new ParkedScenario(rig, calls).run();
            } finally {
                disks.forEach(LoopDisk::close);
            }
        });
    }

    private ScenarioReport run() {
        rig.warmUp(new Traffic(rig.nodes(), random -> sample(SMALL_HEAP_KIB, random)));
        var drawn = new AtomicInteger();
        var traffic = new Traffic(
                rig.nodes(),
                random -> sample(
                        drawn.incrementAndGet() % (SMALL_FOR_EACH_BIG + 1) == 0 ? BIG_HEAP_KIB : SMALL_HEAP_KIB,
                        random));
        double rate = calls * (1 + 1.0 / SMALL_FOR_EACH_BIG) / STALL.toSeconds();
        List<LabNode> nodes = rig.lab().nodes();
        var parked = new ArrayList<Double>();

        nodes.forEach(LabNode::evictObjects);
        nodes.forEach(LabNode::stallReads);
        long start = System.nanoTime();
        BenchmarkTrials.Unchecked load = Parallel.alongside(
                () -> rig.trials().custom(traffic, it -> it.openLoopWithoutWaiting(rate, STALL, Timeline.LOOK_AFTER)),
                () -> {
                    for (int second = 0; second < SECONDS_WATCHED; second++) {
                        LoadGenerator.waitUntil(start, Duration.ofSeconds(second));
                        if (second == STALL.toSeconds()) {
                            nodes.forEach(LabNode::restoreDiskSpeed);
                        }
                        parked.add(Parallel.map(rig.nodes(), nodes.size(), ParkedScenario::parkedOn).stream()
                                .reduce(0.0, Double::sum));
                    }
                });
        rig.plan().progress().accept("refusals, by what was short: " + refusalsByCause());
        return report(rig.trials().check("stalled reads", load), parked);
    }

    private ScenarioReport report(LoadRun run, List<Double> parked) {
        var report = new ScenarioReport.Builder();
        String sent = "parked at once, of %d sent (%d succeeded, %d refused, %d failed)"
                .formatted(
                        run.all().sent(),
                        run.all().succeeded(),
                        run.all().refused(),
                        run.all().failed());
        report.add(Finding.atLeast("parked", sent, Collections.max(parked), calls / 2.0));
        report.add(Finding.atMost(
                "parked", "accepted, and failed", (double) run.all().failed(), 0));
        report.add(Finding.atMost(
                "parked",
                "neither refused nor ended within 30 s, by the last reply " + unsettledByReply(run),
                (double) run.all().unsettled(),
                0));
        report.add(Finding.atMost(
                "parked", "nodes that died", rig.conditions().nodesThatDied().size(), 0));
        ByteSize cap = rig.lab().spec().memory();
        if (cap != null) {
            long peak = rig.lab().nodes().stream()
                    .flatMap(node -> node.process().stream())
                    .mapToLong(HostProcess::peakResidentBytes)
                    .max()
                    .orElse(0);
            report.add(Finding.atMost(
                    "parked", "a node's peak resident memory, over its " + cap, (double) peak / cap.bytes(), 1));
        }
        report.add(new Plot(
                "parked",
                "Parked continuations, while reads stall for the first 15 s",
                "seconds",
                Timeline.labels(SECONDS_WATCHED),
                false,
                List.of(new Plot.Series("parked", parked))));
        return report.add(rig).build();
    }

    /** A call whose look-up was refused keeps the 202 of its send. One that was found to be pending has 200. */
    private static Map<String, Long> unsettledByReply(LoadRun run) {
        return run.sends().stream()
                .filter(send -> !Set.of("succeeded", "refused", "failed").contains(send.state()))
                .map(send -> Optional.ofNullable(send.reply())
                        .map(reply -> (reply.status() + " " + reply.state() + " " + reply.errorCode()).strip())
                        .orElse("none"))
                .collect(Collectors.groupingBy(Function.identity(), TreeMap::new, Collectors.counting()));
    }

    private Map<String, Long> refusalsByCause() {
        return rig.nodes().stream()
                .flatMap(node -> REFUSALS.matcher(metricsOf(node)).results())
                .collect(Collectors.toMap(
                        match -> match.group(1), match -> (long) Double.parseDouble(match.group(2)), Long::sum));
    }

    private Call sample(int liveStateKib, RandomGenerator random) {
        List<MediaObject> photos = rig.corpus().of(MediaObject.Kind.PHOTO);
        MediaObject photo = photos.get(random.nextInt(photos.size()));
        return SampleCall.anywhereIn(photo.name(), photo.file(), RANGE_BYTES, liveStateKib, random);
    }

    private static double parkedOn(NodeClient node) {
        return metricsOf(node)
                .lines()
                .filter(line -> line.startsWith(PARKED_GAUGE + " ") || line.startsWith(PARKED_GAUGE + "{"))
                .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)))
                .sum();
    }

    /** A node that does not answer in time counts as having none. */
    private static String metricsOf(NodeClient node) {
        try {
            return node.withTimeout(SCRAPE_WAIT).send("GET", "/metrics").text();
        } catch (NoReplyException _) {
            return "";
        }
    }
}
