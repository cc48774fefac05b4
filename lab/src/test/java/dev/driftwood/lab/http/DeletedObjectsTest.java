package dev.driftwood.lab.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.driftwood.client.NodeClient;
import dev.driftwood.client.Response;
import dev.driftwood.lab.chaos.history.Request;
import dev.driftwood.lab.chaos.history.Script;
import dev.driftwood.lab.chaos.history.Script.Action;
import dev.driftwood.lab.client.Retrying;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.tooling.Checkout;
import dev.driftwood.tooling.Folders;
import dev.driftwood.tooling.Json;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What a trigger commits once its object has been deleted. Events wait for their function, so each test's deletes come first. */
class DeletedObjectsTest {
    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    private static final Duration PATIENCE = Duration.ofMinutes(1);

    private static NodeClient owner;

    @BeforeAll
    static void start() throws IOException {
        owner = LAB.start(ClusterSpec.of(3, 0)).client();
        List.of("inbox", "versioned", "outputs")
                .forEach(bucket -> Retrying.untilOk(PATIENCE, () -> owner.createBucket(bucket)));
        owner.send(
                        "PUT",
                        "/versioned?versioning",
                        BodyPublishers.ofString(
                                "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"))
                .orThrow();
    }

    @Test
    void onlyDeletesAndTheWritesSinceTheLastOneAreActedOnAndInOrder() {
        Runnable events = () -> {
            put("inbox/order/a");
            delete("inbox/order/a");
            put("inbox/order/a");
            put("inbox/order/a");
        };

        trigger("inbox/order/", List.of("write", "delete"), events, step(Action.APPEND, "outputs/order"));

        assertThat(versionsIn("outputs/order")).containsExactly(2L, 3L, 4L);
        assertThat(owner.send("GET", "/v1/invocations?state=failed").json().findValuesAsText("code"))
                .contains("object_deleted");
    }

    @Test
    void aCallThatRewritesItsObjectDoesNotBringItBack() {
        Runnable events = () -> {
            put("inbox/rewritten/a");
            delete("inbox/rewritten/a");
        };

        trigger("inbox/rewritten/", List.of("write"), events, step(Action.PUT, "{object}"));

        assertThat(owner.get("inbox/rewritten/a").status()).isEqualTo(404);
    }

    @Test
    void aCallThatFailsOverItsMissingObjectIsNotListed() {
        Runnable events = () -> {
            put("inbox/missed/a");
            delete("inbox/missed/a");
        };

        trigger(
                "inbox/missed/",
                List.of("write"),
                events,
                step(Action.READ, "{object}"),
                step(Action.FAIL, "{object}"));

        assertThat(owner.send("GET", "/v1/invocations?state=failed&function=missed")
                        .json()
                        .findValuesAsText("code"))
                .containsExactly("object_deleted");
    }

    @Test
    void aCallMayMoveItsObject() {
        trigger(
                "inbox/moved/",
                List.of("write"),
                () -> put("inbox/moved/a"),
                step(Action.READ, "{object}"),
                step(Action.PUT, "outputs/{key}"),
                step(Action.DELETE, "{object}"));

        assertThat(owner.get("inbox/moved/a").status()).isEqualTo(404);
        assertThat(versionsIn("outputs/moved/a")).containsExactly(1L);
    }

    @Test
    void aCallThatFindsItsObjectMissingMayDeleteItsOutput() {
        Runnable events = () -> {
            put("outputs/cleaned/a");
            put("inbox/cleaned/a");
            delete("inbox/cleaned/a");
        };

        trigger(
                "inbox/cleaned/",
                List.of("write"),
                events,
                step(Action.READ, "{object}"),
                step(Action.DELETE, "outputs/{key}"));

        assertThat(owner.get("outputs/cleaned/a").status()).isEqualTo(404);
    }

    @Test
    void removingTheCurrentVersionIsADeleteAndRemovingAMarkerUndoesOne() {
        Runnable events = () -> {
            put("versioned/kept/hidden");
            deleteVersion("versioned/kept/hidden", delete("versioned/kept/hidden"));
            put("versioned/kept/erased");
            deleteVersion("versioned/kept/erased", put("versioned/kept/erased"));
        };

        trigger("versioned/kept/", List.of("write"), events, step(Action.APPEND, "outputs/{key}"));

        assertThat(versionsIn("outputs/kept/hidden")).containsExactly(1L, 3L);
        assertThat(versionsIn("outputs/kept/erased")).containsExactly(3L);
    }

    /** Runs the steps for the events once all of those have happened. No failure may be listed. */
    private static void trigger(String prefix, List<String> on, Runnable events, Script.Step... steps) {
        String name = prefix.split("/", -1)[1];
        byte[] probe = Folders.readBytes(Checkout.root().resolve("build/chaos/probe.wasm"));
        owner.deploy(name, probe).orThrow();
        var body =
                Map.of("prefix", prefix, "on", on, "function", name, "arguments", new Script(name, List.of(steps), 0));
        owner.send("PUT", "/v1/triggers/" + name, BodyPublishers.ofString(Json.compact(body)))
                .orThrow();
        owner.send("DELETE", "/v1/functions/" + name).orThrow();
        events.run();
        owner.deploy(name, probe).orThrow();
        JsonNode drained = await().atMost(PATIENCE)
                .until(
                        () -> owner.send("GET", "/v1/triggers/" + name).json().path("backlog"),
                        backlog -> backlog.path("waiting").asInt()
                                        + backlog.path("running").asInt()
                                        + backlog.path("unreachable_shards").asInt()
                                == 0);
        assertThat(drained.path("failed").asText()).isEqualTo("0");
    }

    private static Script.Step step(Action action, String key) {
        return new Script.Step(action, List.of(key), Request.Tally.label("{version}", 0));
    }

    private static List<Long> versionsIn(String output) {
        return owner.get(output).text().lines().map(Request.Tally::versionOf).toList();
    }

    private static Response put(String object) {
        return owner.put(object, "x").orThrow();
    }

    private static Response delete(String object) {
        return owner.delete(object).orThrow();
    }

    private static void deleteVersion(String object, Response made) {
        owner.send(
                        "DELETE",
                        "/" + object + "?versionId="
                                + made.header("x-amz-version-id").orElseThrow())
                .orThrow();
    }
}
