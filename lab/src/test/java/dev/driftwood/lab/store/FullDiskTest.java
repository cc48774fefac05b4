package dev.driftwood.lab.store;

import static dev.driftwood.lab.store.Box.MIB;
import static dev.driftwood.lab.store.Box.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.driftwood.client.NodeClient;
import dev.driftwood.client.Response;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.cluster.LocalCluster;
import dev.driftwood.lab.cluster.Role;
import dev.driftwood.lab.host.ExternalCommand;
import dev.driftwood.tooling.Folders;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Each storage node's whole data folder is a small file system of its own. Each test has a new cluster, whose disks no kept delete can relieve. */
class FullDiskTest {
    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    private static final int INSUFFICIENT_STORAGE = 507;
    private static final int DISK_MIB = 256;

    private final List<String> mounts = new ArrayList<>();
    private LocalCluster cluster;
    private Box box;
    private NodeClient client;

    @BeforeEach
    void start() {
        cluster = LAB.create(
                ClusterSpec.of(3, 1).withSetting("store.keep_replaced", "2s").withSetting("store.upload_life", "4s"));
        for (LabNode node : cluster.nodes(Role.STORAGE)) {
            String folder = Folders.create(node.dataDir()).toString();
            assumeTrue(
                    ExternalCommand.of("mount", "-t", "tmpfs", "-o", "size=" + DISK_MIB + "m", "small", folder)
                            .succeeds(),
                    "mounting needs root");
            mounts.add(folder);
        }
        box = Box.on(cluster.start());
        client = cluster.node("c0").client();
    }

    @AfterEach
    void unmount() {
        cluster.killAll();
        mounts.forEach(folder -> ExternalCommand.of("umount", "--lazy", folder).run());
    }

    @Test
    void disksThatObjectsHaveFilledRefuseWritesServeReadsAndRecoverAfterDeletes() {
        int saved = 0;
        Response reply = putFiller(saved);
        while (reply.ok()) {
            saved++;
            assertThat(saved).isLessThan(DISK_MIB / 16);
            reply = putFiller(saved);
        }
        assertThat(reply.status()).as(reply.text()).isEqualTo(INSUFFICIENT_STORAGE);
        assertThat(client.get("box/fill" + saved).status()).isEqualTo(404);
        assertThat(saved).isPositive();

        for (int i = 0; i < saved; i++) {
            LabNode through = cluster.nodes().get(i % cluster.nodes().size());
            assertThat(through.client().get("box/fill" + i).orThrow().body())
                    .isEqualTo(Box.content("fill" + i, 16 * MIB));
            client.delete("box/fill" + i).orThrow();
        }
        eventually().until(() -> client.put("box/again", new byte[16 * MIB]).ok());
        // The disks keep the files of that object and of the deletes that are still kept, and no others.
        eventually().until(() -> {
            int kept = client.send("GET", "/v1/backup/deleted/box?prefix=fill")
                    .orThrow()
                    .json()
                    .path("objects")
                    .size();
            return Holder.allOf(cluster).stream()
                    .allMatch(holder -> holder.files().stream()
                                    .filter(file -> file.length() > 2 * MIB)
                                    .count()
                            == 1 + kept);
        });
        assertThat(cluster.nodes()).allMatch(LabNode::isRunning);
    }

    @Test
    void writesGoRoundOneDiskThatSomethingElseFilledAndAreRefusedOnceTwoAreFull() throws IOException {
        byte[] early = box.putOnEveryHolder("early", MIB);
        Holder first = new Holder(cluster.node("s0"));
        List<Path> fillers = new ArrayList<>();
        try {
            fillers.add(fill(first.node()));
            byte[] late = Box.content("late", MIB);
            client.put("box/late", late).orThrow();
            client.put("box/small", "a few bytes").orThrow();
            assertThat(first.node().client().get("box/late").orThrow().body()).isEqualTo(late);
            byte[] relayed = Box.content("relayed", MIB + 1);
            first.node().client().put("box/relayed", relayed).orThrow();
            first.node().client().put("box/small", "through the full node").orThrow();
            assertThat(client.get("box/relayed").orThrow().body()).isEqualTo(relayed);

            fillers.add(fill(cluster.node("s1")));
            assertThat(client.put("box/refused", late).status()).isEqualTo(INSUFFICIENT_STORAGE);
            eventually().until(() -> client.put("box/small", "more").status() == INSUFFICIENT_STORAGE);
            for (LabNode node : cluster.nodes()) {
                assertThat(node.client().get("box/early").orThrow().body()).isEqualTo(early);
            }
        } finally {
            fillers.forEach(Folders::delete);
        }
        eventually().until(() -> first.hasSoundCopy(Box.content("late", MIB)));
        assertThat(cluster.nodes()).allMatch(LabNode::isRunning);
    }

    private Response putFiller(int number) {
        return client.put("box/fill" + number, Box.content("fill" + number, 16 * MIB));
    }

    /** Leaves not a byte free. */
    private static Path fill(LabNode node) throws IOException {
        Path filler = node.dataDir().resolve("filler");
        try (OutputStream out = Files.newOutputStream(filler)) {
            byte[] block = new byte[MIB];
            for (int i = 0; i < DISK_MIB; i++) {
                out.write(block);
            }
            throw new AssertionError("the disk did not fill");
        } catch (IOException _) {
            return filler;
        }
    }
}
