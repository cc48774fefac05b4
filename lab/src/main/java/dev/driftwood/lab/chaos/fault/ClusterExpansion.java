package dev.driftwood.lab.chaos.fault;

import com.fasterxml.jackson.databind.JsonNode;
import dev.driftwood.base.Deadline;
import dev.driftwood.client.NodeClient;
import dev.driftwood.lab.Parallel;
import dev.driftwood.lab.client.Retrying;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.cluster.Role;
import dev.driftwood.tooling.CommandException;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Grows a cluster that holds data, and measures how even it ends up.
 *
 * @param step how many nodes are started at once. The next follow as soon as these are ready
 * @param objects how many files it holds, beside those of the campaign's load
 * @param kills how many nodes are killed, one at a time, while its shards split and move
 */
public record ClusterExpansion(int storage, int step, int objects, int kills, long seed) {
    private static final String BUCKET = "ballast";

    /** Just large enough to be a file. */
    private static final int OBJECT_BYTES = 258 << 10;

    private static final int CALLS_AT_ONCE = 8;
    private static final Duration CALL_PATIENCE = Duration.ofMinutes(1);
    private static final Duration PATIENCE = Duration.ofMinutes(20);
    private static final Duration LOOK_INTERVAL = Duration.ofSeconds(5);

    /** Over the storage nodes. */
    public record Spread(long least, double mean, long most) {
        static Spread of(Collection<Long> counts) {
            LongSummaryStatistics all =
                    counts.stream().mapToLong(count -> count).summaryStatistics();
            return new Spread(all.getMin(), all.getAverage(), all.getMax());
        }

        @Override
        public String toString() {
            return "%d to %d (mean %.1f)".formatted(least, most, mean);
        }
    }

    /** @param seconds from starting the first new node until nothing was left to split or move */
    public record Evenness(
            int nodes, int shardsBefore, int shards, long seconds, Spread replicas, Spread leaders, Spread objects) {}

    /** Throws if the cluster never comes to rest, or an object is not what was put. */
    public Evenness play(FaultableCluster stage) {
        var random = new SplittableRandom(seed);
        NodeClient founder = stage.nodes().getFirst().client();
        Retrying.untilOk(CALL_PATIENCE, () -> founder.createBucket(BUCKET));
        eachObject(number -> Retrying.untilOk(CALL_PATIENCE, () -> founder.put(name(number), content(number))));
        int shardsBefore = stage.status().orElseThrow().path("shards").asInt();

        Instant began = Instant.now();
        int waves = Math.ceilDiv(storage - holders(stage).size(), step);
        for (int wave = 0; wave < waves; wave++) {
            List<LabNode> newcomers = Stream.generate(() -> stage.cluster.addNode(Role.STORAGE))
                    .limit(Math.min(step, storage - holders(stage).size()))
                    .toList();
            // Joining impairs nobody, so every promise is due meanwhile. Clients hear of a node once it is ready.
            newcomers.forEach(stage::start);
            newcomers.forEach(stage::awaitReady);
            newcomers.forEach(stage::enlist);
            stage.note(newcomers + " have joined");
            for (int kill = kills * wave / waves; kill < kills * (wave + 1) / waves; kill++) {
                LabNode victim =
                        holders(stage).get(random.nextInt(holders(stage).size()));
                stage.impair("kill", List.of(victim), () -> {
                    stage.kill(victim);
                    stage.start(victim);
                });
            }
        }
        JsonNode status = awaitRest(stage);
        long seconds = Duration.between(began, Instant.now()).toSeconds();

        List<LabNode> nodes = holders(stage);
        Collection<Long> held =
                eachObject(number ->
                                checkedHolders(nodes.get(number % nodes.size()).client(), number))
                        .stream()
                        .flatMap(List::stream)
                        .collect(Collectors.groupingBy(node -> node, Collectors.counting()))
                        .values();
        return new Evenness(
                held.size(),
                shardsBefore,
                status.path("shards").asInt(),
                seconds,
                spreadOf("replicas", status),
                spreadOf("leaders", status),
                Spread.of(held));
    }

    private static JsonNode awaitRest(FaultableCluster stage) {
        for (Deadline deadline = Deadline.after(PATIENCE); deadline.pause(LOOK_INTERVAL); ) {
            JsonNode status = stage.status().orElse(null);
            if (status != null) {
                stage.note("%s shards, %s moving; replicas on a node: %s"
                        .formatted(status.path("shards"), status.path("moving"), spreadOf("replicas", status)));
                if (status.path("settled").asBoolean()) {
                    return status;
                }
            }
        }
        throw new CommandException("the cluster did not come to rest within " + PATIENCE.toMinutes() + " minutes");
    }

    private List<String> checkedHolders(NodeClient node, int number) {
        if (!Arrays.equals(
                Retrying.untilOk(CALL_PATIENCE, () -> node.get(name(number))).body(), content(number))) {
            throw new CommandException("wrong answer: " + name(number) + " is not what was put");
        }
        return node.replicas(name(number)).nodes();
    }

    private static Spread spreadOf(String count, JsonNode status) {
        return Spread.of(status.path("nodes")
                .valueStream()
                .filter(node -> node.path("role").asText().equals("storage"))
                .map(node -> node.path(count).asLong())
                .toList());
    }

    private static List<LabNode> holders(FaultableCluster stage) {
        return stage.cluster.nodes(Role.STORAGE);
    }

    private <T> List<T> eachObject(Function<Integer, T> call) {
        return Parallel.map(IntStream.range(0, objects).boxed().toList(), CALLS_AT_ONCE, call);
    }

    private String name(int number) {
        return BUCKET + "/" + seed + "-" + number;
    }

    private byte[] content(int number) {
        var bytes = new byte[OBJECT_BYTES];
        new Random(seed + number).nextBytes(bytes);
        return bytes;
    }
}
