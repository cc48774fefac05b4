package dev.driftwood.lab.invocation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.driftwood.client.NodeClient;
import dev.driftwood.client.Response;
import dev.driftwood.lab.Parallel;
import dev.driftwood.lab.client.RawUrlSigner;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.tooling.Folders;
import dev.driftwood.tooling.Json;
import java.awt.image.BufferedImage;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import javax.imageio.ImageIO;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Rendition URLs as a browser and a CDN meet them. The function {@code copy} lets a test know every byte to expect. */
class RenditionsTest {
    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    private static final int QUOTA_BYTES = 6 << 20;
    private static final Duration KEEP = Duration.ofSeconds(10);

    private static TestCluster cluster;
    private static NodeClient owner;
    private static RawUrlSigner signer;

    @BeforeAll
    static void start() {
        cluster = TestCluster.on(LAB.start(ClusterSpec.of(3, 1)
                .withSetting("renditions.cache", QUOTA_BYTES / 1024 + "k")
                .withSetting("renditions.keep", KEEP.toSeconds() + "s")));
        cluster.nodes().deployShippedFunctions("thumbnail", "contact_sheet");
        cluster.deployGuest("copy", "copy");
        owner = cluster.client();
        signer = RawUrlSigner.ownerOf(cluster.nodes().describe());
    }

    @Test
    void aCrowdAtEveryNodeHasItComputedOnceAndNothingIsStoredAsAnObject() {
        owner.createBucket("crowd").orThrow();
        owner.put("crowd/a b+ü.txt", "popular").orThrow();
        String url = signer.sign("copy", "crowd/a b+ü.txt", "spin=200000000");
        double before = computed();

        List<Response> replies = Parallel.map(
                IntStream.range(0, 64).boxed().toList(),
                64,
                i -> nodes().get(i % nodes().size()).client().send("GET", url));

        assertThat(replies).extracting(Response::text).containsOnly("popular");
        assertThat(replies).extracting(RenditionsTest::etagOf).containsOnly(etagOf(fetch(url)));
        assertThat(computed() - before).isEqualTo(1);
        assertThat(owner.list("crowd", "").text()).contains("<KeyCount>1</KeyCount>");
    }

    @Test
    void aUrlFollowsItsSourceFromBeforeTheUploadUntilAfterTheDelete() {
        String url = signer.sign("copy", "test/followed", "");
        assertEveryNodeAnswers(url, 404);
        owner.put("test/followed", "first").orThrow();
        assertEveryNodeServes(url, "first");
        String first = etagOf(fetch(url));

        owner.put("test/followed", "!a password").orThrow();
        assertEveryNodeAnswers(url, 422);
        assertThat(fetch(url).text()).contains("bad_media").doesNotContain("password");
        owner.put("test/followed", "second").orThrow();
        assertThat(fetch(url, "If-None-Match", first).text()).isEqualTo("second");
        assertEveryNodeServes(url, "second");

        String second = etagOf(fetch(url));
        owner.delete("test/followed").orThrow();
        assertEveryNodeAnswers(url, 404);
        assertThat(fetch(url, "If-None-Match", second).status()).isEqualTo(404);
    }

    @Test
    void aSourceThatIsReplacedWhileTheFunctionStartsDoesNotLendItsBytesToTheOldVersion() {
        owner.put("test/raced", "old").orThrow();
        String url = signer.sign("copy", "test/raced", "spin=1500000000");

        await().atMost(TestCluster.PATIENCE).until(() -> sum("driftwood_attempts") == 0);
        double before = computed();

        // The function opens its source only after it has spun.
        Response reply = Parallel.alongside(() -> fetch(url), () -> {
            await().pollDelay(Duration.ZERO)
                    .pollInterval(Duration.ofMillis(10))
                    .until(() -> sum("driftwood_attempts") > 0 || computed() > before);
            owner.put("test/raced", "new").orThrow();
        });

        assertThat(reply.text()).isEqualTo("old");
        assertThat(fetch(url).text()).isEqualTo("new");
    }

