package dev.driftwood.gateway.outside;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.driftwood.continuation.EffectAnswer;
import dev.driftwood.invocation.outside.OutsideClient;
import dev.driftwood.invocation.wire.OutsideRequest;
import dev.driftwood.net.transport.Address;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.channels.ServerSocketChannel;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The service writes one reply, in which a bar ends a line. Addresses other than loopback are only judged, and never called. */
class FetchSenderTest {
    private static final Duration AMPLE = Duration.ofMinutes(2);
    private static final AllowedHosts HOSTS =
            new AllowedHosts("fetch.hosts", List.of("127.0.0.1"), List.of(AllowedHosts.parseRange("10.96.0.0/12")));

    @ParameterizedTest
    @CsvSource(textBlock = """
            api.example.com,    192.0.2.1,              true
            api.example.com,    2001:db8::1,            true
            api.example.com,    10.96.0.7,              true
            api.example.com,    10.0.0.7,               false
            api.example.com,    100.100.100.200,        false
            api.example.com,    127.0.0.1,              false
            api.example.com,    ::1,                    false
            api.example.com,    ::ffff:192.168.0.1,     false
            api.example.com,    64:ff9b::a00:7,         false
            api.example.com,    fd00::7,                false
            localhost,          127.0.0.1,              true
            localhost,          10.0.0.7,               false
            10.0.0.7,           10.0.0.7,               true
            169.254.7.7,        169.254.7.7,            false
            fe80::7,            fe80::7,                false
            0.0.0.0,            0.0.0.0,                false
            """)
    void aListedNameLeadsOnlyToPublicOrListedAddresses(String host, String address, boolean isAllowed) {
        assertThat(HOSTS.mayResolve(host, at(address, 80))).isEqualTo(isAllowed);
    }

    @ParameterizedTest
    @CsvSource({
        "192.0.2.1,7401,true",
        "192.0.2.1,7400,true",
        "127.0.0.9,7401,true",
        "192.0.2.1,80,false",
        "2001:db8::2,7400,false"
    })
    void theClustersPortsAreThoseOfItsNodesAndOfThisMachine(String address, int port, boolean isOwn) {
        var ports = new ClusterPorts(() -> List.of(new Address("192.0.2.1", 7401)), 7400);

        assertThat(ports.test(at(address, port))).isEqualTo(isOwn);
    }

    @Test
    void noConnectionIsMadeToAPortOfTheCluster() throws IOException {
        assertThat(fetch("200 OK|Content-Length: 0||", true, AMPLE, _ -> true))
                .isInstanceOfSatisfying(
                        EffectAnswer.Declined.class,
                        no -> assertThat(no.message()).contains("does not allow"));
    }

    @Test
    void aRedirectIsTheFunctionsToFollow() throws IOException {
        assertThat(fetch("307 Moved|Location: /elsewhere|Content-Length: 0||", true))
                .isInstanceOfSatisfying(EffectAnswer.Reply.class, reply -> {
                    assertThat(reply.status()).isEqualTo(307);
                    assertThat(reply.headers()).containsSequence("Location", "/elsewhere");
                });
    }

    @Test
    void aSecretIsBlankedAlsoWhereItStraddlesChunks() throws IOException {
        assertThat(fetch("200 OK|Transfer-Encoding: chunked||5|a hun|6|ter2 b|0||", true))
                .isInstanceOfSatisfying(
                        EffectAnswer.Reply.class,
                        reply -> assertThat(reply.body().toStringUtf8()).isEqualTo("a ******* b"));
    }

    /** Stars for a secret that it lacks would let a function test guesses at that. */
    @Test
    void everySecretOfTheFunctionIsBlankedAndNoOther() throws IOException {
        assertThat(fetch("200 OK||swordfish tuna", true))
                .isInstanceOfSatisfying(
                        EffectAnswer.Reply.class,
                        reply -> assertThat(reply.body().toStringUtf8()).isEqualTo("********* tuna"));
    }

    @Test
    void aSecretThatChangesWhileTheConnectionIsMadeIsSentWithItsNewValue() throws Exception {
        var secret = new AtomicReference<>("old-value");
        // The address is judged just before it is connected to.
        try (var threads = Executors.newVirtualThreadPerTaskExecutor();
                var server = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"));
                var http = new OutboundHttp(
                        HOSTS, _ -> secret.getAndSet("new-value").isEmpty())) {
            var head = threads.submit(() -> {
                try (Socket socket = server.accept()) {
                    var reader = new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII));
                    return reader.lines().takeWhile(line -> !line.isEmpty()).toList();
                }
            });
            var request = OutsideRequest.newBuilder()
                    .setMethod("GET")
                    .setUrl("http://127.0.0.1:" + server.getLocalPort() + "/");
            request.addHeadersBuilder().setName("Authorization").setSecret("TOKEN");
            var _ = new FetchSender(http, _ -> Optional.ofNullable(secret.get()))
                    .send(request.build(), List.of("TOKEN"), Optional.empty(), AMPLE, _ -> {});

