package dev.driftwood.lab.bench.soak;

import dev.driftwood.base.Deadline;
import dev.driftwood.continuation.prepare.PreparedCache;
import dev.driftwood.lab.Parallel;
import dev.driftwood.lab.client.DedicatedConnections;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.cluster.LocalCluster;
import dev.driftwood.lab.host.ByteSize;
import dev.driftwood.lab.host.HostProcess;
import dev.driftwood.lab.load.LoadGenerator;
import dev.driftwood.tooling.CommandException;
import dev.driftwood.tooling.Folders;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Deploys, calls and replaces functions at a steady pace while tenants come and go, and samples what each node uses.
 * The first third of the run deploys every function, and each later third replaces them all. Records and deleted objects
 * are kept for a twelfth of the run, so from the second third on as much should be freed as is added.
 *
 * @param rate calls a second, besides the bursts
 */
public record SoakBenchmark(Duration length, int functions, int rate, Consumer<String> progress) {
    public static final ClusterSpec USUAL_CLUSTER =
            ClusterSpec.of(3, 0).withCores(8).withMemory(ByteSize.parse("3g"));

    /** Less would let a cluster level off by doing nothing. */
    private static final double LEAST_SHARE_OF_WORK = 0.95;

    private static final int SAMPLES = 180;
    private static final int SAMPLES_FOR_EACH_LINE = 6;
    private static final int LIVES_IN_A_RUN = 12;
    private static final long SHORTEST_LIFE_SECONDS = 10;
    private static final int CALLERS = 64;
    private static final int DEPLOYERS = 6;
    private static final int TENANTS_AT_ONCE = 8;
    private static final Duration BURST_INTERVAL = Duration.ofSeconds(1);
    private static final Duration TENANT_INTERVAL = Duration.ofSeconds(1);

    /** @param shortfalls why the run fails, if it does */
    public record Report(int deployments, long calls, long refusals, List<Usage> usage, List<String> shortfalls) {}

    /** Throws at the first wrong answer, or if a node dies. The nodes' logs stay in {@code dir}. */
    public Report run(Path dir, ClusterSpec spec) {
        try (var cluster = LocalCluster.create(dir, withShortLives(spec, dir))) {
            try {
                return run(cluster.start());
            } finally {
                cluster.discard();
                Folders.delete(dir.resolve("prepared"));
            }
        }
    }

    private ClusterSpec withShortLives(ClusterSpec spec, Path dir) {
        String life = Math.max(SHORTEST_LIFE_SECONDS, length.toSeconds() / LIVES_IN_A_RUN) + "s";
        // These modules are never seen again, so they stay out of the checkout's cache.
        ClusterSpec changed = spec.withJvmOptions("-D" + PreparedCache.PROPERTY + "=" + dir.resolve("prepared"));
        for (String setting :
                List.of("invocation.keep_records", "store.keep_replaced", "store.keep_deleted", "store.upload_life")) {
            changed = changed.withSetting(setting, spec.settings().getOrDefault(setting, life));
        }
        return changed;
    }

    private Report run(LocalCluster cluster) {
        var deployments = new Deployments(functions);
        var clients = new Clients(
                cluster.nodes().stream()
                        .map(node -> DedicatedConnections.to(
                                node.url(), node.client().token()))
                        .toList(),
                deployments);
        clients.storeSources();
        deployments.deployNext(clients.anyNode());
        String firstCall = clients.call(clients.anyNode(), 0, "soak");

        List<Usage> usage = cluster.nodes().stream()
                .flatMap(node -> Stream.of(Resource.values())
                        .map(resource -> new Usage(node.name(), resource, new ArrayList<>())))
                .toList();
        Deadline end = Deadline.after(length);
        Duration deployInterval = length.dividedBy(3L * functions);
        List<Runnable> activities = List.of(
                () -> repeat(deployInterval, DEPLOYERS, () -> deployments.deployNext(clients.anyNode())),
                () -> repeat(Duration.ofSeconds(1).dividedBy(rate), CALLERS, clients::callOnce),
                () -> repeat(BURST_INTERVAL, 1, clients::callInABurst),
                () -> repeat(TENANT_INTERVAL, TENANTS_AT_ONCE, clients::visitAsANewTenant),
                () -> repeat(length.dividedBy(SAMPLES), 1, () -> {
                    sample(cluster, usage);
                    printIfDue(usage, end, deployments, clients);
                }));
        Parallel.forEach(activities, Runnable::run);

        var shortfalls = new ArrayList<String>();
        usage.stream()
                .filter(each -> !each.levelsOff())
                .forEach(each -> shortfalls.add(each.resource() + " did not level off on " + each.node()));
        if (clients.succeeded() < LEAST_SHARE_OF_WORK * rate * length.toSeconds()) {
            shortfalls.add("the cluster did not keep up with the calls");
        }
        if (deployments.completed() < LEAST_SHARE_OF_WORK * 3 * functions) {
            shortfalls.add("the cluster did not keep up with the deployments");
        }
        if (clients.anyNode().find(firstCall).status() != 404) {
            shortfalls.add("the first record has not expired");
        }
        return new Report(deployments.completed(), clients.succeeded(), clients.refused(), usage, shortfalls);
    }

    private void repeat(Duration interval, int atOnce, Runnable action) {
        LoadGenerator.paced(interval, length, atOnce, _ -> action.run());
    }

    private static void sample(LocalCluster cluster, List<Usage> usage) {
        for (Usage each : usage) {
            LabNode node = cluster.node(each.node());
            HostProcess process =
                    node.process().orElseThrow(() -> new CommandException(node + " died. See " + node.logFile()));
            each.samples().add(each.resource().usedBy(node, process));
        }
    }

    private void printIfDue(List<Usage> usage, Deadline end, Deployments deployments, Clients clients) {
        if (usage.getFirst().samples().size() % SAMPLES_FOR_EACH_LINE != 0) {
            return;
        }
        var line = new StringBuilder("%5d s: %d deployments, %d calls, %d refusals; at most"
                .formatted(
                        length.minus(end.remaining()).toSeconds(),
                        deployments.completed(),
                        clients.succeeded(),
                        clients.refused()));
        for (Resource resource : Resource.values()) {
            long most = usage.stream()
                    .filter(each -> each.resource() == resource)
                    .mapToLong(each -> each.samples().getLast())
                    .max()
                    .orElseThrow();
            line.append(' ').append(resource).append('=').append(most);
        }
        progress.accept(line.toString());
    }
}
