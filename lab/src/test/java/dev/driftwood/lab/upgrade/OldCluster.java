package dev.driftwood.lab.upgrade;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.driftwood.base.FormatVersion;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.cluster.LocalCluster;
import dev.driftwood.tooling.ClusterFile;
import dev.driftwood.tooling.Folders;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * An earlier release's nodes, at the addresses and on the folders of a lab whose own nodes have not been started. Starting
 * one of the lab's nodes afterwards is an upgrade in place. A copied folder would not do, since it counts as restored.
 */
final class OldCluster implements AutoCloseable {
    static final int DEBUGGER_PORT = 7409;
    private static final String SECRET = "the-same-before-and-after";
    private static final int SEEDS = 3;

    private final OldRelease release;
    private final ClusterFixture fixture;
    private final LocalCluster lab;
    private final String settings;
    private final Map<LabNode, Process> processes = new HashMap<>();
    private final Map<String, String> ids = new HashMap<>();

    /** @param settings further lines for the old nodes' files */
    OldCluster(OldRelease release, ClusterFixture fixture, int storageNodes, String... settings) {
        this.release = release;
        this.fixture = fixture;
        this.lab = fixture.create(ClusterSpec.of(storageNodes, 0).withSetting("cluster.secret", SECRET));
        this.settings = String.join("\n", settings);
        lab.nodes().forEach(node -> settingsFromV47(node).forEach(node::setSetting));
    }

    LocalCluster lab() {
        return lab;
    }

    OldRelease release() {
        return release;
    }

    /** Returns the cluster's status, once it is settled. */
    JsonNode start() {
        lab.nodes().forEach(this::launch);
        if (!release.isV37()) {
            Api.of(lab.nodes().getFirst()).send("POST", "/v1/cluster/init", "");
        }
        processes.forEach((node, process) -> await().atMost(Api.PATIENCE).until(() -> {
            assertThat(process.isAlive()).withFailMessage(node::log).isTrue();
            return node.client().isReady();
        }));
        JsonNode status = Api.of(lab.nodes().getFirst()).awaitSettled();
        ids.putAll(idsIn(status));
        return status;
    }

    /** A cluster of one, with the present code, that ends with the test. */
    LocalCluster startAnother() {
        return fixture.start(ClusterSpec.of(1, 0));
    }

    /** The id under which the old node was a member. */
    String idOf(LabNode node) {
        return Objects.requireNonNull(ids.get(node.name()));
    }

    /** Starts the present code on their folders, and returns once it is ready. */
    void upgrade(List<LabNode> nodes) {
        nodes.forEach(LabNode::start);
        nodes.forEach(LabNode::awaitReady);
    }

    /** One that was taken for a restored disk would have retired, and joined under another id. */
    void assertStillTheSameMembers(List<LabNode> nodes, JsonNode status) {
        for (LabNode node : nodes) {
            assertThat(idsIn(status)).containsEntry(node.name(), idOf(node));
            assertThat(node.dataDir().resolve("retired")).doesNotExist();
        }
    }

    /** Starts a node that is expected to stop by itself, and returns its exit status. */
    int runToItsEnd(LabNode node) {
        launch(node);
        return awaitExit(node);
    }

    /** SIGTERM for all of them at once, and nothing harder. */
    void stop(Collection<LabNode> nodes) {
        nodes.forEach(node -> processOf(node).destroy());
        nodes.forEach(this::awaitExit);
    }

    void kill(LabNode node) {
        processOf(node).destroyForcibly();
        awaitExit(node);
    }

    @Override
    public void close() {
        List.copyOf(processes.keySet()).forEach(this::kill);
    }

    static Path furtherDiskOf(LabNode node) {
        return node.dataDir().resolveSibling("further-disk");
    }

    /** They are the same before and after. */
    private Map<String, String> settingsFromV47(LabNode node) {
        return release.isAtLeast(FormatVersion.V47)
                ? Map.of("store.disks", Folders.create(furtherDiskOf(node)).toString())
                : Map.of();
    }

    private static Map<String, String> idsIn(JsonNode status) {
        return status.path("nodes")
                .valueStream()
                .collect(toMap(
                        node -> node.path("name").asText(),
                        node -> node.path("id").asText()));
    }

    private void launch(LabNode node) {
        Path config = Folders.create(node.dataDir()).resolveSibling("old.properties");
        Folders.replace(config, configurationOf(node));
        String debugger = "-agentlib:jdwp=transport=dt_socket,server=y,suspend=n,address=%s:%d"
                .formatted(node.url().getHost(), DEBUGGER_PORT);
        try {
            processes.put(
                    node,
                    new ProcessBuilder(release.node(config, debugger).command())
                            .redirectErrorStream(true)
                            .redirectOutput(Redirect.appendTo(node.logFile().toFile()))
                            .start());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The lab writes today's settings, which the old release need not know. */
    private String configurationOf(LabNode node) {
        ClusterFile owner = lab.describe();
        return String.join(
                "\n",
                "name = " + node.name(),
                "rack = " + node.rack(),
                "data_dir = " + node.dataDir(),
                "peer.address = " + node.peerAddress(),
                "http.listen = " + node.url().getAuthority(),
                "cluster.seeds = "
                        + lab.nodes().stream()
                                .limit(SEEDS)
                                .map(LabNode::peerAddress)
                                .collect(joining(",")),
                "cluster.secret = " + SECRET,
                "cluster.founding_nodes = " + lab.nodes().size(),
                "auth.token = " + owner.token(),
                "auth.access_key = " + owner.accessKey(),
                "auth.secret_key = " + owner.secretKey(),
                settingsFromV47(node).entrySet().stream().map(Object::toString).collect(joining("\n")),
                settings);
    }

    private int awaitExit(LabNode node) {
        Process process = processOf(node);
        await().atMost(Api.PATIENCE).until(() -> !process.isAlive());
        return process.exitValue();
    }

    private Process processOf(LabNode node) {
        return Objects.requireNonNull(processes.get(node));
    }
}
