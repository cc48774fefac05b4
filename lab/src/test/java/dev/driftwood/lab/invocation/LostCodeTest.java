package dev.driftwood.lab.invocation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.base.FileTree;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LabNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

class LostCodeTest {
    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    @Test
    void codeWhoseFilesAreLostWithoutARevivalCanBeDeployedAgain(@TempDir Path folder) throws IOException {
        var cluster = new TestCluster(LAB.start(ClusterSpec.of(1, 0)));
        LabNode node = cluster.nodes().nodes().getFirst();
        byte[] module = tooLargeForATable(cluster, folder);
        cluster.deploy("large", module);
        node.stop();
        FileTree.delete(node.objectsDir());
        node.start().awaitListening();

        cluster.deploy("large", module);

        assertThat(cluster.invoke(node, "after", "large", Map.of()).status()).isEqualTo(200);
    }

    @Test
    void aRollbackToLostCodeLeavesTheWorkingVersionInPlace(@TempDir Path folder) throws IOException {
        var cluster = new TestCluster(LAB.start(ClusterSpec.of(1, 0)));
        LabNode node = cluster.nodes().nodes().getFirst();
        cluster.deploy("tool", tooLargeForATable(cluster, folder));
        node.stop();
        FileTree.delete(node.objectsDir());
        node.start().awaitListening();
        cluster.deploy(
                "tool", cluster.compileGuest(Files.writeString(folder.resolve("small.c"), "int main(void) {}\n")));

        assertThat(node.client()
                        .withTimeout(TestCluster.PATIENCE)
                        .send("POST", "/v1/functions/tool/rollback")
                        .text())
                .contains("deploy it again");

        assertThat(cluster.invoke(node, "after", "tool", Map.of()).status()).isEqualTo(200);
    }

    private static byte[] tooLargeForATable(TestCluster cluster, Path folder) throws IOException {
        String data =
                new Random(1).ints(400_000, 0, 256).mapToObj(Integer::toString).collect(Collectors.joining(","));
        return cluster.compileGuest(Files.writeString(
                folder.resolve("large.c"),
                "volatile unsigned char data[] = {0,%s};\nint main(void) { return data[0]; }\n".formatted(data)));
    }
}
