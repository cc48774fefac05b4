package dev.driftwood.lab.store;

import static dev.driftwood.lab.store.Box.MIB;
import static dev.driftwood.lab.store.Box.eventually;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.base.FileTree;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

class RetiredFilesTest {
    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    @Test
    void aMemberThatWasSetAsideCanBePutBackWithItsObjectsAfterAnotherClusterHasUsedTheDisk(@TempDir Path away)
            throws IOException {
        LocalCluster cluster = LAB.start(
                ClusterSpec.of(1, 0).withSetting("store.keep_replaced", "1s").withSetting("store.upload_life", "2s"));
        Box box = Box.on(cluster);
        byte[] content = box.put("key", MIB);
        LabNode node = cluster.nodes().getFirst();
        Path data = node.dataDir();
        node.stop();
        Path member = data.resolve("members").toFile().listFiles()[0].toPath();
        Files.move(member.resolve("identity"), away.resolve("identity"));
        Files.move(data.resolve("map"), away.resolve("map"));

        node.deleteFoundingMark();
        node.start().foundCluster();
        node.awaitReady();
        eventually().until(() -> new Holder(node).files().isEmpty());
        node.stop();

        assertThat(data.resolve("retired/objects"))
                .as("the retired member's files")
                .exists();
        FileTree.link(data.resolve("retired/objects"), node.objectsDir());
        FileTree.delete(data.resolve("members"));
        Files.createDirectory(data.resolve("members"));
        Files.move(data.resolve("retired"), member);
        Files.move(away.resolve("identity"), member.resolve("identity"));
        Files.move(away.resolve("map"), data.resolve("map"), REPLACE_EXISTING);
        node.start().awaitReady();
        assertThat(box.get(node, "key")).isEqualTo(content);
    }
}
