package dev.driftwood.cli.client;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import dev.driftwood.cli.Output;
import dev.driftwood.cli.Table;
import dev.driftwood.client.NodeClient;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "revive",
        header = "Bring back shards that have lost their majority for good.",
        description =
                "Each carries on from the newest copy on any node, so saved writes which that copy lacks are LOST. It prints its plan, and then carries it out. If a disk may yet come back, wait for it instead.",
        footer = {
            "",
            "Examples:",
            "  ./driftwood revive --gone-for-good s1,s2 --dry-run",
            "  ./driftwood revive --gone-for-good s1,s2"
        })
public final class ReviveCommand implements Runnable {
    @Option(
            names = "--gone-for-good",
            split = ",",
            paramLabel = "NODE",
            description = "The nodes whose disks are lost. They may be running again, on empty or restored ones."
                    + " Every other storage node must be running.")
    List<String> gone = List.of();

    @Option(
            names = "--empty",
            split = ",",
            paramLabel = "GROUP",
            description = "Groups, such as shard-7, that are to begin again with nothing if no copy of them is left.")
    List<String> empty = List.of();

    /** Shows what would be lost before it is. It is off because the command is asked for to revive: see journal 1546. */
    @Option(names = "--dry-run", description = "Only print the plan.")
    boolean isDryRun;

    @Mixin
    Output output;

    @Mixin
    Connection connection;

    @Override
    public void run() {
        JsonNode plan = ask(true);
        if (isDryRun) {
            output.print(plan, () -> printPlan(plan));
            return;
        }
        if (!output.isJson()) {
            printPlan(plan);
        }
        JsonNode done = ask(false);
        String revived = listed(done.path("revived"));
        output.print(
                done,
                revived.isEmpty()
                        ? "Nothing was revived."
                        : "Revived " + revived + ". Each has one copy until it is repaired."
                                + "\nCalls that have lost some of their writes will be listed as writes_lost by ./driftwood invocations --failed.");
    }

    private JsonNode ask(boolean onlyThePlan) {
        String path =
                gone.isEmpty() ? "/v1/cluster/revive" : "/v1/nodes" + NodeClient.path(String.join(",", gone)) + "/gone";
        String groups = URLEncoder.encode(String.join(",", empty), StandardCharsets.UTF_8);
        return connection.ask("POST", path + "?dry_run=" + onlyThePlan + "&empty=" + groups);
    }

    private static void printPlan(JsonNode plan) {
        if (!plan.path("steps").isEmpty()) {
            var table = new Table("GROUP", "CARRIES ON AT", "FROM", "LOSES");
            for (JsonNode step : plan.path("steps")) {
                table.add(
                        step.path("group").asText(),
                        step.path("node").asText(),
                        step.path("folder").asText("nothing"),
                        step.path("loses").asText());
            }
            table.print();
        } else if (plan.path("without_copy").isEmpty()) {
            System.out.println(
                    "No group needs a revival. If a node waits for its witnesses, ./driftwood status says what to do.");
        }
        for (JsonNode copy : plan.path("damaged")) {
            System.out.printf(
                    "%s on %s, which goes up to entry %s, is damaged. %s%n",
                    copy.path("folder").asText(),
                    copy.path("node").asText(),
                    copy.path("last_entry").asText(),
                    copy.path("is_used").asBoolean()
                            ? "It is used, since no sound copy is left."
                            : "It is passed over, and kept.");
        }
        if (!plan.path("banned").isEmpty()) {
            System.out.println("Banned for good: " + listed(plan.path("banned")));
        }
        if (!plan.path("without_copy").isEmpty()) {
            System.out.println("Left down, since no node has a copy: " + listed(plan.path("without_copy")));
        }
    }

    private static String listed(JsonNode names) {
        return names.valueStream().map(JsonNode::asText).collect(joining(", "));
    }
}
