package dev.driftwood.lab.client;

import dev.driftwood.client.NodeClient;
import dev.driftwood.client.Response;
import dev.driftwood.lab.Parallel;
import dev.driftwood.tooling.Checkout;
import dev.driftwood.tooling.Folders;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/** Fills a cluster with functions and objects: through all these nodes in turn, several at once, and patiently. */
public final class ClusterPopulator {
    private static final Duration PATIENCE = Duration.ofMinutes(3);
    private static final int AT_ONCE = 8;

    private final List<NodeClient> nodes;
    private final AtomicInteger turn = new AtomicInteger();

    public ClusterPopulator(List<NodeClient> nodes) {
        this.nodes = List.copyOf(nodes);
    }

    public void createBucket(String bucket) {
        send(node -> node.createBucket(bucket));
    }

    /** Deploys each module under its name. */
    public void deploy(Map<String, Path> modules) {
        Parallel.map(modules.entrySet(), AT_ONCE, module -> {
            byte[] wasm = Folders.readBytes(module.getValue());
            return send(node -> node.deploy(module.getKey(), wasm, Checkout.limitsOfShipped(module.getKey())));
        });
    }

    /** Stores each file under its name. */
    public void store(Map<String, Path> objects) {
        Parallel.map(objects.entrySet(), AT_ONCE, object -> {
            byte[] bytes = Folders.readBytes(object.getValue());
            return send(node -> node.put(object.getKey(), bytes));
        });
    }

    private int send(Function<NodeClient, Response> request) {
        return Retrying.untilOk(PATIENCE, () -> request.apply(nextNode())).status();
    }

    private NodeClient nextNode() {
        return nodes.get(Math.floorMod(turn.getAndIncrement(), nodes.size())).withTimeout(PATIENCE);
    }
}
