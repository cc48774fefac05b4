package dev.driftwood.lab.cluster;

import dev.driftwood.base.Deadline;
import dev.driftwood.client.NodeClient;
import dev.driftwood.lab.ChildJvm;
import dev.driftwood.lab.Parallel;
import dev.driftwood.lab.client.Retrying;
import dev.driftwood.tooling.Checkout;
import dev.driftwood.tooling.CommandException;
import dev.driftwood.tooling.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;

/**
 * Makes the JVM's ahead-of-time cache for a node: its classes, already linked, and the profiles of its methods. It lies beside the
 * jars, and suits only those and this JDK.
 */
public final class AotTraining {
    private static final Duration LENGTH = Duration.ofSeconds(25);
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final int CLIENTS = 6;
    private static final int SOURCES = 24;
    private static final int SOURCE_BYTES = 3 << 20;

    private AotTraining() {}

    static Path cache() {
        return Path.of(ChildJvm.classPath().getFirst()).resolveSibling("node.aot");
    }

    /** Records one of four nodes, so that it has calls to send elsewhere. */
    public static void run() {
        Path dir = Checkout.root().resolve("build/training-" + ProcessHandle.current().pid());
        String recording = "-XX:AOTConfiguration=" + dir.resolve("recording");
        try (var cluster = LocalCluster.create(dir, ClusterSpec.of(4, 0).withCores(2).withSetting("reuse", "off"))) {
            LabNode recorded = cluster.nodes().getFirst().setJvmOptions("-XX:AOTMode=record", recording);
            cluster.start().deployShippedFunctions("sample");
            exercise(cluster.nodes().stream().map(LabNode::client).toList());
            recorded.stop();
        }
        Path made = dir.resolve("node.aot");
        ChildJvm.command(List.of("-XX:MaxRAM=3g", "-XX:AOTMode=create", recording, "-XX:AOTCache=" + made), NodeLaunch.NODE_MAIN)
                .run();
        try {
            Files.move(made, cache(), StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            throw new CommandException("cannot save " + cache() + ": " + e, e);
        }
        Folders.delete(dir);
    }

    private static void exercise(List<NodeClient> nodes) {
        var source = new byte[SOURCE_BYTES];
        new Random(0).nextBytes(source);
        Retrying.untilOk(PATIENCE, () -> nodes.getFirst().createBucket("training"));
        for (int number = 0; number < SOURCES; number++) {
            NodeClient node = nodes.get(number % nodes.size());
            String name = "training/" + number;
            Retrying.untilOk(PATIENCE, () -> node.put(name, source));
        }
        Deadline end = Deadline.after(LENGTH);
        Parallel.forEach(Collections.nCopies(CLIENTS, end), _ -> {
            for (var random = new Random(); end.pause(Duration.ofMillis(1)); ) {
                NodeClient node = nodes.get(random.nextInt(nodes.size()));
                String output = "training/" + UUID.randomUUID();
                var arguments = Map.of(
                        "source", "training/" + random.nextInt(SOURCES),
                        "offset", 0,
                        "length", random.nextInt(1, SOURCE_BYTES),
                        "output", output);
                String id = random.nextBoolean() ? NodeClient.newId(arguments) : UUID.randomUUID().toString();
                if (Retrying.untilEnded(PATIENCE, () -> node.invokeAs(id, "sample", arguments)).succeeded()) {
                    Retrying.untilOk(PATIENCE, () -> node.get(output));
                }
            }
        });
    }
}
