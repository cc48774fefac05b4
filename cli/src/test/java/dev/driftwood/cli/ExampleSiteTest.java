package dev.driftwood.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.driftwood.client.NodeClient;
import dev.driftwood.lab.host.ExternalCommand;
import dev.driftwood.tooling.Checkout;
import dev.driftwood.tooling.ClusterFile;
import dev.driftwood.tooling.Folders;
import dev.driftwood.tooling.Json;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** One command starts the gallery, and Chromium uses it as a visitor would. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ExampleSiteTest {
    private static final Terminal TERMINAL = new Terminal();

    private static Process site;
    private static String address;
    private static Path blocklist;

    @BeforeAll
    static void start(@TempDir Path folder) throws IOException {
        blocklist = Files.createFile(folder.resolve("blocklist"));
        int port = freePort();
        address = "http://localhost:" + port;
        site = TERMINAL.start(
                Terminal.command("site", "--port", String.valueOf(port), "--blocklist", blocklist.toString()),
                Map.of());
        if (site.inputReader().lines().noneMatch(line -> line.endsWith(address))) {
            throw new AssertionError(site.errorReader().readAllAsString());
        }
    }

    /** The site's origin must be known before it listens. The kernel gives no outgoing connection a port this low meanwhile. */
    private static int freePort() {
        return new Random()
                .ints(20_000, 30_000)
                .filter(ExampleSiteTest::isFree)
                .findFirst()
                .orElseThrow();
    }

    private static boolean isFree(int port) {
        try (var _ = new ServerSocket(port)) {
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    @AfterAll
    static void stop() {
        site.destroy();
        site.onExit().join();
        TERMINAL.close();
    }

    @Test
    void droppedFilesAreShownOrExplainedThoughTheSitesNodeHasDied(@TempDir Path folder) throws IOException {
        String photo = folder.resolve("photo.jpg").toString();
        String heic = folder.resolve("photo.heic").toString();
        String clip = folder.resolve("clip.mov").toString();
        ExternalCommand.of("convert", "-size", "1600x1200", "plasma:", photo).run();
        ExternalCommand.of("heif-enc", "-o", heic, photo).run();
        ExternalCommand.of(
                        "ffmpeg",
                        "-v",
                        "error",
                        "-f",
                        "lavfi",
                        "-i",
                        "testsrc=d=3[out0];sine=d=3[out1]",
                        "-c:v",
                        "mjpeg",
                        clip)
                .run();
        Path unnamed = Files.copy(Path.of(clip), folder.resolve("clip without an extension"));
        Path misnamed = Files.copy(Path.of(photo), folder.resolve("<b>é 100%.mp4"));
        String blocked = folder.resolve("blocked.jpg").toString();
        ExternalCommand.of("convert", "-size", "64x64", "plasma:", blocked).run();
        Folders.replace(blocklist, ExternalCommand.of("sha256sum", blocked).run());
        Path text = folder.resolve("notes.jpg");
        Folders.replace(text, "This is no picture.");
        Path huge = folder.resolve("huge.jpg");
        try (var file = new RandomAccessFile(huge.toFile(), "rw")) {
            file.setLength((60 << 20) + 1);
        }
        String script =
                Checkout.root().resolve("lab/src/test/clients/example_site.py").toString();
        TERMINAL.succeeds("lab", "kill", "c0");

        JsonNode seen = Json.parse(ExternalCommand.of(
                        "/usr/bin/python3",
                        script,
                        address.replace("localhost", "127.0.0.1"),
                        photo,
                        heic,
                        clip,
                        unnamed.toString(),
                        misnamed.toString(),
                        blocked,
                        text.toString(),
                        huge.toString())
                .run());

        assertThat(seen.path("errors"))
                .map(JsonNode::asText)
                .satisfiesExactlyInAnyOrder(
                        error -> assertThat(error).contains("notes.jpg", "not a picture"),
                        error -> assertThat(error).contains("blocked.jpg", "moderation service has refused"),
                        error -> assertThat(error).contains("huge.jpg", "too large"));
        assertThat(seen.path("reloaded"))
                .map(JsonNode::asText)
                .anyMatch(row -> row.contains("huge.jpg") && row.contains("too large"));
        assertThat(seen.path("tiles")).hasSize(5).allMatch(url -> url.asText().contains("/gallery-sizes/480/"));
        assertThat(seen.path("names")).map(JsonNode::asText).contains("clip.mov", "<b>é 100%.mp4");
        assertThat(seen.path("late")).map(JsonNode::asText).containsExactly("IMG");
        assertThat(seen.at("/interrupted/warned").asBoolean()).isTrue();
        assertThat(seen.at("/interrupted/in_view").asBoolean()).isTrue();
        assertThat(seen.at("/interrupted/rows/0").asText()).contains("photo.jpg", "left during this upload");
        assertThat(seen.path("photo").asText()).contains("1600 × 1200", "/v1/render/thumbnail/", "width=1280");
        assertThat(seen.path("clip").asText()).contains("320 × 240", "/v1/render/stream/");
        NodeClient owner = TERMINAL.cluster().clients().getFirst();
        String id = seen.path("clip").asText().replaceFirst("(?s).*/gallery-clips/([^?]+).*", "$1");
        String download = await().atMost(Duration.ofMinutes(2))
                .until(
                        () -> ExternalCommand.of("curl", "--silent", address + "/api/items/" + id + "/facts")
                                .run(),
                        facts -> facts.contains("download"));
        assertThat(owner.send("GET", Json.parse(download).path("download").asText())
                        .header("Content-Type"))
                .contains("video/mp4");
    }

    /** It revokes a key of the running site, so it comes last. */
    @Test
    @Order(Integer.MAX_VALUE)
    void setUpKeepsItsKeysWhenItIsRunAgainAndTakesOverTheTriggersOfAKeyThatWasLost(@TempDir Path folder) {
        Path own = TERMINAL.dir().resolve("site.json");
        JsonNode before = Json.read(own, JsonNode.class);
        assertThat(setUp(own)).isEqualTo(before);

        JsonNode anew = setUp(folder.resolve("lost.json"));
        assertThat(TERMINAL.cluster()
                        .clients()
                        .getFirst()
                        .send("GET", "/v1/triggers")
                        .json()
                        .findValuesAsText("access_key"))
                .hasSize(4)
                .containsOnly(anew.at("/triggerKey/access_key").asText());
    }

    private static JsonNode setUp(Path keys) {
        ExternalCommand.of(
                        "node",
                        Checkout.root().resolve("build/site/setup.js").toString(),
                        TERMINAL.dir().resolve(ClusterFile.NAME).toString(),
                        keys.toString(),
                        address)
                .run();
        return Json.read(keys, JsonNode.class);
    }

    @Test
    void visitorsCannotReadOriginalsAndTheKeyThatSignsTheirFormsCannotPublish() {
        NodeClient owner = TERMINAL.cluster().clients().getFirst();
        JsonNode keys = Json.read(TERMINAL.dir().resolve("site.json"), JsonNode.class);
        var web = new NodeClient(owner.url(), keys.at("/webKey/token").asText());

        assertThat(keys.toString())
                .doesNotContain(owner.token(), TERMINAL.cluster().secretKey());
        assertThat(web.put("gallery-sizes/page.html", "x").status()).isEqualTo(403);
        assertThat(Stream.of("/gallery-uploads/any", "/gallery-photos/any", "/gallery-clips/any"))
                .allMatch(path -> ExternalCommand.of(
                                "curl", "--silent", owner.url().resolve(path).toString())
                        .run()
                        .contains("AccessDenied"));
    }
}