    @Test
    void aSheetFollowsThePhotosThatItsTasksReadAndAFailureIsNotKept() throws IOException {
        owner.put("test/sheet.json", "[\"test/left.png\", \"test/right.png\"]").orThrow();
        owner.put("test/left.png", picture(0xff0000)).orThrow();
        String url = signer.sign("contact_sheet", "test/sheet.json", "max_side=32&format=png");
        assertEveryNodeAnswers(url, 404);

        owner.put("test/right.png", picture(0xffffff)).orThrow();
        Response white = fetch(url).orThrow();
        double before = computed();
        assertThat(fetch(url, "If-None-Match", etagOf(white)).status()).isEqualTo(304);
        assertThat(computed()).isEqualTo(before);

        owner.put("test/right.png", picture(0)).orThrow();
        for (LabNode node : nodes()) {
            Response black = node.client().send("GET", url, "If-None-Match", etagOf(white));
            assertThat(decode(black.orThrow()).getRGB(48, 16) & 0xff).isLessThan(16);
        }
        assertThat(decode(white).getRGB(48, 16) & 0xff).isGreaterThan(240);
        owner.delete("test/left.png").orThrow();
        assertEveryNodeAnswers(url, 404);
    }

    @Test
    void optionsGetTheirTypesAndTheFormatFollowsAccept() throws IOException {
        owner.put("test/photo.png", picture(0x336699)).orThrow();
        BufferedImage cut = decode(fetch(signer.sign("thumbnail", "test/photo.png", "height=32&crop=0.5,0,0,0")));
        assertThat(List.of(cut.getWidth(), cut.getHeight())).containsExactly(16, 32);

        String auto = signer.sign("thumbnail", "test/photo.png", "width=32&format=auto");
        assertThat(typeOf(fetch(auto, "Accept", "image/avif,image/webp,*/*;q=0.8")))
                .isEqualTo("image/webp");
        assertThat(typeOf(fetch(auto, "Accept", "image/avif,*/*;q=0.8"))).isEqualTo("image/avif");
        assertThat(typeOf(fetch(auto, "Accept", "image/webp;q=0,image/*"))).isEqualTo("image/jpeg");
        Response webp = fetch(auto, "Accept", "image/webp");
        Response same = fetch(auto, "Accept", "image/webp", "If-None-Match", etagOf(webp));
        assertThat(same.status()).isEqualTo(304);
        assertThat(List.of(webp, same))
                .allMatch(reply -> reply.header("Vary").orElse("").contains("Accept"));
        assertThat(fetch(auto, "If-None-Match", etagOf(webp)).status()).isEqualTo(200);

        owner.put("test/one.json", "[\"test/photo.png\"]").orThrow();
        String withoutAvif = signer.sign("contact_sheet", "test/one.json", "max_side=32&format=auto");
        assertThat(typeOf(fetch(withoutAvif, "Accept", "image/avif"))).isEqualTo("image/jpeg");

        for (String bad : List.of("width=wide", "colour=red", "fit=fill", "format=gif", "output=a/b", "max_side=9")) {
            Response refused = fetch(signer.sign("thumbnail", "test/photo.png", "max_side=8&" + bad));
            assertThat(refused.status()).as(bad).isEqualTo(400);
            assertThat(refused.text()).contains(bad.split("=", 2)[0]);
        }
    }

    @Test
    void aTransparentPictureStaysSoIfTheClientAcceptsAFormatForIt() throws IOException {
        var clear = new ByteArrayOutputStream();
        ImageIO.write(new BufferedImage(64, 64, BufferedImage.TYPE_INT_ARGB), "png", clear);
        owner.put("test/clear.png", clear.toByteArray()).orThrow();
        String auto = signer.sign("thumbnail", "test/clear.png", "width=32&format=auto");

        Response png = fetch(auto, "Accept", "*/*");
        assertThat(typeOf(png)).isEqualTo("image/png");
        assertThat(decode(png).getRGB(16, 16) >>> 24).isZero();
        assertThat(typeOf(fetch(auto, "Accept", "image/jpeg,image/webp;q=0.5"))).isEqualTo("image/webp");
        assertThat(typeOf(fetch(auto, "Accept", "image/jpeg"))).isEqualTo("image/jpeg");
    }

