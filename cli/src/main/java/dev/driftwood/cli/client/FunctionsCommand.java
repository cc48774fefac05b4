package dev.driftwood.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import dev.driftwood.cli.Output;
import dev.driftwood.cli.Table;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "functions", header = "List the deployed functions.")
public final class FunctionsCommand implements Runnable {
    @Mixin
    Output output;

    @Mixin
    Connection connection;

    @Override
    public void run() {
        JsonNode reply = connection.ask("GET", "/v1/functions");
        output.print(reply, () -> printTable(reply));
    }

    private static void printTable(JsonNode reply) {
        var table = new Table("FUNCTION", "VERSION", "ENGINE");
        for (JsonNode function : reply.path("functions")) {
            table.add(
                    function.path("name").asText(),
                    function.path("version").asText(),
                    function.path("engine").asText());
        }
        table.print();
    }
}
