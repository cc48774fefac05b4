package dev.driftwood.lab.bench.scenario;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.averagingDouble;

import dev.driftwood.lab.Parallel;
import dev.driftwood.lab.bench.BenchmarkCluster;
import dev.driftwood.lab.bench.BenchmarkTrials;
import dev.driftwood.lab.bench.LoadRun;
import dev.driftwood.lab.bench.MediaCall;
import dev.driftwood.lab.bench.Traffic;
import dev.driftwood.lab.bench.peer.Psnr;
import dev.driftwood.lab.bench.peer.SharpService;
import dev.driftwood.lab.bench.report.Finding;
import dev.driftwood.lab.bench.report.Plot;
import dev.driftwood.lab.bench.report.ScenarioReport;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.load.Balancing;
import dev.driftwood.lab.load.Call;
import dev.driftwood.lab.media.Job;
import dev.driftwood.lab.media.MediaObject;
import dev.driftwood.lab.media.Mix;
import dev.driftwood.lab.media.Request;
import dev.driftwood.lab.network.LinkRate;
import dev.driftwood.tooling.CommandException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Thumbnails by Driftwood and by sharp, in turn, on the same machines and the same calls. Driftwood's nodes are paused
 * while sharp runs, so that they take nothing from it. See docs/goodput.md.
 */
public final class PeersScenario {
    /** The lab's namespaces stay, behind uplinks that nothing here can fill. */
    private static final LinkRate UNLIMITED = LinkRate.parse("100gbit");

    /** Load that is not counted: sharp fills its cache, and Driftwood's shards find their leaders again. */
    private static final Duration SETTLING = Duration.ofSeconds(6);

    private static final int PHOTOS_JUDGED = 16;
    private static final double LEVEL_DB = -0.5;

    /** Of sharp's calls. If it cannot do some kind of job, it is spared work that Driftwood does. */
    private static final double MOST_FAILED = 0.02;

    public enum Row {
        SHAPED,
        UNSHAPED,
        QUALITY
    }

    private record Race(String row, LinkRate uplink, double reach, List<LoadRun> ours, List<LoadRun> theirs) {
        Race(String row, LinkRate uplink, double reach) {
            this(row, uplink, reach, new ArrayList<>(), new ArrayList<>());
        }
    }

    private record Output(Job job, ByteBuffer bytes) {}

    private final BenchmarkCluster rig;
    private final BenchmarkTrials trials;
    private final Traffic driftwood;
    private final Traffic sharp;
    private final Map<Output, Double> likenesses = new ConcurrentHashMap<>();
    private final ScenarioReport.Builder report = new ScenarioReport.Builder();

    private PeersScenario(BenchmarkCluster rig, SharpService service) {
        this.rig = rig;
        trials = rig.trials();
        driftwood = rig.traffic().balanced(Balancing.LEAST_BUSY);
        var mix = new Mix(rig.corpus(), rig.plan().mix());
        sharp = new Traffic(
                service.clients(),
                Balancing.LEAST_BUSY,
                random -> sharpCall(mix.next(random, BenchmarkCluster.newOutput())));
    }

    /** @param rig whose mix is thumbnails alone */
    public static ScenarioReport run(BenchmarkCluster rig, Set<Row> rows, int rounds) {
        List<MediaObject> photos = rig.corpus().of(MediaObject.Kind.PHOTO);
        try (var service = SharpService.start(
                rig.lab(),
                rig.corpus().photos(),
                rig.cacheBytes(),
                rig.plan().folder().resolve("sharp"))) {
            var scenario = new PeersScenario(rig, service);
            var races = new ArrayList<Race>();
            if (rows.contains(Row.SHAPED)) {
                races.add(new Race("shaped", requireNonNull(rig.lab().spec().uplink()), 2));
            }
            if (rows.contains(Row.UNSHAPED)) {
                races.add(new Race("unshaped", UNLIMITED, 0.75));
            }
            if (!races.isEmpty()) {
                scenario.race(races, rounds);
            }
            if (rows.contains(Row.QUALITY)) {
                scenario.compareQuality(photos.stream().limit(PHOTOS_JUDGED).toList());
            }

            return scenario.report.add(rig).build();
        }
    }

    private void race(List<Race> races, int rounds) {
        rig.warmUp(driftwood);
        for (int round = 0; round < rounds; round++) {
            takeTurn("Driftwood", driftwood, races, Race::ours);
            Parallel.forEach(rig.lab().nodes(), LabNode::pause);
            takeTurn("sharp", sharp, races, Race::theirs);
            Parallel.forEach(rig.lab().nodes(), node -> {
                node.resume();
                node.awaitReady();
            });
        }
        races.forEach(race -> report(race, rounds));
    }

