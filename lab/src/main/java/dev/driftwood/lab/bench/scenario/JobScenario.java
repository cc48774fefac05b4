package dev.driftwood.lab.bench.scenario;

import com.fasterxml.jackson.databind.JsonNode;
import dev.driftwood.base.Deadline;
import dev.driftwood.client.NodeClient;
import dev.driftwood.client.Response;
import dev.driftwood.lab.bench.BenchmarkCluster;
import dev.driftwood.lab.bench.BenchmarkPlan;
import dev.driftwood.lab.bench.BenchmarkTrials;
import dev.driftwood.lab.bench.KernelCounters;
import dev.driftwood.lab.bench.LoadRun;
import dev.driftwood.lab.bench.Traffic;
import dev.driftwood.lab.bench.report.Finding;
import dev.driftwood.lab.bench.report.ScenarioReport;
import dev.driftwood.lab.client.ClusterPopulator;
import dev.driftwood.lab.client.Retrying;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.load.Tally;
import dev.driftwood.lab.media.Job;
import dev.driftwood.lab.media.MediaObject;
import dev.driftwood.lab.media.Mix;
import dev.driftwood.tooling.CommandException;
import dev.driftwood.tooling.Json;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A job of thumbnails, on an idle cluster and beside callers. See docs/benchmarks.md. */
public final class JobScenario {
    private static final String BUCKET = "job-photos";
    private static final int REPLICAS = 3;
    private static final Duration POLL = Duration.ofMillis(500);
    private static final Duration PATIENCE = Duration.ofMinutes(10);

    /** A real job is so long that its start and its last shards do not count, so the rate is taken between these shares of it. */
    private static final double FROM_SHARE = 0.1;

    private static final double TO_SHARE = 0.7;

    private final BenchmarkCluster rig;
    private final BenchmarkTrials trials;
    private final List<Job> thumbnails;
    private final Traffic callers;
    private final Map<String, Job> copies = new HashMap<>();
    private final ScenarioReport.Builder report = new ScenarioReport.Builder();

    private record Progress(long nanos, long ended, KernelCounters used) {}

    private JobScenario(BenchmarkCluster rig) {
        this.rig = rig;
        trials = rig.trials();
        thumbnails = rig.corpus().photos().stream().map(Mix::thumbnail).toList();
        rig.references().prepare(thumbnails);
        callers = new Traffic(rig.nodes(), random -> rig.call(thumbnails.get(random.nextInt(thumbnails.size())), 0));
    }

    public static ScenarioReport run(BenchmarkPlan plan, ClusterSpec spec) {
        return BenchmarkCluster.onLab(
                plan.withMix(plan.mix().withWeights(1, 0, 0, 0)), spec, rig -> new JobScenario(rig).runRows());
    }

    private ScenarioReport runRows() {
        rig.warmUp(callers);
        Duration length = rig.plan().timing().measure();
        store(trials.saturate("saturate", callers).correctPerSecond() * length.toSeconds());
        finish(start("warming"));

        double before = trials.saturate("saturate before", callers).correctPerSecond();
        String idle = start("idle");
        Progress first = await(idle, FROM_SHARE);
        Progress last = await(idle, TO_SHARE);
        finish(idle);
        double saturated = (before + trials.saturate("saturate after", callers).correctPerSecond()) / 2;
        reportIdle(first, last, saturated);

        LoadRun alone = trials.check("callers alone", trials.openLoop(callers, saturated / 2, length));
        String busy = start("busy");
        first = await(busy, FROM_SHARE);
        var load = trials.openLoop(callers, saturated / 2, length);
        last = await(busy, 0);
        finish(busy);
        Tally beside = trials.check("callers beside a job", load).all();
        report.add(Finding.atLeast(
                "beside", "% of the callers' calls were on time", 100.0 * beside.onTime() / beside.sent(), 99));
        report.add(Finding.atMost(
                "beside",
                "times their median wait without a job",
                beside.waitMs().p50() / alone.all().waitMs().p50(),
                2));
        report.add(Finding.of(
                "beside", "% of saturated throughput went to the job", 100 * perSecond(first, last) / saturated));
        return report.add(rig).build();
    }

