package dev.driftwood.lab.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.driftwood.client.DriftwoodClient;
import dev.driftwood.client.DriftwoodException;
import dev.driftwood.client.Invocation;
import dev.driftwood.client.OutcomeUnknownException;
import dev.driftwood.client.RefusedException;
import dev.driftwood.client.RenditionSigner;
import dev.driftwood.invocation.home.InvocationIds;
import dev.driftwood.lab.Parallel;
import dev.driftwood.lab.client.UnreliableProxy.Mishap;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LocalCluster;
import dev.driftwood.lab.host.ExternalCommand;
import dev.driftwood.tooling.Checkout;
import dev.driftwood.tooling.ClusterFile;
import dev.driftwood.tooling.CommandException;
import dev.driftwood.tooling.Json;
import java.awt.image.BufferedImage;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import javax.imageio.ImageIO;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The Java and the Node.js client, each put through the same trials on a real cluster. */
class ClientLibrariesTest {
    private static final URI NOBODY = URI.create("http://127.0.0.1:9999");
    private static final Duration AMPLE = Duration.ofSeconds(90);

    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    private static LocalCluster cluster;

    enum Language {
        JAVA,
        NODE
    }

    @BeforeAll
    static void start() {
        cluster = LAB.start(ClusterSpec.of(3, 0)).deployShippedFunctions("append", "sample", "thumbnail");
        Retrying.untilOk(AMPLE, () -> cluster.client().createBucket("test"));
    }

    @ParameterizedTest
    @EnumSource
    void everyCallHasItsEffectOnceHoweverItsSendsAndRepliesAreLost(Language language) throws IOException {
        List<Mishap> mishaps =
                List.of(Mishap.REPLY_LOST, Mishap.NONE, Mishap.BAD_GATEWAY, Mishap.REQUEST_LOST, Mishap.NONE);
        String log = "test/" + language;
        List<String> lines = IntStream.range(0, 40).mapToObj(n -> "line " + n).toList();
        try (var proxy = new UnreliableProxy(cluster.client(), n -> mishaps.get(n % mishaps.size()))) {
            var calls =
                    lines.stream().map(line -> Map.of("key", log, "line", line)).toList();
            assertThat(call(language, List.of(proxy.url(), NOBODY), AMPLE, "append", calls))
                    .hasSameSizeAs(lines)
                    .allMatch(ending -> ending.startsWith("succeeded "));
        }
        assertThat(cluster.client().get(log).text().lines()).containsExactlyInAnyOrderElementsOf(lines);
    }

    /** A client would wait at a node that is alive for longer than these calls are given in all. */
    @ParameterizedTest
    @EnumSource
    void aCallLeavesANodeThatHasFallenSilent(Language language) throws IOException {
        String log = "test/beside silence " + language;
        List<String> lines = IntStream.range(0, 20).mapToObj(n -> "line " + n).toList();
        try (var paused = new ServerSocket(0, 100, InetAddress.getLoopbackAddress())) {
            var nodes = List.of(
                    URI.create("http://127.0.0.1:" + paused.getLocalPort()),
                    cluster.client().url());
            var calls =
                    lines.stream().map(line -> Map.of("key", log, "line", line)).toList();

            assertThat(call(language, nodes, Duration.ofSeconds(15), "append", calls))
                    .allMatch(ending -> ending.startsWith("succeeded "));
        }
        assertThat(cluster.client().get(log).text().lines()).containsExactlyInAnyOrderElementsOf(lines);
    }

    @ParameterizedTest
    @EnumSource
    void aRefusalAfterALostReplyIsNotReportedAsARefusal(Language language) throws IOException {
        var calls = List.of(Map.of("key", "test/doubtful " + language, "line", "once"));
        try (var proxy = new UnreliableProxy(cluster.client(), n -> n == 0 ? Mishap.REPLY_LOST : Mishap.UNAUTHORIZED)) {
            String ending =
                    call(language, List.of(proxy.url()), AMPLE, "append", calls).getFirst();

            assertThat(ending).startsWith("OutcomeUnknown ");
            assertThat(proxy.preferences())
                    .extracting(preference -> preference.endsWith(", first-send"))
                    .containsExactly(true, false);
            assertThat(cluster.client().find(ending.split(" ")[1]).status()).isEqualTo(200);
            assertThat(call(language, List.of(proxy.url()), AMPLE, "append", calls))
                    .containsExactly("Refused 401");
        }
    }

