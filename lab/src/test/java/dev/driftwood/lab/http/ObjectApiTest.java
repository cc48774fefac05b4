package dev.driftwood.lab.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.client.NodeClient;
import dev.driftwood.client.Response;
import dev.driftwood.gateway.http.RawClient;
import dev.driftwood.lab.Parallel;
import dev.driftwood.lab.client.Retrying;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.cluster.LocalCluster;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.net.http.HttpRequest.BodyPublishers;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** S3's rules, at the level of statuses and headers. One node holds every object, and the other holds none. */
class ObjectApiTest {
    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    private static final String VERSION = "X-Driftwood-Version";

    private static LocalCluster cluster;
    private static NodeClient holder;
    private static NodeClient stranger;

    @BeforeAll
    static void start() {
        cluster = LAB.start(ClusterSpec.of(3, 1));
        holder = cluster.nodes().getFirst().client();
        stranger = cluster.nodes().getLast().client();
        Retrying.untilOk(Duration.ofMinutes(1), () -> holder.createBucket("box"));
    }

    @ParameterizedTest
    @CsvSource({
        "box/sign+s, sign s",
        "/box/sign%2Bs, sign+s",
        "%2Fbox%2Fsign%20s, sign s",
        "box/sign+s?versionId=null, sign s",
        "box/sign%3FversionId%3Dnull, sign?versionId=null"
    })
    void aCopysSourceIsDecodedAsS3DecodesIt(String header, String key) {
        List.of("sign", "sign s", "sign+s", "sign?versionId=null")
                .forEach(each -> holder.put("box/" + each, each).orThrow());
        String upload =
                holder.send("POST", "/box/decoded?uploads").text().replaceAll("(?s).*<UploadId>|</UploadId>.*", "");

        for (String target : List.of("/box/decoded", "/box/decoded?partNumber=1&uploadId=" + upload)) {
            assertThat(holder.send("PUT", target, "x-amz-copy-source", header)
                            .orThrow()
                            .text())
                    .contains(holder.head("box/" + key)
                            .header("ETag")
                            .orElseThrow()
                            .replace("\"", ""));
        }
        holder.send("DELETE", "/box/decoded?uploadId=" + upload).orThrow();
    }

    @ParameterizedTest
    @CsvSource({"crc32, CRC32, COMPOSITE", "CRC64NVME, CRC64NVME, FULL_OBJECT"})
    void aNewUploadNamesItsChecksum(String asked, String algorithm, String type) {
        Response created = holder.send("POST", "/box/summed?uploads", "x-amz-checksum-algorithm", asked);

        assertThat(created.header("x-amz-checksum-algorithm")).contains(algorithm);
        assertThat(created.header("x-amz-checksum-type")).contains(type);
    }

    @ParameterizedTest
    @ValueSource(strings = {"all_storage_classes_128K", "varies_by_storage_class"})
    void terraformReadsBackTheHeaderOfItsLifecycleRules(String value) {
        String name = "x-amz-transition-default-minimum-object-size";
        var rules = BodyPublishers.ofString("""
                <LifecycleConfiguration><Rule><Prefix>old/</Prefix><Status>Enabled</Status>
                <Expiration><Days>30</Days></Expiration></Rule></LifecycleConfiguration>""");

        assertThat(holder.send("PUT", "/box?lifecycle", rules, name, value).header(name))
                .contains(value);
        assertThat(stranger.send("GET", "/box?lifecycle").header(name)).contains(value);
        holder.send("DELETE", "/box?lifecycle").orThrow();
    }

