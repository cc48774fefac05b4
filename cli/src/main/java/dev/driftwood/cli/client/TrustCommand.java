package dev.driftwood.cli.client;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import dev.driftwood.cli.Output;
import dev.driftwood.client.NodeClient;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "trust",
        header = "Let nodes go on without the witnesses that they are waiting for.",
        description =
                "Witnesses are what finds a disk that was restored from a backup or a snapshot. If one of these disks was, saved writes can be LOST. If the witnesses may yet come back, start them instead.",
        footer = {"", "Example:", "  ./driftwood trust --not-restored s0,s1"})
public final class TrustCommand implements Runnable {
    @Option(
            names = "--not-restored",
            required = true,
            split = ",",
            paramLabel = "NODE",
            description = "The waiting nodes, whose disks you know not to be old copies.")
    List<String> nodes = List.of();

    @Mixin
    Output output;

    @Mixin
    Connection connection;

    @Override
    public void run() {
        JsonNode reply = connection.ask("POST", "/v1/nodes" + NodeClient.path(String.join(",", nodes)) + "/trust");
        String trusted =
                reply.path("trusted").valueStream().map(JsonNode::asText).collect(joining(", "));
        output.print(
                reply,
                trusted.isEmpty()
                        ? "None of those nodes is waiting for its witnesses, so nothing has changed."
                        : "Trusted the disks of " + trusted
                                + ". Each chooses new witnesses, and votes as soon as one answers, or at once if it is the only voter left.");
    }
}
