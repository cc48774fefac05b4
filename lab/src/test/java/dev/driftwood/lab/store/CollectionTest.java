package dev.driftwood.lab.store;

import static dev.driftwood.lab.store.Box.MIB;
import static dev.driftwood.lab.store.Box.eventually;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.client.NodeClient;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.cluster.LocalCluster;
import java.io.IOException;
import java.net.Socket;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Every test works on one key, and must leave every disk empty once that key is deleted. */
class CollectionTest {
    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    private static final byte[] NEW = Box.content("new", 8 * MIB);

    private static LocalCluster cluster;
    private static Box box;
    private static LabNode gateway;
    private static List<Holder> holders;

    @BeforeAll
    static void start() {
        cluster = LAB.start(ClusterSpec.of(3, 1)
                .withSetting("store.keep_replaced", "2s")
                .withSetting("store.keep_deleted", "3s")
                .withSetting("store.upload_life", "3s"));
        box = Box.on(cluster);
        gateway = cluster.node("c0");
        holders = Holder.allOf(cluster);
    }

    @AfterEach
    void deletingTheKeyEmptiesEveryDisk() {
        gateway.client().delete("box/key").orThrow();

        eventually()
                .until(() -> cluster.nodes().stream()
                        .allMatch(node -> new Holder(node).files().isEmpty()));
    }

    @Test
    void replacedVersionsAndRejectedUploadsGoAndTheCurrentVersionStays() {
        box.putOnEveryHolder("key", MIB);
        byte[] current = box.putOnEveryHolder("key", 2 * MIB);
        assertThat(gateway.client().put("box/key", NEW, "If-None-Match", "*").status())
                .isEqualTo(412);

        awaitOneFileEach();

        assertThat(holders).allMatch(holder -> holder.hasSoundCopy(current));
    }

    @Test
    void anUploadThatBreaksOffLeavesTheOldVersionWholeAndNothingElse() throws IOException {
        byte[] old = box.putOnEveryHolder("key", MIB);

        sendHalfAndAwaitIt().close();

        awaitOneFileEach();
        for (LabNode node : cluster.nodes()) {
            assertThat(box.get(node, "key")).isEqualTo(old);
        }
    }

    @Test
    void anUploadThatWakesAfterTheCollectorHasBeenStillSavesEveryByte() throws IOException {
        byte[] old = box.putOnEveryHolder("key", MIB);

        try (Socket upload = sendHalfAndAwaitIt()) {
            // This version is collected only after the paused upload's ticket has been retired.
            byte[] later = box.putOnEveryHolder("key", 2 * MIB);
            box.putOnEveryHolder("key", 3 * MIB);
            awaitOneFileEach();
            assertThat(holders).noneMatch(holder -> holder.hasSoundCopy(old) || holder.hasSoundCopy(later));

            upload.getOutputStream().write(NEW, NEW.length / 2, NEW.length / 2);
            assertThat(new String(upload.getInputStream().readNBytes(12), US_ASCII))
                    .isEqualTo("HTTP/1.1 200");
        }

        eventually().until(() -> holders.stream().allMatch(holder -> holder.hasSoundCopy(NEW)));
        awaitOneFileEach();
        assertThat(box.get(gateway, "key")).isEqualTo(NEW);
    }

    private Socket sendHalfAndAwaitIt() throws IOException {
        NodeClient client = gateway.client();
        Socket socket = new Socket(client.url().getHost(), client.url().getPort());
        socket.setSoTimeout((int) client.timeout().toMillis());
        String head = "PUT /box/key HTTP/1.1\r\nHost: lab\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n"
                .formatted(client.token(), NEW.length);
        socket.getOutputStream().write(head.getBytes(US_ASCII));
        socket.getOutputStream().write(NEW, 0, NEW.length / 2);
        eventually().until(() -> !new Holder(gateway).files().isEmpty());
        return socket;
    }

    private void awaitOneFileEach() {
        eventually()
                .until(() -> holders.stream().allMatch(holder -> holder.files().size() == 1));
    }
}
