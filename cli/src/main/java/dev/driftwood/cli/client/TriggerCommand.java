package dev.driftwood.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import dev.driftwood.cli.Output;
import dev.driftwood.cli.Table;
import dev.driftwood.client.NodeClient;
import dev.driftwood.tooling.CommandException;
import dev.driftwood.tooling.Json;
import java.net.http.HttpRequest.BodyPublishers;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "trigger",
        header = "Have a function run once for each version that is written under a prefix.",
        subcommands = {
            TriggerCommand.Put.class,
            TriggerCommand.Show.class,
            TriggerCommand.Failures.class,
            TriggerCommand.Retry.class,
            TriggerCommand.Discard.class,
            TriggerCommand.Delete.class
        },
        footer = {
            "",
            "Example:",
            "  ./driftwood trigger put thumbs photos/ thumbnail \\",
            "      '{\"source\": \"{object}\", \"output\": \"thumbs/{key}.jpg\", \"max_side\": 320}'"
        })
public final class TriggerCommand {
    /** What the subcommands for one trigger share. */
    abstract static class Named implements Runnable {
        @Parameters(index = "0", paramLabel = "NAME", description = "The trigger's name.")
        String name = "";

        @Mixin
        Output output;

        @Mixin
        Connection connection;

        String path() {
            return "/v1/triggers/" + NodeClient.escape(name);
        }
    }

    /** What the subcommands that act on failures share. */
    abstract static class OnFailures extends Named {
        @Option(names = "--object", paramLabel = "BUCKET/KEY", description = "Only this object's failures.")
        @Nullable
        String object;

        void change(String method, String suffix, String verb) {
            String query = object == null ? "" : "?object=" + NodeClient.escape(object);
            JsonNode reply = connection.ask(method, path() + suffix + query);
            output.print(reply, () -> System.out.println(reply.path(verb).asLong() + " " + verb));
            if (reply.path("unreachable_shards").asInt() > 0) {
                throw new CommandException(
                        reply.path("unreachable_shards") + " shards did not answer. Run this again later.");
            }
        }
    }

    @Command(name = "put", header = "Make or replace a trigger. Returns once it covers writes through every node.")
    static final class Put extends Named {
        @Parameters(index = "1", paramLabel = "PREFIX", description = "BUCKET/START, or a bucket.")
        String prefix = "";

        @Parameters(index = "2", paramLabel = "FUNCTION", description = "As ./driftwood functions lists it.")
        String function = "";

        @Parameters(
                index = "3",
                arity = "0..1",
                paramLabel = "ARGUMENTS",
                description = "A JSON object. In its strings, {object}, {key} and {version} are filled in.")
        String arguments = "{}";

        @Override
        public void run() {
            String body = "{\"prefix\": %s, \"function\": %s, \"arguments\": %s}"
                    .formatted(Json.compact(prefix), Json.compact(function), arguments);
            JsonNode trigger = connection.ask("PUT", path(), BodyPublishers.ofString(body));
            output.print(
                    trigger,
                    () -> System.out.println(
                            "Each write under " + trigger.path("prefix").asText() + " now invokes " + function));
        }
    }

    @Command(name = "list", header = "List the triggers and their backlogs.")
    static final class Show implements Runnable {
        @Mixin
        Output output;

        @Mixin
        Connection connection;

        @Override
        public void run() {
            JsonNode reply = connection.ask("GET", "/v1/triggers");
            output.print(reply, () -> printTable(reply.path("triggers")));
        }

        private static void printTable(JsonNode triggers) {
            var table = new Table("TRIGGER", "PREFIX", "FUNCTION", "WAITING", "RUNNING", "AGE", "FAILED", "STALLED");
            for (JsonNode trigger : triggers) {
                JsonNode backlog = trigger.path("backlog");
                table.add(
                        trigger.path("name").asText(),
                        trigger.path("prefix").asText(),
                        trigger.path("function").asText(),
                        backlog.path("waiting"),
                        backlog.path("running"),
                        backlog.path("age_seconds").asLong() + " s",
                        backlog.path("failed"),
                        trigger.path("stalled").asText("-"));
            }
            table.print();
            warnOfUnreachableShards(triggers.path(0).path("backlog"));
        }
    }

    @Command(name = "failures", header = "List the versions for which the function failed, the newest first.")
    static final class Failures extends Named {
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
            var table = new Table("OBJECT", "VERSION", "WRITTEN", "WRITES", "CODE", "MESSAGE");
            for (JsonNode failure : reply.path("failures")) {
                table.add(
                        failure.path("object").asText(),
                        failure.path("version"),
                        failure.path("written").asText(),
                        failure.path("writes").size()
                                + failure.path("unlisted_writes").asInt(),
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

    @Command(name = "retry", header = "Send the failed versions again. Writes that their failures list are made again.")
    static final class Retry extends OnFailures {
        @Override
        public void run() {
            change("POST", "/failures/retry", "retried");
        }
    }

    @Command(name = "discard", header = "Forget the failed versions.")
    static final class Discard extends OnFailures {
        @Override
        public void run() {
            change("DELETE", "/failures", "discarded");
        }
    }

    @Command(name = "delete", header = "Delete a trigger, with its backlog and its failures.")
    static final class Delete extends Named {
        @Override
        public void run() {
            output.print(connection.ask("DELETE", path()), () -> System.out.println("Deleted " + name));
        }
    }

    private static void warnOfUnreachableShards(JsonNode counts) {
        if (counts.path("unreachable_shards").asInt() > 0) {
            System.err.println(counts.path("unreachable_shards") + " shards did not answer, and are left out.");
        }
    }
}
