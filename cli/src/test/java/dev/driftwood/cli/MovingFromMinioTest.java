package dev.driftwood.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.driftwood.base.Concurrently;
import dev.driftwood.client.NodeClient;
import dev.driftwood.client.Response;
import dev.driftwood.lab.client.Retrying;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LocalCluster;
import dev.driftwood.tooling.Json;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A seeded move from a real store against a model, with writes and deletes at both stores, and with the operator's tools in between. */
class MovingFromMinioTest {
    private static final Duration PATIENCE = Duration.ofMinutes(3);
    private static final long SEED = Long.getLong("seed", 90);
    private static final int KEYS = 200;
    private static final int STEPS_IN_A_PHASE = 30;
    private static final String BUCKET = "photos";
    private static final String ABSENT = "";
    private static final Pattern LISTED = Pattern.compile("<Key>(.*?)</Key>");
    private static final Pattern TOKEN = Pattern.compile("<NextContinuationToken>(.*?)</");

    private final Random random = new Random(SEED);
    private final Terminal terminal = new Terminal();

    /** What was last written or deleted here. */
    private final Map<String, String> ours = new HashMap<>();

    /** All that the origin has had for a key, of which a copy may be any until the move is done. */
    private final Map<String, List<String>> theirs = new HashMap<>();

    @TempDir
    Path folder;

    private Minio minio;
    private NodeClient site;

    @BeforeAll
    static void needMinio() {
        assumeTrue(Files.isExecutable(Minio.PROGRAM), "MinIO is not installed");
    }

    @BeforeEach
    void start() throws IOException {
        minio = new Minio(folder);
        minio.createBucket(BUCKET);
        site = LocalCluster.createDetached(terminal.dir(), ClusterSpec.of(1, 0))
                .start()
                .client();
        ok(() -> site.createBucket(BUCKET));
    }

