package dev.driftwood.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import dev.driftwood.client.NodeClient;
import dev.driftwood.lab.client.Retrying;
import dev.driftwood.lab.cluster.LocalCluster;
import dev.driftwood.lab.host.ExternalCommand;
import dev.driftwood.lab.host.HostPrivileges;
import dev.driftwood.lab.network.AddressBlock;
import dev.driftwood.tooling.ClusterFile;
import dev.driftwood.tooling.Folders;
import dev.driftwood.tooling.Json;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Racks, cuts and limits, as the kernel shows them. */
class ShapedLabTest {
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final int OBJECT_BYTES = 4_000_000;
    private static final String[] UP = {"up", "--storage", "3", "--uplink", "1gbit", "--cores", "2", "--memory", "2g"};

    private final Terminal terminal = new Terminal();

    @BeforeEach
    void needsRoot() {
        assumeTrue(HostPrivileges.overNetwork(), "racks need root");
    }

    @AfterEach
    void endCluster() {
        terminal.close();
    }

    @Test
    void theKernelEnforcesWhatWasAskedForAndDownRemovesIt() {
        terminal.succeeds(UP);
        NodeClient s0 = terminal.cluster().clients().getFirst();
        Retrying.untilOk(PATIENCE, () -> s0.createBucket("lab"));

        eachNodeIsPinnedAndCapped();
        copiesCrossTheShapedUplinksButClientsDoNot(s0);
        aRackThatIsCutOffStillAnswersClientsButCannotWrite(s0);
        aSlowDiskSlowsWrites(s0);

        List<Path> controlGroups = controlGroups();
        assertThat(controlGroups).isNotEmpty().allMatch(Files::exists);
        terminal.succeeds("down");
        assertThat(controlGroups).noneMatch(Files::exists);
        assertNothingIsLeft();
    }

    @Test
    void downCleansUpAfterAnUpThatWasKilledHalfWay() {
        Process up = terminal.start(Terminal.command(UP), Map.of());
        await().atMost(PATIENCE)
                .pollInterval(Duration.ofMillis(5))
                .until(() -> Files.exists(terminal.dir().resolve("s0/process.json")));
        up.destroyForcibly().onExit().join();
        assertThat(ExternalCommand.of("ip", "netns", "list").run()).contains(labId());

        terminal.succeeds("down");

        assertNothingIsLeft();
    }

    private void eachNodeIsPinnedAndCapped() {
        for (ClusterFile.Node node : terminal.cluster().nodes()) {
            String affinity = ExternalCommand.of("taskset", "--pid", String.valueOf(node.pid()))
                    .run();
            String mask = affinity.substring(affinity.indexOf(':') + 1).strip();
            assertThat(new BigInteger(mask, 16).bitCount()).isEqualTo(2);
        }
        for (Path group : controlGroups()) {
            Path cap =
                    group.resolve(Files.exists(group.resolve("memory.max")) ? "memory.max" : "memory.limit_in_bytes");
            assertThat(cap).hasContent(Long.toString(2L << 30));
            String name = group.toString().substring(group.toString().lastIndexOf('-') + 1);
            assertThat(Folders.read(group.resolve("cgroup.procs")).lines())
                    .contains(String.valueOf(terminal.node(name).pid()));
        }
    }

    private void copiesCrossTheShapedUplinksButClientsDoNot(NodeClient s0) {
        terminal.succeeds("lab", "uplink", "16mbit");
        long before = sentByFirstRack();

        Duration took = timeToSave(s0, "lab/shaped");

        // 4 MB take 2 s, less the quarter of a megabyte that the shaper lets through at once.
        assertThat(took).isGreaterThan(Duration.ofMillis(1800));
        assertThat(sentByFirstRack() - before).isGreaterThan(OBJECT_BYTES);
        terminal.succeeds("lab", "uplink", "1gbit");
    }

    private void aRackThatIsCutOffStillAnswersClientsButCannotWrite(NodeClient s0) {
        terminal.succeeds("lab", "cut", "r0");

        assertThat(s0.put("lab/cut", "alone").status()).isIn(503, 504);
        NodeClient s1 = terminal.cluster().clients().get(1);
        Retrying.untilOk(PATIENCE, () -> s1.put("lab/majority", "saved"));

        terminal.succeeds("lab", "heal");
        assertThat(Retrying.untilOk(PATIENCE, () -> s0.get("lab/majority")).text())
                .isEqualTo("saved");
    }

    private void aSlowDiskSlowsWrites(NodeClient s0) {
        terminal.succeeds("lab", "disk", "s0", "2m");
        terminal.succeeds("lab", "disk", "s1", "2m");

        assertThat(timeToSave(s0, "lab/slow")).isGreaterThan(Duration.ofSeconds(1));

        terminal.succeeds("lab", "disk", "s0", "full");
    }

    private static Duration timeToSave(NodeClient client, String object) {
        byte[] noise = new byte[OBJECT_BYTES];
        new Random(object.hashCode()).nextBytes(noise);
        long start = System.nanoTime();
        Retrying.untilOk(PATIENCE, () -> client.put(object, noise));
        return Duration.ofNanos(System.nanoTime() - start);
    }

    private long sentByFirstRack() {
        return terminal.succeeds("lab", "links", "--json").json().at("/r0/sent").asLong();
    }

    private void assertNothingIsLeft() {
        assertThat(LocalCluster.open(terminal.dir()).nodes()).noneMatch(node -> node.isRunning());
        // The brackets keep grep from finding itself.
        String config = terminal.dir() + "/s[0-9]/node.properties";
        assertThat(ExternalCommand.of("sh", "-c", "grep -qs \"$0\" /proc/[0-9]*/cmdline", config)
                        .succeeds())
                .as("a node's process is left")
                .isFalse();
        assertThat(ExternalCommand.of("ip", "netns", "list").run()).doesNotContain(labId());
        assertThat(ExternalCommand.of("ip", "link").run()).doesNotContain(labId());
    }

    private List<Path> controlGroups() {
        return labRecord()
                .path("control_groups")
                .valueStream()
                .map(group -> Path.of(group.path("folder").asText()))
                .toList();
    }

    private String labId() {
        return Json.parse(labRecord().at("/founding/block").toString(), AddressBlock.class)
                .id();
    }

    private JsonNode labRecord() {
        return Json.read(terminal.dir().resolve("lab.json"), JsonNode.class);
    }
}
