package dev.driftwood.lab.invocation;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.driftwood.client.NodeClient;
import dev.driftwood.lab.Parallel;
import dev.driftwood.lab.client.Retrying;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LabNode;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The routes with the largest replies, each asked for on nearly all the connections that a node of 1 GiB allows, and never read.
 * The node that is asked holds no data, so its peer serves every request too.
 */
class UnreadRepliesTest {
    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    private static final int CONNECTIONS = 3000;
    private static final String LONG_NAME = "\u5199\u771f".repeat(160);
    private static final String[] MUCH_METADATA = IntStream.range(0, 850)
            .boxed()
            .flatMap(i -> Stream.of("x-amz-meta-" + Integer.toString(i, Character.MAX_RADIX), ""))
            .toArray(String[]::new);

    private static TestCluster cluster;
    private static NodeClient owner;

    private final List<Socket> readers = new ArrayList<>();

    @BeforeAll
    static void start() {
        cluster = TestCluster.on(LAB.start(ClusterSpec.of(1, 1).withSetting("memory", "1g")));
        owner = cluster.nodes().node("c0").client();
        cluster.deployGuest("chatter", "chatter");
        assertThat(cluster.invoke(cluster.nodes().node("c0"), "large", "chatter", Map.of())
                        .state())
                .isEqualTo("succeeded");
        Retrying.untilOk(TestCluster.PATIENCE, () -> owner.put("test/small", "x", MUCH_METADATA));
        Parallel.map(IntStream.range(0, 1000).boxed().toList(), 8, i -> {
            Retrying.untilOk(TestCluster.PATIENCE, () -> owner.put("test/long/" + i + LONG_NAME, "", MUCH_METADATA));
            String upload = NodeClient.path("test/" + i + LONG_NAME) + "?uploads";
            return Retrying.untilOk(TestCluster.PATIENCE, () -> owner.send("POST", upload, MUCH_METADATA));
        });
    }

    @AfterEach
    void hangUp() throws IOException {
        for (Socket reader : readers) {
            reader.close();
        }
    }

    @Test
    void theLargestListingsAreWhole() {
        for (String query : List.of("prefix=long/", "uploads")) {
            String page = Retrying.untilOk(TestCluster.PATIENCE, () -> owner.send("GET", "/test?" + query))
                    .text();

            assertThat(page.split(LONG_NAME + "</Key>", -1)).hasSize(1001);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "GET, /v1/invocations/large, 250, 4",
        "POST, /v1/functions/chatter/invocations, 250, 4",
        "GET, /test?prefix=long/&encoding-type=url, 150, 1",
        "GET, /test?uploads, 10, 1",
        "GET, /test/small, 10, 1",
        "GET, /metrics, 10, 1",
        "GET, /console, 10, 1"
    })
    void noNodeRunsOutOfMemoryAndOthersAreStillServed(String method, String target, int oneByOne, int pipelined)
            throws IOException {
        String request = "%s %s HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\n%s\r\n"
                .formatted(method, target, owner.token(), method.equals("POST") ? "Idempotency-Key: large\r\n" : "");
        for (int i = 0; i < CONNECTIONS; i++) {
            var reader = new Socket();
            readers.add(reader);
            reader.setReceiveBufferSize(2048);
            reader.setSoTimeout((int) TestCluster.PATIENCE.toMillis());
            reader.connect(
                    new InetSocketAddress(owner.url().getHost(), owner.url().getPort()));
        }
        // Admission refuses most of a burst, so the first ask in turn.
        for (Socket reader : readers.subList(0, oneByOne)) {
            // The kernel's buffers would take the whole of a single record.
            send(reader, request.repeat(pipelined));
            awaitFirstByte(reader);
        }
        for (Socket reader : readers.subList(oneByOne, CONNECTIONS)) {
            send(reader, request);
        }
        for (Socket reader : readers) {
            awaitFirstByte(reader);
        }

        assertThat(cluster.nodes().nodes())
                .allMatch(LabNode::isRunning)
                .noneMatch(node -> node.log().contains("OutOfMemoryError"));
        await().atMost(TestCluster.PATIENCE)
                .ignoreExceptions()
                .until(() -> owner.find("large").state().equals("succeeded"));
    }

    private static void send(Socket reader, String request) throws IOException {
        try {
            reader.getOutputStream().write(request.getBytes(ISO_8859_1));
        } catch (SocketException _) {
            // The node had no room for this connection.
        }
    }

    private static void awaitFirstByte(Socket reader) throws IOException {
        try {
            var _ = reader.getInputStream().read();
        } catch (SocketException _) {
            // It has given way to another.
        }
    }
}