            assertThat(head.get())
                    .filteredOn(line -> line.startsWith("Authorization"))
                    .containsExactly("Authorization: new-value");
        }
    }

    @Test
    void aSurplusReplyReachesNoLaterRequest() throws IOException {
        String reply = "HTTP/1.1 200 OK\r\nContent-Length: 3\r\n\r\n";
        try (var threads = Executors.newVirtualThreadPerTaskExecutor();
                var server = new ServerSocket(0, 2, InetAddress.ofLiteral("127.0.0.1"));
                var http = new OutboundHttp(HOSTS, _ -> false)) {
            var request = OutsideRequest.newBuilder()
                    .setMethod("GET")
                    .setUrl("http://127.0.0.1:" + server.getLocalPort() + "/")
                    .build();
            for (String own : List.of("one", "two")) {
                var _ = threads.submit(() -> answer(server, reply + own + reply + "bad", false));

                assertThat(send(http, request, AMPLE))
                        .isInstanceOfSatisfying(
                                EffectAnswer.Reply.class,
                                got -> assertThat(got.body().toStringUtf8()).isEqualTo(own));
            }
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "000 hunter2||",
                "hunter2||",
                "200 OK|Content-Length: 9||short",
                "200 OK|Transfer-Encoding: chunked||hunter2|"
            })
    void aBrokenReplyIsAFailureThatQuotesNoneOfIt(String reply) throws IOException {
        assertThat(fetch(reply, true)).isInstanceOfSatisfying(EffectAnswer.Declined.class, no -> {
            assertThat(no.code()).isEqualTo("fetch_failed");
            assertThat(no.message()).doesNotContain("hunter2");
        });
    }

    @Test
    void aHugeReplyIsGivenUpBeforeItsEnd() throws IOException {
        assertThat(fetch("200 OK||" + "x".repeat(5 << 20), false))
                .hasFieldOrPropertyWithValue("code", "fetch_too_large");
        assertThat(fetch("200 OK|" + "A: b|".repeat(1000), false)).hasFieldOrPropertyWithValue("code", "fetch_failed");
        assertThat(fetch("200 OK|A: " + "b".repeat(9000) + "||", false))
                .isInstanceOfSatisfying(
                        EffectAnswer.Declined.class,
                        no -> assertThat(no.message()).contains("8192 bytes"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"200 OK|", "200 OK|Content-Length: 9||short"})
    void aReplyThatStallsTimesOut(String begun) throws IOException {
        assertThat(fetch(begun, false, Duration.ofMillis(300), _ -> false))
                .hasFieldOrPropertyWithValue("code", "fetch_timeout");
    }

    @ParameterizedTest
    @ValueSource(longs = {0, -2000})
    void aFetchWithNoTimeLeftTimesOutAndSendsNothing(long millis) throws IOException {
        try (var server = ServerSocketChannel.open().bind(at("127.0.0.1", 0));
                var http = new OutboundHttp(HOSTS, _ -> false)) {
            var request = OutsideRequest.newBuilder()
                    .setMethod("POST")
                    .setUrl("http://127.0.0.1:" + server.socket().getLocalPort() + "/")
                    .build();
            server.configureBlocking(false);

            for (int i = 0; i < 50; i++) {
                assertThat(send(http, request, Duration.ofMillis(millis)))
                        .hasFieldOrPropertyWithValue("code", "fetch_timeout");
            }
            assertThat(server.accept()).isNull();
        }
    }

    @Test
    void whatStopsTheAttemptIsNotTakenForTheServicesFault() throws IOException {
        var stopped = new OutsideClient.Stopped(new IOException("no memory"));
        try (var threads = Executors.newVirtualThreadPerTaskExecutor();
                var server = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"));
                var http = new OutboundHttp(HOSTS, _ -> false)) {
            var _ = threads.submit(() -> answer(server, "HTTP/1.1 200 OK\r\n\r\n", true));
            var request = OutsideRequest.newBuilder()
                    .setMethod("OPTIONS")
                    .setBody(ByteString.copyFromUtf8("a body without a type"))
                    .setUrl("http://127.0.0.1:" + server.getLocalPort() + "/")
                    .build();
            var sender = new FetchSender(http, _ -> Optional.empty());

            assertThatThrownBy(() -> sender.send(request, List.of(), Optional.empty(), AMPLE, _ -> {
                        throw stopped;
                    }))
                    .isSameAs(stopped);
        }
    }

    private static InetSocketAddress at(String address, int port) {
        return new InetSocketAddress(InetAddress.ofLiteral(address), port);
    }

    private static EffectAnswer fetch(String reply, boolean ends) throws IOException {
        return fetch(reply, ends, AMPLE, _ -> false);
    }

    private static EffectAnswer fetch(String reply, boolean ends, Duration patience, Predicate<InetSocketAddress> isOwn)
            throws IOException {
        try (var threads = Executors.newVirtualThreadPerTaskExecutor();
                var server = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"));
                var http = new OutboundHttp(HOSTS, isOwn)) {
            var _ = threads.submit(() -> answer(server, "HTTP/1.1 " + reply.replace("|", "\r\n"), ends));
            var request = OutsideRequest.newBuilder()
                    .setMethod("GET")
                    .setUrl("http://127.0.0.1:" + server.getLocalPort() + "/");
            request.addHeadersBuilder().setName("Authorization").setSecret("TOKEN");
            return send(http, request.build(), patience);
        }
    }

    private static long answer(ServerSocket server, String reply, boolean ends) throws IOException {
        try (Socket socket = server.accept()) {
            var _ = socket.getInputStream().read();
            socket.getOutputStream().write(reply.getBytes(US_ASCII));
            if (ends) {
                socket.shutdownOutput();
            }
            return socket.getInputStream().transferTo(OutputStream.nullOutputStream());
        }
    }

    private static EffectAnswer send(OutboundHttp http, OutsideRequest request, Duration patience) {
        Map<String, String> secrets = Map.of("TOKEN", "hunter2", "EARLIER", "swordfish", "UNGRANTED", "tuna");
        return new FetchSender(http, name -> Optional.ofNullable(secrets.get(name)))
                .send(request, List.of("TOKEN", "EARLIER", "UNSET"), Optional.empty(), patience, _ -> {});
    }
}
