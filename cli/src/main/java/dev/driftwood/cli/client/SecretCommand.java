package dev.driftwood.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import dev.driftwood.cli.Table;
import dev.driftwood.client.NodeClient;
import java.net.http.HttpRequest.BodyPublishers;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "secret",
        header = "Keep values that functions may send to other services, and never see.",
        subcommands = {SecretCommand.Put.class, SecretCommand.Show.class, SecretCommand.Delete.class},
        footer = {"", "Examples:", "  ./driftwood secret put TOKEN < token.txt"})
public final class SecretCommand {
    abstract static class OnOne extends ConnectedCommand {
        @Parameters(paramLabel = "NAME", description = "The secret's name.")
        String name;

        String path() {
            return "/v1/secrets/" + NodeClient.escape(name);
        }
    }

    @Command(name = "put", header = "Set a secret to what comes on standard input, so that no process list shows it.")
    static final class Put extends OnOne {
        @Override
        public void run() {
            var reply = connection.client().send("PUT", path(), BodyPublishers.ofInputStream(() -> System.in));
            output.print(Replies.require(reply).json(), "Set " + name);
        }
    }

    @Command(name = "list", header = "List the secrets' names.")
    static final class Show extends ConnectedCommand {
        @Override
        public void run() {
            JsonNode reply = connection.ask("GET", "/v1/secrets");
            output.print(reply, () -> {
                var table = new Table("NAME", "MODIFIED");
                reply.path("secrets")
                        .forEach(secret -> table.add(
                                secret.path("name").asText(),
                                secret.path("modified").asText()));
                table.print();
            });
        }
    }

    @Command(name = "delete", header = "Delete a secret. Functions that send it then fail.")
    static final class Delete extends OnOne {
        @Override
        public void run() {
            output.print(connection.ask("DELETE", path()), "Deleted " + name);
        }
    }
}
