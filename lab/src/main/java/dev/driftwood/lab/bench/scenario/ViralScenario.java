package dev.driftwood.lab.bench.scenario;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;

import dev.driftwood.lab.Parallel;
import dev.driftwood.lab.bench.BenchmarkCluster;
import dev.driftwood.lab.bench.BenchmarkPlan;
import dev.driftwood.lab.bench.BenchmarkTrials;
import dev.driftwood.lab.bench.BenchmarkTrials.Unchecked;
import dev.driftwood.lab.bench.LoadRun;
import dev.driftwood.lab.bench.Traffic;
import dev.driftwood.lab.bench.report.Finding;
import dev.driftwood.lab.bench.report.Plot;
import dev.driftwood.lab.bench.report.ScenarioReport;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.load.LoadGenerator;
import dev.driftwood.lab.load.Send;
import dev.driftwood.lab.media.Corpus;
import dev.driftwood.lab.media.CorpusSpec;
import dev.driftwood.lab.media.Job;
import dev.driftwood.lab.media.MediaObject;
import dev.driftwood.tooling.CommandException;
import dev.driftwood.tooling.Folders;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** One object that far more calls want than its three holders can run. See docs/benchmarks.md. */
public final class ViralScenario {

    private static final int LIVE_STATE_KIB = 16;
    private static final int MOST_LIVE_STATE_KIB = 256;
    private static final int CROPS = 128;
    private static final double CROPS_OFFERED_OVER_SPREAD = 1.5;
    private static final double ORDINARY_LOAD = 0.3;

    /** A closed loop with as many clients as arrive in this time fills the cluster's batches, and is still on time. */
    private static final double SECONDS_IN_FLIGHT = 0.25;

    /** A surge that is missed is run again at this share of what the cluster did manage. */
    private static final double SECOND_TRY = 0.85;

    private static final int PERCENT_ON_TIME = 99;
    private static final int MOST_MILLIS_SENT_LATE = 100;
    private static final int SECONDS_TO_SHARE = 1;
    private static final int SECONDS_BEFORE_OVERWRITE = 3;
    private static final int SECONDS_TO_SPREAD = 10;

    public enum Row {
        IDENTICAL,
        /** The same thumbnail, but each call names an output of its own. */
        OUTPUTS,
        RANGES,
        CROPS,
        /** Each of the four above again, with ordinary traffic beside it. */
        BESIDE,
        OVERWRITE
    }

    /**
     * @param rate of the identical calls, and of the ranges
     * @param capacity the goodput of the ordinary mix, if it is known
     */
    public record Choice(Set<Row> rows, double rate, OptionalDouble capacity) {}

    private final BenchmarkCluster rig;
    private final BenchmarkTrials trials;
    private final Choice choice;
    private final int seconds;
    private final ScenarioReport.Builder report = new ScenarioReport.Builder();
    private final List<Plot.Series> lines = new ArrayList<>();
    private double ordinaryRate;

    private ViralScenario(BenchmarkCluster rig, Choice choice) {
        this.rig = rig;
        this.trials = rig.trials();
        this.choice = choice;
        this.seconds = SECONDS_TO_SPREAD + (int) rig.plan().timing().measure().toSeconds();
    }

    /** Reuse is on for the whole cluster. Rows that must do without have arguments that never repeat. */
    public static ScenarioReport run(BenchmarkPlan plan, ClusterSpec spec, Choice choice) {
        ClusterSpec lab = spec.withSetting("reuse", "on")
                .withSetting("store.cache", cacheKib(plan) + "k")
                .withSetting("store.read_cache", cacheKib(plan) + "k");
        return BenchmarkCluster.onLab(plan, lab, rig -> new ViralScenario(rig, choice).runRows());
    }

    /** The plan's share of an average corpus of full size, so that no seed decides whether the big object fits. */
    private static long cacheKib(BenchmarkPlan plan) {
        CorpusSpec corpus = plan.corpus();
        double meanBytes = (double) corpus.medianBytes() * Math.exp(corpus.sigma() * corpus.sigma() / 2);
        return Math.round(plan.cacheShare() * CorpusSpec.REFERENCE_OBJECTS * meanBytes / 1024);
    }

    private ScenarioReport runRows() {
        var photo = new ViralPhoto(rig);
        var noise = new ViralNoise(rig);
        warmUp(photo, noise);
        for (Row row : choice.rows()) {
            switch (row) {
                case IDENTICAL -> identical(photo);
                case OUTPUTS -> outputs(photo);
                case RANGES -> ranges(noise);
                case CROPS -> crops();
                case OVERWRITE -> overwrite(photo);
                case BESIDE -> {}
            }
        }
        report.add(new Plot(
                "viral", "On-time results a second, from cold", "seconds", Timeline.labels(seconds), true, lines));
        return report.add(rig).build();
    }

