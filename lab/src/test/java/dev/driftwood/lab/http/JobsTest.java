package dev.driftwood.lab.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.driftwood.client.NodeClient;
import dev.driftwood.lab.Parallel;
import dev.driftwood.lab.client.Retrying;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each test has its own prefix of the bucket {@code inbox}, and replies are held to the OpenAPI file. */
class JobsTest {
    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    private static final Duration PATIENCE = Duration.ofMinutes(2);

    private static NodeClient owner;
    private static OpenApi api;

    @BeforeAll
    static void start() throws IOException {
        owner = LAB.start(ClusterSpec.of(3, 0)).deployShippedFunctions("append").client();
        api = new OpenApi(owner);
        List.of("inbox", "outputs").forEach(bucket -> Retrying.untilOk(PATIENCE, () -> owner.createBucket(bucket)));
    }

    @Test
    void aJobRunsOnceForEachObjectAndNeverForItsOwnOutputs() {
        List<String> objects = upload("own", 100);
        String body = """
                {"prefix": "inbox/own/", "function": "append", "arguments": {"key": "{object}.log", "line": "{event} {version}"}}""";
        ask("put_job", 200, "PUT", "/v1/jobs/own", body);
        owner.put("inbox/own/later", "x").orThrow();

        JsonNode job = awaitDone("own");
        assertThat(Stream.of("succeeded", "failed", "total")
                        .map(count -> job.path(count).asInt()))
                .containsExactly(100, 0, 100);
        ask("put_job", 200, "PUT", "/v1/jobs/own", body);
        ask("put_job", 409, "PUT", "/v1/jobs/own", body.replace(".log", ".other"));
        assertThat(find("own")).isEqualTo(job);
        assertThat(ask("find_job", 200, "GET", "/v1/jobs/own?wait=40", "")).isEqualTo(job);
        ask("find_job", 400, "GET", "/v1/jobs/own?wait=41", "");
        assertThat(objects).map(object -> owner.get(object + ".log").text()).containsOnly("write 1\n");
        assertThat(owner.send("GET", "/v1/triggers/own").status()).isEqualTo(404);
        assertThat(owner.send("DELETE", "/v1/triggers/jobs/own").status()).isEqualTo(404);
    }

    @Test
    void aJobKeepsToItsRateAndItsPauseAndOneOfTheSameNameStartsAfresh() {
        List<String> objects = upload("slow", 40);
        ask("put_job", 200, "PUT", "/v1/jobs/slow", logging("slow", ", \"rate\": 0.01"));
        await().atMost(PATIENCE).until(() -> find("slow").path("succeeded").asInt() > 0);
        ask("pause_job", 200, "POST", "/v1/jobs/slow/pause", "");
        ask("change_job", 200, "PATCH", "/v1/jobs/slow", "{\"rate\": null}");

        assertThat(find("slow").path("state").asText()).isEqualTo("paused");
        assertThat(find("slow").path("succeeded").asInt())
                .as("about one for each node")
                .isLessThan(10);
        ask("resume_job", 200, "POST", "/v1/jobs/slow/resume", "");
        awaitDone("slow");
        assertThat(linesOf("slow")).containsExactlyInAnyOrderElementsOf(objects);

        ask("delete_job", 200, "DELETE", "/v1/jobs/slow", "");
        ask("find_job", 404, "GET", "/v1/jobs/slow", "");
        ask("put_job", 200, "PUT", "/v1/jobs/slow", logging("slow", ""));
        assertThat(awaitDone("slow").path("succeeded").asInt()).isEqualTo(40);
        assertThat(linesOf("slow")).hasSize(80);
    }

    @Test
    void failuresAreListedAndCanBeRetriedOnceTheJobIsMended() {
        List<String> objects = upload("broken", 5);
        ask("put_job", 200, "PUT", "/v1/jobs/broken", "{\"prefix\": \"inbox/broken/\", \"function\": \"append\"}");
        assertThat(awaitDone("broken").path("failed").asInt()).isEqualTo(5);
        assertThat(ask("list_job_failures", 200, "GET", "/v1/jobs/broken/failures", "")
                        .findValuesAsText("object"))
                .containsExactlyInAnyOrderElementsOf(objects);

        ask("change_job", 200, "PATCH", "/v1/jobs/broken", """
                {"arguments": {"key": "outputs/broken", "line": "{object}"}}""");
        ask("retry_job_failures", 200, "POST", "/v1/jobs/broken/failures/retry", "");

        assertThat(awaitDone("broken").path("failed").asInt()).isZero();
        assertThat(linesOf("broken")).containsExactlyInAnyOrderElementsOf(objects);
    }

