package dev.driftwood.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import dev.driftwood.cli.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "trigger",
        header = "Have a function run once for each version that is written under a prefix.",
        subcommands = {
            TriggerCommand.Put.class,
            TriggerCommand.Show.class,
            FailureCommands.Failures.class,
            FailureCommands.Retry.class,
            FailureCommands.Discard.class,
            TriggerCommand.Delete.class
        },
        footer = {
            "",
            "Example:",
            "  ./driftwood trigger put thumbs photos/ thumbnail \\",
            "      '{\"source\": \"{object}\", \"output\": \"thumbs/{key}.jpg\", \"max_side\": 320}'"
        })
public final class TriggerCommand {
    @Command(name = "put", header = "Make or replace a trigger. Returns once it covers writes through every node.")
    static final class Put extends DefiningSubcommand {
        @Option(
                names = "--on",
                paramLabel = "EVENT",
                split = ",",
                defaultValue = "write",
                description = "write, delete or both. Default: ${DEFAULT-VALUE}.")
        List<String> on = new ArrayList<>();

        /**
         * Leaves no gap between old objects and new ones, so use it when adding an output to a prefix that is in use. It is off because
         * it costs an invocation for every object that is stored (journal 1940).
         */
        @Option(names = "--existing", description = "Also run once for each object that is there already.")
        boolean existing;

        @Override
        public void run() {
            JsonNode trigger = put(Map.of("on", on, "existing", existing));
            output.print(
                    trigger,
                    "Each " + String.join(" or ", on) + " under "
                            + trigger.path("prefix").asText() + " now invokes " + function);
        }
    }

    @Command(name = "list", header = "List the triggers and their backlogs.")
    static final class Show extends ConnectedCommand {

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
            FailureCommands.warnOfUnreachableShards(triggers.path(0).path("backlog"));
        }
    }

    @Command(name = "delete", header = "Delete a trigger, with its backlog and its failures.")
    static final class Delete extends NamedSubcommand {
        @Override
        public void run() {
            output.print(connection.ask("DELETE", path()), () -> System.out.println("Deleted " + name));
        }
    }
}
