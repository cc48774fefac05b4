package dev.driftwood.lab.invocation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.client.InvocationReply;
import dev.driftwood.client.Response;
import dev.driftwood.lab.client.Retrying;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import java.net.http.HttpRequest.BodyPublishers;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A call is held just before its commit, while others change what it has read. */
class OvertakenCallsTest {
    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    private static final String TAGS =
            "<Tagging><TagSet><Tag><Key>keep</Key><Value>yes</Value></Tag></TagSet></Tagging>";

    private static TestCluster cluster;

    /** It stands in place of each {@code ~} in a call's steps. */
    private final String folder = "test/" + UUID.randomUUID() + "/";

    @BeforeAll
    static void start() {
        cluster = new TestCluster(
                Tripwire.allowIn(LAB.create(ClusterSpec.of(3, 0))).start());
        ok(() -> cluster.client().createBucket("test"));
        ok(() -> cluster.client().put("test/source", "any"));
        cluster.deployGuest("derive", "derive");
    }

    @ParameterizedTest
    @ValueSource(strings = {"copy", "delete", "function"})
    void noWriteInBetweenLetsAnOlderOutputIn(String between) throws Exception {
        put("photo", "old");

        overtaken("read ~photo put ~out", () -> {
            put("photo", "new");
            succeed("read ~photo put ~out");
            switch (between) {
                case "copy" ->
                    put("out", "", "x-amz-copy-source", "/" + folder + "out", "x-amz-metadata-directive", "REPLACE");
                case "delete" -> ok(() -> cluster.client().delete(folder + "out"));
                default -> succeed("read ~out put ~out");
            }
        });

        assertThat(cluster.text(folder + "out")).isEqualTo("new");
    }

    @ParameterizedTest
    @ValueSource(strings = {"list", "readdir"})
    void aSlowIndexDoesNotReplaceThatOfALaterListing(String how) throws Exception {
        put("in/a", "");

        overtaken(how + " ~in/ put ~index", () -> {
            put("in/b", "");
            succeed(how + " ~in/ put ~index");
        });

        assertThat(cluster.text(folder + "index")).isEqualTo("a;b;");
    }

    @Test
    void theThumbnailOfADeletedPhotoStaysAwayThoughItWasNeverThere() throws Exception {
        put("photo", "old");

        overtaken("read ~photo put ~out", () -> {
            ok(() -> cluster.client().delete(folder + "photo"));
            succeed("stat ~photo stat ~out delete ~out");
        });

        assertThat(cluster.client().get(folder + "out").status()).isEqualTo(404);
    }

    @ParameterizedTest
    @ValueSource(strings = {"list ~in/ put ~out delete ~lock", "readdir ~in/ put ~out", "list ~in/ delete ~lock"})
    void aLockGuardsWhatWasListed(String steps) throws Exception {
        put("in/a", "");

        InvocationReply reply = overtaken("lock ~lock " + steps, () -> put("in/b", ""));

        assertThat(reply.result()).isEqualTo("a;b;");
    }

    @Test
    void nothingOfADeletedBucketReachesTheNextOfItsName() throws Exception {
        ok(() -> cluster.client().createBucket("again"));
        ok(() -> cluster.client().put("again/photo", "private"));

        InvocationReply reply = overtaken("read again/photo put again/copy", () -> {
            ok(() -> cluster.client().delete("again/photo"));
            ok(() -> cluster.client().send("DELETE", "/again"));
            ok(() -> cluster.client().createBucket("again"));
            cluster.nodes().nodes().forEach(node -> ok(() -> node.client().put("again/other", "")));
        });

        assertThat(reply.succeeded()).isFalse();
        assertThat(cluster.client().get("again/copy").status()).isEqualTo(404);
    }

    @ParameterizedTest
    @CsvSource({"rename ~a, a-moved", "edit ~a, a", "edit ~a rename ~a edit ~a-moved rename ~a-moved, a-moved-moved"})
    void anObjectThatIsRenamedOrEditedKeepsItsMetadata(String steps, String last) throws Exception {
        put("a", "bytes", "Content-Type", "image/heic", "x-amz-meta-owner", "42");

        overtaken(
                steps,
                () -> ok(
                        () -> cluster.client().send("PUT", "/" + folder + "a?tagging", BodyPublishers.ofString(TAGS))));

        Response kept = ok(() -> cluster.client().get(folder + last));
        assertThat(kept.header("Content-Type")).contains("image/heic");
        assertThat(kept.header("x-amz-meta-owner")).contains("42");
        assertThat(ok(() -> cluster.client().send("GET", "/" + folder + last + "?tagging"))
                        .text())
                .contains("keep");
    }

