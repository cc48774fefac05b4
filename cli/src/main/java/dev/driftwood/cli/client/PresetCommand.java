package dev.driftwood.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import dev.driftwood.cli.Output;
import dev.driftwood.cli.Table;
import dev.driftwood.client.NodeClient;
import dev.driftwood.tooling.Json;
import java.net.http.HttpRequest.BodyPublishers;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "preset",
        header = "Give a rendition a name, and a URL that may need no signature.",
        subcommands = {PresetCommand.Put.class, PresetCommand.Show.class, PresetCommand.Delete.class},
        footer = {"", "Example:", "  ./driftwood preset put card photos/ thumbnail '{\"width\": 320}' --public"})
public final class PresetCommand {
    /** What the subcommands for one preset share. */
    abstract static class Named implements Runnable {
        @Parameters(index = "0", paramLabel = "NAME", description = "The preset's name.")
        String name = "";

        @Mixin
        Output output;

        @Mixin
        Connection connection;

        String path() {
            return "/v1/presets/" + NodeClient.escape(name);
        }
    }

    @Command(name = "put", header = "Make or replace a preset. Returns once every node serves it.")
    static final class Put extends Named {
        @Parameters(index = "1", paramLabel = "PREFIX", description = "Of its sources: BUCKET/START, or a bucket.")
        String prefix = "";

        @Parameters(index = "2", paramLabel = "FUNCTION", description = "As ./driftwood functions lists it.")
        String function = "";

        @Parameters(
                index = "3",
                arity = "0..1",
                paramLabel = "ARGUMENTS",
                converter = JsonArgument.class,
                description = "A JSON object, without source and output.")
        String arguments = "{}";

        @Option(names = "--public", description = "Let anybody see this rendition of every object under the prefix.")
        boolean isPublic;

        @Option(names = "--max-age", paramLabel = "SECONDS", description = "How long browsers and CDNs may keep it.")
        @Nullable
        Integer maxAgeSeconds;

        @Option(names = "--read", paramLabel = "PREFIX", description = "What else the function may read. Repeatable.")
        List<String> read = new ArrayList<>();

        @Mixin
        AsWrittenOption asWritten;

        @Override
        public void run() {
            String body =
                    "{\"prefix\": %s, \"function\": %s, \"arguments\": %s, \"read\": %s, \"public\": %s, \"as_written\": %s%s}"
                            .formatted(
                                    Json.compact(prefix),
                                    Json.compact(function),
                                    arguments,
                                    Json.compact(read),
                                    isPublic,
                                    asWritten.isSet,
                                    maxAgeSeconds == null ? "" : ", \"max_age_seconds\": " + maxAgeSeconds);
            JsonNode preset = connection.ask("PUT", path(), BodyPublishers.ofString(body));
            output.print(
                    preset,
                    () -> System.out.println("Its URLs begin with " + path()
                            + NodeClient.path(preset.path("prefix").asText())));
        }
    }

    @Command(name = "list", header = "List the presets.")
    static final class Show implements Runnable {
        @Mixin
        Output output;

        @Mixin
        Connection connection;

        @Override
        public void run() {
            JsonNode reply = connection.ask("GET", "/v1/presets");
            var table = new Table("PRESET", "PREFIX", "FUNCTION", "PUBLIC", "MAX-AGE", "ARGUMENTS");
            for (JsonNode preset : reply.path("presets")) {
                table.add(
                        preset.path("name").asText(),
                        preset.path("prefix").asText(),
                        preset.path("function").asText(),
                        preset.path("public"),
                        preset.path("max_age_seconds").asText("-"),
                        preset.path("arguments"));
            }
            output.print(reply, table::print);
        }
    }

    @Command(name = "delete", header = "Delete a preset. Returns once no node serves it.")
    static final class Delete extends Named {
        @Override
        public void run() {
            output.print(connection.ask("DELETE", path()), () -> System.out.println("Deleted " + name));
        }
    }
}
