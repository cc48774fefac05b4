package dev.driftwood.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.driftwood.client.NodeClient;
import dev.driftwood.client.Response;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LocalCluster;
import dev.driftwood.tooling.Checkout;
import dev.driftwood.tooling.Folders;
import dev.driftwood.tooling.Json;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Restores from damaged backups, and into buckets that are in use. */
class PartialRestoreTest {
    private static final Terminal OLD = new Terminal();
    private static NodeClient source;

    @TempDir
    Path place;

    @BeforeAll
    static void fill() {
        source = start(OLD);
        List.of("plain", "kept").forEach(bucket -> source.createBucket(bucket).orThrow());
        setVersioning("kept", "Enabled");
        List.of("flipped", "short", "missing", "sound")
                .forEach(key -> source.put("plain/" + key, key).orThrow());
        List.of("first", "second", "third")
                .forEach(text -> source.put("kept/log", text).orThrow());
        source.deploy("append", Folders.readBytes(Checkout.root().resolve("build/functions/append.wasm")))
                .orThrow();
    }

    @AfterAll
    static void end() {
        OLD.close();
    }

    @Test
    void aRestorePutsBackAllThatIsSoundAndNamesTheRest() throws IOException {
        backUp();
        Files.writeString(contentThatIs("flipped"), "flippee");
        Files.writeString(contentThatIs("short"), "sh");
        Files.delete(contentThatIs("missing"));
        Files.writeString(contentThatIs("second"), "second and more");
        spoil("module-.*|manifest-.*|versions-.*");

        try (var fresh = new Terminal()) {
            NodeClient target = start(fresh);
            Terminal.Result result = fresh.run(Terminal.command("restore", "--from", place.toString()), Map.of());

            assertThat(result.status()).isEqualTo(1);
            assertThat(result.err())
                    .contains("plain/flipped", "plain/short", "plain/missing", "kept/log", "the code of append");
            assertThat(result.out()).contains("waiting events", "Deploy append again");
            assertThat(target.get("plain/sound").text()).isEqualTo("sound");
            assertThat(List.of("flipped", "short", "missing"))
                    .allMatch(key -> target.head("plain/" + key).status() == 404);
            assertThat(target.get("kept/log").text()).isEqualTo("third");
            assertThat(target.send("GET", "/v1/backup/versions/kept?prefix=log")
                            .json()
                            .path("versions"))
                    .hasSize(2);

            backUp();
            fresh.succeeds("restore", "--from", place.toString(), "--prefix", "plain");
            assertThat(target.get("plain/flipped").text()).isEqualTo("flipped");
        }
    }

    @Test
    void aFunctionWhoseCodeIsDamagedStillTakesThePlaceOfItsNamesake() throws IOException {
        byte[] module = Folders.readBytes(Checkout.root().resolve("build/functions/append.wasm"));
        source.deploy("confined", module, "?read=plain&write=plain").orThrow();
        backUp();
        source.send("DELETE", "/v1/functions/confined").orThrow();
        spoil("module-.*");

        try (var fresh = new Terminal()) {
            NodeClient target = start(fresh);
            target.deploy("confined", module).orThrow();
            fresh.fails("restore", "--from", place.toString());
            target.deploy("confined", module).orThrow();

            assertThat(target.send("GET", "/v1/functions/confined").orThrow().text())
                    .contains("plain");
        }
    }

    @Test
    void aBackupWithoutASoundManifestOrListStillGivesTheObjectsOfItsOtherLists() throws IOException {
        backUp();
        spoil(".*manifest-.*|.*versions-00000000-.*");

        try (var fresh = new Terminal()) {
            NodeClient target = start(fresh);

            assertThat(fresh.fails("restore", "--from", place.toString()))
                    .contains("damaged manifest", "versions-00000000-");
            assertThat(target.get("plain/sound").text()).isEqualTo("sound");
            assertThat(target.get("kept/log").text()).isEqualTo("third");
        }
    }

    @Test
    void aBackupThatDidNotFinishIsPassedOverAndNamed() {
        source.put("plain/earlier", "text").orThrow();
        backUp();
        source.delete("plain/earlier").orThrow();
        OLD.succeeds("backup", "--to", place.toString(), "--part", "1/2");

        assertThat(OLD.fails("restore", "--from", place.toString(), "--prefix", "plain/earl"))
                .contains("did not finish");

        assertThat(source.get("plain/earlier").text()).isEqualTo("text");
    }

    @Test
    void aCheckNamesABadCopyThatARestoreWouldNotMiss() throws IOException {
        backUp();
        spoil("copy-of-manifest-.*");

        assertThat(OLD.fails("restore", "--verify", "--from", place.toString())).contains("copy-of-manifest-");
    }

