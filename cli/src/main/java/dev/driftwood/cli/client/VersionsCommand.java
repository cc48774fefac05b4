package dev.driftwood.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import dev.driftwood.cli.Table;
import dev.driftwood.client.NodeClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "versions", header = "List the kept versions of a function. The first one serves.")
public final class VersionsCommand extends ConnectedCommand {
    @Parameters(index = "0", paramLabel = "FUNCTION", description = "As ./driftwood functions lists it.")
    String function;

    @Override
    public void run() {
        JsonNode reply = connection.ask("GET", "/v1/functions/" + NodeClient.escape(function) + "/versions");
        var table = new Table("VERSION", "DEPLOYED", "SHA-256");
        reply.path("versions")
                .forEach(kept -> table.add(
                        kept.path("version"),
                        kept.path("deployed").asText(),
                        kept.path("sha256").asText()));
        output.print(reply, table::print);
    }
}
