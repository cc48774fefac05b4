package dev.driftwood.lab.bench.calls;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.driftwood.base.Deadline;
import dev.driftwood.client.InvocationReply;
import dev.driftwood.client.NodeClient;
import dev.driftwood.lab.Parallel;
import dev.driftwood.lab.bench.KernelCounters;
import dev.driftwood.lab.bench.PeerRequests;
import dev.driftwood.lab.bench.ThreadKind;
import dev.driftwood.lab.bench.store.StoreBenchmark;
import dev.driftwood.lab.client.Retrying;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.cluster.LocalCluster;
import dev.driftwood.tooling.CommandException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32;

/** Sends one kind of small request at a time, at random moments and to random nodes. A wrong answer or a refusal throws. */
public final class CallsBenchmark {
    private static final int OBJECTS = 96;
    private static final int SOURCE_BYTES = 260 << 10;
    private static final int RANGE_BYTES = 4 << 10;
    private static final int SMALL_BYTES = 10_000;
    private static final int LIVE_STATE_KIB = 16;
    private static final int CLIENTS = 16;
    private static final Duration PATIENCE = Duration.ofMinutes(1);

    public enum Row {
        /** A trivial call whose id has its home in its output's shard, as the shipped clients make it. */
        ROUTED,
        /** The same with an id that says nothing. */
        PLAIN,
        PUT,
        GET
    }

    /** For one request, on all nodes together. The CPU time leaves out the JIT's, and a wait counts from when the request was due. */
    public record Cost(
            double cpuMs, double jitMs, double medianMs, double p99Ms, double peerRequests, double switches) {}

    private record Output(String name, ByteBuffer content) {
        Output(String name, byte[] content) {
            this(name, ByteBuffer.wrap(content));
        }
    }

    private final LocalCluster cluster;
    private final List<NodeClient> clients;
    private final List<byte[]> sources =
            Stream.generate(CallsBenchmark::newSource).limit(OBJECTS).toList();
    private final Queue<Output> unchecked = new ConcurrentLinkedQueue<>();

    /** Stores the objects that the requests read. */
    public CallsBenchmark(LocalCluster cluster) {
        this.cluster = cluster;
        clients = cluster.nodes().stream().map(LabNode::client).toList();
        var _ = Parallel.map(IntStream.range(0, OBJECTS).boxed().toList(), CLIENTS, number -> {
            Retrying.untilOk(PATIENCE, () -> anyNode().put(name("source-" + number), sources.get(number)));
            return Retrying.untilOk(PATIENCE, () -> anyNode().put(name("small-" + number), smallPart(number, 0)));
        });
    }

    /** @param rate a second, for each node */
    public Cost measure(Row row, double rate, Duration length) {
        PeerRequests requestsBefore = PeerRequests.of(cluster);
        KernelCounters before = KernelCounters.of(cluster);
        double[] waits = offer(row, rate * clients.size(), length);
        KernelCounters spent = KernelCounters.of(cluster).since(before);
        double requests = PeerRequests.of(cluster).since(requestsBefore).all();
        checkOutputs();

        double jitMs = spent.usageOf(ThreadKind.JIT).cpuNanos() / 1e6;
        double switches = Arrays.stream(ThreadKind.values())
                .mapToLong(kind -> spent.usageOf(kind).switches())
                .sum();
        int count = waits.length;
        return new Cost(
                ((double) spent.cpuMs() - jitMs) / count,
                jitMs / count,
                waits[count / 2],
                waits[count * 99 / 100],
                requests / count,
                switches / count);
    }

    /** Returns the waits, in order of their length. There is at least one. */
    private double[] offer(Row row, double rate, Duration length) {
        var waits = new ArrayList<Future<Double>>();
        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            long end = System.nanoTime() + length.toNanos();
            for (long due = end - length.toNanos();
                    due - end <= 0;
                    due += (long) (1e9 / rate * ThreadLocalRandom.current().nextExponential())) {
                Deadline start = Deadline.at(due);
                StoreBenchmark.sleep(start.remaining());
                waits.add(threads.submit(() -> {
                    send(row);
                    return (System.nanoTime() - start.nanoTime()) / 1e6;
                }));
            }
        }
        for (Future<Double> wait : waits) {
            if (wait.state() == Future.State.FAILED) {
                throw new CommandException(
                        "a request failed: " + wait.exceptionNow().getMessage(), wait.exceptionNow());
            }
        }
        return waits.stream().mapToDouble(Future::resultNow).sorted().toArray();
    }

    private void send(Row row) {
        int number = ThreadLocalRandom.current().nextInt(OBJECTS);
        int offset = ThreadLocalRandom.current().nextInt(SOURCE_BYTES - SMALL_BYTES);
        String output = name("out-" + UUID.randomUUID());
        switch (row) {
            case GET -> check(new Output(name("small-" + number), smallPart(number, 0)));
            case PUT -> {
                byte[] content = smallPart(number, offset);
                anyNode().put(output, content).orThrow();
                unchecked.add(new Output(output, content));
            }
            case ROUTED, PLAIN -> invoke(row, number, offset, output);
        }
    }

    private void invoke(Row row, int number, int offset, String output) {
        var arguments = Map.of(
                "source",
                name("source-" + number),
                "offset",
                offset,
                "length",
                RANGE_BYTES,
                "live_state_kib",
                LIVE_STATE_KIB,
                "output",
                output);
        InvocationReply reply = row == Row.ROUTED
                ? anyNode().invokeAsNew(NodeClient.newId(arguments), "sample", arguments)
                : anyNode().invokeAs(UUID.randomUUID().toString(), "sample", arguments);
        var sum = new CRC32();
        sum.update(sources.get(number), offset, RANGE_BYTES);
        String expected = "%08x".formatted(sum.getValue());
        if (!reply.succeeded() || !reply.result().equals(expected)) {
            throw new CommandException("expected " + expected + ", and got " + reply);
        }
        unchecked.add(new Output(output, expected.getBytes(US_ASCII)));
    }

    private void checkOutputs() {
        var _ = Parallel.map(List.copyOf(unchecked), CLIENTS, output -> {
            check(output);
            return output;
        });
        unchecked.clear();
    }

    private void check(Output output) {
        if (!output.content()
                .equals(ByteBuffer.wrap(anyNode().get(output.name()).orThrow().body()))) {
            throw new CommandException(output.name() + " has the wrong bytes");
        }
    }

    private NodeClient anyNode() {
        return clients.get(ThreadLocalRandom.current().nextInt(clients.size()));
    }

    private byte[] smallPart(int number, int offset) {
        return Arrays.copyOfRange(sources.get(number), offset, offset + SMALL_BYTES);
    }

    private static String name(String key) {
        return StoreBenchmark.BUCKET + "/" + key;
    }

    private static byte[] newSource() {
        var bytes = new byte[SOURCE_BYTES];
        ThreadLocalRandom.current().nextBytes(bytes);
        return bytes;
    }
}