    @Test
    void aPrefixGetsItsAbsentKeysAndNothingElse() {
        List<String> buckets = List.of("plain", "kept");
        for (String bucket : buckets) {
            for (String key : List.of("/p/lost", "/p/changed", "/p/deleted", "/outside")) {
                source.put(bucket + key, "old " + key, "x-amz-meta-by", "Ann").orThrow();
            }
            source.delete(bucket + "/p/deleted").orThrow();
        }
        backUp();

        for (String bucket : buckets) {
            Response before = source.head(bucket + "/p/lost");
            source.delete(bucket + "/p/lost").orThrow();
            source.delete(bucket + "/outside").orThrow();
            source.put(bucket + "/p/changed", "new").orThrow();

            assertThat(OLD.succeeds("restore", "--from", place.toString(), "--prefix", bucket + "/p/")
                            .out())
                    .contains("1 restored, 1 present");

            Response after = source.get(bucket + "/p/lost");
            assertThat(after.text()).isEqualTo("old /p/lost");
            assertThat(List.of("etag", "x-amz-meta-by"))
                    .allMatch(name -> after.header(name).equals(before.header(name)));
            assertThat(after.header("last-modified").equals(before.header("last-modified")) || bucket.equals("kept"))
                    .isTrue();
            assertThat(source.get(bucket + "/p/changed").text()).isEqualTo("new");
            assertThat(List.of("/p/deleted", "/outside"))
                    .allMatch(key -> source.head(bucket + key).status() == 404);
        }
        assertThat(OLD.fails("restore", "--from", place.toString(), "--prefix", "plain/typo"))
                .contains("no object under");
    }

    @Test
    void aSendThatArrivesLateUndoesNoLaterDelete() {
        source.put("plain/late", "photo").orThrow();
        String body = Json.compact(source.send("GET", "/v1/backup/versions/plain?prefix=late")
                        .json()
                        .at("/versions/0")) + "\nphoto";
        source.delete("plain/late").orThrow();
        JsonNode seen =
                source.send("GET", "/v1/backup/absent/plain?key=late").orThrow().json();
        String target = "/v1/backup/absent/plain?version=" + seen.path("version") + "&next_version="
                + seen.path("next_version");
        source.send("POST", target, BodyPublishers.ofString(body)).orThrow();
        source.delete("plain/late").orThrow();

        assertThat(source.send("POST", target, BodyPublishers.ofString(body)).status())
                .isEqualTo(412);
        assertThat(source.get("plain/late").status()).isEqualTo(404);
    }

    @Test
    void aSendOfAFunctionThatOutlastsTheRestoreUndoesNoLaterDelete() {
        byte[] module = Folders.readBytes(Checkout.root().resolve("build/functions/append.wasm"));
        JsonNode entry = source.send("GET", "/v1/backup/catalog")
                .json()
                .path("entries")
                .valueStream()
                .filter(each -> each.path("name").asText().equals("append"))
                .findFirst()
                .orElseThrow();
        // A section of 32 MiB that is named .debug_info. No socket holds so much, so the node is reading it by its end.
        byte[] padding = Arrays.copyOf(HexFormat.of().parseHex("00808080100b2e64656275675f696e666f"), 5 + (32 << 20));

        try (var fresh = new Terminal()) {
            NodeClient target = start(fresh);
            Iterable<byte[]> body = () -> Stream.<Supplier<byte[]>>of(
                            () -> (Json.compact(entry) + "\n").getBytes(UTF_8), () -> module, () -> padding, () -> {
                                target.deploy("append", module).orThrow();
                                target.send("POST", "/v1/backup/end").orThrow();
                                target.send("DELETE", "/v1/functions/append").orThrow();
                                return new byte[] {0, 2, 1, 'x'};
                            })
                    .map(Supplier::get)
                    .iterator();
            Response reply = target.withTimeout(Duration.ofMinutes(2))
                    .send("POST", "/v1/backup/catalog?backup=b", BodyPublishers.ofByteArrays(body));

            assertThat(reply.text()).contains("restored already");
            assertThat(target.send("GET", "/v1/functions/append").status()).isEqualTo(404);
        }
    }

    @Test
    void anUndeleteUndoesTheRestoreOfAPrefix() {
        source.put("kept/undone", "photo").orThrow();
        backUp();
        source.delete("kept/undone").orThrow();
        String before = UndeleteTest.moment();
        OLD.succeeds("restore", "--from", place.toString(), "--prefix", "kept/undone");

        assertThat(OLD.succeeds("undelete", "kept/undone", "--at", before).out())
                .contains("1 hidden");

        assertThat(source.get("kept/undone").status()).isEqualTo(404);
    }

