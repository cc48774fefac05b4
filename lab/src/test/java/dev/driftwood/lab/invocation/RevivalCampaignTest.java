package dev.driftwood.lab.invocation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.driftwood.base.Deadline;
import dev.driftwood.client.InvocationReply;
import dev.driftwood.client.NoReplyException;
import dev.driftwood.client.NodeClient;
import dev.driftwood.client.Response;
import dev.driftwood.cluster.membership.ClusterStatus;
import dev.driftwood.lab.client.Retrying;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.cluster.LocalCluster;
import dev.driftwood.lab.cluster.Role;
import dev.driftwood.tooling.Json;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Under load, one storage node goes down, one is drained, and two lose their disks. A compute node outlives the revival. The seed picks
 * the nodes, the moments and the calls. {@code -Ddriftwood.seed} runs another.
 */
class RevivalCampaignTest {
    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    private static final Duration PATIENCE = Duration.ofMinutes(4);
    private static final int LOGS = 10;
    private static final int CLIENTS = 4;

    /** It is a call, or an object whose trigger makes one. */
    private record Order(String id, String logs, boolean isObject) {
        Map<String, String> arguments() {
            return new TreeMap<>(Map.of("line", id + "\n", "logs", logs));
        }
    }

    private final Random random = new Random(Long.getLong("driftwood.seed", 1));
    private final Queue<Order> sent = new ConcurrentLinkedQueue<>();
    private final LocalCluster nodes = LAB.start(ClusterSpec.of(5, 1)
            .withSetting("cluster.shards", "10")
            .withSetting("engine", "jvm")
            .withSetting("cluster.lost_after", "1h"));
    private final NodeClient outliving = nodes.nodes(Role.COMPUTE).getFirst().client();

    @Test
    void noCallWritesTwiceAndEveryRecordTellsWhatIsLeft() {
        List<LabNode> storage = new ArrayList<>(nodes.nodes(Role.STORAGE));
        Collections.shuffle(storage, random);
        LabNode console = storage.get(0);
        LabNode sleeper = storage.get(1);
        LabNode drained = storage.get(2);
        List<LabNode> lost = storage.subList(3, 5);
        prepare();
        awaitStatus(console, ClusterStatus::settled);

        underLoad(() -> {
            letOrdersPass();
            sleeper.kill();
            letOrdersPass();
            Retrying.untilOk(PATIENCE, () -> console.client().send("POST", "/v1/nodes/" + drained.name() + "/drain"));
            IntStream.range(0, 16).forEach(i -> complete(draw("missed-" + i, random)));
            lost.forEach(LabNode::kill);
            sleeper.start().awaitListening();
            revive(console, lost);
            letOrdersPass();
        });
        List<Order> later =
                IntStream.range(0, 16).mapToObj(i -> draw("later-" + i, random)).toList();
        later.forEach(this::complete);
        lost.getFirst().wipe();
        lost.getFirst().start();
        // The other is replaced as soon as three nodes can take replicas, long before it would count as lost.
        awaitStatus(console, status -> holdsNothing(lost.getLast(), status));
        lost.getLast().start();
        awaitStatus(console, status -> status.settled() && holdsNothing(drained, status));
        drained.kill();

        check(later);
    }

    private void prepare() {
        for (String bucket : List.of("test", "inbox")) {
            Retrying.untilOk(PATIENCE, () -> outliving.createBucket(bucket));
        }
        new TestCluster(nodes).deployGuest("each", "append_to_each");
        String trigger = """
                {"prefix": "inbox/", "function": "each", "arguments": {"line": "{key}\\n", "logs": "012"}}""";
        Retrying.untilOk(PATIENCE, () -> outliving.send("PUT", "/v1/triggers/each", BodyPublishers.ofString(trigger)));
        complete(draw("first", random));
    }

