package dev.driftwood.lab.invocation;

import static dev.driftwood.lab.invocation.TestCluster.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.driftwood.client.Response;
import dev.driftwood.lab.Parallel;
import dev.driftwood.lab.client.Retrying;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Indexes and scans as users reach them, on real nodes. */
class BucketIndexTest {
    private static final String INDEX = "/v1/buckets/test/index";
    private static final String SCAN = "/v1/buckets/test/scan";

    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = TestCluster.on(LAB.start(ClusterSpec.of(3, 0)));
        cluster.deployGuest("is-folder", "is_folder");
    }

    @Test
    void aBucketThatIsIndexedWhileItIsWrittenListsAndScansEveryKey() {
        // They are long enough for ranges to split.
        List<String> keys = IntStream.range(1000, 1400)
                .mapToObj(i -> "long/" + i + "x".repeat(900))
                .toList();
        putAll(keys.subList(0, 150));

        choose("full").orThrow();
        putAll(keys.subList(150, keys.size()));
        await().atMost(PATIENCE).until(() -> indexes().equals("[{\"folder_shape\":null,\"state\":\"ready\"}]"));

        String listed = get("/test?list-type=2&prefix=long/").text();
        assertThat(Pattern.compile("<Key>(.*?)</Key>").matcher(listed).results().map(key -> key.group(1)))
                .containsExactlyElementsOf(keys);
        assertThat(Stream.of(0, 1)
                        .flatMap(part -> scan("part=" + part + "&parts=2").stream())
                        .sorted())
                .containsExactlyElementsOf(keys);
    }

    @Test
    void aProgramThatOftenMissesFilesGetsAnIndexAndStillFindsFoldersThatAreNamedLikeThem() {
        choose("auto").orThrow();
        putAll(List.of("old.jpg/small"));

        await().atMost(PATIENCE)
                .until(() -> !isFolder("missing.jpg")
                        && indexes().equals("[{\"folder_shape\":\".jpg\",\"state\":\"ready\"}]"));
        putAll(List.of("new.jpg/small"));

        assertThat(Stream.of("old.jpg", "missing.jpg", "new.jpg").filter(BucketIndexTest::isFolder))
                .containsExactly("old.jpg", "new.jpg");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "limit=0",
                "limit=x",
                "part=2&parts=2",
                "part=0",
                "parts=2",
                "from=",
                "from=!",
                "from=e30",
                "from=eyJiZWd1biI6W119"
            })
    void aScanRefusesWhatItDoesNotUnderstand(String query) {
        assertThat(cluster.client().send("GET", SCAN + "?" + query).status()).isEqualTo(400);
    }

    @Test
    void anUnknownModeOrBucketIsRefused() {
        assertThat(choose("all").status()).isEqualTo(400);
        assertThat(cluster.client().send("GET", "/v1/buckets/absent/index").status())
                .isEqualTo(404);
        assertThat(cluster.client().send("GET", "/v1/buckets/absent/scan").status())
                .isEqualTo(404);
        assertThat(cluster.client().send("GET", "/v1/buckets/_system/scan").status())
                .isEqualTo(400);
    }

    private static List<String> scan(String start) {
        List<String> keys = new ArrayList<>();
        for (Optional<String> query = Optional.of(start); query.isPresent(); ) {
            JsonNode page = get(SCAN + "?prefix=long/&limit=20&" + query.get()).json();
            keys.addAll(page.findValuesAsText("key"));
            query = Optional.ofNullable(page.path("next").textValue()).map(next -> "from=" + next);
        }
        return keys;
    }

    private static boolean isFolder(String key) {
        return Retrying.untilEnded(PATIENCE, () -> cluster.client().invoke("is-folder", Map.of("path", "/test/" + key)))
                .result()
                .equals("true");
    }

    private static void putAll(List<String> keys) {
        var _ = Parallel.map(
                keys,
                8,
                key -> Retrying.untilOk(PATIENCE, () -> cluster.client().put("test/" + key, "")));
    }

    private static Response choose(String mode) {
        return cluster.client().send("PUT", INDEX, BodyPublishers.ofString("{\"mode\": \"" + mode + "\"}"));
    }

    private static String indexes() {
        return get(INDEX).json().path("indexes").toString();
    }

    private static Response get(String target) {
        return Retrying.untilOk(PATIENCE, () -> cluster.client().send("GET", target));
    }
}
