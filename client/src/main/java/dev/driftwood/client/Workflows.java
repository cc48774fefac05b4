package dev.driftwood.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;

/** A cluster's workflows. Each call resends, and ends, as those of its {@link DriftwoodClient} do. Thread-safe. */
public final class Workflows {
    private static final String PATH = "/v1/workflows";

    /** Longer than any workflow may live. */
    private static final Duration FOR_EVER = Duration.ofDays(3650);

    private final DriftwoodClient client;
    private final String preference;

    /**
     * @param next what to pass as {@code from} for the following page, which even an empty one may have
     * @param unreachableShards did not answer, so their workflows are missing
     */
    public record Page(List<Workflow> workflows, Optional<String> next, int unreachableShards) {}

    Workflows(DriftwoodClient client, String preference) {
        this.client = client;
        this.preference = preference;
    }

    /** The workflows that it starts do not give way to other calls. */
    public Workflows inForeground() {
        return new Workflows(client, "foreground");
    }

    /** Returns as soon as the workflow is accepted. */
    public Workflow start(String function, Object arguments) throws DriftwoodException, InterruptedException {
        return start(function, arguments, UUID.randomUUID().toString());
    }

    /** Starts with the same id, from any process, are one workflow. */
    public Workflow start(String function, Object arguments, String id)
            throws DriftwoodException, InterruptedException {
        String path = "/v1/functions/" + UrlEscaping.escape(function) + "/workflows";
        return new Workflow(client.create(path, arguments, id, false, preference, client.newSchedule()));
    }

    /** The workflow as it is now, or nothing if it has not been accepted or its record has expired. */
    public Optional<Workflow> find(String id) throws RefusedException, InterruptedException {
        return client.get(pathOf(id), client.newSchedule()).map(Workflow::new);
    }

    /** Waits for its end, however long that takes. The client's timeout bounds only each look at it. */
    public Workflow await(String id) throws OutcomeUnknownException, InterruptedException {
        return await(id, running -> {});
    }

    /** @param progress is told of it at least once a second while it runs */
    public Workflow await(String id, Consumer<Workflow> progress) throws OutcomeUnknownException, InterruptedException {
        var looks = new RetrySchedule(FOR_EVER);
        try {
            do {
                Workflow found =
                        find(id).orElseThrow(() -> new OutcomeUnknownException(id, "the cluster has no record of it"));
                if (found.hasEnded()) {
                    return found;
                }
                progress.accept(found);
            } while (looks.pause(Duration.ZERO));
            throw new OutcomeUnknownException(id, "it has not ended yet");
        } catch (RefusedException e) {
            throw new OutcomeUnknownException(id, e.getMessage());
        }
    }

    /** The workflow may still be taking its last steps when this returns. */
    public Workflow cancel(String id) throws DriftwoodException, InterruptedException {
        return change("DELETE", pathOf(id), id);
    }

    /** Resumes a failed workflow from its last checkpoint. */
    public Workflow retry(String id) throws DriftwoodException, InterruptedException {
        return change("POST", pathOf(id) + "/retry", id);
    }

    /** The newest first. */
    public Page list(Optional<Workflow.State> state, Optional<String> function, int limit, Optional<String> from)
            throws RefusedException, InterruptedException {
        String query = "?limit=" + limit
                + parameter("state", state.map(wanted -> wanted.name().toLowerCase(Locale.ROOT)))
                + parameter("function", function)
                + parameter("from", from);
        JsonNode page = client.get(PATH + query, client.newSchedule())
                .orElseThrow(() -> new RefusedException(404, "not_found", "this cluster has no workflows"));
        return new Page(
                page.path("workflows").valueStream().map(Workflow::new).toList(),
                Optional.ofNullable(page.path("next").textValue()),
                page.path("unreachable_shards").asInt());
    }

    private static String parameter(String name, Optional<String> value) {
        return value.map(given -> "&" + name + "=" + UrlEscaping.escape(given)).orElse("");
    }

    /** It names the run that it has found, so a send that is held up cannot reach a later one. */
    private Workflow change(String method, String path, String id) throws DriftwoodException, InterruptedException {
        RetrySchedule retries = client.newSchedule();
        String run = client.get(pathOf(id), retries)
                .orElseThrow(() -> new RefusedException(
                        404, "no_such_workflow", "No workflow with this id has started, or its record has expired."))
                .path("run")
                .asText();
        return new Workflow(client.change(
                method, path + "?run=" + UrlEscaping.escape(run), BodyPublishers.noBody(), id, retries, new String[0]));
    }

    private static String pathOf(String id) {
        return PATH + "/" + UrlEscaping.escape(id);
    }
}
