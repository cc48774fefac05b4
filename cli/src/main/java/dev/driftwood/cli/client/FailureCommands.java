package dev.driftwood.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import dev.driftwood.cli.Table;
import dev.driftwood.client.NodeClient;
import dev.driftwood.tooling.CommandException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The subcommands for the failures of a trigger or a job. */
final class FailureCommands {
    private FailureCommands() {}

    /** What the subcommands that act on failures share. */
    abstract static class OnFailures extends NamedSubcommand {
        @Option(names = "--object", paramLabel = "BUCKET/KEY", description = "Only this object's failures.")
        @Nullable
        String object;

        void change(String method, String suffix, String verb) {
            String query =
                    object == null ? "" : (suffix.contains("?") ? "&" : "?") + "object=" + NodeClient.escape(object);
            JsonNode reply = connection.ask(method, path() + suffix + query);
            output.print(reply, () -> System.out.println(reply.path(verb).asLong() + " " + verb));
            if (reply.path("unreachable_shards").asInt() > 0) {
                throw new CommandException(
                        reply.path("unreachable_shards") + " shards did not answer. Run this again later.");
            }
        }
    }

    @Command(name = "failures", header = "List the versions for which the function failed, the newest first.")
    static final class Failures extends NamedSubcommand {
        @Option(names = "--limit", paramLabel = "N", description = "How many to list. Default: ${DEFAULT-VALUE}.")
        int limit = 100;

        @Option(names = "--from", paramLabel = "POSITION", description = "Go on where an earlier listing stopped.")
        String from = "";

        @Override
        public void run() {
            JsonNode reply =
                    connection.ask("GET", path() + "/failures?limit=" + limit + "&from=" + NodeClient.escape(from));
            output.print(reply, () -> printTable(reply));
        }

        private static void printTable(JsonNode reply) {
            var table = new Table("OBJECT", "VERSION", "WRITTEN", "WRITES", "STEPS", "CODE", "MESSAGE");
            for (JsonNode failure : reply.path("failures")) {
                table.add(
                        failure.path("object").asText(),
                        failure.path("version"),
                        failure.path("written").asText(),
                        failure.path("writes").size()
                                + failure.path("unlisted_writes").asInt(),
                        failure.path("committed_steps").asText("?"),
                        failure.path("error").path("code").asText(),
                        failure.path("error").path("message").asText());
            }
            table.print();
            if (reply.hasNonNull("next")) {
                System.err.println(
                        "There are more. Add --from " + reply.path("next").asText());
            }
            warnOfUnreachableShards(reply);
        }
    }

    @Command(name = "retry", header = "Send the failed versions again.")
    static final class Retry extends OnFailures {
        @Option(
                names = "--writes-lost",
                description =
                        "Also those with the code writes_lost, and workflows that cannot be resumed or whose function has changed."
                                + " Whatever they have written is written again.")
        boolean includesWritesLost;

        @Override
        public void run() {
            change("POST", "/failures/retry" + (includesWritesLost ? "?writes_lost=true" : ""), "retried");
        }
    }

    @Command(name = "discard", header = "Forget the failed versions.")
    static final class Discard extends OnFailures {
        @Override
        public void run() {
            change("DELETE", "/failures", "discarded");
        }
    }

    static void warnOfUnreachableShards(JsonNode counts) {
        if (counts.path("unreachable_shards").asInt() > 0) {
            System.err.println(counts.path("unreachable_shards") + " shards did not answer, and are left out.");
        }
    }
}
