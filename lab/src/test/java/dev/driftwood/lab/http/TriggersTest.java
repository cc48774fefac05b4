package dev.driftwood.lab.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.driftwood.client.NodeClient;
import dev.driftwood.client.Response;
import dev.driftwood.lab.Parallel;
import dev.driftwood.lab.client.RawUrlSigner;
import dev.driftwood.lab.client.Retrying;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.cluster.LocalCluster;
import dev.driftwood.lab.host.ExternalCommand;
import dev.driftwood.tooling.Checkout;
import dev.driftwood.tooling.ClusterFile;
import dev.driftwood.tooling.Folders;
import dev.driftwood.tooling.Json;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Triggers on a healthy cluster. Each test watches its own prefix of the bucket {@code inbox}, and replies are held to the OpenAPI file. */
class TriggersTest {
    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    private static final Duration PATIENCE = Duration.ofMinutes(1);

    private static LocalCluster cluster;
    private static NodeClient owner;
    private static OpenApi api;

    @BeforeAll
    static void start() throws IOException {
        cluster = LAB.start(ClusterSpec.of(3, 1)).deployShippedFunctions("append", "sample");
        owner = cluster.client();
        api = new OpenApi(owner);
        List.of("inbox", "outputs").forEach(bucket -> Retrying.untilOk(PATIENCE, () -> owner.createBucket(bucket)));
    }

    @Test
    void everyRouteThatMakesAVersionFiresOnceAndNothingElseDoes() {
        owner.put("inbox/routes/before", "old").orThrow();
        logWrites("routes");
        var expected = new ArrayList<String>();
        for (LabNode node : cluster.nodes()) {
            node.client().put("inbox/routes/small", node.name()).orThrow();
            expected.add("routes/small " + (expected.size() + 1));
        }
        owner.put("inbox/routes/large", new byte[300_000]).orThrow();
        owner.send("PUT", "/inbox/routes/copy", "x-amz-copy-source", "/inbox/routes/large")
                .orThrow();
        putInOnePart("/inbox/routes/parts");
        postForm("routes/form");
        owner.invoke("append", Map.of("key", "inbox/routes/appended", "line", "x"));
        Map<String, Object> sample =
                Map.of("source", "inbox/routes/large", "offset", 0, "length", 1, "output", "inbox/routes/one-entry");
        assertThat(owner.invoke("sample", sample).id()).contains("@");
        List.of("large", "copy", "parts", "form", "appended", "one-entry")
                .forEach(key -> expected.add("routes/" + key + " 1"));

        owner.put("inbox/routes-not", "beside the prefix").orThrow();
        owner.delete("inbox/routes/before").orThrow();
        owner.send(
                        "GET",
                        RawUrlSigner.ownerOf(cluster.describe())
                                .sign("sample", "inbox/routes/large", "offset=0&length=1"))
                .orThrow();
        assertThat(owner.put("inbox/routes/small", "x", "If-None-Match", "*").status())
                .isEqualTo(412);

        assertThat(linesOnceDrained("routes")).containsExactlyInAnyOrderElementsOf(expected);
    }

    @Test
    void aPrefixCannotBeMovedAndFailuresComeInPages() {
        put(owner, "paged", body("inbox/paged/", "append", Map.of()), 200);
        put(owner, "paged", body("inbox/elsewhere/", "append", Map.of()), 409);
        List.of("a", "b", "c")
                .forEach(key -> owner.put("inbox/paged/" + key, "x").orThrow());
        drained("paged");

        String target = "/v1/triggers/paged/failures?limit=2&from=";
        JsonNode first = api.check("list_trigger_failures", 200, owner.send("GET", target))
                .json();
        JsonNode last = owner.send("GET", target + first.path("next").asText()).json();

        assertThat(Stream.of(first, last).flatMap(page -> page.findValuesAsText("object").stream()))
                .containsExactlyInAnyOrder("inbox/paged/a", "inbox/paged/b", "inbox/paged/c");
        assertThat(last.path("next").isNull()).isTrue();
        assertThat(owner.send("GET", target + "nonsense").status()).isEqualTo(400);
        owner.send("DELETE", "/v1/triggers/paged").orThrow();
    }

