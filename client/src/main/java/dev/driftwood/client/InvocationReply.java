package dev.driftwood.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.List;

/**
 * What a node said about an invocation. Text that the reply lacks is empty.
 *
 * @param status the HTTP status
 */
public record InvocationReply(int status, JsonNode json) {
    public record Write(String key, long version) {}

    /** One effect, and the node on which the function resumed after it. Its task is 0 unless a fork's task made it. */
    public record Hop(String effect, String key, String node, String placement, long continuationBytes, int task) {}

    static InvocationReply of(Response response) {
        boolean isJson = response.text().stripLeading().startsWith("{");
        return new InvocationReply(response.status(), (isJson ? response : response.orThrow()).json());
    }

    public String id() {
        return json.path("id").asText("");
    }

    /** {@code succeeded}, {@code failed}, {@code pending}, {@code refused} or {@code unknown}. */
    public String state() {
        return json.path("state").asText("");
    }

    public boolean succeeded() {
        return state().equals("succeeded");
    }

    /** Whether it has its outcome, which will never change. */
    public boolean ended() {
        return succeeded() || state().equals("failed");
    }

    /** Whether it is pending, or the cluster is busy or lacks a majority, so that a resend may learn more. */
    public boolean worthRetrying() {
        return state().equals("pending") || Response.worthRetrying(status);
    }

    public String result() {
        return json.path("result").asText("");
    }

    /** What the function's own code used. */
    public Duration guestCpu() {
        return Duration.ofNanos(1000 * json.path("cpu_micros").asLong());
    }

    public String errorCode() {
        return json.at("/error/code").asText("");
    }

    public String errorMessage() {
        return json.at("/error/message").asText("");
    }

    public List<Write> writes() {
        return json.path("writes")
                .valueStream()
                .map(write -> new Write(
                        write.path("key").asText(), write.path("version").asLong()))
                .toList();
    }

    public List<Hop> trace() {
        return json.path("trace")
                .valueStream()
                .map(hop -> new Hop(
                        hop.path("effect").asText(),
                        hop.path("key").asText(""),
                        hop.path("node").asText(),
                        hop.path("placement").asText(),
                        hop.path("continuation_bytes").asLong(),
                        hop.path("task").asInt()))
                .toList();
    }
}
