package dev.driftwood.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.driftwood.client.NodeClient;
import dev.driftwood.client.Response;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LocalCluster;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** In buckets without versioning, on a node that has collected all that only readers needed. */
class UndeleteTest {
    private static final Terminal TERMINAL = new Terminal();
    private static final Duration PATIENCE = Duration.ofMinutes(1);

    private static NodeClient node;

    @BeforeAll
    static void start() {
        ClusterSpec spec =
                ClusterSpec.of(1, 0).withSetting("store.keep_replaced", "1s").withSetting("store.upload_life", "4s");
        node = LocalCluster.createDetached(TERMINAL.dir(), spec).start().client();
    }

    @AfterAll
    static void end() {
        TERMINAL.close();
    }

    @Test
    void anObjectFromPartsComesBackWholeAfterOtherFilesHaveBeenCollected() {
        node.createBucket("parts").orThrow();
        byte[] bytes = new byte[3 << 20];
        new Random(1).nextBytes(bytes);
        String upload = "/parts/clip?uploadId="
                + node.send("POST", "/parts/clip?uploads", "Content-Type", "video/mp4", "x-amz-meta-by", "Ann")
                        .orThrow()
                        .text()
                        .split("</?UploadId>", -1)[1];
        String part = etagOf(node.send("PUT", upload + "&partNumber=1", BodyPublishers.ofByteArray(bytes)));
        String list = "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>" + part
                + "</ETag></Part></CompleteMultipartUpload>";
        node.send("POST", upload, BodyPublishers.ofString(list)).orThrow();
        String etag = etagOf(node.get("parts/clip"));
        String before = moment();
        node.delete("parts/clip").orThrow();
        node.put("parts/later", bytes).orThrow();
        node.put("parts/later", "small").orThrow();
        await().atMost(PATIENCE)
                .until(() -> metric("driftwood_store_collected") > 0
                        && metric("driftwood_store_deleted_bytes") >= bytes.length);
        assertThat(metric("driftwood_bucket_bytes{bucket=\"parts\"")).isLessThan(bytes.length);
        assertThat(node.send("GET", "/parts?versions").orThrow().text()).doesNotContain("clip");

        assertThat(TERMINAL.succeeds("undelete", "parts", "--at", before).out()).contains("1 restored, 0 hidden");

        Response back = node.get("parts/clip");
        assertThat(back.body()).isEqualTo(bytes);
        assertThat(etagOf(back)).isEqualTo(etag);
        assertThat(back.header("Content-Type")).contains("video/mp4");
        assertThat(back.header("x-amz-meta-by")).contains("Ann");
    }

    @Test
    void itOnlyPutsBackWhatWasDeletedSinceAndNamesWhatItCannotBeSureOf() {
        node.createBucket("plain").orThrow();
        // More than a page has.
        IntStream.range(0, 300).parallel().forEach(i -> put("plain/in/é +&" + i, "photo " + i));
        for (String key : new String[] {"in/earlier", "in/again", "in/changed", "out"}) {
            put("plain/" + key, "old");
        }
        node.delete("plain/in/earlier").orThrow();
        String before = moment();
        IntStream.range(0, 300)
                .parallel()
                .forEach(i -> node.delete("plain/in/é +&" + i).orThrow());
        put("plain/in/changed", "new");
        for (String key : new String[] {"in/again", "in/changed", "out"}) {
            node.delete("plain/" + key).orThrow();
        }
        put("plain/in/again", "new");
        put("plain/in/later", "new");

        assertThat(TERMINAL.succeeds("undelete", "plain/in/", "--at", before, "--dry-run")
                        .out())
                .contains("301 restored");
        Terminal.Result result = TERMINAL.succeeds("undelete", "plain/in/", "--at", before);

        assertThat(result.out()).contains("301 restored, 0 hidden");
        assertThat(result.err())
                .contains(
                        "in/earlier\" changed within 2 s",
                        "in/again\" has been written again",
                        "in/changed\" was written after that time");
        assertThat(IntStream.range(0, 300))
                .allMatch(i -> node.get("plain/in/é +&" + i).text().equals("photo " + i));
        for (String key : new String[] {"again", "changed", "later"}) {
            assertThat(node.get("plain/in/" + key).text()).isEqualTo("new");
        }
        assertThat(node.get("plain/in/earlier").status()).isEqualTo(404);
        assertThat(node.get("plain/out").status()).isEqualTo(404);
        assertThat(TERMINAL.succeeds("undelete", "plain/in/", "--at", before).out())
                .startsWith("0 restored");
    }

    @Test
    void deletesAreUndoneWhateverBecomesOfVersioning() {
        node.createBucket("mixed").orThrow();
        put("mixed/plain", "old");
        put("mixed/rewritten", "old");
        String before = moment();
        node.delete("mixed/plain").orThrow();
        node.delete("mixed/rewritten").orThrow();
        setVersioning("mixed", "Enabled");
        put("mixed/rewritten", "new");

        assertThat(TERMINAL.succeeds("undelete", "mixed", "--at", before).out()).contains("2 restored, 0 hidden");
        assertThat(TERMINAL.succeeds("undelete", "mixed", "--at", before).out()).contains("2 unchanged");

        setVersioning("mixed", "Suspended");
        put("mixed/null", "old");
        String suspended = moment();
        node.delete("mixed/null").orThrow();
        node.delete("mixed/plain").orThrow();

        assertThat(TERMINAL.succeeds("undelete", "mixed", "--at", suspended).out())
                .contains("2 restored, 0 hidden");
        for (String key : new String[] {"plain", "rewritten", "null"}) {
            assertThat(node.get("mixed/" + key).text()).isEqualTo("old");
        }
    }

