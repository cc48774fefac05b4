package dev.driftwood.lab.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.client.NodeClient;
import dev.driftwood.lab.client.Retrying;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LabNode;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Mutations of good requests, from a client that has the token. {@code -Dfuzz.seeds=N} runs more of them. */
class HttpFuzzTest {
    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    private static final int SEEDS = Integer.getInteger("fuzz.seeds", 3000);
    private static final Duration PATIENCE = Duration.ofMinutes(1);

    /** A request line, with any headers and any body after a bar each. */
    private static final List<String> REQUESTS = List.of(
            "GET /box/a%20b|Range: bytes=1-2\r\nIf-None-Match: \"0\"\r\nIf-Modified-Since: Mon, 04 Jan 2027 10:00:00 GMT|",
            "PUT /box/a%20b|Content-Type: text/plain\r\nx-amz-meta-k: v\r\nx-amz-checksum-crc32: NhCmhg==|hello",
            "PUT /box/copy|x-amz-copy-source: /box/a%20b\r\nx-amz-metadata-directive: REPLACE|",
            "GET /box?list-type=2&prefix=a&delimiter=%2F&max-keys=5&continuation-token=YQ&encoding-type=url||",
            "POST /box?delete||<Delete><Object><Key>copy</Key></Object></Delete>",
            "POST /box/parts?uploads||",
            "PUT /box/parts?partNumber=1&uploadId=0123456789abcdef||part",
            "POST /v1/functions/none/invocations|Idempotency-Key: k1\r\nPrefer: respond-async|{\"a\": [1, \"x\"]}",
            "GET /v1/render/none/bucket/key?width=1&expires=99&key=k&signature=00||",
            "PUT /v1/functions/broken?cpu_ms=100&memory=1000000||\0asm\1\0\0",
            "GET /v1/invocations/k1||",
            "POST /v1/keys||{\"name\": \"web\", \"read\": [\"box/a\"], \"monitor\": true}",
            "GET /v1/objects/box/a/replicas||",
            "POST /v1/nodes/nobody/drain||");

    private static final List<String> SPLINTERS = List.of(
            "",
            "\0",
            "\r\n",
            "%",
            "%00",
            "%ff",
            "\u00ff",
            "/",
            "/../",
            "-1",
            "0",
            "99999999999999999999",
            "\"",
            "&",
            "=",
            "<",
            "null",
            "x".repeat(2000));

    @Test
    void noRequestCausesAnInternalErrorOrHarmsWhatItDoesNotName() throws IOException {
        LabNode node = LAB.start(ClusterSpec.of(1, 0)).node("s0");
        NodeClient client = node.client();
        for (String bucket : List.of("box", "untouched")) {
            Retrying.untilOk(PATIENCE, () -> client.createBucket(bucket));
            Retrying.untilOk(PATIENCE, () -> client.put(bucket + "/a b", "hello"));
        }

        for (int seed = 0; seed < SEEDS; seed++) {
            String request = mutant(client.token(), new Random(seed));
            assertThat(send(client, request)).as("seed %d: %s", seed, request).doesNotContain("HTTP/1.1 500");
        }

        assertThat(node.log()).doesNotContain("ERROR");
        assertThat(client.get("untouched/a b").text()).isEqualTo("hello");
    }

    /** Mostly one part is spoilt and the request stays well framed, so that it gets past the parser. */
    private static String mutant(String token, Random random) {
        String[] parts = REQUESTS.get(random.nextInt(REQUESTS.size())).split("\\|", -1);
        int spoilt = random.nextInt(parts.length + 1);
        if (spoilt < parts.length) {
            parts[spoilt] = mutate(parts[spoilt], random);
        }
        String request = "%s HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n%s\r\n%s"
                .formatted(parts[0], token, parts[2].length(), parts[1].isEmpty() ? "" : parts[1] + "\r\n", parts[2]);
        return spoilt < parts.length ? request : mutate(request, random);
    }

    private static String mutate(String text, Random random) {
        var mutant = new StringBuilder(text);
        for (int edits = random.nextInt(1, 3); edits > 0; edits--) {
            int at = random.nextInt(mutant.length() + 1);
            mutant.replace(at, at + random.nextInt(6), SPLINTERS.get(random.nextInt(SPLINTERS.size())));
        }
        return mutant.toString();
    }

    private static String send(NodeClient node, String request) throws IOException {
        try (var socket = new Socket(node.url().getHost(), node.url().getPort())) {
            socket.setSoTimeout((int) PATIENCE.toMillis());
            socket.getOutputStream().write(request.getBytes(ISO_8859_1));
            socket.shutdownOutput();
            return new String(socket.getInputStream().readAllBytes(), ISO_8859_1);
        } catch (SocketException _) {
            return "";
        }
    }
}
