package dev.driftwood.lab.functions;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.client.InvocationReply;
import dev.driftwood.client.NodeClient;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LocalCluster;
import dev.driftwood.lab.media.Corpus;
import dev.driftwood.lab.media.Job;
import dev.driftwood.lab.media.References;
import dev.driftwood.lab.media.Request;
import dev.driftwood.lab.media.Samples;
import dev.driftwood.lab.media.synthesis.Photos;
import dev.driftwood.tooling.Checkout;
import dev.driftwood.tooling.Folders;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Each function as a client meets it: over HTTP, through a node that holds no data. */
class ShippedFunctionsOnAClusterTest {
    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    private static final String PHOTO = Samples.PHOTOS.getFirst();

    private static Corpus samples;
    private static LocalCluster cluster;
    private static NodeClient client;

    @BeforeAll
    static void startCluster(@TempDir Path folder) {
        samples = Samples.generate(folder);
        cluster = LAB.start(ClusterSpec.of(3, 1)).deployShippedFunctions();
        client = cluster.node("c0").client();
        client.createBucket(Corpus.BUCKET).orThrow();
        client.createBucket("out").orThrow();
        samples.objects()
                .forEach(object -> client.put(object.name(), Folders.readBytes(object.file()))
                        .orThrow());
    }

    static Stream<Job> mediaJobs() {
        return Stream.of(
                new Job("thumbnail", PHOTO, "jpg", Map.of("max_side", 320)),
                new Job("thumbnail", PHOTO, "webp", Map.of("max_side", 320, "format", "webp")),
                new Job("preview", Samples.CLIP, "jpg", Map.of("max_side", 640, "at_ms", 1100)),
                new Job("transcode", Samples.RECORDING, "opus", Map.of("length_ms", 3000)),
                new Job("transcode", Samples.RECORDING, "mp3", Map.of("length_ms", 3000, "format", "mp3")),
                new Job("contact_sheet", Samples.PHOTO_LIST, "jpg", Map.of("max_side", 160)));
    }

    private static InvocationReply succeed(String function, Map<String, ?> arguments) {
        InvocationReply reply = client.invoke(function, arguments);
        assertThat(reply.succeeded()).as(reply.toString()).isTrue();
        return reply;
    }

    @ParameterizedTest
    @MethodSource("mediaJobs")
    void aMediaFunctionSavesWhatItsNativeBuildMakes(Job job) {
        Request request = job.to("out/" + job.function(), 64);
        InvocationReply reply = succeed(job.function(), request.arguments());

        assertThat(reply.writes()).extracting(InvocationReply.Write::key).containsExactly(request.output());
        assertThat(new References(samples)
                        .withReuse()
                        .check(job, client.get(request.output()).orThrow().body()))
                .isEmpty();
    }

    @Test
    void aPhotoIsDecodedOnceForAllItsThumbnailsAndSheets(@TempDir Path folder) {
        Photos.writeHeic(folder.resolve("once.heic"), 1);
        client.put("out/once.heic", Folders.readBytes(folder.resolve("once.heic")))
                .orThrow();
        client.put("out/once.json", "[\"out/once.heic\"]").orThrow();
        List<Path> before = renditionFiles();

        succeed("thumbnail", Map.of("source", "out/once.heic", "output", "out/a.jpg", "max_side", 100));
        succeed("thumbnail", Map.of("source", "out/once.heic", "output", "out/b.webp", "width", 700));
        succeed("contact_sheet", Map.of("source", "out/once.json", "output", "out/c.jpg", "max_side", 64));

        // A sweep may meanwhile delete the files of sources that other tests have replaced.
        assertThat(renditionFiles()).filteredOn(file -> !before.contains(file)).hasSize(1);
    }

    private static List<Path> renditionFiles() {
        List<Path> files = new ArrayList<>();
        cluster.nodes().forEach(node -> Folders.forEachFile(node.renditionsDir(), files::add));
        return files;
    }

