package dev.driftwood.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.driftwood.client.NodeClient;
import dev.driftwood.client.Response;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.cluster.LocalCluster;
import java.awt.image.BufferedImage;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import javax.imageio.ImageIO;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The command, on a node that is alone, and so keeps parity of its logs. */
class EraseTest {
    private static final Terminal TERMINAL = new Terminal();
    private static final int SIDE = 64;

    private static LabNode server;
    private static NodeClient node;

    @BeforeAll
    static void start() {
        server = LocalCluster.createDetached(
                        TERMINAL.dir(), ClusterSpec.of(1, 0).withSetting("store.keep_replaced", "4s"))
                .start()
                .deployShippedFunctions("thumbnail")
                .node("s0");
        node = server.client();
    }

    @AfterAll
    static void end() {
        TERMINAL.close();
    }

    @Test
    void itErasesNothingThatMayNotBeMeant() throws IOException {
        ok(() -> node.createBucket("careful"));
        List.of("users/1/a", "users/10/a").forEach(key -> ok(() -> node.put("careful/" + key, "photo")));

        assertThat(TERMINAL.fails("erase", "careful/users/1", "--yes")).contains("careful/users/10/", "--as-written");
        assertThat(TERMINAL.fails("erase", "careful/", "--yes")).contains("the whole bucket");
        assertThat(TERMINAL.fails("erase", "", "--yes", "--as-written")).contains("BUCKET/START");
        assertThat(TERMINAL.fails("erase", "carefull/users/1/", "--yes")).contains("does not exist");
        assertThat(answering("", "careful/users/1", "--as-written"))
                .contains("\"careful/users/1/\"", "\"careful/users/10/\"", "nothing was erased");
        assertThat(answering("no\n", "careful", "--as-written")).contains("EVERY object", "nothing was erased");
        assertThat(eraseWith("careful/users/1/", "--write", "careful", "--delete-versions")
                        .err())
                .contains("may not erase");
        assertThat(eraseWith("careful/users/", "--write", "careful/users/1/", "--erase")
                        .err())
                .contains("may not write");
        ok(() -> node.get("careful/users/1/a"));

        assertThat(eraseWith("careful/users/1/", "--write", "careful/users/", "--erase")
                        .out())
                .contains(": 1 objects");
        assertThat(node.get("careful/users/1/a").status()).isEqualTo(404);
        ok(() -> node.get("careful/users/10/a"));
        answering("yes\n", "careful/users/10/");
        assertThat(node.get("careful/users/10/a").status()).isEqualTo(404);
    }

    @Test
    void renditionsGoWithWhateverTheyShowAndTheReceiptSaysWhatIsLeftElsewhere(@TempDir Path backups)
            throws IOException {
        var secrets = new TracedBytes();
        ok(() -> node.createBucket("photos"));
        byte[] other = picture(1);
        ok(() -> node.put("photos/users/2/b.png", other));
        TERMINAL.succeeds("backup", "--to", backups.toString());
        byte[] own = secrets.trace("photo", picture(2));
        ok(() -> node.put("photos/users/1 +/a.png", own));
        String later = TERMINAL.succeeds("backup", "--to", backups.toString(), "--json")
                .json()
                .path("backup")
                .asText();
        secrets.trace("rendition", render("small", "users/1%20%2B/a.png", ""));
        secrets.trace(
                "watermarked",
                render("marked", "users/2/b.png", ", \"watermark\": {\"source\": \"photos/users/1 +/a.png\"}"));
        assertThat(secrets.namesIn(server.dataDir())).isEqualTo(secrets.all());

        JsonNode receipt = TERMINAL.succeeds(
                        "erase", "photos/users/1 +/", "--yes", "--wait", "--json", "--backups", backups.toString())
                .json();

        assertThat(receipt.path("state").asText()).isEqualTo("done");
        assertThat(secrets.findIn(server.dataDir())).isEmpty();
        assertThat(receipt.path("backups")).extracting(JsonNode::asText).containsExactly(later);
        assertThat(receipt.path("purge_urls"))
                .extracting(JsonNode::asText)
                .contains(
                        "/photos/users/1%20%2B/",
                        "/v1/render/thumbnail/photos/users/1%20%2B/", "/v1/presets/small/photos/users/1%20%2B/");
        server.kill();
        server.start().awaitReady();
        assertThat(ok(() -> node.get("photos/users/2/b.png")).body()).isEqualTo(other);
    }

    private static byte[] render(String preset, String key, String more) {
        String body =
                "{\"prefix\": \"photos/\", \"function\": \"thumbnail\", \"public\": true, \"arguments\": {\"max_side\": 60"
                        + more + "}}";
        ok(() -> node.send("PUT", "/v1/presets/" + preset, BodyPublishers.ofString(body)));
        return ok(() -> node.send("GET", "/v1/presets/" + preset + "/photos/" + key))
                .body();
    }

    private static byte[] picture(int seed) throws IOException {
        var image = new BufferedImage(SIDE, SIDE, BufferedImage.TYPE_INT_RGB);
        image.setRGB(0, 0, SIDE, SIDE, new Random(seed).ints(SIDE * SIDE).toArray(), 0, SIDE);
        var png = new ByteArrayOutputStream();
        ImageIO.write(image, "png", png);
        return png.toByteArray();
    }

    private static Terminal.Result eraseWith(String prefix, String... rights) {
        String[] create = Stream.concat(Stream.of("key", "create", "app", "--json"), Stream.of(rights))
                .toArray(String[]::new);
        String token = TERMINAL.succeeds(create).json().path("token").asText();
        return TERMINAL.run(Terminal.command("erase", prefix, "--yes"), Map.of("DRIFTWOOD_TOKEN", token));
    }

    /** Returns all that it has asked and complained. */
    private static String answering(String answer, String... arguments) throws IOException {
        String[] erase = Stream.concat(Stream.of("erase"), Stream.of(arguments)).toArray(String[]::new);
        Process process = TERMINAL.start(Terminal.command(erase), Map.of());
        try (var keyboard = process.getOutputStream()) {
            keyboard.write(answer.getBytes(UTF_8));
        }
        return new String(process.getErrorStream().readAllBytes(), UTF_8);
    }

    private static Response ok(Callable<Response> request) {
        return await().pollDelay(Duration.ZERO)
                .atMost(Duration.ofMinutes(3))
                .until(request, reply -> !reply.worthRetrying())
                .orThrow();
    }
}