    @Test
    void aLargeRenditionIsServedInRangesAndSurvivesDamageToItsFile() {
        byte[] bytes = random(1_500_000);
        owner.put("test/large", bytes).orThrow();
        String url =
                signer.sign("copy", "test/large", "expires=" + (Instant.now().getEpochSecond() + 40));
        Response head = nodes().getFirst().client().send("HEAD", url).orThrow();
        assertThat(head.header("Content-Length")).contains("1500000");
        assertThat(head.header("Cache-Control").orElseThrow()).matches("public, max-age=([1-3]?\\d|40)");

        for (Path file : files()) {
            byte[] stored = Folders.readBytes(file);
            stored[stored.length / 2] ^= 1;
            Folders.write(file, stored);
        }
        Response part = fetch(url, "Range", "bytes=131000-899999", "If-Range", etagOf(head));

        assertThat(part.header("Content-Range")).contains("bytes 131000-899999/1500000");
        assertThat(part.body()).isEqualTo(Arrays.copyOfRange(bytes, 131_000, 900_000));
        assertThat(fetch(url, "Range", "bytes=0-0", "If-Range", "\"other\"").body())
                .isEqualTo(bytes);
        assertThat(fetch(url, "Range", "bytes=1500000-").status()).isEqualTo(416);
        assertThat(fetch(url, "If-Match", "\"other\"").status()).isEqualTo(412);
    }

    @Test
    void renditionsStayWithinTheQuotaAgeOutAndComeBackTheSame() {
        owner.put("test/bulky", random(1 << 20)).orThrow();
        String url = signer.sign("copy", "test/bulky", "stamp=true");
        Response first = fetch(url).orThrow();
        for (int i = 0; i < 30; i++) {
            fetch(signer.sign("copy", "test/bulky", "spin=" + i)).orThrow();
        }
        nodes().forEach(node -> assertThat(filesOf(node).stream()
                        .mapToLong(file -> file.toFile().length())
                        .sum())
                .isLessThanOrEqualTo(QUOTA_BYTES));

        await().atMost(TestCluster.PATIENCE).until(() -> files().isEmpty());
        double before = computed();
        assertThat(fetch(url, "If-None-Match", etagOf(first)).status()).isEqualTo(304);
        assertThat(computed()).isEqualTo(before);
        assertThat(fetch(url).body()).isEqualTo(first.body());
        assertThat(computed()).isEqualTo(before + 1);
    }

    @Test
    void aUrlDoesNoMoreThanItsKeyEvenWhenAnotherKeyHasHadTheRenditionMade() {
        owner.put("test/secret", "hidden").orThrow();
        owner.put("test/open/pointer", "@test/secret").orThrow();
        owner.put("test/open/page", "shown").orThrow();
        RawUrlSigner reader = createKey("{\"read\": [\"test/open/\"], \"invoke\": [\"copy\"]}");
        for (String source : List.of("test/secret", "test/open/pointer")) {
            String etag = etagOf(fetch(signer.sign("copy", source, "")).orThrow());
            assertEveryNodeAnswers(reader.sign("copy", source, ""), 403);
            assertThat(fetch(reader.sign("copy", source, ""), "If-None-Match", etag)
                            .status())
                    .isEqualTo(403);
        }
        assertEveryNodeServes(reader.sign("copy", "test/open/page", ""), "shown");
        assertEveryNodeAnswers(createKey("{\"read\": [\"test\"]}").sign("copy", "test/open/page", ""), 403);

        assertEveryNodeAnswers(signer.sign("copy", "test/open/page", "elsewhere=test/written"), 403);
        assertThat(owner.get("test/written").status()).isEqualTo(404);
    }

