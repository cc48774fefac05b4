package dev.driftwood.lab.invocation;

import static dev.driftwood.lab.invocation.TestCluster.PATIENCE;
import static java.nio.file.StandardWatchEventKinds.ENTRY_CREATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.driftwood.base.Deadline;
import dev.driftwood.client.InvocationReply;
import dev.driftwood.continuation.Guests;
import dev.driftwood.continuation.SelfCheck;
import dev.driftwood.lab.Parallel;
import dev.driftwood.lab.client.Retrying;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LabNode;
import java.io.IOException;
import java.nio.file.FileSystems;
import java.nio.file.WatchService;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Many callers run a function that checks itself, on nodes that have too little memory for all of them. It is shipped at each
 * read, it forks, and callers share its first half. Slow calls are hedged, and a shard is dead.
 */
class CombinationsOnAClusterTest {
    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    private static final int CALLERS = 24;
    private static final int CALLS_WITH_ONE_SEED = 6;
    private static final Duration LEAST_LOAD = Duration.ofSeconds(20);
    private static final Set<String> MECHANISMS = Set.of("spill", "move", "fork", "share");

    private final AtomicInteger names = new AtomicInteger();
    private final Map<String, String> resultsByInputs = new ConcurrentHashMap<>();
    private final Set<String> seen = ConcurrentHashMap.newKeySet();
    private TestCluster cluster;
    private List<String> victims;
    private List<LabNode> survivors;

    @BeforeEach
    void start() {
        cluster = TestCluster.on(LAB.start(ClusterSpec.of(5, 0)
                .withSetting("placement", "ship")
                .withSetting("memory", "1g")
                .withJvmOptions("-XX:MaxRAM=1g")));
        byte[] module = cluster.compileGuest(Guests.source(SelfCheck.GUEST));
        Retrying.untilOk(PATIENCE, () -> cluster.client().withTimeout(PATIENCE).deploy("check", module));
        victims = cluster.client().replicas("test/dead").nodes().subList(0, 2);
        survivors = cluster.nodes().nodes().stream()
                .filter(node -> !victims.contains(node.name()))
                .toList();
    }

    @Test
    void everyCallThatSucceedsHasSeenAndSavedTheRightBytes() throws IOException {
        List<String> sources =
                Stream.generate(this::nameOnALiveShard).limit(SelfCheck.SOURCES).toList();
        var light = new SelfCheck(sources, 2, 2048);
        var heavy = new SelfCheck(sources, 16, 2048);
        IntStream.range(0, SelfCheck.SOURCES)
                .forEach(i ->
                        Retrying.untilOk(PATIENCE, () -> cluster.client().put(sources.get(i), heavy.bytesOfSource(i))));
        survivors.forEach(node -> call(node, light, 0, 0));

        victims.forEach(name -> cluster.nodes().node(name).kill());
        survivors.forEach(node -> await().atMost(PATIENCE).until(() -> {
            var _ = node.client().invokeAs("test/dead", "check", "{}");
            return TestCluster.metric(node.client(), "driftwood_shards_unreachable") > 0;
        }));
        try (WatchService spills = FileSystems.getDefault().newWatchService()) {
            for (LabNode node : survivors) {
                node.dataDir().resolve("spill").register(spills, ENTRY_CREATE);
            }
            load(light, heavy, spills);
        }

        assertThat(seen).isEqualTo(MECHANISMS);
        assertThat(survivors).allSatisfy(node -> assertThat(node.log()).doesNotContain("An attempt broke"));
    }

    private void load(SelfCheck light, SelfCheck heavy, WatchService spills) {
        Deadline least = Deadline.after(LEAST_LOAD);
        Deadline most = Deadline.after(PATIENCE);
        var calls = new AtomicInteger();
        var _ = Parallel.map(IntStream.range(0, CALLERS).boxed().toList(), CALLERS, caller -> {
            while (!most.hasPassed() && !(least.hasPassed() && seen.equals(MECHANISMS))) {
                int call = calls.getAndIncrement();
                int seed = call / CALLS_WITH_ONE_SEED;
                boolean isHeavy = seed % 2 == 0;
                call(survivors.get(isHeavy ? 0 : seed % survivors.size()), isHeavy ? heavy : light, seed, call % 2);
                note("spill", spills.poll() != null);
            }
            return caller;
        });
    }

    private void call(LabNode gateway, SelfCheck check, int seed, int late) {
        String log = nameOnALiveShard();
        InvocationReply reply =
                cluster.invoke(gateway, log, "check", check.arguments(seed, late, log, nameOnALiveShard()));
        if (reply.errorCode().equals("timed_out")) {
            // The nodes are overloaded on purpose. Only what they answer is judged here, and not when.
            return;
        }
        assertThat(reply.state()).as("seed %d: %s", seed, reply).isEqualTo("succeeded");
        String saved =
                Retrying.untilOk(PATIENCE, () -> gateway.client().get(log)).text();
        // Both of its keys are new, and each write raises a version by one.
        assertThat(reply.result())
                .as("seed %d", seed)
                .isEqualTo(saved
                        + reply.writes().stream()
                                .mapToLong(InvocationReply.Write::version)
                                .sum())
                .isEqualTo(resultsByInputs.computeIfAbsent(check.arguments(seed, late, "", ""), _ -> reply.result()));
        note("move", reply.trace().stream().anyMatch(hop -> hop.placement().equals("ship")));
        note("fork", reply.trace().stream().anyMatch(hop -> hop.task() > 0));
        note("share", reply.json().path("reused").asBoolean());
    }

    private void note(String mechanism, boolean wasUsed) {
        if (wasUsed) {
            seen.add(mechanism);
        }
    }

    /** An id that looks like an object's name has its home where that object would be. */
    private String nameOnALiveShard() {
        return Stream.generate(() -> "test/" + names.incrementAndGet())
                .filter(name ->
                        !survivors.getLast().client().replicas(name).nodes().containsAll(victims))
                .findFirst()
                .orElseThrow();
    }
}
