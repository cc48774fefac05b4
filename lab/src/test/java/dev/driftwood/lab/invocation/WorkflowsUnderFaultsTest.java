package dev.driftwood.lab.invocation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.driftwood.lab.chaos.check.WorkflowCheck;
import dev.driftwood.lab.chaos.history.Event;
import dev.driftwood.lab.chaos.workload.Clients;
import dev.driftwood.lab.chaos.workload.WorkflowWorkload;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.tooling.Folders;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Clients keep starting workflows while nodes are killed and paused. It has no bound on time, which {@code chaos} adds. */
class WorkflowsUnderFaultsTest {
    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    private static final int CLIENTS = 4;
    private static final int WORKFLOWS_IN_A_PHASE = 8;

    private final AtomicInteger begun = new AtomicInteger();
    private volatile boolean isOver;

    @Test
    void everyStepAndChildIsCommittedOnceThroughAKillAPauseAndARestartOfAllNodes() {
        var cluster = TestCluster.on(LAB.start(ClusterSpec.of(3, 0)));
        cluster.deploy(WorkflowWorkload.FUNCTION, Folders.readBytes(WorkflowWorkload.module()));
        Queue<Event> history = new ConcurrentLinkedQueue<>();
        var clients = new Clients(history::add);
        List<LabNode> nodes = cluster.nodes().nodes();
        nodes.forEach(node -> clients.add(new Event.Node(node.name(), "storage", node.rack()), node.client()));
        var workload = new WorkflowWorkload(clients, "test");

        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            List<CompletableFuture<Void>> load = IntStream.range(0, CLIENTS)
                    .mapToObj(_ -> CompletableFuture.runAsync(() -> keepStarting(workload), threads))
                    .toList();
            try {
                afterMoreWorkflows(nodes.get(0)::kill);
                afterMoreWorkflows(() -> nodes.get(0).start().awaitReady());
                afterMoreWorkflows(nodes.get(1)::pause);
                afterMoreWorkflows(nodes.get(1)::resume);
                afterMoreWorkflows(cluster.nodes()::killAll);
                cluster.nodes().start();
            } finally {
                isOver = true;
            }
            load.forEach(CompletableFuture::join);
        }
        workload.audit();

        List<Event.Workflow> runs = history.stream()
                .filter(Event.Workflow.class::isInstance)
                .map(Event.Workflow.class::cast)
                .toList();
        assertThat(runs.stream().flatMap(run -> WorkflowCheck.of(run).stream())).isEmpty();
        assertThat(runs).filteredOn(run -> run.lines().contains("r.2")).hasSizeGreaterThan(WORKFLOWS_IN_A_PHASE);
    }

    private void keepStarting(WorkflowWorkload workload) {
        while (!isOver) {
            int number = begun.incrementAndGet();
            workload.run("workflow-" + number, new SplittableRandom(number));
        }
    }

    private void afterMoreWorkflows(Runnable fault) {
        int goal = begun.get() + WORKFLOWS_IN_A_PHASE;
        await().atMost(TestCluster.PATIENCE).until(() -> begun.get() >= goal);
        fault.run();
    }
}