    @Test
    void aDeleteOverAHiddenVersionWithoutAnIdIsUndone() {
        node.createBucket("paused").orThrow();
        put("paused/hidden", "old");
        put("paused/covered", "old");
        String early = moment();
        setVersioning("paused", "Enabled");
        node.delete("paused/hidden").orThrow();
        put("paused/covered", "new");
        setVersioning("paused", "Suspended");
        String late = moment();
        node.delete("paused/hidden").orThrow();
        node.delete("paused/covered").orThrow();

        assertThat(TERMINAL.succeeds("undelete", "paused", "--at", late).out()).contains("2 restored");
        assertThat(node.get("paused/hidden").text()).isEqualTo("old");
        assertThat(node.get("paused/covered").text()).isEqualTo("new");

        node.delete("paused/covered").orThrow();
        TERMINAL.succeeds("undelete", "paused", "--at", early);
        assertThat(node.get("paused/covered").text()).isEqualTo("old");
    }

    @Test
    void keptDeletesKeepNoBucketAndOnlyTheOwnerFindsThemInTheNextOfItsName() {
        node.createBucket("twice").orThrow();
        put("twice/a", "old");
        String before = moment();
        node.delete("twice/a").orThrow();
        node.send("DELETE", "/twice").orThrow();
        node.createBucket("twice").orThrow();

        String token = TERMINAL.succeeds(
                        "key", "create", "next", "--read", "twice", "--write", "twice", "--read-versions", "--json")
                .json()
                .path("token")
                .asText();

        assertThat(TERMINAL.run(Terminal.command("undelete", "twice", "--at", before), Map.of("DRIFTWOOD_TOKEN", token))
                        .out())
                .startsWith("0 restored");
        assertThat(node.get("twice/a").status()).isEqualTo(404);

        TERMINAL.succeeds("undelete", "twice", "--at", before);
        assertThat(node.get("twice/a").text()).isEqualTo("old");
    }

    @Test
    void aSendThatArrivesLateUndoesNoLaterDelete() {
        node.createBucket("late").orThrow();
        put("late/a", "old");
        node.delete("late/a").orThrow();
        String undo = "/v1/backup/deleted/late?key=a&last_deleted="
                + node.send("GET", "/v1/backup/deleted/late").orThrow().json().at("/objects/0/last_deleted");
        node.send("POST", undo).orThrow();
        node.delete("late/a").orThrow();

        assertThat(node.send("POST", undo).status()).isEqualTo(412);
        assertThat(node.get("late/a").status()).isEqualTo(404);
    }

    @Test
    void itFailsIfDeletesSinceThatTimeAreNoLongerKept() {
        try (var brief = new Terminal()) {
            ClusterSpec spec = ClusterSpec.of(1, 0)
                    .withSetting("store.keep_replaced", "1s")
                    .withSetting("store.keep_deleted", "1s");
            NodeClient client =
                    LocalCluster.createDetached(brief.dir(), spec).start().client();
            client.createBucket("brief").orThrow();
            client.put("brief/a", "old").orThrow();
            String before = moment();
            client.delete("brief/a").orThrow();
            await().atMost(PATIENCE)
                    .until(() -> client.send("GET", "/v1/backup/deleted/brief")
                            .orThrow()
                            .json()
                            .path("objects")
                            .isEmpty());

            assertThat(brief.fails("undelete", "brief", "--at", before)).contains("may no longer be kept");
            brief.succeeds("undelete", "brief", "--at", moment());

            String enabled = "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>";
            client.send("PUT", "/brief?versioning", BodyPublishers.ofString(enabled))
                    .orThrow();
            assertThat(brief.fails("undelete", "brief", "--at", before)).contains("may no longer be kept");
        }
    }

    /** No write before this call or after it has the same date. */
    static String moment() {
        Instant moment = Instant.now().plusMillis(1);
        await().until(() -> Instant.now().isAfter(moment.plusMillis(1)));
        return moment.toString();
    }

    private static void put(String name, String text) {
        node.put(name, text).orThrow();
    }

    private static void setVersioning(String bucket, String status) {
        String body = "<VersioningConfiguration><Status>" + status + "</Status></VersioningConfiguration>";
        node.send("PUT", "/" + bucket + "?versioning", BodyPublishers.ofString(body))
                .orThrow();
    }

    private static String etagOf(Response response) {
        return response.orThrow().header("ETag").orElseThrow();
    }

    private static double metric(String start) {
        return node.send("GET", "/metrics")
                .orThrow()
                .text()
                .lines()
                .filter(line -> line.startsWith(start))
                .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
                .sum();
    }
}
