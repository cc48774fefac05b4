package dev.driftwood.lab.chaos.workload;

import com.fasterxml.jackson.databind.JsonNode;
import dev.driftwood.base.Deadline;
import dev.driftwood.client.NoReplyException;
import dev.driftwood.client.Response;
import dev.driftwood.lab.Parallel;
import dev.driftwood.lab.chaos.history.Reply;
import dev.driftwood.lab.chaos.history.Request;
import dev.driftwood.lab.chaos.history.Script;
import dev.driftwood.lab.chaos.history.Script.Action;
import dev.driftwood.lab.chaos.history.Value;
import dev.driftwood.lab.chaos.workload.Clients.Target;
import dev.driftwood.lab.client.Retrying;
import dev.driftwood.tooling.CommandException;
import dev.driftwood.tooling.Json;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;

/**
 * The triggers of {@link Traffic#TRIGGERS}. For each version, a trigger appends two lines to that object's tally, with some
 * computing between them. So a tally shows how often each version was acted on, and whether a retry repeated a write.
 */
final class TriggerWorkload {
    private static final Duration SETTING_UP = Duration.ofMinutes(1);
    private static final Duration DRAINING = Duration.ofMinutes(3);
    private static final Duration PAUSE = Duration.ofMillis(500);
    private static final Duration FOLLOWING_PAUSE = Duration.ofSeconds(1);
    private static final int MAX_LATE_TRIGGERS = 60;
    private static final int READS_AT_ONCE = 32;

    private final Clients clients;
    private final String bucket;
    private final Map<String, String> prefixesByTrigger = new ConcurrentHashMap<>();
    private final AtomicInteger lateTriggers = new AtomicInteger();

    /** Makes a trigger for the whole of the watched bucket. Every node must be up. */
    TriggerWorkload(Clients clients, String watchedBucket) {
        this.clients = clients;
        this.bucket = Request.Tally.bucketBeside(watchedBucket);
        Target node = clients.all().getFirst();
        Retrying.untilOk(SETTING_UP, () -> node.http().createBucket(bucket));
        if (!watch(node, watchedBucket, watchedBucket + "/")) {
            throw new CommandException("cannot make a trigger");
        }
    }

    /** Makes a trigger, and then at once writes through every node, since one that is cut off cannot have heard of it. */
    void watchAndWrite(String name, Keys keys, RandomGenerator random) {
        String start = "late-" + name + "-";
        if (lateTriggers.incrementAndGet() <= MAX_LATE_TRIGGERS
                && watch(clients.any(random), name, keys.prefix() + start)) {
            byte[] value = Value.of(name, 0, Value.LEAST_BYTES).bytes();
            Parallel.forEach(
                    clients.all(), node -> clients.put(node, keys.use(start + node.name()), value, Request.ALWAYS));
        }
    }

    /** Writes a new object, and reads its tally until the trigger is done with it, so that the checks can time that. */
    void writeAndFollow(String name, Keys keys, RandomGenerator random) {
        String object = keys.own(name);
        byte[] value = Value.of(name, 0, Value.LEAST_BYTES).bytes();
        if (clients.put(clients.any(random), object, value, Request.ALWAYS) instanceof Reply.Saved) {
            var tally = new Request.Tally(object, keys.bucket());
            Deadline patience = Deadline.after(RetryPolicy.INSISTENT.patience());
            for (boolean done = false; !done && patience.pause(FOLLOWING_PAUSE); ) {
                done = read(tally) instanceof Reply.Found found
                        && found.lines() != null
                        && found.lines().size() > 1;
            }
        }
    }

    /** Races a new object's call with its delete, and then reads the tally, which may not grow any more. */
    void writeAndDelete(String name, Keys keys, RandomGenerator random) {
        String object = keys.own(name);
        byte[] value = Value.of(name, 0, Value.LEAST_BYTES).bytes();
        if (clients.put(clients.any(random), object, value, Request.ALWAYS) instanceof Reply.Saved) {
            var _ = clients.delete(clients.any(random), object);
            var _ = read(new Request.Tally(object, keys.bucket()));
        }
    }

    /** Waits for the backlogs to drain, and then reads the tally of each of the objects under each trigger. */
    void audit(Collection<String> objects) {
        Deadline draining = Deadline.after(DRAINING);
        for (boolean inTime = true; inTime && !areDrained(); ) {
            inTime = draining.pause(PAUSE);
        }
        List<Request.Tally> tallies = prefixesByTrigger.entrySet().stream()
                .flatMap(trigger -> objects.stream()
                        .filter(object -> object.startsWith(trigger.getValue()))
                        .map(object -> new Request.Tally(object, trigger.getKey())))
                .toList();
        Deadline reading = Deadline.after(DRAINING);
        Parallel.map(tallies, READS_AT_ONCE, tally -> {
            Reply reply = read(tally);
            while (!FinalAudit.isFinal(reply) && reading.pause(PAUSE)) {
                reply = read(tally);
            }
            return reply;
        });
    }

    private boolean watch(Target node, String trigger, String prefix) {
        List<String> tally = List.of(tallyOf(trigger, "{key}"));
        List<Script.Step> steps = List.of(
                new Script.Step(Action.APPEND, tally, Request.Tally.label("{version}", 0)),
                new Script.Step(Action.COMPUTE, tally, null),
                new Script.Step(Action.APPEND, tally, Request.Tally.label("{version}", 1)));
        String body = Json.compact(
                Map.of("prefix", prefix, "function", Request.Invoke.PROBE, "arguments", new Script(trigger, steps, 0)));
        Reply reply = clients.call(
                node,
                new Request.Watch(prefix, trigger),
                () -> Clients.saved(node.http().send("PUT", "/v1/triggers/" + trigger, BodyPublishers.ofString(body))));
        if (reply instanceof Reply.Saved) {
            prefixesByTrigger.put(trigger, prefix);
        }
        return reply instanceof Reply.Saved;
    }

    private boolean areDrained() {
        try {
            Response reply = anyNode().http().send("GET", "/v1/triggers");
            return reply.ok() && reply.json().findValues("backlog").stream().allMatch(TriggerWorkload::isEmpty);
        } catch (NoReplyException _) {
            return false;
        }
    }

    private static boolean isEmpty(JsonNode backlog) {
        return List.of("waiting", "running", "unreachable_shards").stream()
                .allMatch(count -> backlog.path(count).asLong() == 0);
    }

    private Reply read(Request.Tally tally) {
        Target node = anyNode();
        return clients.call(node, tally, () -> Clients.lines(node.http().get(tally.key())));
    }

    private String tallyOf(String trigger, String key) {
        return bucket + "/" + trigger + "/" + key;
    }

    private Target anyNode() {
        return clients.any(ThreadLocalRandom.current());
    }
}
