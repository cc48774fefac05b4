package dev.driftwood.lab.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.driftwood.base.Deadline;
import dev.driftwood.client.NoReplyException;
import dev.driftwood.client.NodeClient;
import dev.driftwood.client.Response;
import dev.driftwood.lab.Parallel;
import dev.driftwood.lab.client.Retrying;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.cluster.LocalCluster;
import dev.driftwood.lab.host.HostProcess;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;

/** Clients that keep writing new objects, small and large, through any node, and remember which were called saved. */
final class Writers implements AutoCloseable {
    static final String BUCKET = "load";

    private static final int CLIENTS = 6;
    private static final List<Integer> SIZES = List.of(100, 2_000, 100_000, 100, 2_000, 100_000, 100, 1_200_000);
    private static final Duration THINK_TIME = Duration.ofMillis(50);

    private final LocalCluster cluster;
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final AtomicInteger next = new AtomicInteger();
    private final Queue<Integer> saved = new ConcurrentLinkedQueue<>();
    private final Queue<String> surprises = new ConcurrentLinkedQueue<>();
    private volatile boolean stopped;

    Writers(LocalCluster cluster) {
        this.cluster = cluster;
        Retrying.untilOk(Operator.PATIENCE, () -> cluster.client().createBucket(BUCKET));
        for (int i = 0; i < CLIENTS; i++) {
            threads.execute(this::write);
        }
    }

    /** Waits until so many more writes have been saved, so that a fault lands on a cluster at work. */
    void awaitMore(int writes) {
        int goal = saved.size() + writes;
        await("writes are saved").atMost(Operator.PATIENCE).until(() -> saved.size() >= goal);
    }

    /** Stops the load. Every write that was called saved must then be there, byte for byte. */
    void assertNothingSavedIsLost(NodeClient reader) {
        close();
        assertThat(surprises).isEmpty();
        Parallel.map(List.copyOf(saved), CLIENTS, number -> {
            Response found = Retrying.untilOk(Operator.PATIENCE, () -> reader.get(name(number)));
            return assertThat(found.body()).as(name(number)).isEqualTo(contents(number));
        });
    }

    @Override
    public void close() {
        stopped = true;
        threads.close();
    }

    static byte[] randomBytes(long seed, int size) {
        var bytes = new byte[size];
        new Random(seed).nextBytes(bytes);
        return bytes;
    }

    private void write() {
        while (!stopped && Deadline.after(Operator.PATIENCE).pause(THINK_TIME)) {
            int number = next.getAndIncrement();
            // A client that waited on a paused node would put no load on the rest.
            List<LabNode> nodes = cluster.nodes().stream()
                    .filter(node -> node.process().filter(HostProcess::paused).isEmpty())
                    .toList();
            try {
                Response response =
                        nodes.get(new Random().nextInt(nodes.size())).client().put(name(number), contents(number));
                if (response.ok()) {
                    saved.add(number);
                } else if (!response.worthRetrying()) {
                    surprises.add(response.toString());
                }
            } catch (NoReplyException _) {
                // That node is down. The write may or may not apply, and nobody was told that it did.
            }
        }
    }

    private static String name(int number) {
        return BUCKET + "/" + number;
    }

    private static byte[] contents(int number) {
        return randomBytes(number, SIZES.get(number % SIZES.size()));
    }
}
