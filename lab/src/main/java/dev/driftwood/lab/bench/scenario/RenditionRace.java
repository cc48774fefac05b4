package dev.driftwood.lab.bench.scenario;

import static java.util.Objects.requireNonNull;

import dev.driftwood.lab.LabException;
import dev.driftwood.lab.Parallel;
import dev.driftwood.lab.bench.BenchmarkCluster;
import dev.driftwood.lab.bench.KernelCounters;
import dev.driftwood.lab.bench.peer.PageVisitors;
import dev.driftwood.lab.bench.peer.SharpService;
import dev.driftwood.lab.bench.report.Finding;
import dev.driftwood.lab.bench.report.Plot;
import dev.driftwood.lab.bench.report.ScenarioReport;
import dev.driftwood.lab.client.DriftwoodClient;
import dev.driftwood.lab.client.RenditionSigner;
import dev.driftwood.lab.client.Retrying;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.media.Job;
import dev.driftwood.lab.media.MediaObject;
import dev.driftwood.lab.media.Zipf;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The rows of {@code bench peers} that fetch rendition URLs: from a cold start against sharp behind nginx's cache, and once they
 * are stored against plain objects with the same bytes.
 */
final class RenditionRace {
    private static final List<Integer> SIDES = List.of(160, 320, 640, 1280);
    private static final double ZIPF = 0.9;

    /** For each rendition that there is. A cold run is a number of requests, so its share of hits is the same for both. */
    private static final int REQUESTS_EACH = 10;

    /** More than a closed loop usually has, because nginx's waiters look only twice a second whether their picture is ready. */
    private static final int CLIENTS_FOR_A_CORE = 8;

    private static final int STORED_REQUESTS_FOR_A_CORE = 8000;

    private final BenchmarkCluster rig;
    private final SharpService sharp;
    private final BiFunction<Job, byte[], Optional<String>> judgeOfSharp;
    private final RenditionSigner signer;
    private final List<MediaObject> photos;
    private final List<URI> nodes;
    private final int cores;
    private final SplittableRandom random;

    /** It is sent as {@code live_state_kib}, which changes the URL and not the picture. So each pass starts cold. */
    private int pass;

    private record Rate(double perSecond, double cpuMs) {}

    RenditionRace(BenchmarkCluster rig, SharpService sharp, BiFunction<Job, byte[], Optional<String>> judgeOfSharp) {
        this.rig = rig;
        this.sharp = sharp;
        this.judgeOfSharp = judgeOfSharp;
        signer = RenditionSigner.ownerOf(rig.lab().describe());
        photos = rig.corpus().of(MediaObject.Kind.PHOTO);
        nodes = rig.nodes().stream().map(DriftwoodClient::url).toList();
        cores = rig.conditions().cores();
        random = new SplittableRandom(rig.plan().corpus().seed());
    }

    void run(int rounds, ScenarioReport.Builder report) {
        List<Job> all = photos.stream()
                .flatMap(photo -> SIDES.stream().map(side -> job(photo, side)))
                .toList();
        rig.references().prepare(all);
        rig.lab().setUplink(PeersScenario.UNLIMITED);
        rig.warmUp(rig.traffic());
        compareWithObjects(all, rounds, report);
        compareWithSharp(rounds, report);
    }

    private void compareWithSharp(int rounds, ScenarioReport.Builder report) {
        var zipf = new Zipf(photos.size(), ZIPF);
        var ours = new ArrayList<Rate>();
        var theirs = new ArrayList<Rate>();
        for (int round = 0; round <= rounds; round++) {
            // The first round warms both up, and does not count.
            rig.lab()
                    .setUplink(
                            round == 0
                                    ? PeersScenario.UNLIMITED
                                    : requireNonNull(rig.lab().spec().uplink()));
            List<Job> visits = Stream.generate(
                            () -> job(photos.get(zipf.draw(random)), SIDES.get(random.nextInt(SIDES.size()))))
                    .limit((long) photos.size() * SIDES.size() * REQUESTS_EACH)
                    .toList();
            pass++;
            ours.add(fetch("Driftwood, cold", nodes, visits, this::urlOf, rig.references()::check));
            Parallel.forEach(rig.lab().nodes(), LabNode::pause);
            theirs.add(fetch("sharp, cold", sharp.caches(), visits, this::urlOf, judgeOfSharp));
            Parallel.forEach(rig.lab().nodes(), node -> {
                node.resume();
                node.awaitReady();
            });
            rig.lab().setUplink(PeersScenario.UNLIMITED);
            rig.trials().settle("Driftwood settles", rig.traffic(), PeersScenario.SETTLING);
        }
        report(
                "renditions",
                "sharp behind nginx's cache",
                2,
                ours.subList(1, rounds + 1),
                theirs.subList(1, rounds + 1),
                report);
    }

