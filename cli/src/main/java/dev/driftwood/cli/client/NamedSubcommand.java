package dev.driftwood.cli.client;

import dev.driftwood.client.NodeClient;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** A subcommand that acts on one trigger or one job, whichever its parent command is for. */
abstract class NamedSubcommand extends ConnectedCommand {
    @Spec
    CommandSpec command;

    @Parameters(index = "0", paramLabel = "NAME", description = "Letters, digits, dots, dashes and underscores.")
    String name = "";

    String path() {
        return "/v1/" + command.parent().name() + "s/" + NodeClient.escape(name);
    }
}
