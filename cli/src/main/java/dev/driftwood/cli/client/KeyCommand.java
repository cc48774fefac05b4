package dev.driftwood.cli.client;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import dev.driftwood.cli.Output;
import dev.driftwood.cli.Table;
import dev.driftwood.client.NodeClient;
import dev.driftwood.tooling.Json;
import java.net.http.HttpRequest.BodyPublishers;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "key",
        header = "Make, list and revoke keys that may do only some things.",
        subcommands = {KeyCommand.Create.class, KeyCommand.Show.class, KeyCommand.Revoke.class},
        footer = {
            "",
            "Examples:",
            "  ./driftwood key create website --read photos --read thumbs --write thumbs --invoke thumbnail",
            "  ./driftwood key create prometheus --monitor"
        })
public final class KeyCommand {
    @Command(name = "create", header = "Make a key, and print its secret this once.", sortOptions = false)
    static final class Create implements Runnable {
        @Parameters(paramLabel = "NAME", description = "Says whose it is.")
        String name;

        @Mixin
        GrantOptions grants;

        @Option(names = "--invoke", paramLabel = "FUNCTION", description = "May invoke this function, or '*'.")
        List<String> invoke = new ArrayList<>();

        @Option(
                names = "--deploy",
                paramLabel = "PREFIX",
                description = "May deploy functions whose names begin so, within its own grants.")
        List<String> deploy = new ArrayList<>();

        /**
         * Lets a scraper or a dashboard do without the owner's token, so give it to their keys. It is off because a key
         * has only the rights that it is given. Nothing was measured, and no journal entry covers it.
         */
        @Option(names = "--monitor", description = "May see metrics, the console and the cluster's state.")
        boolean monitor;

        /** For a key that restores. It is off so that a deleted object stays hidden from an application's key. See journal/1822. */
        @Option(names = "--read-versions", description = "May list and read old versions of what it may read.")
        boolean readVersions;

        /** For a key that cleans up. It is off so that a stolen key destroys nothing in a bucket with versioning. See journal/1822. */
        @Option(names = "--delete-versions", description = "May delete versions of what it may write, for good.")
        boolean deleteVersions;

        @Mixin
        Output output;

        @Mixin
        Connection connection;

        @Override
        public void run() {
            String body = Json.compact(Map.of(
                    "name",
                    name,
                    "read",
                    grants.read,
                    "write",
                    grants.write,
                    "invoke",
                    invoke,
                    "deploy",
                    deploy,
                    "monitor",
                    monitor,
                    "read_versions",
                    readVersions,
                    "delete_versions",
                    deleteVersions));
            JsonNode key = connection.ask("POST", "/v1/keys", BodyPublishers.ofString(body));
            output.print(key, () -> printExports(key));
        }

        private static void printExports(JsonNode key) {
            System.out.println(
                    "export AWS_ACCESS_KEY_ID=" + key.path("access_key").asText());
            System.out.println(
                    "export AWS_SECRET_ACCESS_KEY=" + key.path("secret_key").asText());
            System.out.println("export DRIFTWOOD_TOKEN=" + key.path("token").asText());
        }
    }

    @Command(name = "list", header = "List the keys and what each may do.")
    static final class Show implements Runnable {
        @Mixin
        Output output;

        @Mixin
        Connection connection;

        @Override
        public void run() {
            JsonNode reply = connection.ask("GET", "/v1/keys");
            output.print(reply, () -> printTable(reply));
        }

        private static void printTable(JsonNode reply) {
            var table = new Table("ACCESS KEY", "NAME", "READ", "WRITE", "INVOKE", "DEPLOY", "MONITOR", "VERSIONS");
            for (JsonNode key : reply.path("keys")) {
                table.add(
                        key.path("access_key").asText(),
                        key.path("name").asText(),
                        words(key.path("read")),
                        words(key.path("write")),
                        words(key.path("invoke")),
                        words(key.path("deploy")),
                        key.path("monitor").asBoolean() ? "yes" : "no",
                        Stream.of("read", "delete")
                                .filter(right -> key.path(right + "_versions").asBoolean())
                                .reduce((first, second) -> first + " " + second)
                                .orElse("-"));
            }
            table.print();
        }

        private static String words(JsonNode list) {
            return list.isEmpty()
                    ? "-"
                    : list.valueStream().map(JsonNode::asText).collect(joining(" "));
        }
    }

    @Command(name = "revoke", header = "Revoke a key. Returns once no node would accept it, or a URL that it signed.")
    static final class Revoke implements Runnable {
        @Parameters(paramLabel = "ACCESS_KEY", description = "As ./driftwood key list shows it.")
        String accessKey;

        @Mixin
        Connection connection;

        @Override
        public void run() {
            connection.ask("DELETE", "/v1/keys/" + NodeClient.escape(accessKey));
            System.out.println("Revoked " + accessKey);
        }
    }
}
