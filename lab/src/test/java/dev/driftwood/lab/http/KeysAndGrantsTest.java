package dev.driftwood.lab.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.driftwood.client.InvocationReply;
import dev.driftwood.client.NodeClient;
import dev.driftwood.client.Response;
import dev.driftwood.lab.client.RawUrlSigner;
import dev.driftwood.lab.client.Retrying;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.cluster.LocalCluster;
import dev.driftwood.tooling.Checkout;
import dev.driftwood.tooling.Folders;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a key, a function and the holder of a signed URL can reach, and above all what they cannot. */
class KeysAndGrantsTest {
    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    private static final String ALICE = """
            {"name": "alice", "read": ["photos", "work/alice/"], "write": ["work/alice/"], "invoke": ["append", "sample"]}
            """;

    private static final String WRITER = """
            {"read": ["photos"], "write": ["work/inbox/"]}
            """;

    private static LocalCluster cluster;
    private static NodeClient owner;
    private static NodeClient alice;
    private static OpenApi api;

    @BeforeAll
    static void start() throws IOException {
        cluster = LAB.start(ClusterSpec.of(3, 1)).deployShippedFunctions("append", "sample");
        owner = cluster.nodes().getFirst().client();
        api = new OpenApi(owner);
        for (String bucket : List.of("photos", "photos-private", "work")) {
            Retrying.untilOk(Duration.ofMinutes(1), () -> owner.createBucket(bucket));
            owner.put(bucket + "/a", "123456789").orThrow();
        }
        alice = holderOf(createKey(ALICE), cluster.nodes().getLast());
    }

    @ParameterizedTest
    @CsvSource({
        "200, GET, /photos/a",
        "200, GET, /photos?list-type=2",
        "200, PUT, /photos",
        "200, PUT, /work/alice/x",
        "204, DELETE, /work/alice/y",
        "200, POST, /work/alice/z?uploads",
        "200, GET, /work?list-type=2&prefix=alice/",
        "200, GET, /v1/objects/photos/a/replicas",
        "403, PUT, /photos/a",
        "403, DELETE, /photos/a",
        "403, POST, /photos/a?uploads",
        "403, GET, /photos-private/a",
        "403, HEAD, /photos-private",
        "403, GET, /work/a",
        "403, GET, /work/absent",
        "403, GET, /work?list-type=2",
        "403, GET, /work?prefix=alice",
        "403, GET, /work?uploads",
        "404, GET, /work/alice/../a",
        "403, PUT, /new-bucket",
        "403, DELETE, /work",
        "403, PUT, /v1/functions/append",
        "403, POST, /v1/functions/other/invocations",
        "403, POST, /v1/functions/other/urls",
        "403, POST, /v1/keys",
        "403, GET, /v1/keys",
        "403, POST, /v1/nodes/s0/drain",
        "403, PUT, /v1/node/placement",
        "403, GET, /v1/cluster",
        "403, GET, /v1/activity",
        "403, GET, /v1/statistics",
        "403, GET, /metrics"
    })
    void aKeyMayDoWhatItWasGivenAndNothingElse(int status, String method, String target) {
        assertThat(alice.send(method, target).status()).isEqualTo(status);
    }

    @Test
    void copiesBatchesAndBucketListsKeepWithinAKeysGrants() {
        assertThat(alice.put("work/alice/c", "", "x-amz-copy-source", "photos/a")
                        .status())
                .isEqualTo(200);
        assertThat(alice.put("work/alice/c", "", "x-amz-copy-source", "work/a").status())
                .isEqualTo(403);
        assertThat(alice.put("work/c", "", "x-amz-copy-source", "photos/a").status())
                .isEqualTo(403);

        String batch = "<Delete><Object><Key>a</Key></Object><Object><Key>alice/c</Key></Object></Delete>";
        assertThat(alice.send("POST", "/work?delete", BodyPublishers.ofString(batch))
                        .text())
                .contains("<Key>a</Key><Code>AccessDenied", "<Deleted><Key>alice/c");
        assertThat(owner.get("work/a").status()).isEqualTo(200);
        assertThat(alice.send("GET", "/").text()).contains("photos", "work").doesNotContain("private");
    }