    @Test
    void oneObjectsVersionsAreDeliveredInOrder() {
        logWrites("order");
        Parallel.forEach(
                IntStream.range(0, 60).boxed().toList(),
                _ -> Retrying.untilOk(PATIENCE, () -> owner.put("inbox/order/hot", "x")));

        assertThat(linesOnceDrained("order"))
                .isEqualTo(IntStream.rangeClosed(1, 60)
                        .mapToObj(version -> "order/hot " + version)
                        .toList());
    }

    @Test
    void awkwardKeysAreFilledInAsTheyAre() {
        put(owner, "awkward", """
                {"prefix": "inbox/awkward/", "function": "append",
                 "arguments": {"key": "outputs/awkward", "line": "\\u007bobject} {key} {other}"}}""", 200);
        List<String> keys =
                List.of("a\"b", "back\\slash\\", "{version}", "$1 }{", "caf\u00e9 \uD83D\uDE00", "tab\tbed");
        keys.forEach(key -> owner.put("inbox/awkward/" + key, "x").orThrow());

        assertThat(linesOnceDrained("awkward"))
                .containsExactlyInAnyOrderElementsOf(keys.stream()
                        .map(key -> "inbox/awkward/" + key + " awkward/" + key + " {other}")
                        .toList());
    }

    @Test
    void failuresAreListedAndCanBeSentAgainOnceTheTriggerIsMended() {
        put(owner, "broken", body("inbox/broken/", "append", Map.of("nonsense", 1)), 200);
        List.of("a", "b", "c")
                .forEach(key -> owner.put("inbox/broken/" + key, "x").orThrow());
        assertThat(drained("broken").path("failed").asInt()).isEqualTo(3);
        JsonNode failure = failures(owner, "broken").path(0);
        assertThat(failure.at("/error/code").asText()).isEqualTo("bad_arguments");
        assertThat(owner.find(failure.path("invocation").asText()).state()).isEqualTo("failed");
        await().until(() -> metric("driftwood_trigger_failures", "broken") == 3);

        logWrites("broken");
        Response discarded = owner.send("DELETE", "/v1/triggers/broken/failures?object=inbox/broken/b");
        assertThat(api.check("discard_trigger_failures", 200, discarded)
                        .json()
                        .path("discarded")
                        .asInt())
                .isOne();
        Response retried = owner.send("POST", "/v1/triggers/broken/failures/retry");
        assertThat(api.check("retry_trigger_failures", 200, retried)
                        .json()
                        .path("retried")
                        .asInt())
                .isEqualTo(2);

        assertThat(linesOnceDrained("broken")).containsExactlyInAnyOrder("broken/a 1", "broken/c 1");
        assertThat(failures(owner, "broken")).isEmpty();
    }

    @Test
    void triggersThatFeedEachOtherAreStoppedVisibly() {
        Parallel.forEach(List.of(List.of("ping", "pong"), List.of("pong", "ping")), pair -> {
            Map<String, Object> arguments = Map.of(
                    "source", "{object}", "offset", 0, "length", 1, "output", "inbox/" + pair.getLast() + "/ball");
            String body = body("inbox/" + pair.getFirst() + "/", "sample", arguments);
            put(owner, pair.getFirst(), body, 400);
            put(owner, pair.getFirst(), body.replaceFirst("}$", ", \"as_written\": true}"), 200);
        });
        owner.put("inbox/ping/ball", "x").orThrow();

        JsonNode failure =
                await().atMost(PATIENCE).until(() -> failures(owner, "ping").path(0), JsonNode::isObject);
        assertThat(failure.at("/error/code").asText()).isEqualTo("trigger_loop");
        assertThat(failure.path("version").asInt()).isEqualTo(2);
        drained("pong");
        assertThat(owner.head("inbox/pong/ball").header("X-Driftwood-Version")).contains("1");
    }

