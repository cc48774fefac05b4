package dev.driftwood.lab.invocation;

import static dev.driftwood.lab.invocation.TestCluster.PATIENCE;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.driftwood.client.InvocationReply;
import dev.driftwood.client.NodeClient;
import dev.driftwood.client.Response;
import dev.driftwood.lab.client.Retrying;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.cluster.LocalCluster;
import dev.driftwood.lab.host.ExternalCommand;
import dev.driftwood.tooling.Checkout;
import dev.driftwood.tooling.Folders;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.http.HttpRequest.BodyPublishers;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One service on loopback repeats each request's Authorization. Each test has a path of its own there. */
class OutsideCallsTest {
    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    private static final String TOKEN = "s3cr3t-" + UUID.randomUUID();
    private static final Queue<Seen> SEEN = new ConcurrentLinkedQueue<>();
    private static final Semaphore HELD = new Semaphore(0);

    private static HttpServer service;
    private static TestCluster cluster;
    private static String origin;
    private static byte[] evaluator;

    private record Seen(String path, Headers headers, String body) {}

    @BeforeAll
    static void start() throws IOException {
        service = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0, "/", OutsideCallsTest::serve);
        service.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        service.start();
        origin = "http://127.0.0.1:" + service.getAddress().getPort();
        LocalCluster nodes = LAB.create(ClusterSpec.of(3, 1)
                .withSetting("placement", "ship")
                .withSetting("log.level", "trace")
                .withSetting("fetch.hosts", "127.0.0.1"));
        nodes.precompileScriptRuntime().start();
        cluster = TestCluster.on(nodes);
        putSecret("TOKEN", "\uFEFF" + TOKEN + "\r\n");
        putSecret("OTHER", "not granted");
        Folders.replace(nodes.dir().resolve("script.js"), """
                const { secret, fetch, setting, write } = driftwood, origin = setting("origin");
                console.log(eval(driftwood.args.code ?? "write(driftwood.args.output, setting('word'))"));
                """);
        String compiler = Checkout.root().resolve("functions/sdk/js").toString();
        ExternalCommand.of("env", "-C", nodes.dir().toString(), compiler, "script.js", "-o", "script.wasm")
                .run();
        evaluator = Folders.readBytes(nodes.dir().resolve("script.wasm"));
        deploy("ask?secret=TOKEN&secret=CHANGING&secret=UNSET&fetch=" + origin + "&set=origin=" + origin, evaluator);
    }

    @AfterAll
    static void stop() {
        service.stop(0);
    }

    @Test
    void aSecretReachesItsOriginAndIsNowhereElse() {
        InvocationReply reply = run("""
                const reply = fetch(origin + "/secret", {method: "post", body: "hi", headers: {Authorization: ["Bearer ", secret("TOKEN")]}});
                write("test/echo", reply.bytes());
                [reply.status, reply.text(), reply.headers["x-seen"]].join()""");

        String blanked = "Bearer " + "*".repeat(TOKEN.length());
        assertThat(reply.result()).isEqualTo("200," + blanked + "," + blanked + "\n");
        assertThat(seenAt("/secret").getFirst().headers().getFirst("Authorization"))
                .isEqualTo("Bearer " + TOKEN);
        assertThat(seenAt("/secret").getFirst().body()).isEqualTo("hi");
        assertThat(Retrying.untilOk(PATIENCE, () -> cluster.client().send("GET", "/v1/secrets"))
                        .text())
                .contains("TOKEN")
                .doesNotContain(TOKEN);
        for (LabNode node : cluster.nodes().nodes()) {
            assertThat(node.log()).doesNotContain(TOKEN);
            String search = "grep -rlsF -e \"$0\" \"$1\"; true";
            assertThat(ExternalCommand.of(
                                    "sh", "-c", search, TOKEN, node.dataDir().toString())
                            .run())
                    .isEmpty();
        }
    }

    @Test
    void aChangedSecretReachesTheNextCall() {
        for (String value : List.of("first", "second")) {
            putSecret("CHANGING", value);
            run("fetch(origin + '/changing', {headers: {Authorization: secret('CHANGING')}})");

            assertThat(seenAt("/changing").getLast().headers().getFirst("Authorization"))
                    .isEqualTo(value);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            fetch(origin.replace('127.0.0.1', 'localhost') + '/never')            | may not fetch from http://localhost
            fetch(origin + '@localhost/never')                                    | without spaces, a user
            fetch(origin + '/never', {headers: {A: secret('OTHER')}})             | may not use the secret OTHER
            fetch(origin + '/never', {headers: {A: secret('UNSET')}})             | UNSET has no value
            fetch(origin + '/never', {headers: {Host: 'other'}})                  | cannot set the header Host
            fetch(origin + '/never', {headers: {A: 'one\\r\\nB: two'}})           | one line
            fetch(origin + '/never', {method: 'TRACE'})                           | the method of a fetch
            fetch(origin + '/never', {headers: {A: 'Bearer ' + secret('TOKEN')}}) | a secret is not text
            fetch(origin + '/never', {body: new Uint8Array(2 ** 20 + 1)})         | may have 1048576 bytes
            fetch(origin + '/never?' + 'x'.repeat(20000))                         | may have 16384 bytes
            driftwood.fork([1], () => fetch(origin + '/never'))                   | a task cannot fetch
            fetch(origin + '/never', {afterCommit: true}); throw Error('late')    | late
            write('test/bad', '', {metadata: {a: 'one\\ntwo'}})                   | one line
            write('test/bad', '', {metadata: {a: 'x'.repeat(2048)}})              | at most 2048 bytes
            write('test/bad', '', {tags: {'': 'x'}})                              | A tag's key
            """)
    void whatIsNotAllowedFailsTheCallAndSendsNothing(String code, String message) {
        assertThat(run(code).errorMessage()).contains(message);
        assertThat(seenAt("/never")).isEmpty();
    }

    @Test
    void everyRequestHasAHeaderThatNodesRefuse() {
        for (LabNode node : cluster.nodes().nodes()) {
            assertThat(node.client()
                            .send("GET", "/v1/health", "Driftwood-Invocation", "any")
                            .ok())
                    .isFalse();
        }
        run("fetch(origin + '/marked')");

        assertThat(seenAt("/marked").getFirst().headers()).containsKey("Driftwood-invocation");
    }

    @Test
    void anObjectIsSentWholeFromAHolderByAFunctionInC() {
        cluster.putSource("test/photo", "photo");
        deploy("asker?secret=TOKEN&fetch=" + origin + "&set=url=" + origin + "/object", cluster.compileGuest("asker"));

        InvocationReply reply = cluster.invoke(
                cluster.nodes().node("c0"),
                "object",
                "asker",
                Map.of("source", "test/photo", "output", "test/verdict"));

        assertThat(reply.result()).startsWith("200 Bearer ***").endsWith("* and more");
        assertThat(seenAt("/object").getLast().body())
                .isEqualTo(new String(get("test/photo").body(), ISO_8859_1));
        assertThat(reply.trace())
                .anyMatch(hop -> hop.effect().equals("fetch") && hop.node().startsWith("s"));
        assertThat(get("test/verdict").header("Cache-Control")).hasValue("max-age=5");
        assertThat(get("test/verdict").header("x-amz-meta-verdict")).hasValue("fine");
    }

    @Test
    void aWriteHasTheAttributesThatAPutWouldGiveIt() {
        run(
                "write('test/labelled.txt', 'x', {cacheControl: 'no-store', metadata: {Owner: 'Zoë'}, tags: {'a b': 'c&d=é'}})");

        Response object = get("test/labelled.txt");
        assertThat(object.header("Content-Type")).hasValue("text/plain");
        assertThat(object.header("Cache-Control")).hasValue("no-store");
        assertThat(object.header("x-amz-meta-owner")).hasValue(new String("Zoë".getBytes(UTF_8), ISO_8859_1));
        assertThat(Retrying.untilOk(PATIENCE, () -> cluster.client().send("GET", "/test/labelled.txt?tagging"))
                        .text())
                .contains("<Key>a b</Key><Value>c&amp;d=é</Value>");
    }

    @Test
    void anAppendGivesAnObjectThatItCreatesTheTypeOfItsExtension() {
        run("write('test/typed.txt', 'x', {contentType: 'text/csv'}); write('test/again.txt', 'x')");
        run("""
                driftwood.delete('test/again.txt');
                for (const name of ['new', 'again', 'typed']) driftwood.append(`test/${name}.txt`, 'x');
                driftwood.appendBlind('test/blind.txt', 'x')""");

        assertThat(Stream.of("new", "again", "blind", "typed"))
                .map(name -> get("test/" + name + ".txt").header("Content-Type").orElseThrow())
                .containsExactly("text/plain", "text/plain", "text/plain", "text/csv");
    }

    @Test
    void aRequestAfterTheCommitIsRepeatedUnderItsKeyUntilItIsTaken() {
        InvocationReply reply = run("""
                write("test/before", "x");
                ["/unwell", "/after"].map(path => fetch(origin + path, {method: "POST", afterCommit: true, headers: {Authorization: secret("TOKEN")}}).status).join()""");

        assertThat(reply.result()).isEqualTo("202,202\n");
        await().atMost(PATIENCE)
                .until(() -> seenAt("/unwell").size() >= 2 && !seenAt("/after").isEmpty());
        assertThat(keysAt("/unwell").distinct())
                .hasSize(1)
                .doesNotContainAnyElementsOf(keysAt("/after").toList());
        assertThat(seenAt("/after").getFirst().headers().getFirst("Authorization"))
                .isEqualTo(TOKEN);
    }

    @Test
    void aRequestWhoseNodeDiesIsRepeatedUnderTheSameKeyAndItsCallWritesOnce() {
        LabNode doomed = cluster.nodes().node("c0");
        String code = "fetch(origin + '/first'); fetch(origin + '/held'); driftwood.appendBlind('test/once', 'x')";
        Retrying.untilOk(
                PATIENCE,
                () -> doomed.client()
                        .send(
                                "POST",
                                "/v1/functions/ask/invocations",
                                BodyPublishers.ofString("{\"code\": \"" + code + "\"}"),
                                "Idempotency-Key",
                                "killed",
                                "Prefer",
                                "respond-async"));
        await().atMost(PATIENCE).until(() -> !seenAt("/held").isEmpty());
        doomed.kill();
        HELD.release(100);

        assertThat(cluster.awaitEnd("killed").state()).isEqualTo("succeeded");
        doomed.start().awaitReady();
        assertThat(cluster.text("test/once")).isEqualTo("x");
        assertThat(seenAt("/held")).hasSizeGreaterThan(1);
        assertThat(keysAt("/held").distinct())
                .hasSize(1)
                .doesNotContainAnyElementsOf(keysAt("/first").toList());
    }

    @Test
    void aCallHasBeenAcceptedByTheTimeThatItsRequestArrives() {
        assertThat(run("fetch(origin + '/record').status").result()).isEqualTo("200\n");
    }

    @Test
    void equalCallsShareNoReplyAndARenditionCannotFetch() {
        String code = "for (let i = 0; i < 300000; i++); fetch(origin + '/equal').status";
        for (int i = 0; i < 10; i++) {
            assertThat(run(code).result()).isEqualTo("200\n");
        }
        cluster.putSource("test/source", "source");

        assertThat(keysAt("/equal").distinct()).hasSize(10);
        assertThat(run("driftwood.openRendition('', 'test/source', {code: `fetch(origin + '/never')`})")
                        .errorMessage())
                .contains("a rendition cannot fetch");
    }

    @Test
    void settingsStayUntilTheyAreNamedGoBackInARollbackAndNameARendition() {
        cluster.putSource("test/any", "any");
        String code = "String.fromCharCode(...driftwood.openRendition('word', 'test/any').read())";
        deploy("word?set=word=one%3D1", evaluator);
        deploy("word?cpu_ms=9000", evaluator);
        assertThat(run(code).result()).isEqualTo("one=1\n");

        deploy("word?set=word=two", evaluator);
        assertThat(run(code).result()).isEqualTo("two\n");

        cluster.client()
                .withTimeout(PATIENCE)
                .send("POST", "/v1/functions/word/rollback")
                .orThrow();
        assertThat(run(code).result()).isEqualTo("one=1\n");
    }

    @Test
    void onlyTheOwnerChoosesCodeThatHasAGrantAndOnlyForAListedHost() {
        String rights = "{\"deploy\": [\"a\"], \"read\": [\"*\"], \"write\": [\"*\"], \"invoke\": [\"*\"]}";
        Response key = Retrying.untilOk(
                PATIENCE, () -> cluster.client().send("POST", "/v1/keys", BodyPublishers.ofString(rights)));
        var deployer =
                new NodeClient(cluster.client().url(), key.json().path("token").asText()).withTimeout(PATIENCE);
        var module = BodyPublishers.ofByteArray(evaluator);

        for (String target : List.of("ask", "ask?fetch=&secret=", "another?secret=TOKEN", "another?fetch=" + origin)) {
            assertThat(deployer.send("PUT", "/v1/functions/" + target, module).status())
                    .isEqualTo(403);
        }
        assertThat(deployer.send("DELETE", "/v1/functions/ask").status()).isEqualTo(403);
        assertThat(deployer.send("PUT", "/v1/secrets/TOKEN", BodyPublishers.ofString("x"))
                        .status())
                .isEqualTo(403);
        assertThat(cluster.client()
                        .send("PUT", "/v1/functions/a?fetch=http://localhost", BodyPublishers.noBody())
                        .text())
                .contains("fetch.hosts does not list localhost:80");
    }

    private static void serve(HttpExchange exchange) throws IOException {
        try (exchange) {
            String path = exchange.getRequestURI().getPath();
            SEEN.add(new Seen(
                    path,
                    exchange.getRequestHeaders(),
                    new String(exchange.getRequestBody().readAllBytes(), ISO_8859_1)));
            if (path.equals("/held")) {
                HELD.acquireUninterruptibly();
            }
            if (path.equals("/record")) {
                String id = exchange.getRequestHeaders().getFirst("Driftwood-Invocation");
                exchange.sendResponseHeaders(cluster.client().find(id).status() == 404 ? 404 : 200, -1);
                return;
            }
            String seen = String.valueOf(exchange.getRequestHeaders().getFirst("Authorization"));
            exchange.getResponseHeaders().add("X-Seen", seen);
            exchange.sendResponseHeaders(path.equals("/unwell") && seenAt(path).size() == 1 ? 503 : 200, 0);
            exchange.getResponseBody().write(seen.getBytes(UTF_8));
        }
    }

    private static List<Seen> seenAt(String path) {
        return SEEN.stream().filter(seen -> seen.path().equals(path)).toList();
    }

    private static Stream<String> keysAt(String path) {
        return seenAt(path).stream().map(seen -> seen.headers().getFirst("Idempotency-Key"));
    }

    private static InvocationReply run(String code) {
        return cluster.invoke(cluster.nodes().node("s0"), UUID.randomUUID().toString(), "ask", Map.of("code", code));
    }

    private static Response get(String object) {
        return Retrying.untilOk(PATIENCE, () -> cluster.client().get(object));
    }

    private static void putSecret(String name, String value) {
        Retrying.untilOk(
                PATIENCE, () -> cluster.client().send("PUT", "/v1/secrets/" + name, BodyPublishers.ofString(value)));
    }

    private static void deploy(String target, byte[] module) {
        Retrying.untilOk(
                PATIENCE,
                () -> cluster.client()
                        .withTimeout(PATIENCE)
                        .send("PUT", "/v1/functions/" + target, BodyPublishers.ofByteArray(module)));
    }
}
