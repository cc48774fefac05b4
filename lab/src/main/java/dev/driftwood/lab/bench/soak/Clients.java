package dev.driftwood.lab.bench.soak;

import dev.driftwood.client.InvocationReply;
import dev.driftwood.client.NodeClient;
import dev.driftwood.client.RequestException;
import dev.driftwood.client.Response;
import dev.driftwood.lab.Parallel;
import dev.driftwood.lab.client.DedicatedConnections;
import dev.driftwood.lab.client.Retrying;
import dev.driftwood.lab.load.Call;
import dev.driftwood.tooling.CommandException;
import dev.driftwood.tooling.Json;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** What the soak test's clients do. Each action checks its answers, and throws at the first wrong one. Thread-safe. */
final class Clients {
    private static final Duration PATIENCE = Duration.ofMinutes(1);
    private static final String BUCKET = "soak";
    private static final int SOURCES = 16;
    private static final int SOURCE_BYTES = 2 << 20;
    private static final int BURST = 24;
    private static final int CALLS_FOR_EACH_WRITE = 4;
    /** Most outputs are small enough for a shard's table. The rest are files. */
    private static final int CALLS_FOR_EACH_LARGE = 16;

    private static final int SMALL_BYTES = 4 << 10;
    private static final int LARGE_BYTES = 260 << 10;

    private final List<NodeClient> nodes;
    private final Deployments deployments;
    private final byte[][] sources = new byte[SOURCES][SOURCE_BYTES];
    private final LongAdder succeeded = new LongAdder();
    private final LongAdder refused = new LongAdder();

    Clients(List<NodeClient> nodes, Deployments deployments) {
        this.nodes = nodes;
        this.deployments = deployments;
    }

    void storeSources() {
        patiently(() -> anyNode().createBucket(BUCKET));
        for (int source = 0; source < SOURCES; source++) {
            byte[] bytes = sources[source];
            String name = nameOfSource(source);
            new Random().nextBytes(bytes);
            patiently(() -> anyNode().put(name, bytes));
        }
    }

    long succeeded() {
        return succeeded.sum();
    }

    long refused() {
        return refused.sum();
    }

    NodeClient anyNode() {
        return nodes.get(ThreadLocalRandom.current().nextInt(nodes.size()));
    }

    void callOnce() {
        deployments.pick(ThreadLocalRandom.current()).ifPresent(function -> call(anyNode(), function, BUCKET));
    }

    /** Many calls of one function at once make a node open many sandboxes for it. */
    void callInABurst() {
        NodeClient node = anyNode();
        deployments
                .pick(ThreadLocalRandom.current())
                .ifPresent(function ->
                        Parallel.forEach(Collections.nCopies(BURST, function), _ -> call(node, function, BUCKET)));
    }

    /** A tenant arrives with a new bucket, a new key and a new connection, makes a call, and leaves nothing behind. */
    void visitAsANewTenant() {
        String bucket = "tenant-" + UUID.randomUUID();
        NodeClient owner = anyNode();
        patiently(() -> owner.createBucket(bucket));
        String grants = Json.compact(Map.of(
                "name", bucket,
                "read", List.of(BUCKET + "/", bucket + "/"),
                "write", List.of(bucket + "/"),
                "invoke", List.of(Deployments.nameOf(0))));
        var key = patiently(() -> owner.send("POST", "/v1/keys", BodyPublishers.ofString(grants)))
                .json();
        var tenant = DedicatedConnections.to(anyNode().url(), key.path("token").asText());
        try (var _ = tenant.http()) {
            call(tenant, 0, bucket);
        }
        remove(() -> owner.send("DELETE", "/v1/keys/" + key.path("access_key").asText()));
        remove(() -> owner.delete(bucket));
    }

    /** Returns the invocation's id. Its output, if it has one, is read back and deleted. */
    String call(NodeClient node, int function, String outputBucket) {
        RandomGenerator random = ThreadLocalRandom.current();
        String id = UUID.randomUUID().toString();
        int source = random.nextInt(SOURCES);
        int length = random.nextInt(CALLS_FOR_EACH_LARGE) == 0 ? LARGE_BYTES : 1 + random.nextInt(SMALL_BYTES);
        int offset = random.nextInt(SOURCE_BYTES - length);
        byte[] range = Arrays.copyOfRange(sources[source], offset, offset + length);
        Optional<String> output =
                Optional.of(outputBucket + "/" + id).filter(_ -> random.nextInt(CALLS_FOR_EACH_WRITE) == 0);
        var argv = new ArrayList<>(
                List.of("soak", nameOfSource(source), Integer.toString(offset), Integer.toString(length)));
        output.ifPresent(argv::add);

        int leastVersion = deployments.confirmedVersionOf(function);
        InvocationReply reply = Retrying.untilEnded(PATIENCE, () -> {
            InvocationReply answer = node.invokeAs(id, Deployments.nameOf(function), Map.of("argv", argv));
            refused.add(answer.state().equals("refused") ? 1 : 0);
            return answer;
        });
        Optional<String> fault = faultInResult(reply, function, leastVersion, range)
                .or(() -> output.flatMap(name -> Call.checkOutput(
                        reply,
                        node,
                        name,
                        bytes -> Optional.of("its output differs").filter(_ -> !Arrays.equals(bytes, range)))));
        if (fault.isPresent()) {
            throw new CommandException("a wrong answer from %s, since %s: %s"
                    .formatted(Deployments.nameOf(function), fault.get(), reply.json()));
        }
        output.ifPresent(name -> patiently(() -> node.delete(name)));
        succeeded.increment();
        return id;
    }

    private Optional<String> faultInResult(InvocationReply reply, int function, int leastVersion, byte[] range) {
        if (!reply.succeeded() || !reply.result().matches("[0-9]{1,8} [0-9]+\n")) {
            return Optional.of("it gave no result");
        }
        int version =
                Integer.parseInt(reply.result().substring(0, reply.result().indexOf(' ')));
        if (version < leastVersion || !deployments.wasSentAs(version, function)) {
            return Optional.of("it ran version " + version + ", after " + leastVersion + " was deployed");
        }
        int hash = version;
        for (byte next : range) {
            hash = 31 * hash + Byte.toUnsignedInt(next);
        }
        String expected = version + " " + Integer.toUnsignedString(hash) + "\n";
        return Optional.of("it should have printed " + expected)
                .filter(_ -> !reply.result().equals(expected));
    }

    private static String nameOfSource(int source) {
        return BUCKET + "/source-" + source;
    }

    /** A deletion whose outcome was not told may have happened, and its repeat then finds nothing. */
    private static void remove(Supplier<Response> deletion) {
        var isInDoubt = new AtomicBoolean();
        var isGone = new AtomicBoolean();
        try {
            patiently(() -> {
                // A try that gets no reply throws, and leaves the doubt.
                boolean wasInDoubt = isInDoubt.getAndSet(true);
                Response response = deletion.get();
                isInDoubt.set(wasInDoubt || response.status() == 504);
                isGone.set(wasInDoubt && response.status() == 404);
                return response;
            });
        } catch (RequestException e) {
            if (!isGone.get()) {
                throw e;
            }
        }
    }

    private static Response patiently(Supplier<Response> request) {
        return Retrying.untilOk(PATIENCE, request);
    }
}