    /** The objects are cold each time. The code that serves such calls should not be. */
    private void warmUp(ViralPhoto photo, ViralNoise noise) {
        List<Traffic> kinds = new ArrayList<>(List.of(photo.fromCold(), noise.fromCold()));
        if (choice.rows().contains(Row.OUTPUTS)) {
            kinds.add(photo.ownOutputsFromCold());
        }
        trials.warmUp(
                new Traffic(
                        rig.nodes(),
                        random -> kinds.get(random.nextInt(kinds.size())).mix().apply(random)),
                viralClients());
        if (choice.rows().contains(Row.BESIDE) || choice.rows().contains(Row.CROPS)) {
            trials.settle("warm-up", rig.traffic(), rig.plan().timing().measure());
        }
        if (choice.rows().contains(Row.BESIDE)) {
            ordinaryRate = ORDINARY_LOAD * choice.capacity().orElseGet(rig::capacity);
        }
    }

    private void identical(ViralPhoto photo) {
        var _ = flood("identical", photo::fromCold, SECONDS_TO_SHARE);
    }

    private void outputs(ViralPhoto photo) {
        var _ = flood("outputs", photo::ownOutputsFromCold, SECONDS_TO_SHARE);
    }

    private void ranges(ViralNoise noise) {
        LoadRun run = unshared(flood("ranges", noise::fromCold, SECONDS_TO_SPREAD));
        long busiest =
                callsByNode(run).values().stream().mapToLong(n -> n).max().orElse(0);
        report.add(Finding.atMost(
                "ranges",
                "% that the busiest node ran",
                100.0 * busiest / run.all().succeeded(),
                25));
    }

    /** A surge at the chosen rate. If that is too much, a second says how far off it is. Returns the first. */
    private LoadRun flood(String row, Supplier<Traffic> fromCold, int graceSeconds) {
        Unchecked load = trials.closedLoop(
                fromCold.get(), viralClients(), rig.plan().timing().probe());
        double saturated = trials.check(row + " saturated", load).correctPerSecond();
        LoadRun run = surge(row, fromCold, choice.rate());
        report.add(Finding.atMost(
                row, "ms that the load was sent late, p99", run.all().lagMs().p99(), MOST_MILLIS_SENT_LATE));
        double managed = new Timeline(run).rate(Send::succeeded, SECONDS_TO_SPREAD, seconds);
        if (!reportOnTime(row, run, graceSeconds)) {
            double lower = SECOND_TRY * Math.min(choice.rate(), Math.max(saturated, managed));
            Unchecked again = trials.openLoop(fromCold.get(), lower, Duration.ofSeconds(seconds));
            reportOnTime(row, trials.check(row + " again", again), graceSeconds);
        }
        return run;
    }

    private boolean reportOnTime(String row, LoadRun run, int graceSeconds) {
        var finding = Finding.atLeast(
                row,
                "%% on time after %d s, of %.0f a second".formatted(graceSeconds, run.offeredPerSecond()),
                new Timeline(run).percentOnTimeFrom(graceSeconds),
                PERCENT_ON_TIME);
        report.add(finding);
        return finding.met();
    }

    private int viralClients() {
        return (int) Math.ceil(SECONDS_IN_FLIGHT * choice.rate());
    }

    /** Photos differ in size, so the two throughputs are compared by the work that they stand for natively. */
    private void crops() {
        List<MediaObject> photos = rig.corpus().of(MediaObject.Kind.PHOTO);
        List<Job> ofMany = IntStream.range(0, Math.max(CROPS, photos.size()))
                .mapToObj(n -> crop(photos.get(n % photos.size()).name(), n % CROPS))
                .toList();
        // It has a name of its own, since the ordinary traffic asks for the corpus's photos too.
        String viral = Corpus.BUCKET + "/viral-crops.jpg";
        Folders.write(
                rig.corpus().folder().resolve(viral),
                Folders.readBytes(photos.getFirst().file()));
        List<Job> ofOne =
                IntStream.range(0, CROPS).mapToObj(n -> crop(viral, n)).toList();
        double spreadCores = trials.saturate("crops of many", anyOf(ofMany)).nativeCores();
        Traffic hot = anyOf(ofOne);
        double spreadRate = spreadCores
                / ofOne.stream()
                        .mapToDouble(job -> rig.references().nativeCpu(job).toNanos() / 1e9)
                        .average()
                        .orElseThrow();
        Supplier<Traffic> fromCold = () -> {
            rig.store(List.of(viral));
            return hot;
        };
        LoadRun run = unshared(surge("crops", fromCold, CROPS_OFFERED_OVER_SPREAD * spreadRate));
        double rate = new Timeline(run).rate(Send::succeeded, SECONDS_TO_SPREAD, seconds);
        report.add(Finding.atLeast(
                "crops", "throughput after 10 s, over that of evenly spread photos", rate / spreadRate, 0.8));
        report.add(Finding.atMost(
                "crops",
                "neither succeeded nor refused",
                (double) run.all().failed() + run.all().unsettled(),
                0));
    }

