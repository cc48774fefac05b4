package dev.driftwood.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import dev.driftwood.client.NodeClient;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "rollback", header = "Let the version before the present one serve again, with its limits and grants.")
public final class RollbackCommand extends ConnectedCommand {
    @Option(
            names = "--to",
            paramLabel = "VERSION",
            description = "Any that ./driftwood versions lists. This is safe to repeat.")
    @Nullable
    Long version;

    @Parameters(index = "0", paramLabel = "FUNCTION", description = "As ./driftwood functions lists it.")
    String function;

    @Override
    public void run() {
        JsonNode serving = connection.ask(
                "POST",
                "/v1/functions/" + NodeClient.escape(function) + "/rollback"
                        + (version == null ? "" : "?version=" + version));
        output.print(serving, "Version " + serving.path("version") + " of " + function + " now serves");
    }
}
