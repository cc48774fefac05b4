package dev.driftwood.lab.store;

import static dev.driftwood.lab.store.Box.MIB;
import static dev.driftwood.lab.store.Box.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.driftwood.client.NoReplyException;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LabNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The only node of a cluster, whose syncs of chosen files really return an I/O error, by {@code strace}. */
class FailedSyncTest {
    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    private static Box box;
    private static LabNode node;

    @BeforeAll
    static void start() {
        box = Box.on(LAB.start(ClusterSpec.of(1, 0)));
        node = box.cluster().node("s0");
    }

    @Test
    void aNodeThatCannotSyncAnObjectsFolderStopsAndSavesNothing() throws IOException {
        assertStopsAtItsNextWrite("unsynced", MIB, "hash-", "could not sync");
    }

    /** The key's hash puts its file in a folder that no other object here has. */
    @Test
    void soDoesOneThatCannotSyncTheNameOfANewFolder() throws IOException {
        assertStopsAtItsNextWrite("elsewhere", MIB, "objects", "could not sync");
    }

    @Test
    void aNodeThatCannotSyncItsLogStopsAndSavesNothing() throws IOException {
        assertStopsAtItsNextWrite("unsynced", 100, "log_inprogress", "cannot write the log");
    }

    @Test
    void aFurtherDiskThatCannotSyncIsGivenUpAndTheNodeGoesOn() throws IOException {
        LabNode other = Box.on(LAB.start(ClusterSpec.of(1, 0))).cluster().node("s0");
        Path extra = Files.createDirectory(other.dataDir().resolve("extra"));
        Files.createFile(extra.resolve("new-disk"));
        other.kill();
        other.setSetting("store.disks", extra.toString()).start().awaitReady();
        Process tracer = failSyncsOf("objects-", other);
        try {
            for (int i = 0; i < 40; i++) {
                byte[] content = Box.content("object-" + i, MIB / 2);
                if (other.client().put("box/object-" + i, content).ok()) {
                    assertThat(other.client().get("box/object-" + i).orThrow().body())
                            .isEqualTo(content);
                }
            }
            assertThat(other.log()).containsPattern("out of service.*could not sync");
            assertThat(other.client().put("box/last", new byte[MIB]).ok()).isTrue();
        } finally {
            tracer.destroy();
        }
    }

    private static void assertStopsAtItsNextWrite(String key, int size, String failing, String why) throws IOException {
        byte[] earlier = box.put("earlier", size);
        // After a restart, a shard begins a new segment of its log with its first write.
        box.put("unsynced", size);
        Process tracer = failSyncsOf(failing, node);
        try {
            assertThat(isSaved(key, size)).isFalse();
            eventually().until(() -> !node.isRunning());
            assertThat(node.log()).contains("Stopping this node: " + why);
        } finally {
            tracer.destroy();
            node.kill();
            node.start().awaitReady();
        }
        assertThat(box.get(node, "earlier")).isEqualTo(earlier);
    }

    private static boolean isSaved(String key, int size) {
        try {
            return node.client().put("box/" + key, new byte[size]).ok();
        } catch (NoReplyException _) {
            return false;
        }
    }

    private static Process failSyncsOf(String namePrefix, LabNode node) throws IOException {
        var command = new ArrayList<>(List.of("strace", "--follow-forks", "--output=/dev/null"));
        command.add("--attach=" + node.process().orElseThrow().pid());
        command.addAll(List.of("--trace=fsync,fdatasync", "--inject=fsync,fdatasync:error=EIO"));
        try (Stream<Path> files = Files.walk(node.dataDir())) {
            files.filter(file -> file.getFileName().toString().startsWith(namePrefix))
                    .forEach(file -> command.add("--trace-path=" + file));
        }
        Path said = Files.createTempFile(box.cluster().dir(), "strace", ".log");
        Process tracer =
                new ProcessBuilder(command).redirectError(said.toFile()).start();
        eventually().until(() -> Files.readString(said).contains("attached") || !tracer.isAlive());
        assumeTrue(!Files.readString(said).contains("not permitted"), "tracing a process needs root");
        return tracer;
    }
}
