package dev.driftwood.lab.chaos.history;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.driftwood.client.InvocationReply.Write;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What a client got back. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
@JsonSubTypes({
    @JsonSubTypes.Type(Reply.NeverSent.class),
    @JsonSubTypes.Type(Reply.Silence.class),
    @JsonSubTypes.Type(Reply.Problem.class),
    @JsonSubTypes.Type(Reply.Saved.class),
    @JsonSubTypes.Type(Reply.Found.class),
    @JsonSubTypes.Type(Reply.Listed.class),
    @JsonSubTypes.Type(Reply.Holders.class),
    @JsonSubTypes.Type(Reply.Standing.class)
})
public sealed interface Reply {
    /** No connection could be made, so the request had no effect. */
    record NeverSent() implements Reply {}

    /** No whole reply came. */
    record Silence(String why) implements Reply {
        /** The client stopped waiting, and the node had not closed the connection. */
        @JsonIgnore
        public boolean isTheClientsChoice() {
            return why.contains("HttpTimeoutException");
        }
    }

    /** Any status but a success, for a request that is not about an invocation. */
    record Problem(int status, String text) implements Reply {}

    /** The version is zero if the reply names none. */
    record Saved(long version) implements Reply {}

    /**
     * @param lines the label of each line, for the last read of an object that is appended to
     * @param flaw what an independent look at a function's output found wrong with it
     */
    record Found(
            long version,
            Digest content,
            @Nullable List<String> lines,
            @Nullable String flaw) implements Reply {}

    /** The size of each object under a prefix, from all pages. */
    record Listed(Map<String, Long> sizes) implements Reply {}

    record Holders(List<String> nodes) implements Reply {}

    /**
     * How an invocation stands.
     *
     * @param route where it resumed after each effect, for people to read
     */
    record Standing(
            int status,
            String state,
            String result,
            List<Write> writes,
            String error,
            long functionVersion,
            String route)
            implements Reply {
        public boolean succeeded() {
            return state.equals("succeeded");
        }

        public boolean ended() {
            return succeeded() || state.equals("failed");
        }

        /** Empty unless it failed or was refused. */
        public String errorCode() {
            return error.split(":", 2)[0];
        }

        public boolean accepted() {
            return ended() || state.equals("pending");
        }
    }
}
