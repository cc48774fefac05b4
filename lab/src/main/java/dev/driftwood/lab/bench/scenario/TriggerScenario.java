package dev.driftwood.lab.bench.scenario;

import com.fasterxml.jackson.databind.JsonNode;
import dev.driftwood.base.Deadline;
import dev.driftwood.lab.Json;
import dev.driftwood.lab.LabException;
import dev.driftwood.lab.Parallel;
import dev.driftwood.lab.bench.BenchmarkCluster;
import dev.driftwood.lab.bench.LoadRun;
import dev.driftwood.lab.bench.report.Finding;
import dev.driftwood.lab.bench.report.ScenarioReport;
import dev.driftwood.lab.client.ClusterPopulator;
import dev.driftwood.lab.client.DriftwoodClient;
import dev.driftwood.lab.client.Response;
import dev.driftwood.lab.client.Retrying;
import dev.driftwood.lab.host.Folders;
import dev.driftwood.lab.load.Tally;
import dev.driftwood.lab.media.Job;
import dev.driftwood.lab.media.MediaObject;
import dev.driftwood.lab.media.Mix;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** How soon an upload has its triggered thumbnail, and what a backlog does to callers who wait. Every output is checked. */
public final class TriggerScenario {
    private static final String INBOX = "uploads";
    private static final String OUTBOX = "triggered";
    private static final Duration PROMPT = Duration.ofSeconds(2);
    private static final Duration PATIENCE = Duration.ofMinutes(1);
    private static final Duration DRAINING = Duration.ofMinutes(10);
    private static final Duration POLL = Duration.ofMillis(50);
    private static final int BACKLOG_TRIGGERS = 16;
    private static final int DISK_FULL = 507;
    private static final int REQUESTS_AT_ONCE = 16;

    public enum Row {
        UPLOADS,
        BACKLOG
    }

    /** Both times run from when the upload was due. One that was refused, or has no output, is ready only after a minute. */
    private record Upload(String key, MediaObject photo, Duration saved, Duration ready) {
        Duration afterSaving() {
            return ready.minus(saved);
        }
    }

    private final BenchmarkCluster rig;
    private final List<MediaObject> photos;
    private final Duration length;
    private final AtomicInteger turn = new AtomicInteger();
    private final ScenarioReport.Builder report = new ScenarioReport.Builder();

    private TriggerScenario(BenchmarkCluster rig) {
        this.rig = rig;
        this.photos = rig.corpus().of(MediaObject.Kind.PHOTO);
        this.length = rig.plan().timing().measure();
    }

    /** @param rig whose mix is thumbnails alone */
    public static ScenarioReport run(BenchmarkCluster rig, Set<Row> rows) {
        var scenario = new TriggerScenario(rig);
        List.of(INBOX, OUTBOX).forEach(new ClusterPopulator(rig.nodes())::createBucket);
        rig.references().prepare(scenario.photos.stream().map(Mix::thumbnail).toList());
        rig.warmUp(rig.traffic());
        if (rows.contains(Row.UPLOADS)) {
            scenario.measureUploads();
        }
        if (rows.contains(Row.BACKLOG)) {
            scenario.measureBacklog();
        }
        return scenario.report.add(rig).build();
    }

    /** Full load is what clients achieve who each upload a photo, wait for its thumbnail, and go on to the next. */
    private void measureUploads() {
        putTrigger("photos", "{object}");
        var random = new SplittableRandom(rig.plan().corpus().seed());
        Deadline end = Deadline.after(length);
        List<SplittableRandom> clients = Stream.generate(random::split)
                .limit(rig.trials().saturatingClients())
                .toList();
        List<Upload> saturating = Parallel.map(
                        clients,
                        clients.size(),
                        own -> Stream.generate(() -> draw(own))
                                .takeWhile(_ -> !end.hasPassed())
                                .map(photo -> upload(photo, System.nanoTime()))
                                .toList())
                .stream()
                .flatMap(List::stream)
                .filter(upload -> upload.ready().compareTo(PATIENCE) < 0)
                .toList();
        double rate = saturating.size() / (double) length.toSeconds() / 2;
        rig.plan()
                .progress()
                .accept("uploading %.1f photos a second, which is half of what the cluster took".formatted(rate));

        List<Upload> uploads = uploadAt(rate, random);
        Parallel.map(
                Stream.concat(saturating.stream(), uploads.stream())
                        .filter(upload -> upload.ready().compareTo(PATIENCE) < 0)
                        .toList(),
                REQUESTS_AT_ONCE,
                upload -> checkOutput(upload.key(), upload.photo()));
        reportPromptness(uploads.stream().map(Upload::ready).toList(), rate, "being due");
        reportPromptness(uploads.stream().map(Upload::afterSaving).toList(), rate, "being saved");
    }

    private void reportPromptness(List<Duration> waits, double rate, String since) {
        var spread = Tally.Spread.of(waits.stream());
        long prompt = waits.stream().filter(wait -> wait.compareTo(PROMPT) <= 0).count();
        String what = "%% of %d uploads at %.1f/s had their thumbnail within 2 s of %s (p50 %.0f ms, p99 %.0f ms)"
                .formatted(waits.size(), rate, since, spread.p50(), spread.p99());
        report.add(Finding.atLeast("uploads", what, 100.0 * prompt / waits.size(), 99));
    }

