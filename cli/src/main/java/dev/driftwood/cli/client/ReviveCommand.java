package dev.driftwood.cli.client;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import dev.driftwood.cli.Output;
import dev.driftwood.lab.client.DriftwoodClient;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "revive",
        header = "Bring back shards that have lost two of their three disks for good.",
        description =
                "Each carries on from its last copy, so saved writes which that copy lacks are LOST. If a disk may yet come back, wait for it instead.",
        footer = {"", "Example:", "  ./driftwood revive --gone-for-good s1,s2"})
public final class ReviveCommand implements Runnable {
    @Option(
            names = "--gone-for-good",
            required = true,
            split = ",",
            paramLabel = "NODE",
            description = "The nodes whose disks are lost. They may be running again, on empty or restored ones.")
    List<String> gone = List.of();

    @Mixin
    Output output;

    @Mixin
    Connection connection;

    @Override
    public void run() {
        JsonNode reply = connection.ask("POST", "/v1/nodes" + DriftwoodClient.path(String.join(",", gone)) + "/gone");
        String revived =
                reply.path("revived").valueStream().map(JsonNode::asText).collect(joining(", "));
        output.print(
                reply,
                revived.isEmpty()
                        ? "Nothing was revived: no group is down to a last copy for want of those nodes."
                        : "Revived " + revived + ". Each has one copy until it is repaired.");
    }
}
