package dev.driftwood.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import dev.driftwood.cli.Table;
import dev.driftwood.client.Invocation;
import dev.driftwood.client.InvocationReply;
import dev.driftwood.client.Response;
import dev.driftwood.tooling.CommandException;
import dev.driftwood.tooling.Json;
import java.util.regex.Pattern;

/** Puts a node's replies into words. */
public final class Replies {
    private static final Pattern S3_MESSAGE = Pattern.compile("<Message>(.*?)</Message>");

    private Replies() {}

    /** The response if it is a success. Otherwise throws the node's reason, and what to do about it. */
    public static Response require(Response response) {
        if (response.ok()) {
            return response;
        }
        String text = response.text().strip();
        var s3 = S3_MESSAGE.matcher(text);
        String reason = text.startsWith("{")
                ? Json.parse(text).at("/error/message").asText(text)
                : s3.find() ? s3.group(1) : response.toString();
        throw new CommandException(reason + advice(response.status()));
    }

    static String advice(int status) {
        return switch (status) {
            case 401 -> "\nCheck $DRIFTWOOD_TOKEN, or the token in cluster.json.";
            case 429, 503 -> "\nNothing was changed. Try again, and see ./driftwood status if it goes on.";
            case 504 -> "\nIt may still take effect. See ./driftwood status.";
            default -> "";
        };
    }

    /** An invocation's whole record: its state, where it went, what it wrote, and what it printed and logged. */
    static void printRecord(Invocation invocation) {
        var reply = new InvocationReply(200, invocation.json());
        System.out.println("Invocation " + reply.id() + ": " + reply.state());
        JsonNode record = invocation.json();
        System.out.println("Sent at " + record.path("sent").asText() + " by "
                + record.path("access_key").asText("the owner")
                + (record.hasNonNull("arguments") ? ", with " + record.path("arguments") : ""));
        if (!reply.errorMessage().isEmpty()) {
            System.out.println(reply.errorCode() + ": " + reply.errorMessage());
        }
        if (!reply.trace().isEmpty()) {
            var hops = new Table("EFFECT", "OBJECT", "PLACEMENT", "RESUMED ON", "CONTINUATION");
            for (InvocationReply.Hop hop : reply.trace()) {
                String moved = hop.placement().equals("ship") ? hop.continuationBytes() + " bytes" : "stayed";
                String branch = hop.task() == 0 ? "" : "  task " + hop.task() + ": ";
                hops.add(branch + hop.effect(), hop.key(), hop.placement(), hop.node(), moved);
            }
            System.out.println();
            hops.print();
            System.out.println();
        }
        reply.writes().forEach(write -> System.out.println("Wrote " + write.key() + ", version " + write.version()));
        printResultAndLog(record);
    }

    static void printResultAndLog(JsonNode record) {
        String result = record.path("result").asText("");
        if (!result.isEmpty()) {
            System.out.println("Result: " + result.stripTrailing());
        }
        String log = record.path("log").asText("");
        if (!log.isEmpty()) {
            System.out.println("Log:\n" + log.stripTrailing());
        }
    }
}
