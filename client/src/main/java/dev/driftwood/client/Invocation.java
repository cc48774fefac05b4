package dev.driftwood.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.StreamSupport;

/**
 * An accepted invocation, as a node last told of it.
 *
 * @param json its whole record, which also has its trace and its log
 */
public record Invocation(JsonNode json) {
    public enum State {
        /** It is committed, and every write is saved. */
        SUCCEEDED,
        /** This is final. It wrote nothing, and never will. */
        FAILED,
        PENDING
    }

    /** @param size of the version, if an append made it */
    public record Write(String key, long version, OptionalLong size) {
        public Write(String key, long version) {
            this(key, version, OptionalLong.empty());
        }
    }

    public record Failure(String code, String message) {}

    public String id() {
        return json.path("id").asText();
    }

    public State state() {
        return State.valueOf(json.path("state").asText().toUpperCase(Locale.ROOT));
    }

    public boolean hasEnded() {
        return state() != State.PENDING;
    }

    /** What the function printed. */
    public String result() {
        return json.path("result").asText("");
    }

    public List<Write> writes() {
        return StreamSupport.stream(json.path("writes").spliterator(), false)
                .map(write -> new Write(
                        write.path("key").asText(),
                        write.path("version").asLong(),
                        write.has("size") ? OptionalLong.of(write.path("size").asLong()) : OptionalLong.empty()))
                .toList();
    }

    public Optional<Failure> failure() {
        return failureIn(json);
    }

    static Optional<Failure> failureIn(JsonNode json) {
        return Optional.of(json.path("error"))
                .filter(JsonNode::isObject)
                .map(error -> new Failure(
                        error.path("code").asText(), error.path("message").asText()));
    }
}
