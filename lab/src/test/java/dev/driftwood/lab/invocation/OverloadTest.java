package dev.driftwood.lab.invocation;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.base.Deadline;
import dev.driftwood.client.InvocationReply;
import dev.driftwood.client.NoReplyException;
import dev.driftwood.client.NodeClient;
import dev.driftwood.lab.Parallel;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LabNode;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Cold nodes with one carrier thread and 1 GiB each, and far more work than they can do. */
class OverloadTest {
    private static final Duration FLOOD = Duration.ofSeconds(8);
    private static final Duration PROMISED = Duration.ofSeconds(30);
    private static final Duration POLL = Duration.ofMillis(250);
    private static final long MEMORY_BYTES = 1 << 30;
    private static final int LOGS = 10;

    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    private static TestCluster cluster;

    private record Accepted(String id, Deadline due) {}

    @BeforeAll
    static void start() throws IOException {
        cluster = TestCluster.on(LAB.start(ClusterSpec.of(3, 0)
                .withSetting("memory", "1g")
                .withJvmOptions("-XX:MaxRAM=1g", "-XX:ActiveProcessorCount=1")));
        cluster.deployGuest("hoard", "hoard");
        cluster.deployGuest("diary", "diary");
    }

    @AfterEach
    void noNodeWasHarmed() {
        for (LabNode node : cluster.nodes().nodes()) {
            assertThat(node.log()).doesNotContain("OutOfMemoryError", " ERROR ", "keeps its own scheduler");
            assertThat(node.process().orElseThrow().peakResidentBytes()).isLessThan(MEMORY_BYTES);
        }
    }

    /** These clients do not wait for one call to end before they send the next, so only refusals hold them back. */
    @ParameterizedTest
    @ValueSource(strings = {"told", "blind"})
    void whateverIsAcceptedInAFloodSucceedsInTimeAndWritesOnce(String appends) {
        String prefix = "test/" + appends + "-";
        Queue<Accepted> accepted = new ConcurrentLinkedQueue<>();
        Queue<String> unknown = new ConcurrentLinkedQueue<>();
        Deadline end = Deadline.after(FLOOD);
        Parallel.forEach(IntStream.range(0, 1200).boxed().toList(), (Integer client) -> {
            for (int call = 0; !end.hasPassed(); call++) {
                String id = appends + "-" + client + "-" + call;
                var arguments = Map.of("appends", appends, "prefix", prefix, "line", id + "\n");
                InvocationReply reply = node(client).submitAs(id, "diary", arguments);
                switch (reply.state()) {
                    case "refused" -> end.pause(POLL);
                    case "unknown" -> unknown.add(id);
                    default -> accepted.add(new Accepted(id, Deadline.after(PROMISED)));
                }
            }
        });

        System.out.println(accepted.size() + " calls with " + appends + " appends were accepted");
        assertThat(Set.copyOf(Parallel.map(List.copyOf(accepted), 64, OverloadTest::outcomeOf)))
                .containsExactly("succeeded");
        List<String> ids = accepted.stream().map(Accepted::id).sorted().toList();
        for (int log = 0; log < LOGS; log++) {
            Stream<String> lines = cluster.text(prefix + log).lines();
            assertThat(lines.filter(line -> !unknown.contains(line)).sorted().toList())
                    .isEqualTo(ids);
        }
    }

    @Test
    void aNodeOutlivesClientsThatPressOnEveryBudgetAtOnce() throws IOException {
        cluster.putSource("test/source", "source");
        NodeClient node = node(0);
        byte[] file = new byte[6 << 20];
        byte[] value = new byte[60 << 10];
        String padding = " ".repeat(60 << 10);
        var sample = Map.of("source", "test/source", "offset", 0, "length", 2 << 20, "live_state_kib", 1024);
        List<IntConsumer> clients = new ArrayList<>();
        add(clients, 96, i -> node(i).put("test/file-" + i, file));
        add(clients, 300, i -> node(i).put("test/value-" + i, value));
        add(
                clients,
                900,
                i -> node.invoke("append", "{\"key\": \"test/own-" + i + "\"," + padding + "\"line\": \"a\"}"));
        add(clients, 200, _ -> node.invoke("sample", sample));
        add(clients, 12, i -> node.invoke("hoard", Map.of("key", "test/hoard-" + i, "mib", 16)));
        add(clients, 100, _ -> node.get("test/source"));
        add(clients, 50, _ -> node.list("test", ""));

        List<Socket> dawdlers = new ArrayList<>();
        try {
            for (int i = 0; i < 2000; i++) {
                dawdlers.add(new Socket(node.url().getHost(), node.url().getPort()));
                dawdlers.getLast()
                        .getOutputStream()
                        .write("GET /v1/health HTTP/1.1\r\nHost: node\r\n\r\n".getBytes(US_ASCII));
            }
            Deadline end = Deadline.after(FLOOD);
            Parallel.forEach(
                    IntStream.range(0, clients.size()).boxed().toList(),
                    (Integer i) -> repeatUntil(end, () -> clients.get(i).accept(i)));
        } finally {
            for (Socket dawdler : dawdlers) {
                dawdler.close();
            }
        }

        LabNode pressed = cluster.nodes().nodes().getFirst();
        assertThat(cluster.invoke(pressed, "afterwards", "sample", sample).state())
                .isEqualTo("succeeded");
    }

    private static String outcomeOf(Accepted invocation) {
        while (true) {
            boolean isLastChance = invocation.due().hasPassed();
            InvocationReply found = node(invocation.id().hashCode()).find(invocation.id());
            if (found.ended() || isLastChance) {
                return found.state() + found.errorCode();
            }
            invocation.due().pause(POLL);
        }
    }

    private static void add(List<IntConsumer> clients, int count, IntConsumer client) {
        IntStream.range(0, count).forEach(_ -> clients.add(client));
    }

    private static void repeatUntil(Deadline end, Runnable request) {
        do {
            try {
                request.run();
            } catch (NoReplyException _) {
                // An upload that is refused may find its connection closed.
            }
        } while (end.pause(POLL));
    }

    private static NodeClient node(int turn) {
        List<LabNode> nodes = cluster.nodes().nodes();
        return nodes.get(Math.floorMod(turn, nodes.size())).client();
    }
}