    @Test
    void aPutMaySayThatItReplacesMetadataAsS3fsDoes() {
        holder.put("box/kept-mode", "bytes", "x-amz-metadata-directive", "REPLACE", "x-amz-meta-mode", "33188")
                .orThrow();

        assertThat(stranger.get("box/kept-mode").header("x-amz-meta-mode")).contains("33188");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 16_384, 100_000, 256 << 10, (256 << 10) + 1, 1 << 20, 5_000_001})
    void whatWasPutAtOneNodeComesBackFromEveryNode(int size) throws NoSuchAlgorithmException {
        byte[] content = random(size);
        String etag =
                '"' + HexFormat.of().formatHex(MessageDigest.getInstance("MD5").digest(content)) + '"';
        Response put = stranger.put("box/size-" + size, content, "Content-Type", "image/jpeg", "x-amz-meta-By", "me")
                .orThrow();
        assertThat(put.header("ETag")).contains(etag);

        for (LabNode node : cluster.nodes()) {
            Response got = node.client().get("box/size-" + size);
            assertThat(Arrays.mismatch(got.body(), content)).isEqualTo(-1);
            for (Response reply : List.of(got, node.client().head("box/size-" + size))) {
                assertThat(reply.header("ETag")).contains(etag);
                assertThat(reply.header("Content-Length")).contains(Integer.toString(size));
                assertThat(reply.header("Content-Type")).contains("image/jpeg");
                assertThat(reply.header("x-amz-meta-by")).contains("me");
                assertThat(reply.header(VERSION)).isEqualTo(put.header(VERSION));
            }
        }
    }

    @Test
    void aBodyOfUnknownLengthIsStored() {
        byte[] content = random(3_000_000);
        holder.send("PUT", "/box/chunked", BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(content)))
                .orThrow();

        assertThat(Arrays.mismatch(stranger.get("box/chunked").body(), content)).isEqualTo(-1);
    }

    @Test
    void aKeysVersionRisesWithEveryWriteEvenThroughADelete() {
        List<Long> versions =
                List.of(holder.put("box/v", "1"), stranger.delete("box/v"), holder.put("box/v", "1")).stream()
                        .map(reply ->
                                Long.parseLong(reply.orThrow().header(VERSION).orElseThrow()))
                        .toList();

        assertThat(versions).isSorted().doesNotHaveDuplicates();
        assertThat(holder.delete("box/never-written").status()).isEqualTo(204);
    }

    @ParameterizedTest
    @CsvSource({
        "bytes=0-0, 0, 1",
        "bytes=16383-1100000, 16383, 1100001",
        "bytes=2999990-, 2999990, 3000000",
        "bytes=-5, 2999995, 3000000",
        "bytes=-4000000, 0, 3000000",
        "bytes=7-99999999999999999999, 7, 3000000"
    })
    void aRangeGivesExactlyItsBytes(String range, int from, int to) {
        byte[] content = random(3_000_000);
        holder.put("box/ranged", content).orThrow();

        for (NodeClient client : List.of(holder, stranger)) {
            Response part = client.get("box/ranged", "Range", range);
            assertThat(part.status()).isEqualTo(206);
            assertThat(part.header("Content-Range")).contains("bytes " + from + "-" + (to - 1) + "/3000000");
            assertThat(Arrays.mismatch(part.body(), Arrays.copyOfRange(content, from, to)))
                    .isEqualTo(-1);
        }
    }

    @Test
    void aRangeOutsideTheObjectIsAnErrorAndAMalformedOrStaleOneIsIgnored() {
        holder.put("box/ten", "0123456789").orThrow();

        Response outside = holder.get("box/ten", "Range", "bytes=10-");
        assertError(outside, 416, "InvalidRange");
        assertThat(outside.header("Content-Range")).contains("bytes */10");
        assertError(holder.get("box/ten", "Range", "bytes=-0"), 416, "InvalidRange");
        assertThat(holder.get("box/ten", "Range", "bytes=5-2").text()).isEqualTo("0123456789");
        assertThat(holder.get("box/ten", "Range", "bytes=2-3", "If-Range", "\"old\"")
                        .text())
                .isEqualTo("0123456789");
    }

    @Test
    void readsHonourTheirConditions() {
        String etag = holder.put("box/cached", "x").header("ETag").orElseThrow();
        String modified = holder.head("box/cached").header("Last-Modified").orElseThrow();

        assertThat(stranger.get("box/cached", "If-Match", "\"other\", " + etag).text())
                .isEqualTo("x");
        assertError(stranger.get("box/cached", "If-Match", "\"other\""), 412, "PreconditionFailed");
        assertThat(stranger.get("box/cached", "If-None-Match", "W/" + etag).status())
                .isEqualTo(304);
        assertThat(stranger.get("box/cached", "If-None-Match", "\"other\"").text())
                .isEqualTo("x");
        assertThat(stranger.get("box/cached", "If-Modified-Since", modified).status())
                .isEqualTo(304);
    }

    @Test
    void anObjectThatWasReplacedWithinASecondIsNeverCalledUnmodified() {
        for (int i = 0; i < 10; i++) {
            holder.put("box/busy", "old").orThrow();
            String seen = holder.head("box/busy").header("Last-Modified").orElseThrow();
            stranger.put("box/busy", "new").orThrow();

            assertThat(holder.get("box/busy", "If-Modified-Since", seen).text()).isEqualTo("new");
        }
    }

    @Test
    void everySendOfACompletionGetsTheOneVersionThatItMadeEvenAfterAnOverwrite() {
        String upload = beginUpload("/box/joined");
        String parts = uploadOnePart(upload);
        Supplier<Optional<String>> complete =
                () -> stranger.send("POST", upload, BodyPublishers.ofString(parts), "If-None-Match", "*")
                        .orThrow()
                        .header(VERSION);

        List<Optional<String>> versions = Parallel.map(List.of(1, 2, 3, 4), 4, _ -> complete.get());
        holder.put("box/joined", "later").orThrow();

        assertThat(versions).containsOnly(complete.get());
        assertError(holder.send("DELETE", upload), 404, "NoSuchUpload");
        assertThat(holder.get("box/joined").text()).isEqualTo("later");
    }

    @Test
    void aNewBucketKnowsNothingOfTheUploadsOfAnOlderOneOfItsName() {
        holder.createBucket("twice").orThrow();
        String upload = beginUpload("/twice/private");
        String parts = uploadOnePart(upload);

        holder.send("DELETE", "/twice").orThrow();
        assertError(stranger.send("PUT", upload + "&partNumber=2", BodyPublishers.ofString("x")), 404, "NoSuchBucket");
        holder.createBucket("twice").orThrow();

        assertThat(stranger.send("GET", "/twice?uploads").orThrow().text()).doesNotContain("private");
        assertError(stranger.send("POST", upload, BodyPublishers.ofString(parts)), 404, "NoSuchUpload");
        holder.send("DELETE", "/twice").orThrow();
    }

    @Test
    void writesHonourTheirConditions() {
        assertError(holder.put("box/guarded", "0", "If-Match", "*"), 404, "NoSuchKey");
        String first = holder.put("box/guarded", "1", "If-None-Match", "*")
                .header("ETag")
                .orElseThrow();
        assertError(stranger.put("box/guarded", "2", "If-None-Match", "*"), 412, "PreconditionFailed");
        String second = stranger.put("box/guarded", "3", "If-Match", first)
                .header("ETag")
                .orElseThrow();
        assertError(holder.put("box/guarded", random(2_000_000), "If-Match", first), 412, "PreconditionFailed");
        assertError(holder.delete("box/guarded", "If-Match", first), 412, "PreconditionFailed");

        assertThat(holder.get("box/guarded").text()).isEqualTo("3");
        assertThat(holder.delete("box/guarded", "If-Match", second).status()).isEqualTo(204);
        assertError(stranger.get("box/guarded"), 404, "NoSuchKey");
    }

    @Test
    void ofManyWritersWithTheSameConditionExactlyOneWins() {
        String etag = holder.put("box/contested", "start").header("ETag").orElseThrow();
        List<Integer> writers = IntStream.range(0, 24).boxed().toList();

        List<Integer> statuses = Parallel.map(
                writers,
                writers.size(),
                writer -> cluster.nodes()
                        .get(writer % 4)
                        .client()
                        .put("box/contested", "by " + writer, "If-Match", etag)
                        .status());

        assertThat(statuses).containsOnly(200, 412).containsOnlyOnce(200);
        assertThat(stranger.get("box/contested").text()).isEqualTo("by " + statuses.indexOf(200));
    }

    @Test
    void anUploadThatBreaksOffOrFailsItsDigestLeavesTheOldVersionWhole() throws IOException {
        holder.put("box/kept", "old").orThrow();

        try (RawClient client = rawPut("/box/kept", 4_000_000)) {
            assertThat(client.send(random(3_000_000)).stopSending().reply().body())
                    .contains("IncompleteBody");
        }
        for (int size : new int[] {10, 3_000_000}) {
            assertError(holder.put("box/kept", random(size), "Content-MD5", "A".repeat(22) + "=="), 400, "BadDigest");
        }
        assertThat(stranger.get("box/kept").text()).isEqualTo("old");
    }

    @Test
    void pagesOfAListingAddUpToEveryKeyOnceInByteOrder() {
        holder.createBucket("listed").orThrow();
        List<String> keys = List.of("a b+c&<", "a/1", "a/2", "a0", "b/../c", "b//d", "é", "\uffee", "\ud83d\ude00");
        keys.forEach(key -> holder.put("listed/" + key, key).orThrow());

        assertThat(listInPages("", 2)).isEqualTo(keys);
        assertThat(listInPages("&delimiter=/", 1))
                .containsExactly("a b+c&<", "a/", "a0", "b/", "é", "\uffee", "\ud83d\ude00");
        assertThat(listInPages("&prefix=a&start-after=a/1", 1000)).containsExactly("a/2", "a0");
        assertThat(holder.list("listed", "a b").text()).contains("<Key>a b+c&amp;&lt;</Key>", "<KeyCount>1<");
    }

    @Test
    void aBucketCanBeDeletedOnlyWhenItIsEmpty() {
        holder.createBucket("brief").orThrow();
        assertThat(stranger.createBucket("brief").status()).isEqualTo(200);
        stranger.put("brief/a", "x").orThrow();
        assertThat(stranger.send("GET", "/").text())
                .contains("<Name>brief</Name>")
                .doesNotContain("_system");

        assertError(holder.delete("brief"), 409, "BucketNotEmpty");
        holder.delete("brief/a").orThrow();
        assertThat(holder.delete("brief").status()).isEqualTo(204);
        assertThat(holder.head("brief").status()).isEqualTo(404);
    }

    @ParameterizedTest
    @CsvSource({
        "GET, /nowhere/a, 404, NoSuchBucket",
        "PUT, /nowhere/a, 404, NoSuchBucket",
        "DELETE, /nowhere/a, 404, NoSuchBucket",
        "GET, /nowhere?list-type=2, 404, NoSuchBucket",
        "PUT, /Not_A_Bucket, 400, InvalidBucketName",
        "PUT, /_system/functions/x, 400, InvalidBucketName",
        "GET, /%5Fsystem?list-type=2, 400, InvalidBucketName",
        "PUT, /%6Detrics, 400, InvalidBucketName",
        "GET, /box/../_system/functions/x, 404, NoSuchKey",
        "GET, /box/%ff, 400, InvalidURI",
        "GET, /box?list-type=2&max-keys=-1, 400, InvalidArgument",
        "GET, /box?list-type=2&continuation-token=!, 400, InvalidArgument",
        "POST, /box?delete, 400, MalformedXML",
        "PUT, /box/a?uploadId=x&partNumber=1, 404, NoSuchUpload",
        "GET, /box?list-type=2&prefix=a&prefix=b, 400, InvalidArgument",
        "GET, /box?list-type=2&fetch-owner=maybe, 400, InvalidArgument",
        "GET, /box/a?x-amz-meta-a=a%0d%0ab, 400, InvalidArgument",
        "GET, /box?uploads&marker=a, 501, NotImplemented",
        "GET, /box?versions&version-id-marker=1, 400, InvalidArgument",
        "GET, /box/a?versionId=1, 400, InvalidArgument",
        "GET, /box/a?retention&v=3, 501, NotImplemented",
        "GET, /box/absent?v=3&v=4&1700000000, 404, NoSuchKey",
        "PUT, /box/a?v=3, 501, NotImplemented",
        "DELETE, /box?encryption, 501, NotImplemented"
    })
    void aBadRequestGetsItsS3Error(String method, String target, int status, String code) {
        assertError(stranger.send(method, target), status, code);
    }

    @Test
    void whatIsTooLargeIsRefused() throws IOException {
        assertError(holder.put("box/" + "k".repeat(1025), "x"), 400, "KeyTooLongError");
        assertError(holder.put("box/a", "x", "x-amz-meta-a", "v".repeat(2048)), 400, "MetadataTooLarge");
        try (RawClient client = rawPut("/box/a", 6L << 30)) {
            assertThat(client.reply().body()).contains("EntityTooLarge");
        }
    }

    @Test
    void anUnsupportedRequestIsNeverTakenForAPlainWrite() {
        holder.put("box/precious", "original").orThrow();

        for (String method : List.of("PUT", "DELETE", "POST")) {
            for (String query : List.of("acl", "legal-hold", "retention", "partNumber=1")) {
                assertError(holder.send(method, "/box/precious?" + query), 501, "NotImplemented");
            }
        }
        assertError(holder.send("PUT", "/box/precious?versionId=1"), 501, "NotImplemented");
        assertError(holder.send("DELETE", "/box/precious?versionId=1"), 400, "InvalidArgument");
        assertError(holder.send("PUT", "/box/precious?tagging"), 400, "MalformedXML");
        holder.send("DELETE", "/box/precious?tagging").orThrow();
        for (String header : List.of("x-amz-server-side-encryption", "x-amz-write-offset-bytes", "Content-Range")) {
            assertError(holder.put("box/precious", "new", header, "8"), 501, "NotImplemented");
        }
        assertError(holder.put("box/precious", "", "x-amz-copy-source", "/_system/x"), 400, "InvalidBucketName");
        assertThat(holder.get("box/precious").text()).isEqualTo("original");
    }

    @Test
    void aBodyThatIsNotTheOperationsOwnIsRefused() {
        holder.createBucket("emptied").orThrow();
        String tagged = "<CreateBucketConfiguration><Tags/></CreateBucketConfiguration>";

        for (byte[] body : List.of(random(9), random(100_000), "<svg/>".getBytes(UTF_8))) {
            assertError(holder.put("cat.jpg", body), 400, "MalformedXML");
            for (var sent : List.of(
                    BodyPublishers.ofByteArray(body),
                    BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(body)))) {
                assertThat(holder.send("PUT", "/cat.jpg/", sent).status()).isIn(400, 413);
                assertError(holder.send("DELETE", "/emptied", sent), 400, "InvalidRequest");
                assertError(holder.send("PUT", "/box/c", sent, "x-amz-copy-source", "box/a"), 400, "InvalidRequest");
            }
        }
        assertError(holder.put("cat.jpg", tagged), 501, "NotImplemented");
        assertThat(holder.send("GET", "/").text()).contains("emptied").doesNotContain("cat.jpg");
    }

    @ParameterizedTest
    @CsvSource({
        "501, PUT, /box/a, x-amz-metadata-directive, COPY",
        "501, PUT, /box/a, If-Modified-Since, 'Mon, 04 Jan 2027 10:00:00 GMT'",
        "501, PUT, /box/a, Range, bytes=0-1",
        "501, POST, /box/a?uploads, If-None-Match, *",
        "501, DELETE, /box, If-Match, *",
        "501, PUT, /box/a, X-Driftwood-If-Version, 1",
        "501, POST, /box/a?uploadId=x, X-Driftwood-If-Version, 1",
        "501, POST, /box?delete, X-Driftwood-If-Version, 1",
        "501, DELETE, /box/a?tagging, X-Driftwood-If-Version, 1",
        "501, DELETE, /box/a, X-Driftwood-Version, 1",
        "501, DELETE, /box/a, Driftwood-If-Version, 1",
        "501, PUT, /box/a, Driftwood-Notify, nowhere",
        "400, POST, /v1/functions/f/invocations, X-Driftwood-If-Version, 1",
        "501, PUT, /box, x-amz-meta-by, me",
        "400, PUT, /box/a, x-amz-trailer, x-amz-checksum-crc32",
        "400, PUT, /box/a, x-amz-sdk-checksum-algorithm, SHA1",
        "400, PUT, /box/a, Content-Encoding, aws-chunked",
        "400, PUT, /box/a?x-amz-copy-source=box/b, x-amz-meta-by, me",
        "400, GET, /v1/functions?verbose, Accept, */*",
        "400, POST, /v1/functions/f/invocations?max_side=3, Accept, */*",
        "400, POST, /v1/functions/f/urls?expires_in=1&expires_in=2, Accept, */*",
        "400, POST, /v1/functions/f/urls, Idempotency-Key, once",
        "400, POST, /v1/nodes/nobody/drain, If-Match, *"
    })
    void whatAnOperationWouldNotActOnIsRefused(int status, String method, String target, String header, String value) {
        assertThat(holder.send(method, target, header, value).status()).isEqualTo(status);
    }

    @ParameterizedTest
    @CsvSource({
        "400, <Keep><Object><Key>batched</Key></Object></Keep>",
        "400, <Delete><Object><Key>other</Key><Key>batched</Key></Object></Delete>",
        "400, <Delete><Quiet>perhaps</Quiet><Object><Key>batched</Key></Object></Delete>",
        "400, <Delete><Object><Key>batched</Key></Object></Delete><Delete/>",
        "501, <Delete><DryRun>true</DryRun><Object><Key>batched</Key></Object></Delete>",
        "501, <Delete><Object><Key>batched</Key><Size>5</Size></Object></Delete>"
    })
    void aBatchWithAnElementThatWouldBePassedOverDeletesNothing(int status, String batch) {
        holder.put("box/batched", "x").orThrow();

        assertThat(holder.send("POST", "/box?delete", BodyPublishers.ofString(batch))
                        .status())
                .isEqualTo(status);
        assertThat(holder.get("box/batched").text()).isEqualTo("x");
    }

    @Test
    void aListingNamesTheOwnerWhenAskedTo() {
        holder.put("box/owned", "x").orThrow();

        assertThat(holder.send("GET", "/box?list-type=2&prefix=owned&fetch-owner=true")
                        .text())
                .contains("<Owner>");
        assertThat(holder.list("box", "owned").text()).doesNotContain("<Owner>");
    }

    @Test
    void aCallerWithoutTheTokenGetsOnlyHealth() {
        var intruder = new NodeClient(holder.url(), "guess");

        assertError(intruder.get("box/anything"), 403, "AccessDenied");
        assertError(intruder.put("box/anything", "x"), 403, "AccessDenied");
        for (String path : List.of("/metrics", "/v1/cluster", "/v1/objects/box/a/replicas", "/v1/nonsense")) {
            assertThat(intruder.send("GET", path).status()).isEqualTo(401);
        }
        assertThat(intruder.health()).contains(200);
    }

    @Test
    void theCodingOfTheUploadIsTakenOutOfAListWithAnyBlanks() {
        holder.put(
                        "box/zipped",
                        "1\r\na\r\n0\r\n\r\n",
                        "x-amz-content-sha256",
                        "STREAMING-UNSIGNED-PAYLOAD-TRAILER",
                        "Content-Encoding",
                        "AWS-chunked,\tgzip")
                .orThrow();

        assertThat(holder.get("box/zipped").orThrow().header("Content-Encoding"))
                .contains("gzip");
    }

    @ParameterizedTest
    @CsvSource({
        "400, /box?location HTTP/1.1",
        "400, /v1/health HTTP/1.1",
        "400, /box?location HTTP/1.1|Host:",
        "400, /box?location HTTP/1.1|Host: localhost|Host: localhost",
        "400, /box?location HTTP/1.0|Host: localhost|Host: box.localhost",
        "400, /box?location HTTP/1.1|Host: local host",
        "400, /box?location HTTP/1.1|Host: localhost:port",
        "400, /box?location HTTP/1.1|Host: localhost/box",
        "400, http://me@localhost/box?location HTTP/1.1|Host: localhost",
        "400, http:///box?location HTTP/1.1|Host: localhost",
        "400, http://localhost/box?location HTTP/1.1",
        "200, /box?location HTTP/1.0",
        "200, /box?location HTTP/1.1|Host: [::1]:7400",
        "200, HTTP://box.localhost?location HTTP/1.1|Host: other.localhost",
        "200, http://localhost/v1/health HTTP/1.1|Host: box.localhost"
    })
    void aRequestNamesOneValidHost(int status, String head) throws IOException {
        assertThat(statusOf("GET " + head.replace("|", "\r\n"))).isEqualTo(status);
    }

    @Test
    void anAbsoluteTargetOverridesTheHostHeader() throws IOException {
        assertThat(statusOf("PUT http://box.localhost/box/absolute HTTP/1.1\r\nHost: localhost\r\nContent-Length: 0"))
                .isEqualTo(200);

        assertThat(holder.get("box/box/absolute").status()).isEqualTo(200);
        assertThat(holder.get("box/absolute").status()).isEqualTo(404);
    }

    private static int statusOf(String head) throws IOException {
        try (var raw = new RawClient(
                new InetSocketAddress(holder.url().getHost(), holder.url().getPort()))) {
            return raw.head(head, "Authorization: Bearer " + holder.token())
                    .replyHead()
                    .status();
        }
    }

    @Test
    void anUploadWithoutALengthLeavesTheObjectAlone() throws IOException {
        holder.put("box/no-length", "old").orThrow();
        try (var raw = new RawClient(
                new InetSocketAddress(holder.url().getHost(), holder.url().getPort()))) {
            raw.head("PUT /box/no-length HTTP/1.1", "Host: node", "Authorization: Bearer " + holder.token());

            assertThat(raw.reply().status()).isEqualTo(411);
        }
        assertThat(holder.get("box/no-length").text()).isEqualTo("old");
    }

    @Test
    void everyNodeSendsVaryOnceABucketHasRules() {
        holder.createBucket("shared").orThrow();
        holder.put("shared/page", "x").orThrow();
        cluster.nodes().forEach(node -> node.client().get("shared/page").orThrow());

        holder.send("PUT", "/shared?cors", BodyPublishers.ofString("""
                <CORSConfiguration><CORSRule><AllowedOrigin>*</AllowedOrigin><AllowedMethod>GET</AllowedMethod></CORSRule>
                </CORSConfiguration>""")).orThrow();

        assertThat(cluster.nodes())
                .allSatisfy(node -> assertThat(node.client().get("shared/page").header("Vary"))
                        .contains("Origin"));
    }

    /** That is how the signers write a source that has dot segments. */
    @Test
    void aRenditionHasTheRulesOfItsSourcesBucketThoughItsSlashesAreEscaped() {
        holder.createBucket("escaped").orThrow();
        holder.send("PUT", "/escaped?cors", BodyPublishers.ofString("""
                <CORSConfiguration><CORSRule><AllowedOrigin>*</AllowedOrigin><AllowedMethod>GET</AllowedMethod></CORSRule>
                </CORSConfiguration>""")).orThrow();

        for (String source : List.of("escaped/b.png", "escaped%2Fa%2F..%2Fb.png", "escaped%2f..%2fbox%2fb.png")) {
            assertThat(preflightStatus(source)).as(source).isEqualTo(200);
        }
        assertThat(preflightStatus("box%2F..%2Fescaped%2Fb.png")).isEqualTo(403);
    }

    private static int preflightStatus(String source) {
        return holder.send(
                        "OPTIONS",
                        "/v1/render/thumbnail/" + source,
                        "Origin",
                        "http://page.example",
                        "Access-Control-Request-Method",
                        "GET")
                .status();
    }

    private static List<String> listInPages(String query, int pageSize) {
        var entries = new ArrayList<String>();
        for (List<String> token = List.of(""); !token.isEmpty(); ) {
            String page = stranger.send(
                            "GET",
                            "/listed?list-type=2&encoding-type=url&max-keys=" + pageSize + query
                                    + "&continuation-token=" + URLEncoder.encode(token.getFirst(), UTF_8))
                    .orThrow()
                    .text();
            List<String> found = texts(page, "(?:<Key>|<CommonPrefixes><Prefix>)");
            assertThat(found).hasSizeLessThanOrEqualTo(pageSize);
            found.forEach(entry -> entries.add(URLDecoder.decode(entry, UTF_8)));
            token = texts(page, "<NextContinuationToken>");
        }
        return entries;
    }

    private static String beginUpload(String path) {
        return path + "?uploadId="
                + texts(holder.send("POST", path + "?uploads").orThrow().text(), "<UploadId>")
                        .getFirst();
    }

    /** Returns the body that completes the upload. */
    private static String uploadOnePart(String upload) {
        Response part = holder.send("PUT", upload + "&partNumber=1", BodyPublishers.ofByteArray(random(3_000_000)));
        return "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>%s</ETag></Part></CompleteMultipartUpload>"
                .formatted(part.orThrow().header("ETag").orElseThrow());
    }

    private static List<String> texts(String xml, String opening) {
        return Pattern.compile(opening + "([^<]*)")
                .matcher(xml)
                .results()
                .map(match -> match.group(1))
                .toList();
    }

    private static RawClient rawPut(String path, long length) throws IOException {
        return new RawClient(new InetSocketAddress(
                        holder.url().getHost(), holder.url().getPort()))
                .head(
                        "PUT " + path + " HTTP/1.1",
                        "Host: node",
                        "Authorization: Bearer " + holder.token(),
                        "Content-Length: " + length);
    }

    private static void assertError(Response reply, int status, String code) {
        assertThat(reply.status()).as("%s", reply).isEqualTo(status);
        assertThat(texts(reply.text(), "<Code>")).as("%s", reply).containsExactly(code);
    }

    private static byte[] random(int size) {
        var bytes = new byte[size];
        new Random(size).nextBytes(bytes);
        return bytes;
    }
}
