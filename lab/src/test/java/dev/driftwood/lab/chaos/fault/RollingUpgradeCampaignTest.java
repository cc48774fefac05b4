package dev.driftwood.lab.chaos.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.driftwood.base.FormatVersion;
import dev.driftwood.client.NodeClient;
import dev.driftwood.lab.ChildJvm;
import dev.driftwood.lab.chaos.Campaign;
import dev.driftwood.lab.chaos.CampaignAssertions;
import dev.driftwood.lab.chaos.Recording;
import dev.driftwood.lab.chaos.check.Promise;
import dev.driftwood.lab.chaos.workload.Traffic;
import dev.driftwood.lab.client.Retrying;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.tooling.Checkout;
import dev.driftwood.tooling.Folders;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The next release is this one with one more format, in which a shard adds a header to each object that is put. */
class RollingUpgradeCampaignTest {
    private static final long SEED = 1825;
    private static final int CLIENTS_PER_SECOND = 10;
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final FormatVersion OLD = FormatVersion.oldestSpoken();
    private static final String NEW = "V" + (OLD.number() + 1);
    private static final String HEADER = "x-amz-meta-format";
    private static final String DONE = "The cluster has rolled, and the checker has found nothing.";
    private static final String CLASS_PATH = System.getProperty("java.class.path");

    @TempDir
    Path next;

    @Test
    void aClusterRollsToAnotherFormatAndBackUnderLoad() {
        buildTheNextRelease();

        assertThat(ChildJvm.command(
                                List.of("-cp", next + ":" + CLASS_PATH),
                                getClass().getName(),
                                CLASS_PATH)
                        .run())
                .contains(DONE);
    }

    /** The checker applies the ends of the nodes' logs, so it too runs on the next release. Its argument is the old one's class path. */
    public static void main(String[] arguments) {
        Path dir = Path.of("target", "chaos", UUID.randomUUID().toString()).toAbsolutePath();
        ClusterSpec spec = Campaign.unhurried(3, 0)
                .withJvmOptions("-XX:TieredStopAtLevel=1", "-XX:ActiveProcessorCount=2", "-cp", arguments[0]);
        var recording = new Recording(dir, SEED, PATIENCE, Traffic.MIXED, CLIENTS_PER_SECOND, System.out::println);

        new Campaign(recording, spec, Set.of()).run(false, (stage, _) -> roll(stage));

        CampaignAssertions.assertKept(recording, EnumSet.range(Promise.SAVED, Promise.ALIKE));
        System.out.println(DONE);
    }

    private static void roll(FaultableCluster stage) {
        List<LabNode> nodes = stage.nodes();
        LabNode last = nodes.getLast();
        NodeClient client = nodes.getFirst().client();
        String[] nextRelease = {"-cp", CLASS_PATH};
        Retrying.untilOk(PATIENCE, () -> client.createBucket("probe"));

        nodes.forEach(node -> restart(stage, node, nextRelease));
        assertThat(formatsOfNewObjects(client)).containsOnly("");
        restart(stage, last);
        assertThat(client.send("POST", "/v1/cluster/upgrade").text())
                .contains("lacks format " + NEW + ": " + last.name());
        nodes.subList(0, nodes.size() - 1).forEach(node -> restart(stage, node));

        nodes.forEach(node -> restart(stage, node, nextRelease));
        Retrying.untilOk(PATIENCE, () -> client.send("POST", "/v1/cluster/upgrade"));
        await().atMost(PATIENCE)
                .untilAsserted(() -> assertThat(formatsOfNewObjects(client)).containsOnly(NEW));
        stage.impair("downgrade", List.of(last), () -> {
            stage.kill(last);
            last.setJvmOptions().start();
            await().atMost(PATIENCE).until(() -> !last.isRunning());
            assertThat(last.log()).contains("Run the release that wrote this data folder");
            stage.start(last.setJvmOptions(nextRelease));
        });
    }

    private static void restart(FaultableCluster stage, LabNode node, String... options) {
        stage.impair("upgrade", List.of(node), () -> {
            stage.excuse(node);
            node.stop();
            stage.start(node.setJvmOptions(options));
        });
    }

    /** Enough that every shard gets some. */
    private static List<String> formatsOfNewObjects(NodeClient client) {
        return IntStream.range(0, 60)
                .mapToObj(i -> {
                    Retrying.untilOk(PATIENCE, () -> client.put("probe/" + i, "text"));
                    return Retrying.untilOk(PATIENCE, () -> client.head("probe/" + i))
                            .header(HEADER)
                            .orElse("");
                })
                .toList();
    }

    private void buildTheNextRelease() {
        String versions = patched(
                "base/src/main/java/dev/driftwood/base/FormatVersion.java",
                Map.of(
                        "\n    ;\n",
                        NEW + "(\"\", \"\");",
                        "ALSO_SPOKEN = List.of()",
                        "ALSO_SPOKEN = List.of(" + OLD + ")"));
        String metadata = ".putAllUserMetadata(write.getUserMetadataMap())";
        String machine = patched(
                "store/src/main/java/dev/driftwood/store/shard/KeyChange.java",
                Map.of(metadata, metadata + """
                .putAllUserMetadata(write.getName().startsWith("probe/") && table.format().name().equals("%s")
                    ? java.util.Map.of("%s", "%1$s") : java.util.Map.of())""".formatted(NEW, HEADER)));
        assertThat(ToolProvider.getSystemJavaCompiler()
                        .run(
                                null,
                                null,
                                null,
                                "-proc:none",
                                "-cp",
                                CLASS_PATH,
                                "-d",
                                next.toString(),
                                versions,
                                machine))
                .isZero();
    }

    private String patched(String source, Map<String, String> changes) {
        Path original = Checkout.root().resolve(source);
        String text = Folders.read(original);
        for (var change : changes.entrySet()) {
            assertThat(text).containsOnlyOnce(change.getKey());
            text = text.replace(change.getKey(), change.getValue());
        }
        Path copy = next.resolve(original.getFileName());
        Folders.replace(copy, text);
        return copy.toString();
    }
}
