package dev.driftwood.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import dev.driftwood.cli.Output;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "upgrade",
        header = "End a rolling upgrade.",
        subcommands = UpgradeCommand.Finish.class,
        footer = {"", "Example:", "  ./driftwood upgrade finish"})
public final class UpgradeCommand {
    @Command(
            name = "finish",
            header = "Have the cluster use its new release's format. After this, no node can go back.")
    static final class Finish implements Runnable {
        @Mixin
        Output output;

        @Mixin
        Connection connection;

        @Override
        public void run() {
            JsonNode reply = connection.ask("POST", "/v1/cluster/upgrade");
            output.print(
                    reply, "The cluster has format V" + reply.path("format").asInt() + ".");
        }
    }
}
