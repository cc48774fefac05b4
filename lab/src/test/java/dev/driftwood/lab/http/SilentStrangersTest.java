package dev.driftwood.lab.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.driftwood.client.NodeClient;
import dev.driftwood.lab.client.Retrying;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LocalCluster;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.http.HttpRequest.BodyPublishers;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** People without a key begin the requests that are open to them, and then fall silent. Those who have one must not notice. */
class SilentStrangersTest {
    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    private static final String FORM_TYPE = "multipart/form-data; boundary=edge";

    private static final int MORE_THAN_FIT = 500;

    private static LocalCluster cluster;
    private static NodeClient owner;

    private final List<Socket> strangers = new ArrayList<>();

    @BeforeAll
    static void start() {
        cluster = LAB.start(ClusterSpec.of(1, 0).withSetting("memory", "1g"));
        owner = cluster.client();
        Retrying.untilOk(Duration.ofMinutes(1), () -> owner.createBucket("box"));
    }

    @AfterEach
    void hangUp() throws IOException {
        for (Socket stranger : strangers) {
            stranger.close();
        }
    }

    @Test
    void formsThatNeverComeToTheirSignatureHoldUpNoOtherForm() throws IOException, GeneralSecurityException {
        String head = "POST /box HTTP/1.1\r\nHost: localhost\r\nExpect: 100-continue\r\nContent-Length: 9999999\r\n";
        for (int i = 0; i < 100; i++) {
            assertThat(statusOf(head + "Content-Type: " + FORM_TYPE + "\r\n\r\n"))
                    .isEqualTo(100);
        }

        String form = signedFields() + part("file", "x".repeat(100_000)) + "--edge--\r\n";

        assertThat(owner.send("POST", "/box", BodyPublishers.ofString(form), "Content-Type", FORM_TYPE)
                        .status())
                .isEqualTo(204);
        assertThat(owner.get("box/form").body()).hasSize(100_000);
    }

    @Test
    void publicDownloadsThatAreNeverReadHoldUpNobodyWhoHasAKey() throws IOException {
        byte[] beyondSocketBuffers = new byte[16 << 20];
        owner.put("box/public", beyondSocketBuffers).orThrow();
        owner.send("PUT", "/box?policy", BodyPublishers.ofString("""
                        {"Statement": {"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject",
                         "Resource": "arn:aws:s3:::box/public"}}""")).orThrow();

        for (int i = 0; i < MORE_THAN_FIT; i++) {
            connect("GET /box/public HTTP/1.1\r\nHost: localhost\r\n\r\n");
        }
        var statuses = new ArrayList<Integer>();
        for (Socket stranger : strangers) {
            statuses.add(statusOn(stranger));
        }

        assertThat(statuses).contains(503).filteredOn(status -> status == 200).hasSizeGreaterThan(10);
        assertThat(owner.get("box/public").status()).isEqualTo(200);
        assertThat(owner.put("box/another", new byte[1 << 20]).status()).isEqualTo(200);
        await().atMost(Duration.ofMinutes(1))
                .until(() -> statusOf("GET /box/public HTTP/1.1\r\nHost: localhost\r\n\r\n") == 200);
    }

    @Test
    void signedFormsThatFallSilentHoldUpNobodyWhoHasAKeyAndGiveWayToOtherForms()
            throws IOException, GeneralSecurityException {
        String head = "POST /box HTTP/1.1\r\nHost: localhost\r\nContent-Type: " + FORM_TYPE + "\r\nContent-Length: ";
        String form = signedFields() + part("file", "x".repeat(70_000));
        await().atMost(Duration.ofMinutes(1))
                .pollDelay(Duration.ZERO)
                .pollInterval(Duration.ofSeconds(2))
                .pollInSameThread()
                .until(() -> {
                    for (Socket stranger : strangers) {
                        if (stranger.getInputStream().available() > 0) {
                            return true;
                        }
                    }
                    // None has been refused yet, so there is still room.
                    for (int i = 0; i < 150; i++) {
                        connect(head + "9999999\r\n\r\n" + form);
                    }
                    return false;
                });

        assertThat(owner.put("box/another", new byte[1 << 20]).status()).isEqualTo(200);
        String whole = form + "--edge--\r\n";
        await().atMost(Duration.ofMinutes(1)).until(() -> statusOf(head + whole.length() + "\r\n\r\n" + whole) == 204);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 100_000})
    void aStrangersFormIsHeldToTheChecksumInItsHeader(int size) throws IOException, GeneralSecurityException {
        String form = signedFields() + part("file", "x".repeat(size)) + "--edge--\r\n";
        String right = Base64.getEncoder()
                .encodeToString(MessageDigest.getInstance("MD5").digest(form.getBytes(UTF_8)));

        assertThat(post(form, "Content-MD5: 1B2M2Y8AsgTpgAmY7PhCfg==\r\n")).isEqualTo(400);
        assertThat(post(form, "Content-MD5: " + right + "\r\n")).isEqualTo(204);
    }

    @Test
    void aBadlyEncodedNameInAFormIsTheSendersMistake() throws IOException {
        assertThat(post(part("=?utf-8?B?=AAA?=", "") + part("file", "") + "--edge--\r\n", ""))
                .isEqualTo(400);
    }

    private int post(String form, String header) throws IOException {
        return statusOf("POST /box HTTP/1.1\r\nHost: localhost\r\nContent-Type: %s\r\nContent-Length: %d\r\n%s\r\n%s"
                .formatted(FORM_TYPE, form.length(), header, form));
    }

    /** Reads no more of the response than its status, and keeps the connection open. */
    private int statusOf(String request) throws IOException {
        return statusOn(connect(request));
    }

    private Socket connect(String request) throws IOException {
        var socket = new Socket();
        strangers.add(socket);
        socket.setReceiveBufferSize(4096);
        socket.setSoTimeout(30_000);
        socket.connect(new InetSocketAddress(owner.url().getHost(), owner.url().getPort()));
        socket.getOutputStream().write(request.getBytes(ISO_8859_1));
        return socket;
    }

    private static int statusOn(Socket socket) throws IOException {
        byte[] start = socket.getInputStream().readNBytes("HTTP/1.1 200".length());
        return Integer.parseInt(new String(start, ISO_8859_1).substring("HTTP/1.1 ".length()));
    }

    private static String signedFields() throws GeneralSecurityException {
        String conditions = """
                {"expiration": "%s", "conditions": [{"bucket": "box"}, {"key": "form"}]}""".formatted(Instant.now().plusSeconds(600));
        String policy = Base64.getEncoder().encodeToString(conditions.getBytes(UTF_8));
        Mac mac = Mac.getInstance("HmacSHA1");
        mac.init(new SecretKeySpec(cluster.describe().secretKey().getBytes(UTF_8), "HmacSHA1"));
        return part("key", "form")
                + part("AWSAccessKeyId", cluster.describe().accessKey())
                + part("policy", policy)
                + part("signature", Base64.getEncoder().encodeToString(mac.doFinal(policy.getBytes(UTF_8))));
    }

    private static String part(String name, String value) {
        return "--edge\r\nContent-Disposition: form-data; name=\"%s\"\r\n\r\n%s\r\n".formatted(name, value);
    }
}
