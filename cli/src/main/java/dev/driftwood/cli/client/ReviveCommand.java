package dev.driftwood.cli.client;

import dev.driftwood.lab.Json;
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
            description = "The nodes whose disks are lost. They may be running again, on empty ones.")
    List<String> gone = List.of();

    @Option(names = "--json", description = "Print the revived groups as JSON.")
    boolean json;

    @Mixin
    Connection connection;

    private record Result(List<String> revived) {}

    @Override
    public void run() {
        var reply =
                connection.client().send("POST", "/v1/nodes" + DriftwoodClient.path(String.join(",", gone)) + "/gone");
        Replies.require(reply);
        Result result = Json.parse(reply.text(), Result.class);
        if (json) {
            System.out.println(Json.pretty(result));
        } else if (result.revived().isEmpty()) {
            System.out.println("Nothing was revived: no group is down to a last copy for want of those nodes.");
        } else {
            System.out.println(
                    "Revived " + String.join(", ", result.revived()) + ". Each has one copy until it is repaired.");
        }
    }
}