    @Test
    void aJobWritesNothingForObjectsThatWereDeletedAfterItsWalkAndCountsThemNowhere() {
        List<String> objects = upload("erased", 40);
        owner.put("outputs/erased", "").orThrow();
        ask("put_job", 200, "PUT", "/v1/jobs/erased", logging("erased", ", \"rate\": 0.01"));
        await().atMost(PATIENCE).until(() -> find("erased").path("total").asInt() == 40);
        objects.forEach(object -> owner.delete(object).orThrow());
        List<String> before = linesOf("erased");

        ask("change_job", 200, "PATCH", "/v1/jobs/erased", "{\"rate\": null}");

        JsonNode job = awaitDone("erased");
        assertThat(linesOf("erased")).isEqualTo(before).hasSizeLessThan(40);
        assertThat(Stream.of("succeeded", "failed", "total")
                        .map(count -> job.path(count).asInt()))
                .containsExactly(before.size(), 0, before.size());
    }

    @Test
    void aJobServesAnObjectWhoseOverwriteWasTakenBackButNotOneThatWasMadeAnew() {
        Retrying.untilOk(PATIENCE, () -> owner.createBucket("versioned"));
        owner.send("PUT", "/versioned?versioning", BodyPublishers.ofString("""
                <VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>""")).orThrow();
        List<String> objects =
                IntStream.range(0, 40).mapToObj(i -> "versioned/undone/" + i).toList();
        objects.forEach(object -> owner.put(object, "x").orThrow());
        owner.put("outputs/undone", "").orThrow();
        ask(
                "put_job",
                200,
                "PUT",
                "/v1/jobs/undone",
                logging("undone", ", \"rate\": 0.01").replace("inbox", "versioned"));
        await().atMost(PATIENCE).until(() -> find("undone").path("total").asInt() == 40);
        for (String object : objects.subList(0, 20)) {
            String wrong = owner.put(object, "wrong").header("x-amz-version-id").orElseThrow();
            owner.send("DELETE", "/" + object + "?versionId=" + wrong).orThrow();
        }
        for (String object : objects.subList(20, 40)) {
            owner.delete(object).orThrow();
            owner.put(object, "new").orThrow();
        }
        var expected = new HashSet<>(linesOf("undone"));
        expected.addAll(objects.subList(0, 20));

        ask("change_job", 200, "PATCH", "/v1/jobs/undone", "{\"rate\": null}");

        assertThat(awaitDone("undone").path("total").asInt()).isEqualTo(expected.size());
        assertThat(linesOf("undone")).containsExactlyInAnyOrderElementsOf(expected);
    }

    @Test
    void aKeyHasPowerOnlyOverItsOwnJobs() {
        JsonNode key =
                owner.send("POST", "/v1/keys", BodyPublishers.ofString("""
                {"read": ["inbox/tenant/"], "invoke": ["append"]}""")).json();
        var tenant = new NodeClient(owner.url(), key.path("token").asText());
        upload("tenant", 1);
        ask("put_job", 200, "PUT", "/v1/jobs/empty", logging("empty", ""));

        assertThat(tenant.send("PUT", "/v1/jobs/wide", BodyPublishers.ofString(logging("empty", "")))
                        .status())
                .isEqualTo(403);
        assertThat(tenant.send("POST", "/v1/jobs/empty/pause").status()).isEqualTo(404);
        tenant.send("PUT", "/v1/jobs/tenant", BodyPublishers.ofString(logging("tenant", "")))
                .orThrow();
        ask("change_job", 403, "PATCH", "/v1/jobs/tenant", "{\"function\": \"sample\"}");
        assertThat(api.check("list_jobs", 200, tenant.send("GET", "/v1/jobs"))
                        .json()
                        .findValuesAsText("name"))
                .containsExactly("tenant");
        assertThat(awaitDone("tenant").path("failed").asInt())
                .as("it may not write")
                .isOne();
        assertThat(awaitDone("empty").path("total").asText()).isEqualTo("0");
    }

    @Test
    void aTriggerForExistingObjectsTakesEachOnceThoughUploadsGoOnWhileItIsMade() {
        var objects = new ArrayList<>(upload("both", 50));
        var made = CompletableFuture.runAsync(
                () -> ask("put_trigger", 200, "PUT", "/v1/triggers/both", logging("both", ", \"existing\": true")));
        do {
            objects.add("inbox/both/new" + objects.size());
            owner.put(objects.getLast(), "x").orThrow();
        } while (!made.isDone() && objects.size() < 200);
        made.join();
        objects.addAll(upload("both/after", 5));

        awaitDrained("both", objects.size());
        assertThat(linesOf("both")).containsExactlyInAnyOrderElementsOf(objects);
    }

