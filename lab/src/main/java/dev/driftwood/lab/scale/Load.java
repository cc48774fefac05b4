package dev.driftwood.lab.scale;

import dev.driftwood.base.Deadline;
import dev.driftwood.client.NodeClient;
import dev.driftwood.lab.chaos.history.Digest;
import dev.driftwood.lab.chaos.history.Event;
import dev.driftwood.lab.chaos.history.History;
import dev.driftwood.lab.chaos.history.LineFile;
import dev.driftwood.lab.chaos.history.Reply;
import dev.driftwood.lab.chaos.history.Reply.Standing;
import dev.driftwood.lab.chaos.workload.Clients;
import dev.driftwood.lab.chaos.workload.FinalAudit;
import dev.driftwood.lab.chaos.workload.PlannedInvocation;
import dev.driftwood.lab.client.DedicatedConnections;
import dev.driftwood.lab.load.Arrivals;
import dev.driftwood.lab.load.LoadGenerator;
import dev.driftwood.lab.load.Send;
import dev.driftwood.lab.media.Zipf;
import dev.driftwood.lab.scale.Customers.Output;
import dev.driftwood.tooling.ClusterFile;
import dev.driftwood.tooling.Folders;
import dev.driftwood.tooling.Json;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;

/** One part of an open-loop load: arrivals go on however slowly the cluster answers. It runs once. */
public final class Load {
    private static final String CALLS_FILE = "calls.jsonl";
    private static final Duration SETTLING = Duration.ofMinutes(2);

    /** A line of {@link #CALLS_FILE}. */
    record Ended(
            String id,
            String function,
            String arguments,
            long dueMillis,
            long lagMicros,
            long tookMicros,
            long nativeMicros,
            String ending) {}

    /** @param start the same for every part */
    public record Plan(Catalogue catalogue, Traffic traffic, Instant start, Part part) {}

    private final ClusterFile cluster;
    private final Plan plan;
    private final Consumer<String> progress;
    private final Zipf popularity;
    private final SplittableRandom random = new SplittableRandom();

    /** An errand that is due beyond this is not sent, and counts against the cluster. */
    private final Semaphore inFlight = new Semaphore(LoadGenerator.MAX_IN_FLIGHT);

    private final Map<URI, NodeClient> connections = new HashMap<>();
    private final Clients unrecorded;
    private final Balancer balancer;
    private final Customers customers;
    private final Queue<Output> toReadBack = new ConcurrentLinkedQueue<>();
    private final List<Errand> toAudit = new ArrayList<>();
    private long sent;

    public Load(ClusterFile cluster, Plan plan, Consumer<String> progress) {
        this.cluster = cluster;
        this.plan = plan;
        this.progress = progress;
        this.popularity = new Zipf(plan.catalogue().size(), plan.traffic().zipfExponent());
        this.unrecorded = clients(_ -> {});
        this.balancer = new Balancer(unrecorded.all());
        this.customers = new Customers(balancer);
    }

    /** Leaves its results and a line for each call in the folder, and its history if it records one. */
    public Results run(Path dir) {
        Folders.create(dir);
        if (plan.traffic().recorded() == 0) {
            return run(dir, unrecorded);
        }
        try (var history = new LineFile<Event>(dir.resolve(History.EVENTS_FILE))) {
            Clients recorded = clients(history::add);
            Results results = run(dir, recorded);
            audit(recorded, history);
            return results;
        }
    }

    private Results run(Path dir, Clients recorded) {
        List<Score> scores = plan.traffic().steps().stream().map(Score::of).toList();
        try (balancer;
                var calls = new LineFile<Ended>(dir.resolve(CALLS_FILE))) {
            progress.accept(Score.HEADING);
            long from = System.nanoTime()
                    + Duration.between(Instant.now(), plan.start()).toNanos();
            try (var steps = Executors.newVirtualThreadPerTaskExecutor()) {
                for (Score score : scores) {
                    LoadGenerator errands = offer(score, from, recorded, calls);
                    from += Duration.ofSeconds(score.step().seconds()).toNanos();
                    steps.execute(() -> {
                        try {
                            errands.close();
                        } finally {
                            progress.accept(score.row());
                        }
                    });
                }
            }
            customers.readBack(List.copyOf(toReadBack), unrecorded);
        }
        var results = new Results(
                1, plan.start().getEpochSecond(), scores, toReadBack.size(), customers.wrong(), customers.examples());
        Json.write(dir.resolve(Results.FILE), results);
        return results;
    }