    @Test
    void aKeyThatMayOnlyWriteCannotTestGuessesAtAnObjectsContent() {
        NodeClient writer = holderOf(createKey(WRITER), cluster.nodes().getFirst());
        String etag = owner.put("work/inbox/pin", "1234").header("ETag").orElseThrow();
        String upload = "/work/inbox/pin?uploadId=" + beginUpload(writer, "/work/inbox/pin");
        var parts = completion(writer.send("PUT", upload + "&partNumber=1"));

        for (String guess : List.of(etag, "\"" + "0".repeat(32) + "\"")) {
            for (String condition : List.of("If-Match", "If-None-Match")) {
                assertThat(List.of(
                                writer.put("work/inbox/pin", "x", condition, guess),
                                writer.put("work/inbox/pin", "", condition, guess, "x-amz-copy-source", "photos/a"),
                                writer.send("POST", upload, parts, condition, guess),
                                writer.delete("work/inbox/pin", condition, guess)))
                        .extracting(Response::status)
                        .containsOnly(403);
            }
            String batch = "<Delete><Object><Key>inbox/pin</Key><ETag>" + guess + "</ETag></Object></Delete>";
            assertThat(writer.send("POST", "/work?delete", BodyPublishers.ofString(batch))
                            .text())
                    .contains("AccessDenied");
        }
        assertThat(writer.put("work/inbox/pin", "x", "If-None-Match", "*").status())
                .isEqualTo(412);
        assertThat(owner.get("work/inbox/pin").text()).isEqualTo("1234");
    }

    @Test
    void aKeyThatMayOnlyWriteLearnsNothingOfAnothersMultipartUpload() {
        NodeClient writer = holderOf(createKey(WRITER), cluster.nodes().getFirst());
        NodeClient other = holderOf(createKey(WRITER), cluster.nodes().getLast());
        String id = beginUpload(other, "/work/inbox/parts");
        String upload = "/work/inbox/parts?uploadId=" + id;
        var parts = completion(other.send("PUT", upload + "&partNumber=1", BodyPublishers.ofString("1234")));

        assertThat(writer.send("GET", "/work?uploads&prefix=inbox/").orThrow().text())
                .doesNotContain(id);
        assertThat(writer.send("GET", upload).status()).isEqualTo(404);
        assertThat(List.of(other.send("GET", upload), owner.send("GET", upload)))
                .allMatch(Response::ok);

        other.send("POST", upload, parts).orThrow();
        assertThat(other.send("POST", upload, parts).status()).isEqualTo(200);
        assertThat(writer.send("POST", "/work/inbox/parts?uploadId=" + "0".repeat(48), parts)
                        .status())
                .isEqualTo(404);
    }

    @Test
    void aMonitorSeesTheClusterButNoObjects() {
        NodeClient monitor =
                holderOf(createKey("{\"monitor\": true}"), cluster.nodes().getFirst());

        for (String path : List.of("/metrics", "/console", "/v1/cluster", "/v1/activity", "/v1/functions")) {
            assertThat(monitor.send("GET", path).status()).isEqualTo(200);
        }
        assertThat(monitor.get("photos/a").status()).isEqualTo(403);
    }

    @Test
    void aFunctionReachesOnlyItsOwnGrants() {
        byte[] wasm = Folders.readBytes(
                Objects.requireNonNull(Checkout.shippedFunctions().get("sample")));
        String target = "/v1/functions/confined?read=photos&write=work/crc/";
        api.check("deploy", 200, owner.send("PUT", target, BodyPublishers.ofByteArray(wasm)));

        assertThat(owner.invoke("confined", sample("photos/a", "work/crc/a")).succeeded())
                .isTrue();
        assertDenied(owner.invoke("confined", sample("photos-private/a", "work/crc/b")), "read photos-private/a");
        assertDenied(owner.invoke("confined", sample("photos/a", "photos/b")), "write photos/b");
        assertThat(owner.get("photos/b").status()).isEqualTo(404);
        assertThat(owner.invoke("sample", sample("_system/functions/sample", "work/leak"))
                        .state())
                .isEqualTo("failed");
    }