    @Test
    void aTriggerTakesWritesAndDeletesOfItsSuffixesInOrder() {
        String body = """
                {"prefix": "inbox/gone/", "on": ["write", "delete"], "suffixes": [".jpg"], "function": "append",
                 "arguments": {"key": "outputs/gone", "line": "{event} {key}"}}""";
        ask("put_trigger", 200, "PUT", "/v1/triggers/gone", body);
        ask("put_trigger", 409, "PUT", "/v1/triggers/gone", body.replace(".jpg", ".png"));
        ask("put_trigger", 409, "PUT", "/v1/triggers/gone", body.replace("\"write\", ", ""));
        owner.delete("inbox/gone/never.jpg").orThrow();
        owner.put("outputs/gone", "").orThrow();
        for (int lines = 1; lines < 5; lines += 2) {
            owner.put("inbox/gone/a.JPG", "x").orThrow();
            owner.put("inbox/gone/a.xmp", "x").orThrow();
            awaitDrained("gone", lines);
            owner.delete("inbox/gone/a.xmp").orThrow();
            owner.delete("inbox/gone/a.JPG").orThrow();
        }
        owner.put("inbox/gone/a.JPG", "x").orThrow();
        awaitDrained("gone", 5);
        owner.send("PUT", "/inbox?lifecycle", BodyPublishers.ofString("""
                <LifecycleConfiguration><Rule><Filter><Prefix>gone/</Prefix></Filter><Status>Enabled</Status>
                <Expiration><Date>2020-01-01T00:00:00Z</Date></Expiration></Rule></LifecycleConfiguration>""")).orThrow();

        awaitDrained("gone", 6);
        assertThat(owner.get("outputs/gone").text()).isEqualTo("write gone/a.JPG\ndelete gone/a.JPG\n".repeat(3));
    }

    @Test
    void aWriteThatRacesItsDeleteIsActedOnBeforeThatOrNeverAndEveryDeleteIsInOrder() {
        ask("put_trigger", 200, "PUT", "/v1/triggers/raced", """
                {"prefix": "inbox/raced/", "on": ["write", "delete"], "function": "append",
                 "arguments": {"key": "outputs/raced", "line": "{event} {version}"}}""");
        owner.put("outputs/raced", "").orThrow();
        var expected = new ArrayList<String>();
        for (int version = 1; version < 60; version += 2) {
            owner.put("inbox/raced/a", "x").orThrow();
            // Every fifth delete waits, so that both orders occur.
            String write = "write " + version;
            if (version % 5 == 0) {
                await().atMost(PATIENCE).until(() -> linesOf("raced").contains(write));
            }
            owner.delete("inbox/raced/a").orThrow();
            linesOf("raced").stream().filter(write::equals).limit(1).forEach(expected::add);
            expected.add("delete " + (version + 1));
        }

        awaitDrained("raced", expected.size());
        assertThat(linesOf("raced")).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            'rate': 0             | rate
            'rate': 'fast'        | rate
            'suffixes': '.jpg'    | suffixes
            'suffixes': ['*.jpg'] | star
            'on': ['delete']      | needs
            'on': []              | needs
            'existing': true      | existing
            """, quoteCharacter = '"')
    void aBadFieldIsRefusedWithItsReason(String field, String reason) {
        JsonNode reply = ask("put_job", 400, "PUT", "/v1/jobs/bad", logging("bad", ", " + field.replace('\'', '"')));
        assertThat(reply.at("/error/message").asText()).contains(reason);
    }

    private static List<String> upload(String folder, int count) {
        List<String> objects = IntStream.range(0, count)
                .mapToObj(i -> "inbox/" + folder + "/" + i)
                .toList();
        Parallel.forEach(objects, object -> Retrying.untilOk(PATIENCE, () -> owner.put(object, "x")));
        return objects;
    }

    private static String logging(String name, String moreFields) {
        return """
                {"prefix": "inbox/%s/", "function": "append", "arguments": {"key": "outputs/%s", "line": "{object}"}%s}""".formatted(name, name, moreFields);
    }

    private static List<String> linesOf(String name) {
        return owner.get("outputs/" + name).text().lines().toList();
    }

    private static JsonNode ask(String operation, int status, String method, String path, String body) {
        return api.check(operation, status, owner.send(method, path, BodyPublishers.ofString(body)))
                .json();
    }

    private static JsonNode find(String name) {
        return ask("find_job", 200, "GET", "/v1/jobs/" + name, "");
    }

    private static JsonNode awaitDone(String name) {
        return await().atMost(PATIENCE)
                .until(() -> find(name), job -> job.path("state").asText().equals("done"));
    }

    private static void awaitDrained(String trigger, int lines) {
        await().atMost(PATIENCE).until(() -> linesOf(trigger).size() >= lines);
        await().atMost(PATIENCE)
                .until(
                        () -> ask("find_trigger", 200, "GET", "/v1/triggers/" + trigger, "")
                                .path("backlog"),
                        backlog -> backlog.path("waiting").asInt()
                                        + backlog.path("running").asInt()
                                == 0);
    }
}