    private void reportIdle(Progress first, Progress last, double saturated) {
        report.add(Finding.atLeast(
                "idle",
                "% of the throughput of callers who saturate the cluster",
                100 * perSecond(first, last) / saturated,
                95));
        report.add(Finding.of(
                "idle",
                "ms of the nodes' CPU for each photo",
                (double) last.used().since(first.used()).allCpuMs() / (last.ended() - first.ended())));
        double photoBytes = rig.corpus().photos().stream()
                .mapToLong(MediaObject::bytes)
                .average()
                .orElseThrow();
        Long crossed = last.used().since(first.used()).bytesAcrossRacks();
        if (crossed != null) {
            report.add(Finding.atMost(
                    "idle",
                    "% of the photos' bytes crossed racks",
                    100.0 * crossed / (photoBytes * (last.ended() - first.ended())),
                    2));
        }
    }

    private static double perSecond(Progress first, Progress last) {
        return 1e9 * (last.ended() - first.ended()) / (last.nanos() - first.nanos());
    }

    private void store(double count) {
        var files = new HashMap<String, Path>();
        for (int copy = 0; copy < count; copy++) {
            copies.put(copy + ".jpg", thumbnails.get(copy % thumbnails.size()));
            files.put(
                    BUCKET + "/in/" + copy + ".jpg",
                    rig.corpus().photos().get(copy % thumbnails.size()).file());
        }
        long bytes = REPLICAS
                * files.values().stream()
                        .mapToLong(file -> file.toFile().length())
                        .sum();
        if (bytes > rig.lab().dir().toFile().getUsableSpace() / 3) {
            throw new CommandException("the job's photos would take " + (bytes >> 30)
                    + " GiB, which is over a third of the free disk. Lower --measure or --median-size");
        }
        rig.plan().progress().accept("storing " + files.size() + " photos for the jobs");
        new ClusterPopulator(rig.nodes()).createBucket(BUCKET);
        rig.store(files);
    }

    private String start(String name) {
        var forEach =
                new HashMap<String, Object>(thumbnails.getFirst().to("", 0).arguments());
        forEach.put("source", "{object}");
        forEach.put("output", BUCKET + "/" + name + "/{key}");
        String body = Json.compact(Map.of("prefix", BUCKET + "/in/", "function", "thumbnail", "arguments", forEach));
        Retrying.untilOk(PATIENCE, () -> node().send("PUT", "/v1/jobs/" + name, BodyPublishers.ofString(body)));
        return name;
    }

    private Progress await(String job, double share) {
        for (Deadline deadline = Deadline.after(PATIENCE); deadline.pause(POLL); ) {
            JsonNode counts = Retrying.untilOk(PATIENCE, () -> node().send("GET", "/v1/jobs/" + job))
                    .json();
            long ended =
                    counts.path("succeeded").asLong() + counts.path("failed").asLong();
            if (ended >= share * copies.size()) {
                return new Progress(System.nanoTime(), ended, KernelCounters.of(rig.lab()));
            }
        }
        throw new CommandException("the job " + job + " did not end");
    }

    /** Every output must be right. */
    private void finish(String job) {
        var _ = await(job, 1);
        copies.forEach((key, thumbnail) -> {
            String name = BUCKET + "/" + job + "/in/" + key;
            Response output = Retrying.untilOk(PATIENCE, () -> node().get(name));
            rig.references().check(thumbnail, output.body()).ifPresent(flaw -> {
                throw new CommandException(name + " is wrong: " + flaw);
            });
        });
    }

    private NodeClient node() {
        return rig.nodes().getFirst();
    }
}
