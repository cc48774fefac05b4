package dev.driftwood.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Locale;
import java.util.Optional;

/**
 * A workflow, as a node last told of it. Whatever its end, it keeps what its steps have committed.
 *
 * @param json its whole record
 */
public record Workflow(JsonNode json) {
    public enum State {
        RUNNING,
        SUCCEEDED,
        FAILED,
        CANCELLED
    }

    public String id() {
        return json.path("id").asText();
    }

    public State state() {
        return State.valueOf(json.path("state").asText().toUpperCase(Locale.ROOT));
    }

    public boolean hasEnded() {
        return state() != State.RUNNING;
    }

    /** Its own committed steps. */
    public long steps() {
        return json.path("steps").asLong();
    }

    /** Those that it has started so far, with the children of its children. */
    public long children() {
        return json.path("children").asLong();
    }

    public long endedChildren() {
        return json.path("children_ended").asLong();
    }

    /** What the function printed, over all its steps. */
    public String result() {
        return json.path("result").asText("");
    }

    public Optional<Invocation.Failure> failure() {
        return Invocation.failureIn(json);
    }
}