    @Test
    void invokingAFunctionGainsItsCallerNoRights() {
        assertThat(alice.invoke("sample", sample("photos/a", "work/alice/crc")).succeeded())
                .isTrue();
        assertDenied(alice.invoke("sample", sample("work/a", "work/alice/crc")), "read work/a");
        assertDenied(alice.invoke("append", Map.of("key", "photos/a", "line", "x")), "write photos/a");
        assertThat(owner.get("photos/a").text()).isEqualTo("123456789");
    }

    @Test
    void oneKeyCanNeitherSeeNorJoinAnothersInvocations() {
        JsonNode twinsKey = createKey(ALICE);
        NodeClient twin = holderOf(twinsKey, cluster.nodes().getFirst());
        var arguments = Map.of("key", "work/alice/ids", "line", "x");

        assertThat(alice.invokeAs("mine", "append", arguments).id()).isEqualTo("mine");
        assertThat(twin.find("mine").status()).isEqualTo(404);
        assertThat(twin.invokeAs("mine", "append", arguments).succeeded()).isTrue();
        assertThat(alice.invokeAs("mine", "append", arguments).succeeded()).isTrue();

        assertThat(owner.get("work/alice/ids").text()).isEqualTo("x\nx\n");
        assertThat(owner.find(twinsKey.path("access_key").asText() + "/mine").succeeded())
                .isTrue();
    }

    @Test
    void onceRevokingReturnsNoNodeAcceptsTheKeyOrItsUrls() throws Exception {
        JsonNode key = createKey(ALICE);
        String accessKey = key.path("access_key").asText();
        String url = sign(holderOf(key, cluster.nodes().getFirst()), "photos/a", 600);
        cluster.nodes().forEach(node -> node.client().send("GET", url).orThrow());
        String listed =
                api.check("list_keys", 200, owner.send("GET", "/v1/keys")).text();
        assertThat(listed)
                .contains(accessKey)
                .doesNotContain(key.path("secret_key").asText());
        cluster.nodes().forEach(node -> holderOf(key, node).get("photos/a").orThrow());

        api.check("revoke_key", 200, owner.send("DELETE", "/v1/keys/" + accessKey));

        for (LabNode node : cluster.nodes()) {
            assertThat(holderOf(key, node).get("photos/a").status()).isEqualTo(403);
            assertThat(fetch(node, url).status()).isEqualTo(403);
            assertThat(node.log()).doesNotContain(key.path("secret_key").asText(), owner.token());
        }
        assertThat(owner.send("GET", "/v1/keys").text()).doesNotContain(accessKey);
    }

    @Test
    void badKeysAreNotMadeAndGuessedTokensAreRefused() {
        for (String body : List.of(
                "null",
                "{\"reed\": []}",
                "{\"read\": [\"_system\"]}",
                "{\"read\": [null]}",
                "{\"invoke\": [\"thumb*\"]}",
                "{\"read\": [], \"read\": [\"*\"]}")) {
            api.check("create_key", 400, owner.send("POST", "/v1/keys", BodyPublishers.ofString(body)));
        }
        String guess = alice.token().split("\\.")[0] + "." + "0".repeat(40);
        assertThat(new NodeClient(alice.url(), guess).send("GET", "/v1").status())
                .isEqualTo(401);
    }

    @Test
    void aSignedUrlServesItsRenditionToAnybodyAtAnyNode() throws Exception {
        String url = sign(alice, "photos/a", 600);

        for (LabNode node : cluster.nodes()) {
            Response reply = fetch(node, url);
            assertThat(reply.text()).isEqualTo("cbf43926");
            assertThat(reply.header("Cache-Control")).contains("public, max-age=60");
            assertThat(fetch(node, url, "If-None-Match", reply.header("ETag").orElseThrow())
                            .status())
                    .isEqualTo(304);
            assertThat(fetch(node, url, "Range", "bytes=0-0").text()).isEqualTo("c");
        }
    }