    private void underLoad(Runnable faults) {
        var isOver = new AtomicBoolean();
        Deadline latest = Deadline.after(PATIENCE.multipliedBy(4));
        try (var clients = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int client = 0; client < CLIENTS; client++) {
                String prefix = "client" + client + "-";
                var own = new Random(random.nextLong());
                clients.execute(() -> {
                    for (int i = 0; !isOver.get() && latest.pause(Duration.ofMillis(100)); i++) {
                        sendOnce(draw(prefix + i, own));
                    }
                });
            }
            try {
                faults.run();
            } finally {
                isOver.set(true);
            }
        }
    }

    private Order draw(String id, Random from) {
        String logs = from.ints(from.nextInt(1, 5), 0, LOGS)
                .distinct()
                .mapToObj(Integer::toString)
                .collect(Collectors.joining());
        var order = new Order(id, logs, from.nextInt(4) == 0);
        sent.add(order);
        return order;
    }

    private void sendOnce(Order order) {
        try {
            if (order.isObject()) {
                outliving.put("inbox/" + order.id(), order.id());
            } else {
                outliving.invokeAs(order.id(), "each", order.arguments());
            }
        } catch (NoReplyException _) {
            // Every call is sent again before the check.
        }
    }

    private void complete(Order order) {
        if (order.isObject()) {
            await().atMost(PATIENCE)
                    .until(
                            () -> outliving
                                    .put("inbox/" + order.id(), order.id(), "If-None-Match", "*")
                                    .status(),
                            Set.of(200, 412)::contains);
        } else {
            var _ = outcomeOf(order);
        }
    }

    private InvocationReply outcomeOf(Order call) {
        return Retrying.untilEnded(PATIENCE, () -> outliving.invokeAs(call.id(), "each", call.arguments()));
    }

    private void letOrdersPass() {
        int enough = sent.size() + random.nextInt(10, 40);
        await().atMost(PATIENCE).until(() -> sent.size() >= enough);
    }

    /** Its reply may be too late, and a repeat is refused once the lost members are forgotten. */
    private static void revive(LabNode console, List<LabNode> lost) {
        String path =
                "/v1/nodes/" + lost.getFirst().name() + "," + lost.getLast().name() + "/gone";
        Response reply = await().atMost(PATIENCE)
                .ignoreException(NoReplyException.class)
                .until(() -> console.client().send("POST", path), answer -> !answer.worthRetrying());
        assertThat(reply.status()).as(reply.text()).isIn(200, 404);
    }

    private void check(List<Order> afterTheRevival) {
        Map<Order, InvocationReply> outcomes = sent.stream()
                .filter(order -> !order.isObject())
                .collect(Collectors.toMap(call -> call, this::outcomeOf));
        List<String> triggered =
                afterTheRevival.stream().filter(Order::isObject).map(Order::id).toList();
        await().atMost(PATIENCE)
                .untilAsserted(() -> assertThat(linesOf("test/log-0")).containsAll(triggered));
        Map<String, List<String>> logs = IntStream.range(0, LOGS)
                .mapToObj(n -> "test/log-" + n)
                .collect(Collectors.toMap(key -> key, this::linesOf));

        logs.forEach((key, lines) -> assertThat(lines).as(key).doesNotHaveDuplicates());
        outcomes.forEach((call, outcome) -> {
            List<String> written = logs.keySet().stream()
                    .filter(key -> logs.getOrDefault(key, List.of()).contains(call.id()))
                    .toList();
            assertThat(outcome.writes())
                    .as("%s", outcome)
                    .map(InvocationReply.Write::key)
                    .containsExactlyInAnyOrderElementsOf(written);
            if (outcome.succeeded()) {
                assertThat(written).as("%s", outcome).hasSize(call.logs().length());
            } else if (afterTheRevival.contains(call)) {
                assertThat(outcome.errorCode()).as("%s", outcome).isNotEqualTo("writes_lost");
            }
            if (!outcome.succeeded() && !written.isEmpty()) {
                assertThat(outcome.errorCode()).as("%s", outcome).isEqualTo("writes_lost");
            }
        });
    }

    private List<String> linesOf(String key) {
        Response reply = await().atMost(PATIENCE)
                .pollInSameThread()
                .until(() -> outliving.get(key), answer -> !answer.worthRetrying());
        return reply.status() == 404
                ? List.of()
                : reply.orThrow().text().lines().toList();
    }

    private static void awaitStatus(LabNode console, Predicate<ClusterStatus> condition) {
        await().atMost(PATIENCE)
                .until(
                        () -> Json.parse(
                                Retrying.untilOk(
                                                PATIENCE, () -> console.client().send("GET", "/v1/cluster"))
                                        .text(),
                                ClusterStatus.class),
                        condition);
    }

    private static boolean holdsNothing(LabNode node, ClusterStatus status) {
        return status.nodes().stream().noneMatch(each -> each.name().equals(node.name()) && each.replicas() > 0);
    }
}