    private void takeTurn(String who, Traffic traffic, List<Race> races, Function<Race, List<LoadRun>> results) {
        rig.lab().setUplink(UNLIMITED);
        trials.settle(who + " settles", traffic, SETTLING);
        for (Race race : races) {
            rig.lab().setUplink(race.uplink());
            results.apply(race).add(trials.saturate(who + ", " + race.row(), traffic));
        }
    }

    private void report(Race race, int rounds) {
        if (race.theirs().stream()
                .anyMatch(run -> run.all().failed() > run.all().sent() * MOST_FAILED)) {
            throw new CommandException("sharp failed too often for a comparison. Its logs are in "
                    + rig.plan().folder());
        }
        DoubleSummaryStatistics ratios = IntStream.range(0, rounds)
                .mapToDouble(i -> race.ours().get(i).correctPerSecond()
                        / race.theirs().get(i).correctPerSecond())
                .summaryStatistics();
        LoadRun ours = race.ours().getLast();
        LoadRun theirs = race.theirs().getLast();
        String what =
                "over sharp, the worst round (best %.2f). A call: %.0f ms and %.0f KiB across racks; sharp %.0f ms, %.0f KiB"
                        .formatted(
                                ratios.getMax(),
                                ours.cpuMs(),
                                ours.bytesAcrossRacks() / 1024,
                                theirs.cpuMs(),
                                theirs.bytesAcrossRacks() / 1024);
        report.add(Finding.atLeast(race.row(), what, ratios.getMin(), race.reach()));
        report.add(new Plot(
                "peers-" + race.row(),
                "Thumbnails a second at " + race.uplink() + ". sharp has no exactly-once protocol, and stores one copy",
                "round",
                IntStream.rangeClosed(1, rounds).mapToObj(Integer::toString).toList(),
                false,
                List.of(series("Driftwood", race.ours()), series("sharp", race.theirs()))));
    }

    private static Plot.Series series(String name, List<LoadRun> runs) {
        return new Plot.Series(
                name, runs.stream().map(LoadRun::correctPerSecond).toList());
    }

    private record Quality(double db, double bytes) {}

    private void compareQuality(List<MediaObject> photos) {
        rig.lab().setUplink(UNLIMITED);
        Quality ours = quality("Driftwood", driftwood, photos, request -> new MediaCall(request, rig.references()));
        Quality theirs = quality("sharp", sharp, photos, this::sharpCall);
        String what = "dB of PSNR more than sharp (%.1f dB in %.0f bytes; sharp %.1f dB in %.0f)"
                .formatted(ours.db(), ours.bytes(), theirs.db(), theirs.bytes());
        report.add(Finding.atLeast("quality", what, ours.db() - theirs.db(), LEVEL_DB));
    }

    /** The mean over the thumbnails that the service really stores. */
    private Quality quality(String who, Traffic service, List<MediaObject> photos, Function<Request, Call> callOf) {
        List<Request> requests = photos.stream()
                .map(photo -> Mix.thumbnail(photo).to(BenchmarkCluster.newOutput(), 0))
                .toList();
        var next = requests.iterator();
        var traffic = new Traffic(service.nodes(), _ -> callOf.apply(next.next()));
        trials.check(who + ", for quality", trials.custom(traffic, load -> load.oneByOne(requests.size())));
        List<Quality> each = Parallel.map(requests, Runtime.getRuntime().availableProcessors(), request -> {
            byte[] made =
                    service.nodes().getFirst().get(request.output()).orThrow().body();
            return new Quality(
                    Psnr.toOriginal(
                            made, rig.corpus().folder().resolve(request.job().source())),
                    made.length);
        });
        return new Quality(
                each.stream().collect(averagingDouble(Quality::db)),
                each.stream().collect(averagingDouble(Quality::bytes)));
    }

    private Call sharpCall(Request request) {
        return new MediaCall(request, rig.references(), this::looksWrong);
    }

    /** sharp resizes in its own way, so its output need only look like the native build's. */
    private Optional<String> looksWrong(Job job, byte[] output) {
        double db = likenesses.computeIfAbsent(
                new Output(job, ByteBuffer.wrap(output)),
                _ -> Psnr.between(output, rig.references().output(job)));
        return db >= Psnr.SAME_PICTURE_DB
                ? Optional.empty()
                : Optional.of("it is only %.1f dB like the native build's".formatted(db));
    }
}