    @Test
    void aBacklogWaitsForItsFunctionHoldsUpNoOtherTriggerAndGoesWithItsTrigger() {
        byte[] append = Folders.readBytes(
                Objects.requireNonNull(Checkout.shippedFunctions().get("append")));
        owner.deploy("later", append).orThrow();
        Parallel.forEach(
                List.of("stalled", "doomed"), name -> put(owner, name, logging("inbox/backlog/", "later", name), 200));
        logWrites("backlog");
        owner.send("DELETE", "/v1/functions/later").orThrow();
        IntStream.range(0, 200)
                .forEach(key -> owner.put("inbox/backlog/" + key, "x").orThrow());

        List<String> lines = linesOnceDrained("backlog");
        assertThat(lines).hasSize(200).doesNotHaveDuplicates();
        assertThat(find("stalled").path("stalled").asText()).isEqualTo("no_such_function");
        await().until(() -> metric("driftwood_trigger_backlog", "stalled") == 200);
        assertThat(metric("driftwood_trigger_backlog_age_seconds", "stalled")).isPositive();

        api.check("delete_trigger", 200, owner.send("DELETE", "/v1/triggers/doomed"));
        api.check("find_trigger", 404, owner.send("GET", "/v1/triggers/doomed"));
        owner.deploy("later", append).orThrow();
        put(owner, "doomed", logging("inbox/backlog/", "later", "doomed"), 200);
        assertThat(linesOnceDrained("stalled")).containsExactlyInAnyOrderElementsOf(lines);
        drained("doomed");
        assertThat(owner.head("outputs/doomed").status()).isEqualTo(404);
    }