    @Test
    void aUrlThatIsChangedOrExpiredOrUnsignedDoesNothing() throws Exception {
        LabNode node = cluster.nodes().getFirst();
        String url = sign(alice, "photos/a", 600);
        var owners = RawUrlSigner.ownerOf(cluster.describe());
        String expired = "offset=0&length=9&expires=" + (Instant.now().getEpochSecond() - 2);

        for (String forged : List.of(
                url.replace("photos/a", "photos/b"),
                url.replace("/sample/", "/append/"),
                url.replace("length=9", "length=8"),
                url.replace("expires=", "expires=1"),
                url.replaceFirst("expires=\\d+&", ""),
                url.replaceFirst("key=\\w+", "key=" + owners.accessKey()),
                url.replaceFirst("&signature=.*", ""),
                url.replace("&signature=", "&response-content-type=text/html&signature="),
                owners.sign("sample", "photos/a", expired))) {
            assertThat(api.check("render", 403, fetch(node, forged)).header("Cache-Control"))
                    .contains("no-store");
        }
        assertThat(fetch(node, url + "&response-content-type=text/html")
                        .orThrow()
                        .header("Content-Type"))
                .isEqualTo(fetch(node, url).header("Content-Type"));
    }

    @Test
    void theClusterSignsNoUrlThatCouldNotWork() {
        String target = "/v1/functions/sample/urls";

        api.check("sign_url", 403, alice.send("POST", target, BodyPublishers.ofString("{\"source\": \"work/a\"}")));
        for (String bad : List.of("{}", "[]", "{\"source\": \"photos/a\", \"output\": \"work/alice/b\"}")) {
            api.check("sign_url", 400, alice.send("POST", target, BodyPublishers.ofString(bad)));
        }
    }

    private static String beginUpload(NodeClient client, String path) {
        return client.send("POST", path + "?uploads").orThrow().text().split("</?UploadId>")[1];
    }

    private static HttpRequest.BodyPublisher completion(Response onlyPart) {
        return BodyPublishers.ofString("<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>"
                + onlyPart.header("ETag").orElseThrow() + "</ETag></Part></CompleteMultipartUpload>");
    }

    private static JsonNode createKey(String permissions) {
        return api.check("create_key", 201, owner.send("POST", "/v1/keys", BodyPublishers.ofString(permissions)))
                .json();
    }

    private static NodeClient holderOf(JsonNode key, LabNode node) {
        return new NodeClient(node.url(), key.path("token").asText());
    }

    private static Map<String, Object> sample(String source, String output) {
        return Map.of("source", source, "offset", 0, "length", 9, "output", output);
    }

    private static String sign(NodeClient signer, String source, int seconds) {
        String arguments = "{\"source\": \"" + source + "\", \"offset\": 0, \"length\": 9}";
        Response signed = signer.send(
                "POST", "/v1/functions/sample/urls?expires_in=" + seconds, BodyPublishers.ofString(arguments));
        return api.check("sign_url", 200, signed).json().path("url").asText();
    }

    /** With no credentials at all. */
    private static Response fetch(LabNode node, String url, String... headers)
            throws IOException, InterruptedException {
        var request = HttpRequest.newBuilder(node.url().resolve(url));
        try (var browser = HttpClient.newHttpClient()) {
            return new Response(browser.send(
                    (headers.length == 0 ? request : request.headers(headers)).build(), BodyHandlers.ofByteArray()));
        }
    }

    private static void assertDenied(InvocationReply reply, String what) {
        assertThat(reply.status()).as("%s", reply).isEqualTo(422);
        assertThat(reply.errorMessage()).contains("may not " + what);
        assertThat(reply.writes()).isEmpty();
    }
}