    @Test
    void anotherModuleMakesNewRenditionsAndTheSameOneKeepsThem() {
        owner.put("test/deployed", "text").orThrow();
        cluster.deployGuest("again", "copy");
        String url = signer.sign("again", "test/deployed", "");
        String before = etagOf(fetch(url).orThrow());

        double computed = computed();

        cluster.deployGuest("again", "copy");
        assertThat(fetch(url, "If-None-Match", before).status()).isEqualTo(304);

        cluster.deployGuest("again", "shout");
        assertThat(fetch(url, "If-None-Match", before).text()).isEqualTo("TEXT");

        cluster.deployGuest("again", "copy");
        assertThat(fetch(url, "If-None-Match", before).status()).isEqualTo(304);
        assertThat(computed()).isEqualTo(computed + 1);
    }

    @Test
    void theClusterSignsUrlsThatCarryAnyArgumentsUnchanged() {
        owner.put("test/signed?#", "123456789").orThrow();
        String arguments = Json.compact(Map.of("source", "test/signed?#", "offset", 0, "length", 9));
        String url = owner.send("POST", "/v1/functions/sample/urls", BodyPublishers.ofString(arguments))
                .json()
                .path("url")
                .asText();

        assertEveryNodeServes(url, "cbf43926");
    }

    @Test
    void itRoundsNoNumberInThem() {
        var arguments =
                BodyPublishers.ofString("{\"source\": \"test/a\", \"huge\": 1e400, \"id\": 9007199254740993.0}");

        assertThat(owner.send("POST", "/v1/functions/sample/urls", arguments)
                        .json()
                        .path("url")
                        .asText())
                .contains("?huge=1E%2B400&id=9007199254740993.0&");
    }

    private static void assertEveryNodeServes(String url, String text) {
        nodes().forEach(node ->
                assertThat(node.client().send("GET", url).orThrow().text()).isEqualTo(text));
    }

    private static void assertEveryNodeAnswers(String url, int status) {
        for (LabNode node : nodes()) {
            Response reply = node.client().send("GET", url);
            assertThat(reply.status()).as("%s", reply).isEqualTo(status);
            assertThat(reply.header("Cache-Control")).contains("no-store");
        }
    }

    private static RawUrlSigner createKey(String permissions) {
        JsonNode key = owner.send("POST", "/v1/keys", BodyPublishers.ofString(permissions))
                .orThrow()
                .json();
        return new RawUrlSigner(
                key.path("access_key").asText(), key.path("secret_key").asText());
    }

    /** The client's token is the owner's, and counts for nothing here. */
    private static Response fetch(String url, String... headers) {
        return nodes().getLast().client().send("GET", url, headers);
    }

    private static String etagOf(Response reply) {
        return reply.header("ETag").orElseThrow();
    }

    private static String typeOf(Response reply) {
        return reply.orThrow().header("Content-Type").orElseThrow();
    }

    private static double computed() {
        return sum("driftwood_renditions_computed_total");
    }

    private static double sum(String metric) {
        return nodes().stream()
                .mapToDouble(node -> TestCluster.metric(node.client(), metric))
                .sum();
    }

    private static List<LabNode> nodes() {
        return cluster.nodes().nodes();
    }

    private static List<Path> files() {
        return nodes().stream().flatMap(node -> filesOf(node).stream()).toList();
    }

    static List<Path> filesOf(LabNode node) {
        var files = new ArrayList<Path>();
        Folders.forEachFile(node.renditionsDir(), files::add);
        return files;
    }

    private static byte[] random(int length) {
        var bytes = new byte[length];
        new Random(length).nextBytes(bytes);
        bytes[0] = 'x';
        return bytes;
    }

    private static byte[] picture(int rgb) throws IOException {
        var image = new BufferedImage(64, 64, BufferedImage.TYPE_INT_RGB);
        IntStream.range(0, 64 * 64).forEach(i -> image.setRGB(i % 64, i / 64, rgb));
        var out = new ByteArrayOutputStream();
        ImageIO.write(image, "png", out);
        return out.toByteArray();
    }

    private static BufferedImage decode(Response reply) throws IOException {
        return ImageIO.read(new ByteArrayInputStream(reply.orThrow().body()));
    }
}
