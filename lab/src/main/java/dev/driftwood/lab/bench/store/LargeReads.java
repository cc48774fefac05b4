package dev.driftwood.lab.bench.store;

import dev.driftwood.base.Deadline;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.host.Cores;
import dev.driftwood.lab.host.HostProcess;
import dev.driftwood.tooling.CommandException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * A node and nginx serve the same bytes from a warm page cache, on the same cores, to the same client. They take turns,
 * so that whatever else the host is doing hits both.
 *
 * @param overNginx the median of the rounds' ratios
 */
public record LargeReads(double overNginx, List<Turn> driftwood, List<Turn> nginx) {
    private static final int MIB = 1 << 20;
    private static final int OBJECTS = 32;
    private static final int CONNECTIONS = 16;
    private static final int ROUNDS = 5;
    private static final Duration WARM_UP = Duration.ofSeconds(10);
    private static final Duration TURN = Duration.ofSeconds(3);

    /** @param busyCores well under the server's cores means that something else was the bottleneck */
    public record Turn(double mibPerSecond, double busyCores) {}

    static LargeReads measure(LabNode node, Cores cores, Path dir, SplittableRandom random) {
        List<SeededContent> objects = IntStream.range(0, OBJECTS)
                .mapToObj(i -> SeededContent.generate(
                        StoreBenchmark.BUCKET + "/large-" + i, random.nextLong(), random.nextInt(8 * MIB, 60 * MIB)))
                .toList();
        var toNode = new Connections(node.url(), node.client().token());
        for (SeededContent object : objects) {
            toNode.put(List.of(object));
            if (!node.client().replicas(object.name()).nodes().contains(node.name())) {
                throw new CommandException("local reads need a cluster in which " + node + " holds every object");
            }
        }
        HostProcess process = node.process().orElseThrow();
        try (var yardstick = new NginxBaseline(dir, objects, cores)) {
            var toNginx = new Connections(yardstick.url(), toNode.token());
            read(toNginx, objects, TURN, random.nextLong(), yardstick::cpuTime);
            read(toNode, objects, WARM_UP, random.nextLong(), process::cpuTime);
            var ours = new ArrayList<Turn>();
            var theirs = new ArrayList<Turn>();
            for (int round = 0; round < ROUNDS; round++) {
                long seed = random.nextLong();
                ours.add(read(toNode, objects, TURN, seed, process::cpuTime));
                theirs.add(read(toNginx, objects, TURN, seed, yardstick::cpuTime));
            }
            double[] ratios = IntStream.range(0, ROUNDS)
                    .mapToDouble(round -> ours.get(round).mibPerSecond / theirs.get(round).mibPerSecond)
                    .sorted()
                    .toArray();
            return new LargeReads(ratios[ROUNDS / 2], ours, theirs);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Turn read(
            Connections server, List<SeededContent> objects, Duration length, long seed, Supplier<Duration> cpuTime) {
        Duration cpuBefore = cpuTime.get();
        long start = System.nanoTime();
        Deadline end = Deadline.after(length);
        List<Long> bytes = server.run(CONNECTIONS, (number, connection) -> {
            var random = new SplittableRandom(seed + number);
            long total = 0;
            while (!end.hasPassed()) {
                SeededContent object = objects.get(random.nextInt(objects.size()));
                connection.verify(object);
                total += object.size();
            }
            return total;
        });
        double nanos = (double) (System.nanoTime() - start);
        double mib = (double) bytes.stream().mapToLong(Long::longValue).sum() / MIB;
        return new Turn(
                mib / (nanos / 1e9), (double) cpuTime.get().minus(cpuBefore).toNanos() / nanos);
    }
}
