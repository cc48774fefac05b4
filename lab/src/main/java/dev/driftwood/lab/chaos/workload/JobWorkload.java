package dev.driftwood.lab.chaos.workload;

import com.fasterxml.jackson.databind.JsonNode;
import dev.driftwood.base.Deadline;
import dev.driftwood.client.NoReplyException;
import dev.driftwood.client.NodeClient;
import dev.driftwood.client.Response;
import dev.driftwood.lab.Parallel;
import dev.driftwood.lab.chaos.history.Reply;
import dev.driftwood.lab.chaos.history.Request;
import dev.driftwood.lab.chaos.history.Script;
import dev.driftwood.lab.chaos.history.Value;
import dev.driftwood.lab.chaos.workload.Clients.Target;
import dev.driftwood.lab.client.Retrying;
import dev.driftwood.tooling.Json;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** The jobs of {@link Traffic#JOBS}. Each appends one line to the tally of each of its objects. */
final class JobWorkload {
    private static final Duration PATIENCE = Duration.ofMinutes(1);
    private static final Duration DRAINING = Duration.ofMinutes(3);
    private static final Duration PAUSE = Duration.ofMillis(500);
    private static final int MAX_JOBS = 60;
    private static final int OBJECTS = 24;
    private static final int READS_AT_ONCE = 32;

    /** It makes each job last long enough to meet faults. */
    private static final double RATE = 2;

    private final Clients clients;
    private final NoticeReceiver receiver;
    private final Queue<Request.Tally> tallies = new ConcurrentLinkedQueue<>();
    private final AtomicInteger jobs = new AtomicInteger();

    /** Every node must be up. */
    JobWorkload(Clients clients, String bucket) {
        this.clients = clients;
        NodeClient node = clients.all().getFirst().http();
        Retrying.untilOk(PATIENCE, () -> node.createBucket(Request.Tally.bucketBeside(bucket)));
        receiver = new NoticeReceiver(node.url(), clients.history());
    }

    /** Writes objects, starts a job over them, writes more among them, and may pause the job for a moment. */
    void run(String job, Keys keys, RandomGenerator random) {
        if (jobs.incrementAndGet() > MAX_JOBS) {
            return;
        }
        write(job, keys, "-before");
        boolean hasStarted = false;
        for (Deadline deadline = Deadline.after(PATIENCE); !hasStarted && deadline.pause(PAUSE); ) {
            hasStarted = start(job, keys.prefix() + job + "-");
        }
        write(job, keys, "-after");
        if (random.nextBoolean()) {
            List.of("/pause", "/resume").forEach(action -> ask("POST", "/v1/jobs/" + job + action));
        }
    }

    /** Waits for the jobs to end, reads every tally, and waits for the notices that those show to be owed. */
    void audit() {
        try (receiver) {
            receiver.takeAll();
            await(this::areDone);
            Deadline reading = Deadline.after(DRAINING);
            List<Request.Tally> owed = Parallel.map(
                            tallies, READS_AT_ONCE, tally -> Optional.of(tally).filter(_ -> hasLines(tally, reading)))
                    .stream()
                    .flatMap(Optional::stream)
                    .toList();
            await(() -> owed.stream().allMatch(receiver::hasTaken));
        }
    }

    private void write(String job, Keys keys, String suffix) {
        Parallel.forEach(IntStream.range(0, OBJECTS).boxed().toList(), number -> {
            String object = keys.use(job + "-" + number + suffix);
            clients.put(
                    anyNode(), object, Value.of(job, number, Value.LEAST_BYTES).bytes(), Request.ALWAYS);
            tallies.add(new Request.Tally(object, job));
        });
    }

    private boolean start(String job, String prefix) {
        String tally = new Request.Tally(prefix.substring(0, prefix.indexOf('/')) + "/{key}", job).key();
        List<Script.Step> steps = List.of(
                new Script.Step(Script.Action.APPEND, List.of(tally), Request.Tally.label("{version}", 0)),
                new Script.Step(Script.Action.COMPUTE, List.of(tally), null));
        String body = Json.compact(Map.of(
                "prefix",
                prefix,
                "function",
                Request.Invoke.PROBE,
                "arguments",
                new Script(job + " {object}", steps, 0),
                "rate",
                RATE,
                "notify",
                receiver.url()));
        Target node = anyNode();
        return clients.call(
                        node,
                        new Request.StartJob(prefix, job),
                        () -> Clients.saved(node.http().send("PUT", "/v1/jobs/" + job, BodyPublishers.ofString(body))))
                instanceof Reply.Saved;
    }

    /** It resumes those whose own resumption met a fault. */
    private boolean areDone() {
        Optional<List<JsonNode>> unfinished = ask("GET", "/v1/jobs")
                .map(reply -> reply.path("jobs")
                        .valueStream()
                        .filter(job -> !job.path("state").asText().equals("done"))
                        .toList());
        unfinished.orElse(List.of()).stream()
                .filter(job -> job.path("state").asText().equals("paused"))
                .forEach(job -> ask("POST", "/v1/jobs/" + job.path("name").asText() + "/resume"));
        return unfinished.filter(List::isEmpty).isPresent();
    }

    private boolean hasLines(Request.Tally tally, Deadline deadline) {
        Reply reply;
        do {
            Target node = anyNode();
            reply = clients.call(node, tally, () -> Clients.lines(node.http().get(tally.key())));
        } while (!FinalAudit.isFinal(reply) && deadline.pause(PAUSE));
        return reply instanceof Reply.Found;
    }

    private Optional<JsonNode> ask(String method, String target) {
        try {
            return Optional.of(anyNode().http().send(method, target))
                    .filter(Response::ok)
                    .map(Response::json);
        } catch (NoReplyException _) {
            return Optional.empty();
        }
    }

    private static void await(BooleanSupplier condition) {
        Deadline deadline = Deadline.after(DRAINING);
        for (boolean inTime = true; inTime && !condition.getAsBoolean(); ) {
            inTime = deadline.pause(PAUSE);
        }
    }

    private Target anyNode() {
        return clients.any(ThreadLocalRandom.current());
    }
}