    /** Returns when the step's last errand has begun. */
    private LoadGenerator offer(Score score, long fromNanos, Clients recorded, LineFile<Ended> calls) {
        var errands = new LoadGenerator();
        double perSecond = (double) score.step().perSecond() / plan.part().count();
        Arrivals.poisson(perSecond, Duration.ofSeconds(score.step().seconds()), random)
                .forEach(after -> {
                    String id =
                            plan.start().getEpochSecond() + "-" + plan.part().index() + "-" + sent++;
                    Errand drawn = plan.catalogue().errand(id, popularity.draw(random), random);
                    Errand errand = plan.traffic().routesIds() ? drawn.routedToItsOutput() : drawn;
                    boolean isRecorded = random.nextDouble() < plan.traffic().recorded();
                    Deadline due = LoadGenerator.waitUntil(fromNanos, after);
                    boolean isSent = errands.tryBegin(inFlight, () -> {
                        Optional<Output> output = send(errand, isRecorded ? recorded : unrecorded, due, score, calls);
                        output.filter(_ -> isRecorded).ifPresent(saved -> customers.readBack(saved, recorded));
                    });
                    if (!isSent) {
                        score.count("not sent");
                    } else if (isRecorded) {
                        toAudit.add(errand);
                    }
                });
        return errands;
    }

    private Optional<Output> send(Errand errand, Clients clients, Deadline due, Score score, LineFile<Ended> calls) {
        long lag = System.nanoTime() - due.nanoTime();
        score.lags().add(lag);
        Reply reply = customers.send(errand, clients);
        long took = System.nanoTime() - due.nanoTime();
        String ending = endingOf(reply, Send.isOnTime(Duration.ofNanos(took), errand.nativeCpu()));
        score.count(ending);
        PlannedInvocation order = errand.order();
        calls.add(new Ended(
                order.id(),
                order.function(),
                order.arguments(),
                Instant.now().minusNanos(took).toEpochMilli(),
                lag / 1000,
                took / 1000,
                errand.nativeCpu().toNanos() / 1000,
                ending));
        if (!(reply instanceof Standing outcome && outcome.succeeded())) {
            return Optional.empty();
        }
        score.waits().add(took);
        Optional<Output> output =
                outcome.writes().stream().findFirst().map(write -> new Output(write, errand.content()));
        output.filter(_ -> ThreadLocalRandom.current().nextDouble()
                        < plan.traffic().readBack())
                .ifPresent(toReadBack::add);
        return output;
    }

    private static String endingOf(Reply reply, boolean isInTime) {
        if (!(reply instanceof Standing outcome)) {
            return "unanswered";
        }
        if (outcome.succeeded()) {
            return isInTime ? Score.ON_TIME : Score.LATE;
        }
        return (outcome.state() + " " + outcome.errorCode()).strip();
    }

    /** Whoever makes faults ends them with the load, and the audit waits for the last node to return. */
    private void audit(Clients recorded, LineFile<Event> history) {
        Deadline patience = Deadline.after(SETTLING);
        for (NodeClient node : connections.values()) {
            patience.await(node::isReady);
        }
        Map<String, Digest> contents = new HashMap<>();
        toAudit.forEach(errand -> contents.put(errand.output(), errand.content()));
        var audit = new FinalAudit(
                recorded,
                (key, bytes) -> Optional.of(Digest.of(bytes))
                        .filter(found -> !found.equals(contents.get(key)))
                        .map(found -> found + " instead of " + contents.get(key)));
        List<String> ids = toAudit.stream().map(errand -> errand.order().id()).toList();
        history.add(new Event.Audited(audit.of(ids, contents.keySet(), List.of())));
    }

    private Clients clients(Consumer<Event> history) {
        var clients = new Clients(history);
        for (ClusterFile.Node node : cluster.nodes()) {
            clients.add(
                    new Event.Node(node.name(), node.role(), node.rack()),
                    connections.computeIfAbsent(node.url(), url -> DedicatedConnections.to(url, cluster.token())));
        }
        return clients;
    }
}