    private List<Upload> uploadAt(double perSecond, SplittableRandom random) {
        var uploads = new ArrayList<Future<Upload>>();
        long start = System.nanoTime();
        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (double second = 0; second < length.toSeconds(); second += random.nextExponential() / perSecond) {
                var due = Deadline.at(start + (long) (second * 1e9));
                due.pause(length);
                MediaObject photo = draw(random);
                uploads.add(threads.submit(() -> upload(photo, due.nanoTime())));
            }
        }
        return uploads.stream().map(Future::resultNow).toList();
    }

    private Upload upload(MediaObject photo, long dueNanos) {
        String key = "photos/" + turn.incrementAndGet();
        DriftwoodClient node = nextNode();
        Response reply = node.put(INBOX + "/" + key, Folders.readBytes(photo.file()));
        if (reply.status() == DISK_FULL) {
            throw new LabException("the uploads have filled the disk; give a shorter --measure");
        }
        if (!reply.ok()) {
            return new Upload(key, photo, Duration.ZERO, PATIENCE);
        }
        Duration saved = Duration.ofNanos(System.nanoTime() - dueNanos);
        Deadline patience = Deadline.after(PATIENCE);
        for (boolean inTime = true; inTime && !node.head(outputOf(key)).ok(); ) {
            inTime = patience.pause(POLL);
        }
        return new Upload(key, photo, saved, Duration.ofNanos(System.nanoTime() - dueNanos));
    }

    /** Each small write has a stored photo made into a thumbnail, so a burst of them is more work than fits beside the callers. */
    private void measureBacklog() {
        double full = rig.trials().saturate("saturate", rig.traffic()).correctPerSecond();
        LoadRun alone = callers("callers alone", full / 2);
        List<Integer> triggers = IntStream.range(0, BACKLOG_TRIGGERS).boxed().toList();
        Parallel.forEach(
                triggers,
                trigger -> putTrigger("queue" + trigger, photoOf(trigger).name()));
        List<Integer> events = IntStream.range(0, (int) (2 * full * length.toSeconds()))
                .boxed()
                .toList();
        Parallel.map(
                events,
                REQUESTS_AT_ONCE,
                event -> Retrying.untilOk(PATIENCE, () -> nextNode().put(INBOX + "/" + keyOf(event), "")));

        long before = backlog();
        LoadRun beside = callers("callers beside a backlog", full / 2);
        long after = backlog();
        long start = System.nanoTime();
        Deadline draining = Deadline.after(DRAINING);
        for (boolean inTime = true; inTime && backlog() > 0; ) {
            inTime = draining.pause(POLL.multipliedBy(4));
        }
        double drainRate = after / ((System.nanoTime() - start) / 1e9);
        Parallel.map(events, REQUESTS_AT_ONCE, event -> checkOutput(keyOf(event), photoOf(event)));

        String what =
                "%% of callers at %.0f/s on time (alone %.1f%%) while a backlog went from %d to %d. Left alone it drained at %.0f/s; callers reach %.0f/s"
                        .formatted(full / 2, percentOnTime(alone), before, after, drainRate, full);
        report.add(Finding.atLeast("backlog", what, percentOnTime(beside), 99));
    }

    private LoadRun callers(String phase, double perSecond) {
        return rig.trials().check(phase, rig.trials().openLoop(rig.traffic(), perSecond, length));
    }

    private long backlog() {
        JsonNode triggers = Retrying.untilOk(PATIENCE, () -> nextNode().send("GET", "/v1/triggers"))
                .json();
        return triggers.findValues("backlog").stream()
                .mapToLong(backlog -> backlog.path("waiting").asLong()
                        + backlog.path("running").asLong())
                .sum();
    }

    private void putTrigger(String name, String source) {
        Job job = Mix.thumbnail(photos.getFirst());
        Map<String, Object> arguments = new Job(job.function(), source, job.extension(), job.options())
                .to(OUTBOX + "/{key}", 0)
                .arguments();
        String body = Json.compact(
                Map.of("prefix", INBOX + "/" + name + "/", "function", job.function(), "arguments", arguments));
        Retrying.untilOk(PATIENCE, () -> nextNode().send("PUT", "/v1/triggers/" + name, BodyPublishers.ofString(body)));
    }

    /** A second invocation for the same version would have made a second version of the output. */
    private Response checkOutput(String key, MediaObject photo) {
        Response output = Retrying.untilOk(PATIENCE, () -> nextNode().get(outputOf(key)));
        rig.references()
                .check(Mix.thumbnail(photo), output.body())
                .or(() -> output.header("X-Driftwood-Version").equals(Optional.of("1"))
                        ? Optional.empty()
                        : Optional.of("it was written twice"))
                .ifPresent(fault -> {
                    throw new LabException("a wrong answer: " + outputOf(key) + ": " + fault);
                });
        return output;
    }

    private MediaObject draw(SplittableRandom random) {
        return photos.get(random.nextInt(photos.size()));
    }

    private MediaObject photoOf(int event) {
        return photos.get(event % BACKLOG_TRIGGERS % photos.size());
    }

    private DriftwoodClient nextNode() {
        return rig.nodes().get(ThreadLocalRandom.current().nextInt(rig.nodes().size()));
    }

    private static String keyOf(int event) {
        return "queue" + event % BACKLOG_TRIGGERS + "/" + event;
    }

    private static String outputOf(String key) {
        return OUTBOX + "/" + key + ".jpg";
    }

    private static double percentOnTime(LoadRun run) {
        return 100.0 * run.all().onTime() / run.all().sent();
    }
}
