package dev.driftwood.lab.chaos.workload;

import com.fasterxml.jackson.databind.JsonNode;
import dev.driftwood.base.Deadline;
import dev.driftwood.client.NoReplyException;
import dev.driftwood.client.NodeClient;
import dev.driftwood.client.Response;
import dev.driftwood.lab.Parallel;
import dev.driftwood.lab.chaos.check.WorkflowCheck;
import dev.driftwood.lab.chaos.history.Event;
import dev.driftwood.lab.chaos.history.Span;
import dev.driftwood.tooling.Checkout;
import dev.driftwood.tooling.Json;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** The workflows of {@link Traffic#WORKFLOWS}. Their clients resend each start, cancel some, and leave others without looking again. */
public final class WorkflowWorkload {
    public static final String FUNCTION = "chaos_workflow";

    private static final Duration PATIENCE = Duration.ofSeconds(30);
    private static final Duration DRAINING = Duration.ofMinutes(5);
    private static final Duration REPLY_WAIT = Duration.ofSeconds(10);
    private static final Duration PAUSE = Duration.ofMillis(300);
    private static final int LONGEST_SLEEP_MS = 3000;
    private static final int AT_ONCE = 32;

    /** The larger is too much for a shard's log. */
    private static final List<Integer> STATE_KIB = List.of(0, 16, 600);

    private final Clients clients;
    private final String bucket;
    private final Queue<Run> runs = new ConcurrentLinkedQueue<>();

    private final class Run {
        final String id;
        final long start = Span.now();
        final Set<String> endings = ConcurrentHashMap.newKeySet();
        volatile boolean wasAccepted;
        volatile boolean mayBeCancelled;
        volatile int linesAtFirstEnding = -1;

        Run(String id) {
            this.id = id;
        }

        String log() {
            return bucket + "/workflows/" + id;
        }

        String path() {
            return "/v1/workflows/" + id;
        }
    }

    /** The function must be deployed, and the bucket made. */
    public WorkflowWorkload(Clients clients, String bucket) {
        this.clients = clients;
        this.bucket = bucket;
    }

    public static Path module() {
        return Checkout.root().resolve("build/chaos/workflow.wasm");
    }

    public void run(String id, RandomGenerator random) {
        var run = new Run(id);
        runs.add(run);
        String arguments = Json.compact(Map.of(
                "log", run.log(),
                "name", WorkflowCheck.ROOT,
                "depth", WorkflowCheck.DEPTH,
                "sleep_ms", random.nextInt(LONGEST_SLEEP_MS),
                "live_state_kib", STATE_KIB.get(random.nextInt(STATE_KIB.size()))));
        Deadline deadline = Deadline.after(PATIENCE);
        for (int sends = 1 + random.nextInt(2); sends > 0; sends--) {
            run.wasAccepted |= ask(
                            deadline,
                            Response::ok,
                            node -> node.send(
                                    "POST",
                                    "/v1/functions/" + FUNCTION + "/workflows",
                                    BodyPublishers.ofString(arguments),
                                    "Idempotency-Key",
                                    id))
                    .isPresent();
        }
        if (random.nextInt(4) == 0) {
            deadline.pause(Duration.ofMillis(random.nextInt(2 * LONGEST_SLEEP_MS)));
            run.mayBeCancelled = true;
            var _ = ask(deadline, Response::ok, node -> node.send("DELETE", run.path()));
        }
        if (run.wasAccepted && random.nextBoolean() && awaitEnd(run, deadline)) {
            readLog(run, deadline).ifPresent(lines -> run.linesAtFirstEnding = lines.size());
        }
    }

    /** Waits for every workflow to end, and records what it did. The faults must be over, and every client gone. */
    public void audit() {
        Deadline deadline = Deadline.after(DRAINING);
        var _ = Parallel.map(runs, AT_ONCE, run -> {
            if (!awaitEnd(run, deadline)) {
                run.endings.add("still running");
            }
            List<String> lines = readLog(run, Deadline.after(PATIENCE)).orElse(List.of("unreadable"));
            clients.history()
                    .accept(new Event.Workflow(
                            new Span(run.start, Span.now()),
                            run.id,
                            run.wasAccepted,
                            run.mayBeCancelled,
                            List.copyOf(run.endings),
                            run.linesAtFirstEnding < 0 ? lines.size() : run.linesAtFirstEnding,
                            lines));
            return run;
        });
    }

    private boolean awaitEnd(Run run, Deadline deadline) {
        Predicate<Response> hasEnded = reply -> reply.status() == 404
                || (reply.ok() && !reply.json().path("state").asText().equals("running"));
        Optional<String> ending = ask(deadline, hasEnded, node -> node.send("GET", run.path()))
                .map(reply -> reply.ok() ? endingOf(reply.json()) : Event.Workflow.ABSENT);
        ending.ifPresent(run.endings::add);
        return ending.isPresent();
    }

    private static String endingOf(JsonNode record) {
        String state = record.path("state").asText();
        return switch (state) {
            case "succeeded" -> state + " " + record.path("result").asText();
            case "failed" -> state + " " + record.path("error");
            default -> state;
        };
    }

    private Optional<List<String>> readLog(Run run, Deadline deadline) {
        return ask(deadline, reply -> reply.ok() || reply.status() == 404, node -> node.get(run.log()))
                .map(reply -> reply.ok() ? reply.text().lines().toList() : List.of());
    }

    private Optional<Response> ask(
            Deadline deadline, Predicate<Response> isEnough, Function<NodeClient, Response> request) {
        do {
            try {
                Response reply = request.apply(
                        clients.any(ThreadLocalRandom.current()).http().withTimeout(REPLY_WAIT));
                if (isEnough.test(reply)) {
                    return Optional.of(reply);
                }
            } catch (NoReplyException _) {
                // The next try may go to another node.
            }
        } while (deadline.pause(PAUSE));
        return Optional.empty();
    }
}
