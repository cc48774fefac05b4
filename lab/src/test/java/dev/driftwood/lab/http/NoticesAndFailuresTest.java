package dev.driftwood.lab.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.standardwebhooks.Webhook;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.driftwood.client.DriftwoodClient;
import dev.driftwood.client.NodeClient;
import dev.driftwood.client.Response;
import dev.driftwood.lab.Parallel;
import dev.driftwood.lab.client.Retrying;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LocalCluster;
import dev.driftwood.tooling.Json;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One receiver on loopback, at which each test has its own path. Replies are held to the OpenAPI file. */
class NoticesAndFailuresTest {
    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final Queue<Post> POSTS = new ConcurrentLinkedQueue<>();
    private static final Map<String, Integer> STATUS_BY_PATH = new ConcurrentHashMap<>();

    private static HttpServer receiver;
    private static LocalCluster cluster;
    private static NodeClient owner;
    private static OpenApi api;

    private record Post(String path, HttpHeaders headers, String body, int status) {
        JsonNode record() {
            return Json.parse(body);
        }

        String id() {
            return headers.firstValue("webhook-id").orElseThrow();
        }
    }

    @BeforeAll
    static void start() throws IOException {
        receiver = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0, "/", NoticesAndFailuresTest::receive);
        receiver.start();
        cluster = LAB.start(ClusterSpec.of(3, 0)
                        .withSetting(
                                "notify.hosts",
                                "127.0.0.1:" + receiver.getAddress().getPort()))
                .deployShippedFunctions("append", "sample");
        owner = cluster.node("s0").client();
        api = new OpenApi(owner);
        Retrying.untilOk(PATIENCE, () -> owner.createBucket("box"));
    }

    @AfterAll
    static void stop() {
        receiver.stop(0);
    }

    @Test
    void aCallsRecordIsPostedUnderItsOwnKeysSecret() throws Exception {
        NodeClient tenant = newKey();
        libraryOf(tenant)
                .notifying(URI.create(url("/call?order=17")))
                .inBackground()
                .submit("append", Map.of("key", "box/log", "line", "caf\u00e9"), "order.17");

        Post post = awaitTaken("/call", 1).getFirst();
        assertThat(post.record()).isEqualTo(tenant.find("order.17").json());
        assertThat(post.record().at("/arguments/line").asText()).isEqualTo("caf\u00e9");
        verifierOf(tenant).verify(post.body(), post.headers());
        assertThatThrownBy(() -> verifierOf(owner).verify(post.body(), post.headers()))
                .hasMessageContaining("signature");
    }

    @Test
    void everyOutcomeOfAJobArrivesUnderOneIdThoughTheReceiverIsDownAndALeaderIsKilled() {
        List<String> objects =
                IntStream.range(0, 40).mapToObj(i -> "box/in/" + i).toList();
        Parallel.forEach(objects, object -> Retrying.untilOk(PATIENCE, () -> owner.put(object, "x")));
        STATUS_BY_PATH.put("/job", 503);
        String job = Json.compact(Map.of(
                "prefix",
                "box/in/",
                "function",
                "append",
                "notify",
                url("/job"),
                "arguments",
                Map.of("key", "{object}", "line", "y")));
        Retrying.untilOk(PATIENCE, () -> owner.send("PUT", "/v1/jobs/told", BodyPublishers.ofString(job)));
        await().atMost(PATIENCE).until(() -> postsTo("/job").count() > objects.size());

        cluster.node("s1").kill();
        STATUS_BY_PATH.remove("/job");
        List<Post> taken = awaitTaken("/job", objects.size());
        cluster.node("s1").start().awaitReady();

        assertThat(taken)
                .map(post -> post.record().at("/arguments/key").asText())
                .hasSameElementsAs(objects);
        assertThat(postsTo("/job").map(Post::id).distinct()).hasSameSizeAs(objects);
    }

    @Test
    void aRedirectIsAListedFailureThatOnlyItsKeyAndTheOwnerSee() throws Exception {
        NodeClient tenant = newKey();
        STATUS_BY_PATH.put("/moved", 307);
        for (String id : List.of("older", "newer")) {
            libraryOf(tenant).notifying(URI.create(url("/moved"))).invoke("append", "{}", id);
        }
        await().atMost(PATIENCE).until(() -> notices(tenant).size() == 2);

        assertThat(notices(tenant).findValuesAsText("invocation")).containsExactly("newer", "older");
        assertThat(notices(owner).findValuesAsText("error")).contains("The receiver answered 307.");
        assertThat(notices(newKey())).isEmpty();
        assertThat(postsTo("/elsewhere")).isEmpty();

        api.check("retry_notices", 200, tenant.send("POST", "/v1/notices/retry"));
        await().atMost(PATIENCE)
                .until(() -> api.check("discard_notices", 200, tenant.send("DELETE", "/v1/notices"))
                                .json()
                                .path("changed")
                                .asInt()
                        == 0);
        assertThat(notices(tenant)).isEmpty();
    }

    /** Each would reach the test's own receiver, under a name that is not listed. */
    @ParameterizedTest
    @ValueSource(strings = {"http://localhost:%d/", "http://user@127.0.0.1:%d/", "ftp://127.0.0.1:%d/", "127.0.0.1:%d"})
    void aUrlThatIsNotListedIsRefusedBeforeAnythingRuns(String pattern) {
        String url = pattern.formatted(receiver.getAddress().getPort());
        String trigger = Json.compact(Map.of("prefix", "box/no/", "function", "append", "notify", url));

        assertThat(owner.invoke("append", "{}", "Driftwood-Notify", url).status())
                .isEqualTo(400);
        assertThat(owner.send("PUT", "/v1/triggers/no", BodyPublishers.ofString(trigger))
                        .status())
                .isEqualTo(400);
    }

    @Test
    void failuresAreListedWithTheirArgumentsAfterARestartAndEachKeySeesOnlyItsOwn() throws Exception {
        NodeClient tenant = newKey();
        for (int i = 0; i < 3; i++) {
            libraryOf(tenant).invoke("sample", Map.of("nonsense", i), "bad" + i);
        }
        libraryOf(tenant).invoke("append", "{}", "other");
        libraryOf(tenant).invoke("append", Map.of("key", "box/log", "line", "x"), "good");
        libraryOf(owner).invoke("sample", "{}", "owners");
        assertThat(owner.send("GET", "/metrics").text())
                .contains("driftwood_function_calls_total{function=\"sample\",state=\"failed\"} 4.0")
                .contains("driftwood_function_cpu_seconds_total{function=\"sample\"}");
        cluster.killAll();
        cluster.start();

        JsonNode all = failures(tenant, "").path("invocations");
        assertThat(all.findValuesAsText("id")).containsExactly("other", "bad2", "bad1", "bad0");
        assertThat(all.at("/1/arguments/nonsense").asInt()).isEqualTo(2);
        JsonNode first = failures(tenant, "&function=sample&limit=2");
        assertThat(first.findValuesAsText("id")).containsExactly("bad2", "bad1");
        assertThat(failures(
                                tenant,
                                "&function=sample&from=" + first.path("next").asText())
                        .findValuesAsText("id"))
                .containsExactly("bad0");
        assertThat(failures(owner, "&function=sample&since=" + all.at("/1/sent").asText())
                        .findValuesAsText("id"))
                .containsExactly("owners", all.at("/1/access_key").asText() + "/bad2");
        api.check("list_invocations", 400, owner.send("GET", "/v1/invocations"));
        api.check("list_invocations", 400, owner.send("GET", "/v1/invocations?state=failed&since=yesterday"));
    }

    private static void receive(HttpExchange exchange) throws IOException {
        try (exchange) {
            String path = exchange.getRequestURI().getPath();
            int status = STATUS_BY_PATH.getOrDefault(path, 204);
            POSTS.add(new Post(
                    path,
                    HttpHeaders.of(exchange.getRequestHeaders(), (_, _) -> true),
                    new String(exchange.getRequestBody().readAllBytes(), UTF_8),
                    status));
            exchange.getResponseHeaders().add("Location", url("/elsewhere"));
            exchange.sendResponseHeaders(status, -1);
        }
    }

    private static String url(String path) {
        return "http://127.0.0.1:" + receiver.getAddress().getPort() + path;
    }

    private static Stream<Post> postsTo(String path) {
        return POSTS.stream().filter(post -> post.path().equals(path));
    }

    private static List<Post> awaitTaken(String path, int notices) {
        return await().atMost(PATIENCE)
                .until(
                        () -> postsTo(path).filter(post -> post.status() == 204).toList(),
                        posts -> posts.stream().map(Post::id).distinct().count() >= notices);
    }

    private static NodeClient newKey() {
        JsonNode key = owner.send("POST", "/v1/keys", BodyPublishers.ofString("""
                {"read": ["box"], "write": ["box"], "invoke": ["*"]}"""))
                .orThrow()
                .json();
        return new NodeClient(owner.url(), key.path("token").asText());
    }

    private static DriftwoodClient libraryOf(NodeClient caller) {
        return DriftwoodClient.of(List.of(caller.url()), caller.token());
    }

    private static Webhook verifierOf(NodeClient caller) throws Exception {
        return new Webhook(api.check("notice_secret", 200, caller.send("GET", "/v1/notices/secret"))
                .json()
                .path("secret")
                .asText());
    }

    private static JsonNode notices(NodeClient caller) {
        return wholePage("list_notices", caller, "/v1/notices").path("notices");
    }

    private static JsonNode failures(NodeClient caller, String query) {
        return wholePage("list_invocations", caller, "/v1/invocations?state=failed" + query);
    }

    private static JsonNode wholePage(String operation, NodeClient caller, String target) {
        Response page = await().atMost(PATIENCE)
                .until(
                        () -> caller.send("GET", target),
                        reply -> reply.ok()
                                && reply.json().path("unreachable_shards").asInt() == 0);
        return api.check(operation, 200, page).json();
    }
}