    @Test
    void anOutputsContentTypeFollowsItsBytesAndNotItsName() {
        succeed("thumbnail", Map.of("source", PHOTO, "output", "out/small.html", "max_side", 32, "format", "webp"));
        succeed("transcode", Map.of("source", Samples.RECORDING, "output", "out/short", "length_ms", 100));

        assertThat(client.get("out/small.html").header("Content-Type")).contains("image/webp");
        assertThat(client.get("out/short").header("Content-Type")).contains("audio/ogg");
    }

    private static String lastLinkIn(String url) {
        return client.send("GET", url)
                .orThrow()
                .text()
                .lines()
                .filter(line -> line.startsWith("/"))
                .toList()
                .getLast();
    }

    @Test
    void oneSignatureLeadsToAllOfOneVersionOfAStreamAndToNothingElse(@TempDir Path folder) {
        var bench = new Workbench(folder);
        bench.ffmpeg("-f lavfi -i testsrc=s=64x48:d=5 -f lavfi -i sine=d=5 clip.webm");
        client.put("out/a clip?", bench.read("clip.webm")).orThrow();
        var arguments = BodyPublishers.ofString("{\"source\": \"out/a clip?\", \"format\": \"m3u8\"}");
        String url = client.send("POST", "/v1/functions/stream/urls?expires_in=3600", arguments)
                .json()
                .path("url")
                .asText();
        String address = "'" + client.url().resolve(url) + "'";

        var playlist = client.send("GET", url);
        assertThat(playlist.header("Content-Type")).contains("application/vnd.apple.mpegurl");
        assertThat(bench.shell("curl --silent --range 9-199 " + address))
                .isEqualTo(playlist.text().substring(9, 200));
        assertThat(bench.ffprobe(address, "stream=nb_read_frames -count_frames -select_streams v"))
                .startsWith("125\n");
        String segment = lastLinkIn(lastLinkIn(url));
        assertThat(segment).contains(url.replaceAll(".*(&expires=\\d+&key=).*", "$1"));
        assertThat(client.send("GET", segment.replace("segment=2", "segment=1")).status())
                .isEqualTo(403);

        client.put("out/a clip?", bench.read("clip.webm")).orThrow();
        assertThat(client.send("GET", segment).status()).isEqualTo(404);
        assertThat(client.send("GET", lastLinkIn(lastLinkIn(url))).header("Content-Type"))
                .contains("video/mp2t");
    }

    @Test
    void everyFunctionRefusesAnArgumentThatItDoesNotKnow() {
        assertThat(Checkout.shippedFunctions().keySet()).isNotEmpty().allSatisfy(function -> {
            InvocationReply reply = client.invoke(function, Map.of("max_sdie", 320));

            assertThat(reply.errorCode()).isEqualTo("bad_arguments");
            assertThat(reply.errorMessage()).contains("\"max_sdie\" is unknown");
        });
    }

    @Test
    void sampleAndAppendSaveWhatTheyShould() {
        var crc = new CRC32();
        crc.update(client.get(PHOTO).orThrow().body(), 1000, 500_000);
        var sampled =
                succeed("sample", Map.of("source", PHOTO, "offset", 1000, "length", 500_000, "output", "out/crc"));
        assertThat(sampled.result())
                .isEqualTo("%08x".formatted(crc.getValue()))
                .isEqualTo(client.get("out/crc").text());

        succeed("append", Map.of("key", "out/log", "line", "one"));
        succeed("append", Map.of("key", "out/log", "line", "two", "live_state_kib", 256));
        assertThat(client.get("out/log").text()).isEqualTo("one\ntwo\n");
    }

    /** The first rendition has under 2,000 bytes, and the second has more. */
    @ParameterizedTest
    @CsvSource({
        "'', missing/second.png, rejected",
        "?read=*&write=out/kept/, out/elsewhere.png, rejected",
        "?written_bytes=2000, out/kept/second.png, write_limit",
        "?output_bytes=20, out/kept/second.png, output_limit"
    })
    void aThumbnailThatCannotSaveEveryRenditionSavesNone(String deployment, String second, String code) {
        byte[] wasm = Folders.readBytes(Checkout.root().resolve("build/functions/thumbnail.wasm"));
        client.send("PUT", "/v1/functions/restricted" + deployment, BodyPublishers.ofByteArray(wasm))
                .orThrow();
        client.put("out/kept/first.jpg", "the old one".getBytes(UTF_8)).orThrow();

        var reply = client.invoke("restricted", twoRenditions("out/kept/first.jpg", second));

        assertThat(reply.errorCode()).as(reply.toString()).isEqualTo(code);
        assertThat(reply.writes()).isEmpty();
        assertThat(client.get("out/kept/first.jpg").text()).isEqualTo("the old one");
    }

