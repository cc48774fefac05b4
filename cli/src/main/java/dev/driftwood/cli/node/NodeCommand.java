package dev.driftwood.cli.node;

import dev.driftwood.node.Main;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "node",
        header = "Run one node in the foreground, as on a real machine.",
        description = "Runs until SIGTERM or Ctrl-C. docs/operations.md lists the settings.",
        footer = {"", "Example:", "  ./driftwood node --config /etc/driftwood/node.properties"})
public final class NodeCommand implements Callable<Integer> {
    @Option(
            names = "--config",
            paramLabel = "FILE",
            description =
                    "The node's settings. Variables such as DRIFTWOOD_PEER_ADDRESS override them, or stand in for the file.")
    Optional<Path> config = Optional.empty();

    @Override
    public Integer call() {
        return Main.run(config, System.getenv());
    }
}
