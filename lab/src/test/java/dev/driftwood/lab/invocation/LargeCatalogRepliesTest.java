package dev.driftwood.lab.invocation;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.client.NodeClient;
import dev.driftwood.lab.Parallel;
import dev.driftwood.lab.client.Retrying;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LabNode;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.net.http.HttpRequest.BodyPublishers;
import java.util.ArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A node with many cores and little memory builds as many replies at once as it has carrier threads. */
class LargeCatalogRepliesTest {
    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    private static final int KEYS = 1000;
    private static final int CONNECTIONS = 500;

    @Test
    void manyListingsOfALargeCatalogAtOnceDoNotExhaustTheHeap() throws IOException {
        LabNode node = LAB.start(ClusterSpec.of(1, 0)
                        .withSetting("memory", "512m")
                        .withJvmOptions("-Djdk.virtualThreadScheduler.parallelism=128"))
                .node("s0");
        NodeClient owner = node.client();
        String key = "{\"name\": \"%s\"}".formatted("x".repeat(4000));
        Parallel.map(
                IntStream.range(0, KEYS).boxed().toList(),
                2,
                _ -> Retrying.untilOk(
                        TestCluster.PATIENCE, () -> owner.send("POST", "/v1/keys", BodyPublishers.ofString(key))));

        askWithoutReading(owner);

        assertThat(node.isRunning()).as("the node is running").isTrue();
        assertThat(Retrying.untilOk(TestCluster.PATIENCE, () -> owner.send("GET", "/v1/keys"))
                        .json()
                        .path("keys"))
                .hasSizeGreaterThanOrEqualTo(KEYS);
    }

    private static void askWithoutReading(NodeClient owner) throws IOException {
        String request =
                "GET /v1/keys HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\n\r\n".formatted(owner.token());
        var readers = new ArrayList<Socket>();
        try {
            while (readers.size() < CONNECTIONS) {
                readers.add(new Socket(owner.url().getHost(), owner.url().getPort()));
            }
            for (Socket reader : readers) {
                reader.getOutputStream().write(request.getBytes(ISO_8859_1));
            }
            for (Socket reader : readers) {
                awaitFirstByte(reader);
            }
        } finally {
            for (Socket reader : readers) {
                reader.close();
            }
        }
    }

    private static void awaitFirstByte(Socket reader) throws IOException {
        reader.setSoTimeout((int) TestCluster.PATIENCE.toMillis());
        try {
            var _ = reader.getInputStream().read();
        } catch (SocketException _) {
            // It has given way to another.
        }
    }
}
