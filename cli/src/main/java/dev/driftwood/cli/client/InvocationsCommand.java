package dev.driftwood.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import dev.driftwood.cli.Table;
import dev.driftwood.client.NodeClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "invocations",
        header = "List the invocations that have failed, the newest first.",
        footer = {"", "Example:", "  ./driftwood invocations --failed --function thumbnail --since 1d"})
public final class InvocationsCommand extends ConnectedCommand {
    @Option(names = "--failed", required = true, description = "Only failures can be listed.")
    boolean failed;

    @Option(names = "--function", paramLabel = "FUNCTION", description = "Only this function's.")
    String function = "";

    @Mixin
    PagedListing listing;

    @Override
    public void run() {
        JsonNode reply = listing.fetch(
                connection,
                "/v1/invocations?state=failed&function=" + NodeClient.escape(function) + "&",
                "invocations");
        output.print(reply, () -> {
            print(reply.path("invocations"));
            PagedListing.warnIfIncomplete(reply);
        });
    }

    static void print(Iterable<JsonNode> failures) {
        var table = new Table("SENT", "FUNCTION", "CALLER", "CODE", "ID", "ARGUMENTS");
        for (JsonNode record : failures) {
            table.add(
                    record.path("sent").asText(),
                    record.path("function").asText(),
                    record.path("access_key").asText("owner"),
                    record.at("/error/code").asText(),
                    record.path("id").asText(),
                    record.path("arguments"));
        }
        table.print();
    }
}