    @Test
    void aPrefixFiresNoTriggerThatWasMadeForExistingObjects() {
        source.createBucket("watched").orThrow();
        source.put("watched/restored", "photo").orThrow();
        backUp();
        source.delete("watched/restored").orThrow();
        String trigger = """
                {"prefix": "watched/", "function": "append", "existing": true, "arguments": {"key": "plain/fired/{key}", "line": "x"}}""";
        source.send("PUT", "/v1/triggers/watch", BodyPublishers.ofString(trigger))
                .orThrow();
        putAndAwaitItsCall("before");

        OLD.succeeds("restore", "--from", place.toString(), "--prefix", "watched/");

        putAndAwaitItsCall("after");
        source.send("DELETE", "/v1/triggers/watch").orThrow();
        assertThat(source.get("plain/fired/restored").status()).isEqualTo(404);
    }

    private static void putAndAwaitItsCall(String key) {
        source.put("watched/" + key, "photo").orThrow();
        await().atMost(Duration.ofMinutes(2)).until(() -> {
            JsonNode backlog = source.send("GET", "/v1/triggers/watch").json().path("backlog");
            return source.get("plain/fired/" + key).ok()
                    && backlog.path("waiting").asInt(-1) == 0
                    && backlog.path("running").asInt(-1) == 0;
        });
    }

    @Test
    void aPrefixDestroysNoOldVersionWhileVersioningIsSuspended() {
        source.createBucket("paused").orThrow();
        source.put("paused/hidden", "backed up").orThrow();
        source.put("paused/lost", "backed up").orThrow();
        backUp();
        source.delete("paused/lost").orThrow();
        source.put("paused/hidden", "in no backup").orThrow();
        setVersioning("paused", "Enabled");
        source.delete("paused/hidden").orThrow();
        setVersioning("paused", "Suspended");
        String[] restore = {"restore", "--from", place.toString(), "--prefix", "paused"};

        Terminal.Result result = OLD.run(Terminal.command(restore), Map.of());

        assertThat(source.send("GET", "/paused/hidden?versionId=null").text()).isEqualTo("in no backup");
        assertThat(source.get("paused/lost").text()).isEqualTo("backed up");
        assertThat(result.status()).isEqualTo(1);
        assertThat(result.err()).contains("paused/hidden", "Enable versioning");

        setVersioning("paused", "Enabled");
        OLD.succeeds(restore);
        assertThat(source.get("paused/hidden").text()).isEqualTo("backed up");
    }

    @Test
    void aWriteThatLandsWhileTheBytesArriveWins() {
        // More than the sockets' buffers hold, so the node has begun to read the bytes when the other write is sent.
        byte[] bytes = new byte[24 << 20];
        source.put("plain/raced", "any").orThrow();
        String line =
                Json.compact(source.send("GET", "/v1/backup/versions/plain?prefix=raced")
                                .json()
                                .at("/versions/0")) + "\n";
        source.delete("plain/raced").orThrow();
        var racing = new InputStream() {
            @Override
            public int read() {
                source.put("plain/raced", "live").orThrow();
                return -1;
            }

            @Override
            public int read(byte[] into, int offset, int most) {
                return read();
            }
        };
        var body = new SequenceInputStream(Collections.enumeration(
                List.of(new ByteArrayInputStream(line.getBytes(UTF_8)), new ByteArrayInputStream(bytes), racing)));

        Response reply = source.send("POST", "/v1/backup/absent/plain", BodyPublishers.ofInputStream(() -> body));

        assertThat(reply.status()).isEqualTo(412);
        assertThat(source.get("plain/raced").text()).isEqualTo("live");
    }

    private static NodeClient start(Terminal terminal) {
        return LocalCluster.createDetached(terminal.dir(), ClusterSpec.of(1, 0))
                .start()
                .client();
    }

    private static void setVersioning(String bucket, String status) {
        String body = "<VersioningConfiguration><Status>" + status + "</Status></VersioningConfiguration>";
        source.send("PUT", "/" + bucket + "?versioning", BodyPublishers.ofString(body))
                .orThrow();
    }

    private void backUp() {
        OLD.succeeds("backup", "--to", place.toString());
    }

    private void spoil(String names) throws IOException {
        for (Path file : filesWhere(file -> file.getFileName().toString().matches(names))) {
            Files.writeString(file, "rotten");
        }
    }

    private Path contentThatIs(String text) throws IOException {
        return filesWhere(file -> new String(Folders.readBytes(file), UTF_8).equals(text))
                .getFirst();
    }

    private List<Path> filesWhere(Predicate<Path> test) throws IOException {
        try (var files = Files.walk(place)) {
            return files.filter(Files::isRegularFile).filter(test).toList();
        }
    }
}
