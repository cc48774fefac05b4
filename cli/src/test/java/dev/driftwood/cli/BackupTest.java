package dev.driftwood.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpServer;
import dev.driftwood.client.NodeClient;
import dev.driftwood.client.Response;
import dev.driftwood.lab.client.Retrying;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LocalCluster;
import dev.driftwood.tooling.Checkout;
import dev.driftwood.tooling.Folders;
import dev.driftwood.tooling.Json;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

/** One node is backed up, and restored into three, through the command line. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class BackupTest {
    private static final Terminal OLD = new Terminal();
    private static final Terminal NEW = new Terminal();
    private static final Path FOLDER = OLD.dir().resolve("saved");
    private static final String ODD_KEY = "kept/a b+?%/../é";
    private static final List<String> BUCKETS = List.of("kept", "plain");
    private static final byte[] LARGE = new byte[(3 << 20) + 1];

    private static final String VERSIONING = "<VersioningConfiguration><Status>%s</Status></VersioningConfiguration>";
    private static final String PRESET = """
            {"prefix": "plain/", "function": "append", "max_age_seconds": %d}""";

    private static NodeClient source;
    private static NodeClient target;

    @BeforeAll
    static void fill() {
        var other = CompletableFuture.supplyAsync(() -> start(NEW, 3).client());
        source = start(OLD, 1).deployShippedFunctions("append").client();
        target = other.join();
        new Random(1).nextBytes(LARGE);
        BUCKETS.forEach(bucket -> source.createBucket(bucket).orThrow());
        source.put("kept/log", "before versioning").orThrow();
        set("kept?versioning", VERSIONING.formatted("Enabled"));
        set(
                "plain?lifecycle",
                "<LifecycleConfiguration><Rule><Prefix>tmp/</Prefix><Status>Enabled</Status><Expiration><Days>1</Days></Expiration></Rule></LifecycleConfiguration>");
        source.send("PUT", "/v1/buckets/plain/index", BodyPublishers.ofString("{\"mode\": \"off\"}"))
                .orThrow();
        // More than a page has.
        IntStream.range(0, 300).forEach(i -> source.put("kept/log", "line " + i).orThrow());
        source.put("kept/gap", "first").orThrow();
        String removed =
                source.put("kept/gap", "second").header("x-amz-version-id").orElseThrow();
        source.put("kept/gap", "third").orThrow();
        source.send("DELETE", "/kept/gap?versionId=" + removed).orThrow();
        source.delete(ODD_KEY).orThrow();
        source.put(ODD_KEY, "hidden").orThrow();
        source.delete(ODD_KEY).orThrow();
        source.delete(ODD_KEY).orThrow();
        source.put("plain/in/large", LARGE, "Content-Type", "image/x", "x-amz-meta-by", "Ann", "x-amz-tagging", "a=b")
                .orThrow();
        source.put("plain/empty", "").orThrow();
        set("v1/presets/card", PRESET.formatted(1));
        OLD.succeeds("key", "create", "site", "--read", "plain");
        set("v1/triggers/count", """
                {"prefix": "plain/in/", "function": "append", "arguments": {"key": "plain/fired", "line": "x"}}""");
        set("v1/jobs/once", """
                {"prefix": "plain/none/", "function": "append"}""");
    }

    @AfterAll
    static void end() {
        OLD.close();
        NEW.close();
    }

    @Test
    @Order(1)
    void undeleteGoesBackAndForth() {
        source.put("kept/u/changed", "old", "x-amz-meta-by", "Ann").orThrow();
        source.put("kept/u/de leted", "back").orThrow();
        String before = Instant.now().toString();
        source.put("kept/u/changed", "new").orThrow();
        source.delete("kept/u/de leted").orThrow();
        source.put("kept/u/later", "later").orThrow();
        String after = Instant.now().toString();

        assertThat(OLD.succeeds("undelete", "kept/u/", "--at", before).out()).contains("2 restored, 1 hidden");
        assertThat(source.get("kept/u/changed").header("x-amz-meta-by")).contains("Ann");
        assertThat(source.get("kept/u/de leted").text()).isEqualTo("back");
        assertThat(source.get("kept/u/later").header("x-amz-delete-marker")).contains("true");
        assertThat(OLD.succeeds("undelete", "kept/u/", "--at", before).out()).contains("3 unchanged");

        OLD.succeeds("undelete", "kept/u/", "--at", after);
        assertThat(source.get("kept/u/changed").text()).isEqualTo("new");
        assertThat(source.get("kept/u/de leted").status()).isEqualTo(404);
    }

    @Test
    @Order(2)
    void aBackupCopiesOnlyWhatIsNewEvenAfterOneThatDidNotFinish() throws IOException {
        List<Integer> parts = Stream.of("1/2", "2/2")
                .map(part -> backUp("--part", part).path("copied_bytes").asInt())
                .toList();
        assertThat(NEW.fails("restore", "--verify", "--from", FOLDER.toString()))
                .contains("did not finish");
        JsonNode first = backUp();
        assertThat(parts).doesNotContain(0);
        assertThat(parts.getFirst() + parts.getLast())
                .isEqualTo(first.path("bytes").asInt());
        assertThat(first.path("copied_bytes").asInt()).isZero();
        Files.delete(fileWhere(file -> file.getName().startsWith("manifest")));
        Files.delete(fileWhere(file -> file.getName().startsWith("copy-of-manifest")));
        assertThat(NEW.fails("restore", "--from", FOLDER.toString()))
                .contains(first.path("backup").asText() + " did not finish");

        source.put("plain/soon", new byte[777]).orThrow();
        assertThat(backUp().path("copied_bytes").asInt()).isEqualTo(777);
        Path soon = fileWhere(file -> file.length() == 777);
        source.delete("plain/soon").orThrow();
        assertThat(backUp("--keep", "1").path("copied_bytes").asInt()).isZero();
        assertThat(soon).doesNotExist();
    }

    @Test
    @Order(3)
    void aDamagedBackupIsFoundByNameAndMendedByTheNext() throws IOException {
        Path large = fileWhere(file -> file.length() == LARGE.length);
        Files.write(large, new byte[LARGE.length]);
        assertThat(NEW.fails("restore", "--verify", "--from", FOLDER.toString()))
                .contains("plain/in/large", "is damaged");
        try (var fresh = new Terminal()) {
            NodeClient restored = start(fresh, 1).client();
            assertThat(fresh.fails("restore", "--from", FOLDER.toString())).contains("plain/in/large", "is damaged");
            assertThat(restored.head("plain/in/large").status()).isEqualTo(404);
            assertThat(restored.head("plain/empty").status()).isEqualTo(200);
        }

        Files.writeString(fileWhere(file -> file.getName().startsWith("manifest")), "rotten");
        assertThat(backUp("--keep", "7").path("copied_bytes").asInt()).isEqualTo(LARGE.length);
        assertThat(NEW.succeeds("restore", "--verify", "--from", FOLDER.toString())
                        .out())
                .contains("is whole");
    }

    @Test
    @Order(4)
    void anotherClustersBackupsAndBucketsAreLeftAlone() {
        assertThat(NEW.fails("backup", "--keep=1", "--to", FOLDER.toString())).contains("another cluster");
        target.createBucket("plain").orThrow();
        target.put("plain/tmp/own", "mine").orThrow();

        assertThat(NEW.fails("restore", "--from", FOLDER.toString())).contains("a bucket plain of its own");

        assertThat(target.send("GET", "/plain?lifecycle").status()).isEqualTo(404);
        target.delete("plain/tmp/own").orThrow();
    }

    @Test
    @Order(5)
    void aBackupInAnotherStoreRestoresEverythingOnceAndFiresNoTrigger() throws IOException {
        target.createBucket("vault").orThrow();
        var keys = Map.of(
                "AWS_ACCESS_KEY_ID",
                NEW.cluster().accessKey(),
                "AWS_SECRET_ACCESS_KEY",
                NEW.cluster().secretKey(),
                "AWS_EC2_METADATA_DISABLED",
                "true");
        String endpoint = "--endpoint=" + target.url();
        assertThat(OLD.run(Terminal.command("backup", "--to", "s3://vault/site", endpoint), keys))
                .matches(result -> result.status() == 0);
        target.deploy("append", Folders.readBytes(Checkout.root().resolve("build/functions/append.wasm")))
                .orThrow();
        target.send("PUT", "/v1/presets/card", BodyPublishers.ofString(PRESET.formatted(2)))
                .orThrow();
        NEW.succeeds("restore", "--part=1/2", "--from", FOLDER.toString());
        assertThat(Stream.of("kept/log", "kept/u/changed", "kept/u/later", "plain/empty", "plain/in/large")
                        .map(key -> target.head(key).status()))
                .containsOnly(200, 404);
        assertThat(target.send("GET", "/v1/triggers/count").status()).isEqualTo(404);
        assertThat(NEW.run(Terminal.command("restore", "--from", "s3://vault/site/", endpoint), keys))
                .as("that is another backup")
                .matches(result -> result.err().contains("has a part of the backup"));
        try (var files = Files.walk(FOLDER)) {
            files.filter(Files::isRegularFile)
                    .forEach(file -> Retrying.untilOk(
                            Duration.ofMinutes(1),
                            () -> target.put("vault/same/" + FOLDER.relativize(file), Folders.readBytes(file))));
        }
        assertThat(NEW.run(Terminal.command("restore", "--from", "s3://vault/same/", endpoint), keys))
                .matches(result -> result.err().contains("presets/card of its own"));
        assertThat(target.send("GET", "/plain?lifecycle").status())
                .as("nothing expires yet")
                .isEqualTo(404);
        target.send("DELETE", "/v1/presets/card").orThrow();
        // What the cluster has already is not read again.
        Files.delete(fileWhere(file -> file.length() == LARGE.length));
        // As if the restore had been cut short within a key.
        target.send(
                        "DELETE",
                        "/kept/log?versionId="
                                + target.head("kept/log")
                                        .header("x-amz-version-id")
                                        .orElseThrow())
                .orThrow();
        assertThat(NEW.succeeds("restore", "--from", FOLDER.toString()).out()).contains("secret key of the old one");
        assertThat(NEW.fails("restore", "--from", FOLDER.toString())).contains("restored already");
        String late = Json.compact(Map.of(
                "version",
                ((ObjectNode) firstPageOf("plain").getFirst()).put("key", "late"),
                "highest",
                0,
                "replaced_millis",
                0,
                "follows",
                0));
        assertThat(target.send("POST", "/v1/backup/versions/plain", BodyPublishers.ofString(late))
                        .ok())
                .isFalse();

        BUCKETS.forEach(bucket ->
                assertThat(everythingIn(target, bucket)).isNotEmpty().isEqualTo(everythingIn(source, bucket)));
        for (String setting : List.of(
                "/kept?versioning", "/plain?lifecycle", "/v1/buckets/plain/index", "/kept/log?versionId=null")) {
            assertThat(target.send("GET", setting).orThrow().text())
                    .isEqualTo(source.send("GET", setting).text());
        }
        assertThat(target.send("GET", "/v1/functions/append").json().path("sha256"))
                .isEqualTo(source.send("GET", "/v1/functions/append").json().path("sha256"));
        assertThat(target.send("GET", "/kept/log?versionId=2").status())
                .as("an id of the old cluster")
                .isEqualTo(404);
        assertThat(target.send("GET", "/v1/jobs/once").status()).isEqualTo(404);
        target.put("plain/in/next", "").orThrow();
        await().atMost(Duration.ofMinutes(2))
                .until(() -> target.get("plain/fired").ok());
        assertThat(target.get("plain/fired").text()).containsOnlyOnce("x");
    }

    @Test
    @Order(6)
    void aKeyLearnsNothingOfVersionsOutsideItsPrefix() {
        String token = OLD.succeeds("key", "create", "part", "--read", "kept/u/", "--read-versions", "--json")
                .json()
                .path("token")
                .asText();
        var key = new NodeClient(source.url(), token);

        assertThat(key.send("GET", "/v1/backup/versions/kept?prefix=u/").status())
                .isEqualTo(200);
        assertThat(List.of(
                        "/v1/backup/versions/kept?prefix=u/&one_key&after=log&before=999", "/kept/log?versionId=null"))
                .allMatch(target -> key.send("GET", target).status() == 403);
    }

    @Test
    @Order(7)
    void aKeyWhoseOnlyVersionKeepsBeingReplacedIsAlwaysListed() {
        Supplier<String> put =
                () -> source.put("kept/busy", "text").header("x-amz-version-id").orElseThrow();
        var last = new AtomicReference<>(put.get());
        var replacing = CompletableFuture.runAsync(() -> IntStream.range(0, 200)
                .forEach(_ -> source.send("DELETE", "/kept/busy?versionId=" + last.getAndSet(put.get()))
                        .orThrow()));

        while (!replacing.isDone()) {
            assertThat(firstPageOf("kept"))
                    .map(version -> version.path("key").asText())
                    .contains("busy");
        }
        replacing.join();
    }

    @Test
    @Order(8)
    void versionsAreRestoredThoughTheirBucketHadNoneWhenTheBackupBegan() {
        source.put("kept/late", "").orThrow();
        source.delete("kept/late").orThrow();
        source.createBucket("late").orThrow();
        long follows = 0;

        for (JsonNode version : firstPageOf("kept?prefix=late").reversed()) {
            String line =
                    Json.compact(Map.of("version", version, "highest", 0, "replaced_millis", 0, "follows", follows));
            follows = Retrying.untilOk(
                            Duration.ofMinutes(1),
                            () -> source.send("POST", "/v1/backup/versions/late", BodyPublishers.ofString(line)))
                    .json()
                    .path("number")
                    .asLong();
        }

        assertThat(firstPageOf("late"))
                .map(version -> version.path("is_delete_marker").asBoolean())
                .containsExactly(true, false);
    }

    @Test
    @Order(9)
    void aNullVersionThatIsReplacedDuringAListingDoesNotTakeTheOldOnesPlace() {
        source.createBucket("paused").orThrow();
        Runnable putAll = () -> IntStream.range(0, 100)
                .forEach(i -> source.put("paused/" + i, "text").orThrow());
        putAll.run();
        set("paused?versioning", VERSIONING.formatted("Enabled"));
        putAll.run();
        set("paused?versioning", VERSIONING.formatted("Suspended"));

        var replacing = CompletableFuture.runAsync(putAll);
        do {
            assertThat(firstPageOf("paused"))
                    .isNotEmpty()
                    .isSortedAccordingTo(Comparator.comparing(
                                    (JsonNode version) -> version.path("key").asText())
                            .thenComparingLong(
                                    version -> -version.path("number").asLong()));
        } while (!replacing.isDone());
        replacing.join();
    }

    /** The proxy stands for a paused node: it keeps the first send of each write, and passes that on much later. */
    @Test
    @Order(10)
    void whatUndeleteGaveUpOnUndoesNoLaterWrite() throws IOException {
        source.put("kept/w/changed", "old").orThrow();
        source.put("kept/w/deleted", "old").orThrow();
        String before = Instant.now().toString();
        await().until(() -> Instant.now().isAfter(Instant.parse(before).plusMillis(1)));
        source.put("kept/w/changed", "new").orThrow();
        source.delete("kept/w/deleted").orThrow();
        source.put("kept/w/later", "new").orThrow();
        Map<String, Supplier<Response>> withheld = new ConcurrentHashMap<>();
        assertThat(undeleteThroughAProxy("kept/w/", before, (path, send) -> withheld.putIfAbsent(path, send) == null)
                        .out())
                .contains("2 restored, 1 hidden");
        source.put("kept/w/changed", "new").orThrow();
        source.delete("kept/w/deleted").orThrow();
        source.put("kept/w/later", "new").orThrow();

        assertThat(withheld.values()).map(send -> send.get().status()).containsExactly(412, 412, 412);
    }

    @Test
    @Order(11)
    void undeleteLeavesAnObjectAloneIfItsVersionOfThatTimeIsGone() {
        source.put("kept/g/pruned", "long before").orThrow();
        String id =
                source.put("kept/g/pruned", "then").header("x-amz-version-id").orElseThrow();
        source.createBucket("unguarded").orThrow();
        source.put("unguarded/g/replaced", "then").orThrow();
        Instant then = Instant.now();
        await().until(() -> Instant.now().isAfter(then.plusMillis(1)));
        List<String> objects = List.of("kept/g/pruned", "unguarded/g/replaced");
        objects.forEach(object -> source.put(object, "now").orThrow());
        source.send("DELETE", "/kept/g/pruned?versionId=" + id).orThrow();
        set("unguarded?versioning", VERSIONING.formatted("Enabled"));

        for (String object : objects) {
            assertThat(OLD.fails("undelete", object, "--at", then.toString())).contains(object, "is not kept");
            assertThat(source.get(object).text()).isEqualTo("now");
        }
    }

    @Test
    @Order(12)
    void aFunctionWhoseCodeABackupLacksKeepsItsGrantsForTheNextDeployment() {
        byte[] module = Folders.readBytes(Checkout.root().resolve("build/functions/append.wasm"));
        source.send("PUT", "/v1/functions/narrow?write=plain/logs/", BodyPublishers.ofByteArray(module))
                .orThrow();
        String withoutCode =
                Json.compact(catalogEntry("narrow").put("name", "restored").put("module", ""));
        source.send("POST", "/v1/backup/catalog?backup=any", BodyPublishers.ofString(withoutCode))
                .orThrow();
        assertThat(source.send("GET", "/v1/functions/restored").status()).isEqualTo(404);

        source.deploy("restored", module).orThrow();

        assertThat(source.send("GET", "/v1/functions/restored").text()).contains("plain/logs/");
    }

    @Test
    @Order(13)
    void undeleteHidesNoObjectThatExistedAtThatTime() {
        String id =
                source.put("kept/h/pruned", "then").header("x-amz-version-id").orElseThrow();
        Instant then = Instant.now();
        await().until(() -> Instant.now().isAfter(then.plusMillis(1)));
        source.put("kept/h/pruned", "now").orThrow();
        source.send("DELETE", "/kept/h/pruned?versionId=" + id).orThrow();

        assertThat(OLD.fails("undelete", "kept/h/", "--at", then.toString())).contains("is not kept");

        assertThat(source.get("kept/h/pruned").status())
                .as("the object that existed then")
                .isEqualTo(200);
    }

    @Test
    @Order(13)
    void undeleteKnowsThatAVersionWhichCameBackWasNotCurrentAllAlong() {
        source.put("kept/i/back", "long before").orThrow();
        String id = source.put("kept/i/back", "then").header("x-amz-version-id").orElseThrow();
        Instant then = Instant.now();
        await().until(() -> Instant.now().isAfter(then.plusMillis(1)));
        source.send("DELETE", "/kept/i/back?versionId=" + id).orThrow();
        source.put("kept/i/back", "now").orThrow();

        assertThat(OLD.fails("undelete", "kept/i/", "--at", then.toString())).contains("is not kept");
        assertThat(source.get("kept/i/back").text()).isEqualTo("now");
    }

    /** Restoring a version gives it any date, as a wrong clock would. The next version inherits that. */
    @Test
    @Order(13)
    void undeleteDoesNotGoByDatesThatHaveYetToCome() {
        long ahead = Instant.now().plus(Duration.ofHours(1)).toEpochMilli();
        String version = """
                {"follows": 0, "highest": 1, "replaced_millis": 0, "version": {"key": "j/ahead", "version_id": 1, \
                "number": 1, "is_delete_marker": false, "size": 1, "etag": "9dd4e461268c8034f5c8564e155c67a6", \
                "modified_millis": %d, "noncurrent_millis": 0, "had_predecessor": false, "absent_from_millis": 0, \
                "absent_until_millis": 0, "content_type": "text/plain", "metadata": {}}}
                x""".formatted(ahead);
        source.send("POST", "/v1/backup/versions/kept", BodyPublishers.ofString(version))
                .orThrow();
        source.put("kept/j/ahead", "then").orThrow();

        assertThat(OLD.fails("undelete", "kept/j/", "--at", Instant.now().toString()))
                .contains("kept/j/ahead", "future");
        assertThat(source.get("kept/j/ahead").text()).isEqualTo("then");
    }

    @Test
    @Order(14)
    void aBackupWithADamagedListTakesNoSoundOnesPlace() throws IOException {
        String sound = backUp("--keep", "1").path("backup").asText();
        String damaged = backUp().path("backup").asText();
        Path list = fileWhere(file -> file.getPath().contains(damaged + "/versions-"));
        Files.writeString(list, "rotten");
        Files.writeString(list.resolveSibling("copy-of-" + list.getFileName()), "rotten");

        var _ = backUp("--keep", "2");

        OLD.succeeds("restore", "--verify", "--backup", sound, "--from", FOLDER.toString());
    }

    @Test
    @Order(20)
    void undeleteSucceedsThoughAnotherRunIsAlwaysAStepAhead() throws IOException {
        source.put("kept/t/changed", "old").orThrow();
        source.put("kept/t/deleted", "old").orThrow();
        Instant then = Instant.now();
        await().until(() -> Instant.now().isAfter(then.plusMillis(1)));
        source.put("kept/t/changed", "new").orThrow();
        source.delete("kept/t/deleted").orThrow();
        source.put("kept/t/later", "new").orThrow();

        assertThat(undeleteThroughAProxy(
                                "kept/t/",
                                then.toString(),
                                (_, send) -> !send.get().ok())
                        .out())
                .contains("2 restored, 1 hidden");
    }

    @Test
    @Order(21)
    void aRestoreThatBeginsLateLeavesAFinishedBucketSuspended() {
        source.createBucket("resting").orThrow();
        set("resting?versioning", VERSIONING.formatted("Suspended"));
        String entry = Json.compact(catalogEntry("resting").put("name", "still-resting"));

        for (String step : List.of("&begin", "", "&begin")) {
            Retrying.untilOk(
                    Duration.ofMinutes(2),
                    () -> source.send("POST", "/v1/backup/catalog?backup=any" + step, BodyPublishers.ofString(entry)));
        }

        assertThat(source.send("GET", "/still-resting?versioning").text()).contains("Suspended");
    }

    private static ObjectNode catalogEntry(String name) {
        return (ObjectNode) source.send("GET", "/v1/backup/catalog")
                .json()
                .path("entries")
                .valueStream()
                .filter(entry -> entry.path("name").asText().equals(name))
                .findAny()
                .orElseThrow();
    }

    /** @param withholds is given each write's path and a way to send it, and says whether the proxy answers 504 in its place */
    private static Terminal.Result undeleteThroughAProxy(
            String prefix, String at, BiPredicate<String, Supplier<Response>> withholds) throws IOException {
        HttpServer proxy = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        proxy.createContext("/", exchange -> {
            String method = exchange.getRequestMethod();
            String path = exchange.getRequestURI().toString();
            String[] headers = exchange.getRequestHeaders().entrySet().stream()
                    .filter(header -> header.getKey().startsWith("X-"))
                    .flatMap(header ->
                            Stream.of(header.getKey(), header.getValue().getFirst()))
                    .toArray(String[]::new);
            Supplier<Response> send = () -> source.send(method, path, headers);
            if (!method.equals("GET") && withholds.test(path, send)) {
                exchange.sendResponseHeaders(504, -1);
            } else {
                Response reply = send.get();
                exchange.sendResponseHeaders(reply.status(), reply.body().length == 0 ? -1 : reply.body().length);
                if (reply.body().length > 0) {
                    exchange.getResponseBody().write(reply.body());
                }
            }
            exchange.close();
        });
        proxy.start();
        try {
            String url = "http://127.0.0.1:" + proxy.getAddress().getPort();
            return OLD.run(
                    Terminal.command("undelete", prefix, "--at", at, "--url", url),
                    Map.of("DRIFTWOOD_TOKEN", OLD.cluster().token()));
        } finally {
            proxy.stop(0);
        }
    }

    private static List<JsonNode> firstPageOf(String bucketAndQuery) {
        return Retrying.untilOk(
                        Duration.ofMinutes(1), () -> source.send("GET", "/v1/backup/versions/" + bucketAndQuery))
                .json()
                .path("versions")
                .valueStream()
                .toList();
    }

    private static List<JsonNode> everythingIn(NodeClient node, String bucket) {
        var all = new ArrayList<JsonNode>();
        JsonNode page = Json.parse("{}");
        do {
            page = node.send(
                            "GET",
                            "/v1/backup/versions/" + bucket + "?after="
                                    + NodeClient.escape(page.path("after").asText()) + "&before="
                                    + page.path("before").asLong())
                    .orThrow()
                    .json();
            for (JsonNode version : page.path("versions")) {
                String id = version.path("version_id").asText().replaceFirst("^0$", "null");
                Response bytes = node.send(
                        "GET",
                        NodeClient.path(bucket + "/" + version.path("key").asText()) + "?versionId=" + id);
                all.add(((ObjectNode) version)
                        .put("bytes", bytes.ok() ? Arrays.hashCode(bytes.body()) : bytes.status())
                        .remove(List.of("version_id", "number")));
            }
        } while (page.path("more").asBoolean());
        return all;
    }

    private static LocalCluster start(Terminal terminal, int nodes) {
        return LocalCluster.createDetached(terminal.dir(), ClusterSpec.of(nodes, 0))
                .start();
    }

    private static void set(String target, String body) {
        source.send("PUT", "/" + target, BodyPublishers.ofString(body)).orThrow();
    }

    private static JsonNode backUp(String... options) {
        return OLD.succeeds(Stream.concat(Stream.of("backup", "--json", "--to", FOLDER.toString()), Stream.of(options))
                        .toArray(String[]::new))
                .json();
    }

    private static Path fileWhere(Predicate<File> test) throws IOException {
        try (var files = Files.walk(FOLDER)) {
            return files.filter(file -> Files.isRegularFile(file) && test.test(file.toFile()))
                    .findAny()
                    .orElseThrow();
        }
    }
}
