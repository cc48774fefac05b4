package dev.driftwood.gateway.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.driftwood.base.Deadline;
import dev.driftwood.gateway.outside.AllowedHosts;
import dev.driftwood.gateway.outside.OutboundHttp;
import dev.driftwood.net.transport.ClusterSecret;
import dev.driftwood.store.object.Listing;
import dev.driftwood.store.object.OriginFailure;
import dev.driftwood.store.origin.OriginClient;
import dev.driftwood.store.wire.OriginRecord;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Against a server on loopback that gives scripted replies. */
class S3OriginClientTest {
    private static final String OBJECT =
            "ETag: \"4a4be40c96ac6314e91d93f38043a634\"\r\nLast-Modified: Sat, 04 May 2019 03:02:01 GMT\r\n";

    private final AtomicBoolean isOwnPort = new AtomicBoolean();
    private final OutboundHttp http =
            new OutboundHttp(new AllowedHosts("none", List.of(), List.of()), _ -> isOwnPort.get());
    private final S3OriginClient client = clientUnder("the secret of this cluster");
    private final Queue<String> replies = new ConcurrentLinkedQueue<>();
    private final Queue<String> requests = new ConcurrentLinkedQueue<>();
    private ServerSocket server;
    private Thread serving;
    private OriginRecord origin;

    @BeforeEach
    void listen() throws IOException {
        server = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
        serving = Thread.startVirtualThread(this::serve);
        String endpoint = "http://127.0.0.1:" + server.getLocalPort();
        origin = client.withSecretKey(
                OriginRecord.newBuilder()
                        .setEndpoint(endpoint)
                        .setBucket("old")
                        .setRegion("us-east-1")
                        .setAccessKey("key")
                        .build(),
                "secret");
    }

    @AfterEach
    void close() throws IOException, InterruptedException {
        http.close();
        server.close();
        serving.join();
    }

    @Test
    void onlyNoSuchKeyMeansThatAnObjectIsAbsent() throws OriginFailure {
        reply(404, "", "<Error><Code>NoSuchKey</Code></Error>");
        assertThat(client.get(origin, "cat")).isEmpty();

        reply(404, "", "<Error><Code>NoSuchBucket</Code></Error>");
        reply(404, "", "nginx has no such page");
        reply(403, "", "<Error><Code>AccessDenied</Code><Message>what was signed</Message></Error>");
        reply(503, "", "<Error><Code>SlowDown</Code></Error>");
        reply(307, "Location: /old/dog\r\n", "");
        for (String answer : List.of("404 NoSuchBucket", "404", "403 AccessDenied", "503 SlowDown", "307")) {
            assertThatThrownBy(() -> client.get(origin, "cat"))
                    .hasMessage("it answered " + answer)
                    .matches(thrown -> ((OriginFailure) thrown).mayPass() == answer.startsWith("503"));
        }
        assertThat(requests).hasSize(6).containsOnly("GET /old/cat HTTP/1.1");
    }

    @Test
    void aBodyThatEndsEarlyFails() throws IOException {
        replies.add("HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: 4\r\n" + OBJECT + "\r\nme");

        try (var download = client.get(origin, "cat").orElseThrow()) {
            assertThatThrownBy(download.body()::readAllBytes).isInstanceOf(IOException.class);
        }
    }

    @Test
    void anEtagIsAnMd5UnlessTheObjectIsEncryptedWithAManagedKey() throws IOException {
        reply(200, OBJECT, "meow");
        reply(200, OBJECT + "x-amz-server-side-encryption: aws:kms\r\n", "meow");

        try (var plain = client.get(origin, "cat").orElseThrow();
                var encrypted = client.get(origin, "cat").orElseThrow()) {
            assertThat(plain.md5()).contains("4a4be40c96ac6314e91d93f38043a634");
            assertThat(encrypted.md5()).isEmpty();
        }
    }

    @Test
    void aKeyThatAStoreMayTakeForAnotherIsReadOnlyIfItIsListed() throws OriginFailure {
        for (String key : List.of("public/../private/cat", "a//b", "./cat", "folder/")) {
            reply(200, "", page(false, "", "private/cat"));
            assertThat(client.get(origin, key)).isEmpty();
        }
        assertThat(requests).hasSize(4).allMatch(request -> request.startsWith("GET /old?"));
    }

    @Test
    void aListingGoesOnThroughEmptyPagesAndDecodesItsKeys() throws OriginFailure {
        reply(200, "", page(true, "next/1", ""));
        reply(200, "", page(false, "", "a+b%2Bc"));

        OriginClient.Page page =
                client.list(origin, new Listing.Request("new", "", "", "", 10), Deadline.after(Duration.ofMinutes(1)));

        assertThat(page.entries()).extracting(OriginClient.Entry::key).containsExactly("a b+c");
        assertThat(requests).last().asString().contains("continuation-token=next%2F1");
    }

    @Test
    void nothingIsSentToTheClustersOwnPortOrWithASecretThatCannotBeOpened() {
        assertThatThrownBy(() -> clientUnder("the secret of another").get(origin, "cat"))
                .hasMessageContaining("Set it again");
        isOwnPort.set(true);
        assertThatThrownBy(() -> client.get(origin, "cat")).hasMessageContaining("cluster's own");
        assertThat(requests).isEmpty();
    }

    private S3OriginClient clientUnder(String secret) {
        return new S3OriginClient(http, new ClusterSecret(secret), InstantSource.system());
    }

    private static String page(boolean isTruncated, String token, String key) {
        return "<ListBucketResult><EncodingType>url</EncodingType><IsTruncated>" + isTruncated
                + "</IsTruncated><NextContinuationToken>" + token + "</NextContinuationToken>"
                + (key.isEmpty()
                        ? ""
                        : "<Contents><Key>" + key + "</Key><Size>1</Size><ETag>\"e\"</ETag>"
                                + "<LastModified>2019-05-04T03:02:01.000Z</LastModified></Contents>")
                + "</ListBucketResult>";
    }

    private void reply(int status, String headers, String body) {
        replies.add("HTTP/1.1 " + status + " Any\r\nConnection: close\r\nContent-Length: " + body.length() + "\r\n"
                + headers + "\r\n" + body);
    }

    private void serve() {
        while (!server.isClosed()) {
            try (Socket socket = server.accept()) {
                var head = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
                requests.add(
                        head.lines().takeWhile(line -> !line.isEmpty()).toList().getFirst());
                socket.getOutputStream().write(replies.remove().getBytes(UTF_8));
            } catch (IOException _) {
                // The test has ended.
            }
        }
    }
}