    @ParameterizedTest
    @EnumSource
    void whatNeverRanIsRefusedAndAFunctionsFailureIsARecord(Language language) {
        var absent = List.of(Map.of("source", "test/absent", "offset", 0, "length", 1, "output", "test/größe"));
        List<URI> node = List.of(cluster.client().url());

        assertThat(call(language, List.of(NOBODY), Duration.ofSeconds(3), "sample", absent))
                .containsExactly("Refused 0");
        assertThat(call(language, node, AMPLE, "nonesuch", absent)).containsExactly("Refused 404");
        String ending = call(language, node, AMPLE, "sample", absent).getFirst();
        assertThat(ending).startsWith("failed ");
        assertThat(InvocationIds.isAtHome(ending.split(" ")[1], "test/größe")).isTrue();
    }

    @Test
    void aResendWithEqualArgumentsJoinsItsInvocationHoweverTheyWereBuilt() throws Exception {
        var forwards = new TreeMap<>(Map.of("key", "test/resent", "line", "once"));
        var client = DriftwoodClient.of(
                List.of(cluster.client().url()), cluster.client().token());

        for (Map<String, String> arguments : List.of(forwards, forwards.descendingMap())) {
            assertThat(client.invoke("append", arguments, "resent").state()).isEqualTo(Invocation.State.SUCCEEDED);
            assertThat(appendInNode(arguments, "resent")).containsExactly("succeeded resent");
        }
        assertThat(cluster.client().get("test/resent").text()).isEqualTo("once\n");
    }

    @ParameterizedTest
    @ValueSource(strings = {"order-müller", " order", "order ", "..", ""})
    void anIdThatWouldNotArriveAsItIsIsNeverSent(String id) {
        var arguments = Map.of("key", "test/never", "line", "never");
        var client = DriftwoodClient.of(
                List.of(cluster.client().url()), cluster.client().token());

        assertThatThrownBy(() -> client.invoke("append", arguments, id)).isInstanceOf(IllegalArgumentException.class);
        assertThat(appendInNode(arguments, id)).containsExactly("Type undefined");
        assertThat(cluster.client().get("test/never").status()).isEqualTo(404);
    }

    /** Such text is how JavaScript sends an integer of 64 bits. Before Node.js 21 it needs a flag. */
    @Test
    void aNumberThatIsGivenAsRawJsonKeepsItsDigits() {
        String script =
                """
                const { DriftwoodClient } = await import("%s");
                globalThis.fetch = async (_, { body }) => ({ json: async () => ({ state: "succeeded", body }) });
                const client = new DriftwoodClient({ nodes: ["http://localhost"], token: "" });
                console.log((await client.invoke("f", { b: [JSON.rawJSON("9007199254740993")], a: 0.5 })).body);
                """.formatted(Checkout.root().resolve("client/node/index.js").toUri());
        boolean needsFlag = ExternalCommand.of("node")
                .run("console.log(typeof JSON.rawJSON)")
                .contains("undefined");
        String flag = needsFlag ? "--harmony-json-parse-with-source" : "--no-warnings";

        assertThat(ExternalCommand.of("node", flag, "--input-type=module").run(script))
                .contains("{\"a\":0.5,\"b\":[9007199254740993]}");
    }

    private static List<String> appendInNode(Map<String, String> arguments, String id) {
        var nodes = List.of(cluster.client().url());
        return node(Map.of(
                "nodes",
                nodes,
                "token",
                cluster.client().token(),
                "name",
                "append",
                "calls",
                List.of(arguments),
                "id",
                id));
    }