    @Test
    void whatARenditionReadIsCheckedIfItsOpenerWritesIt() throws Exception {
        put("mark", "old");
        // Once the rendition is kept, it is the opener that comes to a commit.
        succeed("render ~mark");

        overtaken("render ~mark put ~mark", () -> put("mark", "new"));

        assertThat(cluster.text(folder + "mark")).isEqualTo("new");
    }

    @Test
    void aLockGuardsWhatARenditionListed() throws Exception {
        put("in/a", "");
        succeed("render ~in/");

        overtaken("lock ~lock render ~in/ put ~out", () -> put("in/b", ""));

        assertThat(cluster.text(folder + "out")).isEqualTo("a;b;");
    }

    @Test
    void aPutThatARenditionsListingMissedIsNotLost() throws Exception {
        overtaken("render ~in/ put ~in/a", Tripwire.Step.AFTER_OPENING_A_RENDITION, () -> put("in/a", "rival"));

        assertThat(cluster.text(folder + "in/a")).isEqualTo("a;");
    }

    @Test
    void aPutOfAnotherKeyThatItMissedCostsNoSecondRun() throws Exception {
        put("in/a", "");

        overtaken("render ~in/ put ~in/index", Tripwire.Step.AFTER_OPENING_A_RENDITION, () -> put("in/b", ""));

        assertThat(cluster.text(folder + "in/index")).isEqualTo("a;");
    }

    /** The opener's own page of the folder is full before it reaches what the rendition is shown. */
    @ParameterizedTest
    @ValueSource(strings = {"narrow", "nested"})
    void aLockGuardsWhatARenditionWithNarrowerGrantsListed(String how) throws Exception {
        byte[] module = cluster.compileGuest("derive");
        String target = "/v1/functions/narrow?read=test/source&read=" + folder + "in/vote-";
        ok(() -> cluster.client()
                .withTimeout(TestCluster.PATIENCE)
                .send("PUT", target, BodyPublishers.ofByteArray(module)));
        IntStream.range(0, 1100).parallel().forEach(i -> put("in/a" + i, ""));
        put("in/vote-0", "");
        succeed(how + " ~in/");

        InvocationReply reply = overtaken("lock ~lock " + how + " ~in/ put ~out", () -> put("in/vote-1", ""));

        assertThat(reply.succeeded()).as("%s", reply).isTrue();
        assertThat(cluster.text(folder + "out")).isEqualTo("vote-0;vote-1;");
    }

    @Test
    void aRenditionThatWouldMissItsOpenersWriteIsRejected() {
        put("mark", "old");

        assertThat(invoke("put ~mark render ~mark").errorCode()).isEqualTo("rejected");
    }

    @Test
    void aLockThatCameAndWentLeavesNoDeleteMarker() {
        String enabled = "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>";
        ok(() -> cluster.client().createBucket("kept"));
        ok(() -> cluster.client().send("PUT", "/kept?versioning", BodyPublishers.ofString(enabled)));

        succeed("lock kept/lock put ~out delete kept/lock");

        assertThat(ok(() -> cluster.client().send("GET", "/kept?versions")).text())
                .doesNotContain("DeleteMarker");
    }

    private InvocationReply overtaken(String steps, Runnable meanwhile) throws InterruptedException {
        return overtaken(steps, Tripwire.Step.BEFORE_THE_COMMIT, meanwhile);
    }

    private InvocationReply overtaken(String steps, Tripwire.Step at, Runnable meanwhile) throws InterruptedException {
        CompletableFuture<InvocationReply> slow;
        try (var wire = new Tripwire(cluster.nodes(), at)) {
            slow = CompletableFuture.supplyAsync(() -> invoke(steps), Thread::startVirtualThread);
            wire.awaitStop();
            wire.disarm();
            meanwhile.run();
        }
        return slow.join();
    }

    private void succeed(String steps) {
        InvocationReply reply = invoke(steps);
        assertThat(reply.succeeded()).as("%s", reply).isTrue();
    }

    private InvocationReply invoke(String steps) {
        return cluster.invoke(
                cluster.nodes().nodes().getFirst(),
                UUID.randomUUID().toString(),
                "derive",
                Map.of("steps", steps.replace("~", folder)));
    }

    private void put(String key, String text, String... headers) {
        ok(() -> cluster.client().put(folder + key, text, headers));
    }

    private static Response ok(Supplier<Response> request) {
        return Retrying.untilOk(TestCluster.PATIENCE, request);
    }
}