    private void overwrite(ViralPhoto photo) {
        photo.publish(photo.first());
        Traffic traffic = photo.identicalCalls(photo.first(), photo.second());
        Map<String, Long> ran = callsByNode(trials.check(
                "before the overwrite",
                trials.openLoop(traffic, choice.rate(), Duration.ofSeconds(SECONDS_BEFORE_OVERWRITE))));
        LabNode victim = rig.lab()
                .node(Collections.max(
                        rig.nodes().getFirst().replicas(photo.name()).nodes(),
                        Comparator.comparing(holder -> ran.getOrDefault(holder, 0L))));
        // The run begins after this reading, so a call that is due after the overwrite by it surely was.
        long start = System.nanoTime();
        var overwrittenAfter = new AtomicLong();
        Unchecked load =
                Parallel.alongside(() -> trials.openLoop(traffic, choice.rate(), Duration.ofSeconds(seconds)), () -> {
                    LoadGenerator.waitUntil(start, Duration.ofSeconds(SECONDS_BEFORE_OVERWRITE));
                    photo.publish(photo.second());
                    overwrittenAfter.set(System.nanoTime() - start);
                    victim.kill();
                });
        victim.start().awaitReady();
        List<Send> later = load.sends().stream()
                .filter(send -> send.succeeded() && send.due().toNanos() > overwrittenAfter.get())
                .toList();
        List<String> stale = later.stream()
                .map(send -> Objects.requireNonNull(send.reply()))
                .filter(reply -> reply.result().equals(photo.first().printed()))
                .map(reply -> reply.id() + " began after the overwrite was saved, and saw the old photo")
                .toList();
        LoadRun run = trials.check("overwritten, and " + victim + " killed", load, stale);
        double wrong = later.isEmpty() ? Double.NaN : run.wrong().size();
        report.add(Finding.atMost(
                "overwrite", "stale or wrong results, with " + later.size() + " after the overwrite", wrong, 0));
    }

    /** Runs the surge alone and, if asked, again beside ordinary traffic. Returns the run in which it was alone. */
    private LoadRun surge(String row, Supplier<Traffic> fromCold, double rate) {
        Duration length = Duration.ofSeconds(seconds);

        LoadRun alone = trials.check(row, trials.openLoop(fromCold.get(), rate, length));
        showBySecond(alone);
        lines.add(new Timeline(alone).series(row, Send::onTime, seconds));
        if (choice.rows().contains(Row.BESIDE)) {
            Traffic ordinary = rig.traffic();
            Traffic viral = fromCold.get();
            List<Unchecked> both = Parallel.both(
                    () -> trials.openLoop(viral, rate, length), () -> trials.openLoop(ordinary, ordinaryRate, length));
            showBySecond(trials.check(row + " beside ordinary traffic", both.getFirst()));
            LoadRun bystanders = trials.check("ordinary traffic", both.getLast());
            showBySecond(bystanders);
            double onTime = new Timeline(bystanders).percentOnTimeFrom(0);
            report.add(Finding.atLeast(
                    "beside",
                    "%% of ordinary traffic (%.1f/s) on time beside %s".formatted(ordinaryRate, row),
                    onTime,
                    PERCENT_ON_TIME));
        }
        return alone;
    }

    private void showBySecond(LoadRun run) {
        var timeline = new Timeline(run);
        String percentages = IntStream.range(0, seconds)
                .mapToObj(second -> "%.0f".formatted(timeline.percentOnTime(second, second + 1)))
                .collect(joining(" "));
        rig.plan().progress().accept("  % on time in each second: " + percentages);
    }

    /** Calls that differ only in their outputs would share their work, so a job comes again only with other live state. */
    private Traffic anyOf(List<Job> jobs) {
        rig.references().prepare(jobs);
        Map<Job, Integer> drawn = new ConcurrentHashMap<>();
        return new Traffic(rig.nodes(), random -> {
            Job job = jobs.get(random.nextInt(jobs.size()));
            int turn = drawn.merge(job, 1, Integer::sum);
            return rig.call(job, LIVE_STATE_KIB + turn % (MOST_LIVE_STATE_KIB - LIVE_STATE_KIB));
        });
    }

    /** It is direct, so that every call needs the photo itself. */
    private static Job crop(String photo, int number) {
        List<Double> cuts = List.of(number % 16 / 100.0, Math.floorDiv(number, 16) / 100.0, 0.05, 0.05);
        return new Job("thumbnail", photo, "jpg", Map.of("max_side", 320, "crop", cuts, "direct", true));
    }

    private static LoadRun unshared(LoadRun run) {
        if (run.all().reused() > 0) {
            throw new CommandException(run.phase() + " shared work between calls, so it measured nothing");
        }
        return run;
    }

    /** By the node on which each success did its reading. */
    private static Map<String, Long> callsByNode(LoadRun run) {
        return run.sends().stream()
                .filter(Send::succeeded)
                .flatMap(send -> Objects.requireNonNull(send.reply()).trace().stream()
                        .filter(hop -> hop.effect().equals("read"))
                        .limit(1))
                .collect(groupingBy(hop -> hop.node(), counting()));
    }
}
