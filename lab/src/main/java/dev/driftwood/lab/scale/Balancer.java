package dev.driftwood.lab.scale;

import dev.driftwood.cluster.Deadline;
import dev.driftwood.lab.chaos.workload.Clients.Target;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;

/** What a load balancer does: picks any node, except one that failed to reply and has not been healthy since. */
final class Balancer implements AutoCloseable {
    private static final Duration HEALTH_INTERVAL = Duration.ofSeconds(1);

    private final List<Target> nodes;
    private final Set<String> out = ConcurrentHashMap.newKeySet();
    private final ExecutorService watchers = Executors.newVirtualThreadPerTaskExecutor();

    Balancer(List<Target> nodes) {
        this.nodes = nodes;
    }

    Target pick() {
        while (true) {
            Target node = nodes.get(ThreadLocalRandom.current().nextInt(nodes.size()));
            if (!out.contains(node.name()) || out.size() == nodes.size()) {
                return node;
            }
        }
    }

    void avoid(Target node) {
        if (out.add(node.name())) {
            watchers.execute(() -> {
                while (!node.http().isReady() && !watchers.isShutdown()) {
                    Deadline.after(HEALTH_INTERVAL).pause(HEALTH_INTERVAL);
                }
                out.remove(node.name());
            });
        }
    }

    @Override
    public void close() {
        watchers.close();
    }
}
