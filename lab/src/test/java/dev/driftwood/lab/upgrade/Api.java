package dev.driftwood.lab.upgrade;

import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.driftwood.client.InvocationReply;
import dev.driftwood.client.NoReplyException;
import dev.driftwood.client.NodeClient;
import dev.driftwood.client.Response;
import dev.driftwood.lab.client.Retrying;
import dev.driftwood.lab.cluster.LabNode;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** One node's HTTP API, as a patient client uses it: it sends again while the node is busy or lacks a majority. */
record Api(NodeClient client) {
    /** Room for compiling the JavaScript runtime on a busy machine. */
    static final Duration PATIENCE = Duration.ofMinutes(3);

    static Api of(LabNode node) {
        return new Api(node.client());
    }

    /** The first reply that is final, whatever its status. */
    Response ask(String method, String target, byte[] body, String... headers) {
        return until(
                () -> client.withTimeout(PATIENCE).send(method, target, BodyPublishers.ofByteArray(body), headers),
                response -> !response.worthRetrying());
    }

    Response ask(String method, String target) {
        return ask(method, target, new byte[0]);
    }

    /** It must succeed. */
    Response send(String method, String target, String body) {
        return ask(method, target, body.getBytes(StandardCharsets.UTF_8)).orThrow();
    }

    Response get(String object) {
        return ask("GET", NodeClient.path(object));
    }

    /** Empty if the object is absent. */
    String text(String object) {
        Response response = get(object);
        return response.status() == 404 ? "" : response.orThrow().text();
    }

    Response put(String object, String text) {
        return send("PUT", NodeClient.path(object), text);
    }

    JsonNode json(String target) {
        return ask("GET", target).orThrow().json();
    }

    InvocationReply invoke(String id, String function, Object arguments) {
        return Retrying.untilEnded(PATIENCE, () -> client.invokeAs(id, function, arguments));
    }

    /** A trigger's backlog, once it fits and every shard has reported. */
    JsonNode awaitBacklog(String trigger, Predicate<JsonNode> fits) {
        return until(
                () -> json("/v1/triggers/" + trigger).path("backlog"),
                backlog -> backlog.path("unreachable_shards").asInt(-1) == 0 && fits.test(backlog));
    }

    JsonNode awaitNoBacklog(String trigger) {
        return awaitBacklog(
                trigger,
                backlog -> backlog.path("waiting").asInt(-1) == 0
                        && backlog.path("running").asInt(-1) == 0);
    }

    /** The cluster's status, once it is settled. */
    JsonNode awaitSettled() {
        return until(() -> json("/v1/cluster"), status -> status.path("settled").asBoolean());
    }

    double metric(String name) {
        return ask("GET", "/metrics")
                .text()
                .lines()
                .filter(line -> line.startsWith(name + " "))
                .mapToDouble(line -> Double.parseDouble(line.substring(name.length())))
                .sum();
    }

    static <T> T until(Supplier<T> look, Predicate<T> fits) {
        return await().pollDelay(Duration.ZERO)
                .pollInSameThread()
                .atMost(PATIENCE)
                .ignoreException(NoReplyException.class)
                .until(look::get, fits);
    }
}
