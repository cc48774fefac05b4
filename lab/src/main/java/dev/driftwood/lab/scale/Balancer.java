package dev.driftwood.lab.scale;

import dev.driftwood.base.Deadline;
import dev.driftwood.lab.chaos.history.Reply;
import dev.driftwood.lab.chaos.workload.Clients.Target;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/**
 * What a load balancer does: of two nodes drawn at random it takes the one with fewer open requests, and it leaves out a
 * node that failed to reply until that is healthy again.
 */
final class Balancer implements AutoCloseable {
    private static final Duration HEALTH_INTERVAL = Duration.ofSeconds(1);

    private record Backend(Target node, AtomicInteger open) {}

    private final List<Backend> backends;
    private final Set<String> out = ConcurrentHashMap.newKeySet();
    private final ExecutorService watchers = Executors.newVirtualThreadPerTaskExecutor();

    Balancer(List<Target> nodes) {
        this.backends = nodes.stream()
                .map(node -> new Backend(node, new AtomicInteger()))
                .toList();
    }

    Reply send(Function<Target, Reply> request) {
        Backend one = draw();
        Backend other = draw();
        Backend chosen = one.open().get() <= other.open().get() ? one : other;
        chosen.open().incrementAndGet();
        try {
            Reply reply = request.apply(chosen.node());
            if (reply instanceof Reply.NeverSent || reply instanceof Reply.Silence) {
                avoid(chosen.node());
            }
            return reply;
        } finally {
            chosen.open().decrementAndGet();
        }
    }

    private Backend draw() {
        while (true) {
            Backend backend = backends.get(ThreadLocalRandom.current().nextInt(backends.size()));
            if (!out.contains(backend.node().name()) || out.size() == backends.size()) {
                return backend;
            }
        }
    }

    private void avoid(Target node) {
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
