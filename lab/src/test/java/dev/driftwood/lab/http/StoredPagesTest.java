package dev.driftwood.lab.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.driftwood.client.NodeClient;
import dev.driftwood.lab.client.RawUrlSigner;
import dev.driftwood.lab.client.Retrying;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LocalCluster;
import dev.driftwood.lab.host.ExternalCommand;
import dev.driftwood.tooling.Checkout;
import dev.driftwood.tooling.Folders;
import dev.driftwood.tooling.Json;
import java.awt.image.BufferedImage;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import javax.imageio.ImageIO;
import javax.sound.sampled.AudioFileFormat;
import javax.sound.sampled.AudioFormat;
import javax.sound.sampled.AudioInputStream;
import javax.sound.sampled.AudioSystem;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Objects share the console's origin. Chromium opens hostile ones in the tab in which the owner has signed in. */
class StoredPagesTest {
    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    private static final String SCRIPT = "<script>document.documentElement.setAttribute('ran', '')</script>";
    private static final String HTML = "<html>" + SCRIPT + "</html>";
    private static final String XHTML = "<html xmlns='http://www.w3.org/1999/xhtml'>" + SCRIPT + "</html>";
    private static final String SVG = "<svg xmlns='http://www.w3.org/2000/svg'>" + SCRIPT + "</svg>";
    private static final int PICTURE_WIDTH = 7;

    private static final Map<String, JsonNode> hostile = new LinkedHashMap<>();
    private static final Map<String, JsonNode> harmless = new LinkedHashMap<>();
    private static LocalCluster cluster;
    private static JsonNode console;

    @BeforeAll
    static void openThemAll() throws Exception {
        cluster = LAB.start(ClusterSpec.of(1, 0));
        NodeClient owner = cluster.client();
        Retrying.untilOk(Duration.ofMinutes(1), () -> owner.createBucket("pub"));
        Path copy = cluster.dir().resolve("copy.wasm");
        ExternalCommand.of(
                        Checkout.root().resolve("functions/sdk/cc").toString(),
                        Checkout.root()
                                .resolve("lab/src/test/resources/guests/copy.c")
                                .toString(),
                        "-o",
                        copy.toString())
                .run();
        Retrying.untilOk(Duration.ofMinutes(2), () -> owner.deploy("copy", Folders.readBytes(copy)));
        var picture = new ByteArrayOutputStream();
        ImageIO.write(new BufferedImage(PICTURE_WIDTH, 5, BufferedImage.TYPE_INT_RGB), "png", picture);
        owner.put("pub/picture", picture.toByteArray(), "Content-Type", "image/png")
                .orThrow();
        owner.put("pub/untyped-picture", picture.toByteArray()).orThrow();
        var sound = new ByteArrayOutputStream();
        var second = new AudioInputStream(
                new ByteArrayInputStream(new byte[8000]), new AudioFormat(8000, 8, 1, false, false), 8000);
        AudioSystem.write(second, AudioFileFormat.Type.WAVE, sound);
        owner.put("pub/sound", sound.toByteArray(), "Content-Type", "audio/wav").orThrow();
        owner.put("pub/page", HTML).orThrow();
        String output = RawUrlSigner.ownerOf(cluster.describe()).sign("copy", "pub/page", "format=html");
        assertThat(owner.send("GET", output).header("Content-Type")).contains("text/html");

        var urls = new LinkedHashMap<String, String>();
        urls.put("HTML", stored("html", HTML, "text/html", ""));
        urls.put("SVG", stored("svg", SVG, "image/svg+xml", ""));
        urls.put("XML", stored("xml", XHTML, "application/xml", ""));
        urls.put("a type that invites a guess", stored("unknown", HTML, "unknown/unknown", ""));
        urls.put("a page that poses as a clip", stored("clip", HTML, "video/mp4;a=b, text/html", ""));
        urls.put("an overridden type", stored("cat.jpg", HTML, "image/jpeg", "response-content-type=text/html"));
        urls.put("a function's output", owner.url().resolve(output).toString());
        var controls = new LinkedHashMap<String, String>();
        controls.put("a page elsewhere", "data:text/html," + HTML);
        controls.put("a sound", presigned("/pub/sound", ""));
        controls.put("a picture", presigned("/pub/picture", ""));
        controls.put("an embedded picture", "embedded:" + presigned("/pub/untyped-picture", ""));

        var command = new ArrayList<>(List.of("env", "DRIFTWOOD_TOKEN=" + owner.token(), "/usr/bin/python3", "-B"));
        command.add(
                Checkout.root().resolve("lab/src/test/clients/stored_pages.py").toString());
        command.add(owner.url().toString());
        command.addAll(urls.values());
        command.addAll(controls.values());
        var reports =
                new ExternalCommand(command).run().lines().map(Json::parse).iterator();
        console = reports.next();
        urls.keySet().forEach(name -> hostile.put(name, reports.next()));
        controls.keySet().forEach(name -> harmless.put(name, reports.next()));
    }

    @Test
    void noStoredPageRunsAScriptOrSharesTheConsolesOrigin() {
        assertThat(harmless)
                .hasEntrySatisfying(
                        "a page elsewhere",
                        report -> assertThat(report.path("script_ran").asBoolean())
                                .isTrue());
        assertThat(hostile).allSatisfy((name, report) -> {
            assertThat(report.path("script_ran").asBoolean(true))
                    .as("%s: %s", name, report)
                    .isFalse();
            assertThat(report.path("origin").asText())
                    .as("%s: %s", name, report)
                    .isEqualTo("null");
        });
    }

    @Test
    void theConsoleLeavesItsTokenNowhereThatAnotherPageCouldLook() {
        assertThat(console.path("token_is_stored").asBoolean(true)).isFalse();
    }

    @Test
    void picturesStillShowOnTheirOwnAndInOtherSitesPages() {
        for (String name : List.of("a picture", "an embedded picture")) {
            assertThat(harmless)
                    .hasEntrySatisfying(
                            name,
                            report -> assertThat(report.path("picture_width").asInt())
                                    .as("%s: %s", name, report)
                                    .isEqualTo(PICTURE_WIDTH));
        }
    }

    @Test
    void aSoundStillPlaysWhenItIsOpenedOnItsOwn() {
        assertThat(harmless)
                .hasEntrySatisfying(
                        "a sound",
                        report -> assertThat(report.path("seconds").asInt()).isOne());
    }

    private static String stored(String key, String content, String type, String query)
            throws GeneralSecurityException {
        cluster.client().put("pub/" + key, content, "Content-Type", type).orThrow();
        return presigned("/pub/" + key, query);
    }

    /** With Signature Version 2, which is the shortest to write. */
    private static String presigned(String path, String query) throws GeneralSecurityException {
        long expires = Instant.now().plusSeconds(3600).getEpochSecond();
        var mac = Mac.getInstance("HmacSHA1");
        mac.init(new SecretKeySpec(cluster.describe().secretKey().getBytes(UTF_8), "HmacSHA1"));
        String signed = "GET\n\n\n" + expires + "\n" + path + (query.isEmpty() ? "" : "?" + query);
        String signature = Base64.getEncoder().encodeToString(mac.doFinal(signed.getBytes(UTF_8)));
        return "%s?AWSAccessKeyId=%s&Expires=%d&Signature=%s&%s"
                .formatted(
                        cluster.client().url().resolve(path),
                        cluster.describe().accessKey(),
                        expires,
                        NodeClient.escape(signature),
                        query);
    }
}