    @Test
    void aTriggerCanDoNoMoreThanItsKey() {
        JsonNode key =
                owner.send("POST", "/v1/keys", BodyPublishers.ofString("""
                        {"read": ["inbox/tenant/"], "write": ["outputs/tenant/in/"], "invoke": ["append"]}""")).json();
        var tenant = new NodeClient(owner.url(), key.path("token").asText());
        put(tenant, "wide", logging("inbox/", "append", "wide"), 403);
        put(tenant, "other", logging("inbox/tenant/", "sample", "other"), 403);
        logWrites("owners");
        put(tenant, "owners", logging("inbox/tenant/", "append", "owners"), 403);
        api.check("list_trigger_failures", 404, tenant.send("GET", "/v1/triggers/owners/failures"));
        api.check("delete_trigger", 404, tenant.send("DELETE", "/v1/triggers/owners"));

        put(tenant, "tenant", logging("inbox/tenant/", "append", "{key}"), 200);
        owner.put("inbox/tenant/in/bounds", "x").orThrow();
        owner.put("inbox/tenant/out", "x").orThrow();
        assertThat(drained("tenant").path("failed").asInt()).isOne();
        assertThat(owner.head("outputs/tenant/in/bounds").status()).isEqualTo(200);
        assertThat(owner.head("outputs/tenant/out").status()).isEqualTo(404);
        assertThat(tenant.find(failures(tenant, "tenant").at("/0/invocation").asText())
                        .state())
                .isEqualTo("failed");
        assertThat(api.check("list_triggers", 200, tenant.send("GET", "/v1/triggers"))
                        .json()
                        .findValuesAsText("name"))
                .containsExactly("tenant");

        owner.send("DELETE", "/v1/keys/" + key.path("access_key").asText()).orThrow();
        owner.put("inbox/tenant/in/revoked", "x").orThrow();
        JsonNode stalled = await().atMost(PATIENCE)
                .until(
                        () -> find("tenant"),
                        found -> found.at("/backlog/age_seconds").asDouble() > 1);
        assertThat(stalled.path("stalled").asText()).isEqualTo("key_revoked");
        assertThat(owner.head("outputs/tenant/in/revoked").status()).isEqualTo(404);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            nonsense                                                     | not JSON
            []                                                           | must be a JSON object
            {"function": "append"}                                       | prefix
            {"prefix": 1, "function": "append"}                          | must be a string
            {"prefix": "_system/", "function": "append"}                 | BUCKET/START
            {"prefix": "", "function": "append"}                         | BUCKET/START
            {"prefix": "inbox/*", "function": "append"}                  | star
            {"prefix": "nowhere/", "function": "append"}                 | No bucket
            {"prefix": "inbox/", "function": "nothing"}                  | No function
            {"prefix": "inbox/", "function": "append", "arguments": [1]} | arguments
            {"prefix": "inbox/", "function": "append", "suffix": ".jpg"} | suffix
            """)
    void aBadBodyIsRefusedWithItsReason(String body, String reason) {
        assertThat(put(owner, "bad", body, 400).at("/error/message").asText()).contains(reason);
    }

    private static void logWrites(String name) {
        put(owner, name, logging("inbox/" + name + "/", "append", name), 200);
    }

    private static String logging(String prefix, String function, String log) {
        return body(prefix, function, Map.of("key", "outputs/" + log, "line", "{key} {version}"));
    }

    private static String body(String prefix, String function, Map<String, Object> arguments) {
        return Json.compact(Map.of("prefix", prefix, "function", function, "arguments", arguments));
    }

    private static JsonNode put(NodeClient caller, String name, String body, int status) {
        return api.check(
                        "put_trigger",
                        status,
                        caller.send("PUT", "/v1/triggers/" + name, BodyPublishers.ofString(body)))
                .json();
    }

    private static JsonNode find(String name) {
        return api.check("find_trigger", 200, owner.send("GET", "/v1/triggers/" + name))
                .json();
    }

    private static JsonNode failures(NodeClient caller, String name) {
        return api.check("list_trigger_failures", 200, caller.send("GET", "/v1/triggers/" + name + "/failures"))
                .json()
                .path("failures");
    }

    private static JsonNode drained(String name) {
        return await().atMost(PATIENCE)
                .until(
                        () -> find(name).path("backlog"),
                        backlog -> backlog.path("waiting").asInt()
                                        + backlog.path("running").asInt()
                                        + backlog.path("unreachable_shards").asInt()
                                == 0);
    }

    private static List<String> linesOnceDrained(String name) {
        assertThat(drained(name).path("failed").asInt())
                .as("%s", failures(owner, name))
                .isZero();
        return owner.get("outputs/" + name).orThrow().text().lines().toList();
    }

    private static double metric(String name, String trigger) {
        String series = name + "{trigger=\"" + trigger + "\"} ";
        return cluster.nodes().stream()
                .flatMap(node -> node.client().send("GET", "/metrics").text().lines())
                .filter(line -> line.startsWith(series))
                .mapToDouble(line -> Double.parseDouble(line.substring(series.length())))
                .sum();
    }

    /** As a site would, it has boto3 sign the form. */
    private static void postForm(String key) {
        String script = """
                import sys, boto3, botocore.config, urllib3
                url, access, secret, key = sys.argv[1:]
                s3 = boto3.client("s3", "us-east-1", endpoint_url=url, aws_access_key_id=access, aws_secret_access_key=secret,
                                  config=botocore.config.Config(signature_version="s3v4"))
                form = s3.generate_presigned_post("inbox", key)
                reply = urllib3.PoolManager().request("POST", form["url"], fields={**form["fields"], "file": ("f", b"x")})
                assert reply.status == 204, reply.data
                """;
        ClusterFile file = cluster.describe();
        ExternalCommand.of(
                        "/usr/bin/python3",
                        "-c",
                        script,
                        owner.url().toString(),
                        file.accessKey(),
                        file.secretKey(),
                        key)
                .run();
    }

    private static void putInOnePart(String path) {
        String id = owner.send("POST", path + "?uploads").text().replaceFirst("(?s).*<UploadId>([^<]*)<.*", "$1");
        String upload = path + "?uploadId=" + NodeClient.escape(id);
        String etag = owner.send("PUT", upload + "&partNumber=1", BodyPublishers.ofString("part"))
                .header("ETag")
                .orElseThrow();
        String parts =
                "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>%s</ETag></Part></CompleteMultipartUpload>"
                        .formatted(etag);
        owner.send("POST", upload, BodyPublishers.ofString(parts)).orThrow();
    }
}