    @AfterEach
    void end() {
        minio.close();
        terminal.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void allThatEitherStoreWasGivenIsThereAtTheEnd(boolean isVersioned) {
        if (isVersioned) {
            ok(() -> site.send(
                    "PUT",
                    "/photos?versioning",
                    BodyPublishers.ofString(
                            "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")));
        }
        keys().filter(_ -> random.nextInt(8) > 0).forEach(key -> changeThere(key, content()));
        follow(Map.of());
        takeSteps(true);
        undoAMistake(isVersioned);
        // At this rate it is far from done when it is stopped.
        follow(Map.of("copy_rest", true, "bytes_per_second", 16));
        takeSteps(true);
        follow(Map.of());
        takeSteps(true);
        mendFromABackup();
        takeSteps(true);
        IntStream.range(0, 10).forEach(i -> changeThere(key(KEYS + i), content()));

        String beforeTheEnd = UndeleteTest.moment();
        ok(() -> site.delete("photos/" + key(KEYS)));
        follow(Map.of("copy_rest", true));
        do {
            takeSteps(false);
        } while (!ok(() -> site.send("GET", "/v1/origins/photos"))
                .json()
                .path("state")
                .asText()
                .equals("done"));
        minio.close();
        terminal.succeeds("undelete", "photos/" + key(KEYS), "--at", beforeTheEnd);

        // What the origin has deleted may have been copied before.
        theirs.replaceAll((_, all) -> all.getLast().equals(ABSENT) ? all : List.of(all.getLast()));
        Stream.concat(keys(), theirs.keySet().stream()).distinct().forEach(this::check);
        assertRestoresAs(contentsOf(site));
    }

    /** From a place in that folder, MinIO says too early that nothing follows. */
    @Test
    void aFolderWithManyNeighboursIsListedAndBackedUpWhole() {
        List<String> keys = Stream.of(
                        IntStream.range(0, 150).mapToObj("a-%04d"::formatted),
                        IntStream.range(0, 1900).mapToObj("a/b/%04d"::formatted),
                        Stream.of("a0", "z/last"))
                .flatMap(some -> some)
                .toList();
        Concurrently.forEach(keys, 8, key -> minio.put(BUCKET, key, ""));
        follow(Map.of());

        assertThat(listingOf(site)).isEqualTo(keys);
        assertThat(terminal.succeeds("backup", "--to", place(), "--json")
                        .json()
                        .path("versions")
                        .asInt())
                .isEqualTo(keys.size());
    }

    @Test
    void aRestoredBucketThatFollowsAgainKeepsItsDeletes() {
        List.of("deleted", "deleted-later", "written-again").forEach(key -> changeThere(key, content()));
        follow(Map.of());
        changeHere("deleted", ABSENT);
        changeHere("written-again", ABSENT);
        changeHere("written-again", content());
        terminal.succeeds("backup", "--to", place());
        changeThere("new", content());

        try (var fresh = new Terminal()) {
            site = LocalCluster.createDetached(fresh.dir(), ClusterSpec.of(1, 0))
                    .start()
                    .client();
            fresh.succeeds("restore", "--from", place());
            changeHere("deleted-later", ABSENT);
            follow(Map.of());

            theirs.keySet().forEach(this::check);
            assertThat(listingOf(site)).containsExactly("new", "written-again");
        }
    }

    @Test
    void aRestoredBucketThatFollowsAgainGetsWhatItsOriginHasOverwritten() {
        List.of("copied", "written").forEach(key -> changeThere(key, content()));
        follow(Map.of());
        changeHere("written", content());
        terminal.succeeds("backup", "--to", place());
        List.of("copied", "written").forEach(key -> changeThere(key, "overwritten"));

        try (var fresh = new Terminal()) {
            site = LocalCluster.createDetached(fresh.dir(), ClusterSpec.of(1, 0))
                    .start()
                    .client();
            fresh.succeeds("restore", "--from", place());
            follow(Map.of("copy_rest", true));
            fresh.succeeds("origin", "status", "photos", "--wait");

            assertThat(read(site, "copied")).isEqualTo("overwritten");
            check("written");
        }
    }

    private void takeSteps(boolean isOriginInUse) {
        for (int step = 0; step < STEPS_IN_A_PHASE; step++) {
            String key = key(random.nextInt(KEYS));
            switch (random.nextInt(isOriginInUse ? 7 : 4)) {
                case 0 -> changeHere(key, content());
                case 1 -> changeHere(key, ABSENT);
                case 2, 3 -> check(key);
                case 4 -> changeThere(key, ABSENT);
                default -> changeThere(key, content());
            }
        }
        Set<String> listed = Set.copyOf(listingOf(site));
        keys().forEach(key -> assertThat(allowedFor(key))
                .as("%s in a listing with seed %d", key, SEED)
                .anyMatch(text -> text.equals(ABSENT) != listed.contains(key)));
    }

    /** Most of these objects are still only at the origin. */
    private void undoAMistake(boolean isVersioned) {
        String before = UndeleteTest.moment();
        List<String> victims = keys().filter(key -> key.startsWith("user-1/")).toList();
        victims.forEach(key -> ok(() -> isVersioned && key.endsWith("0")
                ? site.put("photos/" + key, "a mistake")
                : site.delete("photos/" + key)));

        terminal.succeeds("undelete", "photos/user-1/", "--at", before);

        victims.forEach(key -> ours.put(key, check(key)));
    }

    private void mendFromABackup() {
        terminal.succeeds("backup", "--to", place(), "--keep", "1");
        Map<String, String> saved =
                keys().filter(key -> key.startsWith("user-2/")).collect(Collectors.toMap(key -> key, this::check));
        saved.keySet().forEach(key -> changeHere(key, ABSENT));

        terminal.succeeds("restore", "--from", place(), "--prefix", "photos/user-2/");

        ours.putAll(saved);
        saved.keySet().forEach(this::check);
    }

    private void assertRestoresAs(Map<String, String> contents) {
        terminal.succeeds("backup", "--to", place(), "--keep", "1");
        try (var fresh = new Terminal()) {
            NodeClient restored = LocalCluster.createDetached(fresh.dir(), ClusterSpec.of(1, 0))
                    .start()
                    .client();
            fresh.succeeds("restore", "--from", place());
            assertThat(contentsOf(restored)).isEqualTo(contents);
        }
    }

    private void changeHere(String key, String text) {
        ok(() -> text.equals(ABSENT) ? site.delete("photos/" + key) : site.put("photos/" + key, text));
        ours.put(key, text);
    }

    private void changeThere(String key, String text) {
        if (text.equals(ABSENT)) {
            minio.delete(BUCKET, key);
        } else {
            minio.put(BUCKET, key, text);
        }
        List<String> all = theirs.computeIfAbsent(key, _ -> new ArrayList<>());
        all.remove(ABSENT);
        all.add(text);
    }

    private List<String> allowedFor(String key) {
        return ours.containsKey(key) ? List.of(ours.get(key)) : theirs.getOrDefault(key, List.of(ABSENT));
    }

    private String check(String key) {
        String text = read(site, key);
        assertThat(text).as("%s with seed %d", key, SEED).isIn(allowedFor(key));
        return text;
    }

    private static String read(NodeClient node, String key) {
        Response reply = await().atMost(PATIENCE)
                .pollInSameThread()
                .pollDelay(Duration.ZERO)
                .until(() -> node.get("photos/" + key), each -> !each.worthRetrying());
        return reply.status() == 404 ? ABSENT : reply.orThrow().text();
    }

    private static Map<String, String> contentsOf(NodeClient node) {
        return listingOf(node).stream().collect(Collectors.toMap(key -> key, key -> read(node, key)));
    }

    private static List<String> listingOf(NodeClient node) {
        var keys = new ArrayList<String>();
        for (Optional<String> query = Optional.of(""); query.isPresent(); ) {
            String target = "/photos?list-type=2" + query.get();
            String page = ok(() -> node.send("GET", target)).text();
            LISTED.matcher(page).results().forEach(match -> keys.add(match.group(1)));
            query = TOKEN.matcher(page)
                    .results()
                    .findAny()
                    .map(match -> "&continuation-token=" + NodeClient.escape(match.group(1)));
        }
        return keys;
    }

    private void follow(Map<String, Object> fields) {
        var body = new HashMap<String, Object>(Map.of(
                "endpoint",
                minio.url().toString(),
                "bucket",
                BUCKET,
                "access_key",
                Minio.ACCESS_KEY,
                "secret_key",
                Minio.SECRET_KEY));
        body.putAll(fields);
        ok(() -> site.send("PUT", "/v1/origins/photos", BodyPublishers.ofString(Json.compact(body))));
    }

    private static Response ok(Supplier<Response> send) {
        return Retrying.untilOk(PATIENCE, send);
    }

    private String place() {
        return folder.resolve("backups").toString();
    }

    private String content() {
        return "%016x".formatted(random.nextLong()).repeat(random.nextInt(16) == 0 ? 20_000 : 100);
    }

    private static Stream<String> keys() {
        return IntStream.range(0, KEYS).mapToObj(MovingFromMinioTest::key);
    }

    private static String key(int number) {
        return "user-%d/%03d".formatted(number / 20, number);
    }
}
