package dev.driftwood.cli.client;

import dev.driftwood.cli.Output;
import dev.driftwood.client.NodeClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "undeploy",
        header = "Delete a function.",
        description = "Returns once no node accepts a new invocation of it. Invocations that were accepted still end,"
                + " and its code is collected after that.")
public final class UndeployCommand implements Runnable {
    @Parameters(index = "0", paramLabel = "FUNCTION", description = "As ./driftwood functions lists it.")
    String function;

    @Mixin
    Output output;

    @Mixin
    Connection connection;

    @Override
    public void run() {
        output.print(connection.ask("DELETE", "/v1/functions/" + NodeClient.escape(function)), "Deleted " + function);
    }
}