    /** Evenly over all renditions, so that few are found in a node's memory. */
    private void compareWithObjects(List<Job> all, int rounds, ScenarioReport.Builder report) {
        Map<Job, String> objects = new HashMap<>();
        all.forEach(job -> objects.put(job, BenchmarkCluster.newOutput()));
        Parallel.map(
                all,
                cores,
                job -> Retrying.untilOk(
                        Duration.ofMinutes(1),
                        () -> rig.lab()
                                .client()
                                .put(
                                        requireNonNull(objects.get(job)),
                                        rig.references().output(job))));
        fetch("Driftwood makes them all", nodes, all, this::urlOf, rig.references()::check);
        var ours = new ArrayList<Rate>();
        var plain = new ArrayList<Rate>();
        for (int round = 0; round <= rounds; round++) {
            List<Job> visits = random.ints((long) cores * STORED_REQUESTS_FOR_A_CORE, 0, all.size())
                    .mapToObj(all::get)
                    .toList();
            ours.add(fetch("stored renditions", nodes, visits, this::urlOf, rig.references()::check));
            plain.add(fetch("plain objects", nodes, visits, job -> "/" + objects.get(job), rig.references()::check));
        }
        report("stored", "a plain GET", 0.5, ours.subList(1, rounds + 1), plain.subList(1, rounds + 1), report);
    }

    private Rate fetch(
            String phase,
            List<URI> servers,
            List<Job> visits,
            Function<Job, String> urlOf,
            BiFunction<Job, byte[], Optional<String>> judge) {
        Map<Job, String> urls = new HashMap<>();
        List<String> sequence =
                visits.stream().map(job -> urls.computeIfAbsent(job, urlOf)).toList();
        var visitors = new PageVisitors(servers, rig.lab().describe().token());
        long cpuBefore = KernelCounters.of(rig.lab()).allCpuMs();
        double perSecond = visitors.fetch(sequence, cores * CLIENTS_FOR_A_CORE);
        var rate = new Rate(perSecond, (double) (KernelCounters.of(rig.lab()).allCpuMs() - cpuBefore) / visits.size());
        Parallel.map(
                        urls.entrySet(),
                        Runtime.getRuntime().availableProcessors(),
                        each -> judge.apply(
                                each.getKey(), requireNonNull(visitors.bodies().get(each.getValue()))))
                .stream()
                .flatMap(Optional::stream)
                .findFirst()
                .ifPresent(fault -> {
                    throw new LabException("wrong answer from " + phase + ": " + fault);
                });
        rig.plan()
                .progress()
                .accept("%s: %.0f/s, CPU %.2f ms each; %d requests for %d pictures, %d refused"
                        .formatted(phase, perSecond, rate.cpuMs(), visits.size(), urls.size(), visitors.refusals()));
        return rate;
    }

    private static void report(
            String row, String rival, double reach, List<Rate> ours, List<Rate> theirs, ScenarioReport.Builder report) {
        var ratios = IntStream.range(0, ours.size())
                .mapToDouble(i -> ours.get(i).perSecond() / theirs.get(i).perSecond())
                .summaryStatistics();
        String what = "over %s, the worst round (best %.2f). A request: %.2f ms of CPU, against %.2f"
                .formatted(
                        rival,
                        ratios.getMax(),
                        ours.getLast().cpuMs(),
                        theirs.getLast().cpuMs());
        report.add(Finding.atLeast(row, what, ratios.getMin(), reach));
        report.add(new Plot(
                "peers-" + row,
                "Renditions a second, against " + rival,
                "round",
                IntStream.rangeClosed(1, ours.size())
                        .mapToObj(Integer::toString)
                        .toList(),
                false,
                List.of(
                        new Plot.Series(
                                "Driftwood", ours.stream().map(Rate::perSecond).toList()),
                        new Plot.Series(
                                rival, theirs.stream().map(Rate::perSecond).toList()))));
    }

    private String urlOf(Job job) {
        return signer.sign(
                job.function(), job.source(), "max_side=" + job.options().get("max_side") + "&live_state_kib=" + pass);
    }

    private static Job job(MediaObject photo, int side) {
        return new Job("thumbnail", photo.name(), "jpg", Map.of("max_side", side));
    }
}
