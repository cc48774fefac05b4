package dev.driftwood.lab.invocation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.driftwood.client.NoReplyException;
import dev.driftwood.client.NodeClient;
import dev.driftwood.client.Response;
import dev.driftwood.lab.client.RawUrlSigner;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LabNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Sources are overwritten and deleted while their renditions are fetched at every node, and nodes are killed and paused.
 * Each fetch must show, whole, a state that its source had at some moment between the request and the reply.
 * {@code -Drenditions.faults=N} makes it longer.
 */
class RenditionsUnderFaultsTest {
    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    private static final int FAULTS = Integer.getInteger("renditions.faults", 4);
    private static final int SOURCES = 4;
    private static final int READERS = 12;
    private static final int READS_BETWEEN_WRITES = 8;
    private static final int READS_IN_A_PHASE = 200;
    private static final int DELETE_EVERY = 5;
    private static final Duration TIMEOUT = Duration.ofSeconds(3);

    private final List<Source> sources =
            IntStream.range(0, SOURCES).mapToObj(Source::new).toList();
    private final Queue<String> violations = new ConcurrentLinkedQueue<>();
    private final AtomicInteger checked = new AtomicInteger();
    private volatile boolean isOver;

    /** One writer takes it through generations in order. Every fifth generation, the first included, is its absence. */
    private static final class Source {
        final String name;
        final AtomicInteger reads = new AtomicInteger();

        /** Those whose write got no definite answer, and so may yet be applied a second time. */
        final Set<Integer> inDoubt = ConcurrentHashMap.newKeySet();

        volatile int begun;
        volatile int saved;

        Source(int number) {
            name = "test/source-" + number;
        }

        /** Some fit in the log, some are files, and some make renditions of several chunks. */
        byte[] contentOf(int generation) {
            return (generation + " of " + name + "\n")
                    .repeat(generation % 3 == 0 ? 15_000 : 10)
                    .getBytes(UTF_8);
        }
    }

    @Test
    void noFetchShowsAnythingOlderThanTheLastWriteThatReturned() throws InterruptedException, ExecutionException {
        var cluster = TestCluster.on(LAB.start(ClusterSpec.of(4, 1)));
        cluster.deployGuest("copy", "copy");
        sources.forEach(source -> cluster.client()
                .put(source.name + "-pointer", "@" + source.name)
                .orThrow());
        var signer = RawUrlSigner.ownerOf(cluster.nodes().describe());
        List<LabNode> nodes = cluster.nodes().nodes();
        List<NodeClient> clients =
                nodes.stream().map(node -> node.client().withTimeout(TIMEOUT)).toList();

        var tasks = new ArrayList<Future<?>>();
        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            sources.forEach(source -> tasks.add(threads.submit(() -> keepWriting(source, clients))));
            IntStream.range(0, READERS).forEach(_ -> tasks.add(threads.submit(() -> keepReading(signer, clients))));
            try {
                injectFaults(nodes);
            } finally {
                isOver = true;
            }
        }
        for (Future<?> task : tasks) {
            task.get();
        }

        System.out.printf(
                "%d fetches checked, over %d writes of which %d were in doubt%n",
                checked.get(),
                sources.stream().mapToInt(source -> source.saved).sum(),
                sources.stream().mapToInt(source -> source.inDoubt.size()).sum());
        assertThat(violations).isEmpty();
        for (Source source : sources) {
            cluster.client().delete(source.name).orThrow();
            cluster.client().delete(source.name + "-pointer").orThrow();
        }
        await().atMost(TestCluster.PATIENCE)
                .until(() -> nodes.stream()
                        .allMatch(node -> RenditionsTest.filesOf(node).isEmpty()));
    }

    /** Renditions must go on being served while the node is away. */
    private void injectFaults(List<LabNode> nodes) {
        var random = new Random(21);
        for (int fault = 0; fault < FAULTS; fault++) {
            LabNode victim = nodes.get(fault < nodes.size() ? fault : random.nextInt(nodes.size()));
            awaitReads();
            if (fault % 3 == 2) {
                victim.pause();
                awaitReads();
                victim.resume();
            } else {
                victim.kill();
                awaitReads();
                victim.start();
            }
            victim.awaitReady();
        }
        awaitReads();
    }

    private void awaitReads() {
        int goal = checked.get() + READS_IN_A_PHASE;
        await().atMost(TestCluster.PATIENCE).until(() -> checked.get() >= goal);
    }

    private void keepWriting(Source source, List<NodeClient> clients) {
        for (int generation = 1; !isOver; generation++) {
            source.begun = generation;
            while (!write(source, generation, anyOf(clients))) {
                if (isOver) {
                    return;
                }
            }
            source.saved = generation;
            int goal = source.reads.get() + READS_BETWEEN_WRITES;
            await().pollInterval(Duration.ofMillis(2)).forever().until(() -> isOver || source.reads.get() >= goal);
        }
    }

    private static boolean write(Source source, int generation, NodeClient client) {
        if (!client.isReady()) {
            return false;
        }
        try {
            Response reply = generation % DELETE_EVERY == 0
                    ? client.delete(source.name)
                    : client.put(source.name, source.contentOf(generation));
            if (reply.ok() || reply.status() == 503) {
                return reply.ok();
            }
        } catch (NoReplyException _) {
            // As below.
        }
        source.inDoubt.add(generation);
        return false;
    }

    private void keepReading(RawUrlSigner signer, List<NodeClient> clients) {
        while (!isOver) {
            Source source = anyOf(sources);
            String url = signer.sign(
                    "copy", source.name + anyOf(List.of("", "-pointer")), anyOf(List.of("", "spin=9000000")));
            int oldest = source.saved;
            try {
                Response reply = anyOf(clients).send("GET", url);
                if (!reply.worthRetrying()) {
                    check(source, oldest, source.begun, reply);
                }
            } catch (NoReplyException _) {
                // Its node is away, or cut the download short.
            }
        }
    }

    private void check(Source source, int oldest, int newest, Response reply) {
        boolean isExplained = IntStream.concat(
                        IntStream.rangeClosed(oldest, newest),
                        source.inDoubt.stream().mapToInt(Integer::intValue))
                .anyMatch(generation -> generation % DELETE_EVERY == 0
                        ? reply.status() == 404
                        : reply.status() == 200 && Arrays.equals(reply.body(), source.contentOf(generation)));
        if (!isExplained) {
            violations.add("expected a generation from " + oldest + " to " + newest + ", but " + reply);
        }
        source.reads.incrementAndGet();
        checked.incrementAndGet();
    }

    private static <T> T anyOf(List<T> choices) {
        return choices.get(ThreadLocalRandom.current().nextInt(choices.size()));
    }
}
