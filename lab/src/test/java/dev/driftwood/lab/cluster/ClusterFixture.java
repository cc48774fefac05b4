package dev.driftwood.lab.cluster;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.driftwood.lab.host.HostPrivileges;
import dev.driftwood.tooling.Folders;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/**
 * Real clusters for a test. One that a test starts ends with that test, and one that {@code @BeforeAll} starts ends
 * with the class. After a failure, the nodes' logs are kept in {@code target/lab-logs}.
 *
 * {@snippet :
 * @RegisterExtension
 * static final ClusterFixture LAB = new ClusterFixture();
 *
 * LocalCluster cluster = LAB.start(ClusterSpec.of(3, 0));
 * }
 */
public final class ClusterFixture implements BeforeEachCallback, AfterEachCallback, AfterAllCallback {
    private static final Path TARGET = Path.of("target").toAbsolutePath();
    /** Many test clusters share a machine, and a JVM sizes its thread pools as if it had all of it. */
    private static final List<String> MODEST_JVM = List.of(
            "-XX:ActiveProcessorCount=" + Math.min(4, Runtime.getRuntime().availableProcessors()));

    private final List<LocalCluster> clusters = new ArrayList<>();
    private int sharedByClass;

    /** Skips the test unless this process may cut and shape the network, which takes root. */
    public static void assumeNetworkRights() {
        assumeTrue(HostPrivileges.overNetwork(), "cuts and racks need root");
    }

    /** A cluster whose nodes are all ready. No function is deployed yet. */
    public LocalCluster start(ClusterSpec spec) {
        return create(spec).start();
    }

    /** A cluster whose nodes have not been started, for a test that sets some up differently first. */
    public LocalCluster create(ClusterSpec spec) {
        var options = new ArrayList<>(MODEST_JVM);
        options.addAll(spec.jvmOptions());
        var modest = new ClusterSpec(
                spec.storage(),
                spec.compute(),
                spec.racks(),
                spec.cores(),
                spec.memory(),
                spec.uplink(),
                spec.settings(),
                options);
        Path dir = TARGET.resolve("lab").resolve(UUID.randomUUID().toString().substring(0, 8));
        LocalCluster cluster = LocalCluster.create(dir, spec.memory() == null ? modest : spec);
        clusters.add(cluster);
        return cluster;
    }

    @Override
    public void beforeEach(ExtensionContext context) {
        sharedByClass = clusters.size();
    }

    @Override
    public void afterEach(ExtensionContext context) {
        endAllBut(sharedByClass, context);
    }

    @Override
    public void afterAll(ExtensionContext context) {
        endAllBut(0, context);
    }

    private void endAllBut(int kept, ExtensionContext context) {
        context.getExecutionException().ifPresent(failure -> keepLogs(context, failure));
        while (clusters.size() > kept) {
            LocalCluster cluster = clusters.removeLast();
            cluster.close();
            Folders.delete(cluster.dir());
        }
    }

    private void keepLogs(ExtensionContext context, Throwable failure) {
        String test = context.getRequiredTestClass().getSimpleName()
                + context.getTestMethod().map(method -> "." + method.getName()).orElse("");
        for (LocalCluster cluster : clusters) {
            Path kept = Folders.create(TARGET.resolve("lab-logs")
                    .resolve(test + "-" + cluster.dir().getFileName()));
            for (LabNode node : cluster.nodes()) {
                if (Files.exists(node.logFile())) {
                    Folders.replace(kept.resolve(node.name() + ".log"), node.log());
                }
            }
            failure.addSuppressed(new LogsKept(kept));
        }
    }

    /** Carries the place of the logs into the test's report. */
    private static final class LogsKept extends Exception {
        LogsKept(Path folder) {
            super("the nodes' logs are in " + folder, null, false, false);
        }
    }
}