    /** Each limit is tried, up to the first that is enough. */
    @Test
    void aThumbnailThatReachesItsLimitOnEffectsSavesNothing() {
        byte[] wasm = Folders.readBytes(Checkout.root().resolve("build/functions/thumbnail.wasm"));
        for (int effects = 1; ; effects++) {
            client.send("PUT", "/v1/functions/limited?effects=" + effects, BodyPublishers.ofByteArray(wasm))
                    .orThrow();

            var reply = client.invoke("limited", twoRenditions("out/limited.jpg", "out/limited.png"));

            if (reply.writes().size() == 2) {
                return;
            }
            assertThat(reply.errorCode()).isEqualTo("effect_limit");
            assertThat(reply.writes()).extracting(InvocationReply.Write::key).isEmpty();
        }
    }

    @ParameterizedTest
    @MethodSource("mediaJobs")
    void aFunctionThatCannotPrintItsResultSavesNothing(Job job) {
        byte[] wasm = Folders.readBytes(Checkout.root().resolve("build/functions/" + job.function() + ".wasm"));
        client.send("PUT", "/v1/functions/quiet?output_bytes=4", BodyPublishers.ofByteArray(wasm))
                .orThrow();

        var reply = client.invoke("quiet", job.to("out/unprinted", 0).arguments());

        assertThat(reply.errorCode()).as(reply.toString()).isEqualTo("output_limit");
        assertThat(reply.writes()).isEmpty();
    }

    /** Each of these letters has two bytes. */
    @Test
    void aKeyThatIsTooLongIsABadArgument() {
        String longest = "out/" + "é".repeat(512);
        succeed("thumbnail", twoRenditions("out/one.jpg", longest));
        succeed("sample", Map.of("source", longest, "offset", 0, "length", 1));
        for (String key : List.of(longest + "x", longest + longest, "b".repeat(1100) + "/x")) {
            assertThat(List.of(
                            client.invoke("thumbnail", twoRenditions("out/one.jpg", key)),
                            client.invoke("sample", Map.of("source", key, "offset", 0, "length", 1)),
                            client.invoke("append", Map.of("key", key, "line", "one"))))
                    .allSatisfy(reply -> {
                        assertThat(reply.errorCode()).as(reply.toString()).isEqualTo("bad_arguments");
                        assertThat(reply.writes()).isEmpty();
                    });
        }
    }

    @Test
    void checkingItsOutputsAddsNothingToWhatAThumbnailWrites() {
        for (int round = 0; round < 2; round++) {
            assertThat(succeed("thumbnail", twoRenditions("out/one.jpg", "out/two.png"))
                            .writes())
                    .extracting(InvocationReply.Write::key)
                    .containsExactly("out/one.jpg", "out/two.png");
        }
    }

    private static Map<String, Object> twoRenditions(String first, String second) {
        return Map.of(
                "source",
                PHOTO,
                "renditions",
                List.of(Map.of("output", first, "max_side", 8), Map.of("output", second, "max_side", 200)));
    }

    @Test
    void badMediaIsTheFunctionsFaultAndLeavesNoOutput() {
        client.put("out/cut.jpg", Forgery.firstHalf(client.get(PHOTO).orThrow().body()))
                .orThrow();
        var reply = client.invoke("thumbnail", Map.of("source", "out/cut.jpg", "output", "out/never", "max_side", 320));

        assertThat(reply.status()).isEqualTo(422);
        assertThat(reply.errorCode()).isEqualTo("bad_media");
        assertThat(reply.errorMessage()).contains("out/cut.jpg", "truncated");
        assertThat(client.get("out/never").status()).isEqualTo(404);
    }
}