    @Test
    void bothSignTheSameUrlsAndTheClusterAcceptsThem() throws IOException {
        String source = "test/Ana's cat (1) *größer* 50%+?#&=~.png";
        var picture = new ByteArrayOutputStream();
        ImageIO.write(new BufferedImage(400, 200, BufferedImage.TYPE_INT_RGB), "png", picture);
        cluster.client().put(source, picture.toByteArray()).orThrow();
        Map<String, Object> options = Map.of("width", 100, "format", "png", "crop", List.of(0.25, 0, 0.25, 0));
        Instant expires = Instant.now().plusSeconds(3600);
        ClusterFile keys = cluster.describe();
        var signer = new RenditionSigner(keys.accessKey(), keys.secretKey());

        String url = signer.sign("thumbnail", source, options, expires);
        Map<String, Object> job = Map.of(
                "accessKey",
                keys.accessKey(),
                "secretKey",
                keys.secretKey(),
                "source",
                source,
                "options",
                options,
                "expires",
                expires.getEpochSecond());
        assertThat(node(Map.of("sign", job))).containsExactly(url);
        assertThat(ImageIO.read(cluster.client().url().resolve(url).toURL()).getHeight())
                .isEqualTo(100);
        String widthAsText = signer.sign("thumbnail", source, Map.of("width", "100"));
        assertThatThrownBy(() ->
                        cluster.client().url().resolve(widthAsText).toURL().openStream())
                .hasMessageContaining("code: 400");
    }

    @ParameterizedTest
    @ValueSource(strings = {"test/a/../b.png", "test/./c.png", "test/.."})
    void aUrlSurvivesTheResolvingOfDotSegments(String source) throws IOException {
        var picture = new ByteArrayOutputStream();
        ImageIO.write(new BufferedImage(40, 20, BufferedImage.TYPE_INT_RGB), "png", picture);
        cluster.client().put(source, picture.toByteArray()).orThrow();
        ClusterFile keys = cluster.describe();
        Map<String, Object> options = Map.of("width", 10);

        String url = new RenditionSigner(keys.accessKey(), keys.secretKey()).sign("thumbnail", source, options);

        assertThat(ImageIO.read(cluster.client().url().resolve(url).normalize().toURL())
                        .getHeight())
                .isEqualTo(5);
        Map<String, Object> job = Map.of(
                "accessKey", keys.accessKey(), "secretKey", keys.secretKey(), "source", source, "options", options);
        assertThat(node(Map.of("sign", job))).containsExactly(url);
        String arguments = "{\"source\": \"%s\", \"width\": 10}".formatted(source);
        assertThat(cluster.client()
                        .send("POST", "/v1/functions/thumbnail/urls", BodyPublishers.ofString(arguments))
                        .text())
                .contains(url);
    }

    /** Every second call is submitted and then awaited. Each ending is a state or an error, and an id or a status. */
    private static List<String> call(Language language, List<URI> nodes, Duration timeout, String name, List<?> calls) {
        String token = cluster.client().token();
        if (language == Language.NODE) {
            return node(Map.of(
                    "nodes", nodes, "token", token, "timeoutMs", timeout.toMillis(), "name", name, "calls", calls));
        }
        var client = DriftwoodClient.of(nodes, token).withTimeout(timeout);
        return Parallel.map(IntStream.range(0, calls.size()).boxed().toList(), calls.size(), n -> {
            try {
                Object arguments = calls.get(n);
                Invocation ended = n % 2 == 0
                        ? client.invoke(name, arguments)
                        : client.await(client.submit(name, arguments, client.newId(arguments))
                                .id());
                return ended.state().name().toLowerCase(Locale.ROOT) + " " + ended.id();
            } catch (DriftwoodException e) {
                return switch (e) {
                    case RefusedException refused -> "Refused " + refused.status();
                    case OutcomeUnknownException unknown -> "OutcomeUnknown " + unknown.id();
                };
            } catch (InterruptedException e) {
                throw CommandException.interrupted(e);
            }
        });
    }

    private static List<String> node(Map<String, ?> job) {
        String script =
                Checkout.root().resolve("lab/src/test/clients/node_client.mjs").toString();
        return ExternalCommand.of("node", "--no-warnings", script)
                .run(Json.compact(job))
                .lines()
                .toList();
    }
}
