package dev.driftwood.cli.client;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.driftwood.cli.Output;
import dev.driftwood.cli.Table;
import dev.driftwood.client.NodeClient;
import dev.driftwood.client.RequestException;
import dev.driftwood.tooling.CommandException;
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
    private static final int MAX_FAILURES_SEARCHED = 1000;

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

    @Option(
            names = "--use-damaged",
            split = ",",
            paramLabel = "GROUP",
            description = "Groups that take their newest copy though it is damaged, and lose its damaged rows.")
    List<String> useDamaged = List.of();

    @Option(
            names = "--use-sound",
            split = ",",
            paramLabel = "GROUP",
            description = "Groups that take an older, sound copy if the newest is damaged, and lose the writes since.")
    List<String> useSound = List.of();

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
        if (!plan.path("choices").isEmpty()) {
            output.print(plan, () -> {});
            throw new CommandException("Nothing was revived, since a copy must be chosen first.");
        }
        var done = (ObjectNode) ask(false);
        if (done.path("revived").isEmpty()) {
            output.print(done, "Nothing was revived.");
            return;
        }
        if (!output.isJson()) {
            System.out.println("Revived " + listed(done.path("revived")) + ". Each has one copy until it is repaired.");
        }
        ArrayNode harmed = done.putArray("writes_lost");
        boolean isComplete =
                findHarmedCalls(harmed) && done.path("still_checking").isEmpty();
        output.print(done, () -> {
            if (!harmed.isEmpty()) {
                System.out.println(
                        "These calls have lost writes or their results. Each one's record lists the writes that are left.");
                InvocationsCommand.print(harmed);
            }
        });
        if (!isComplete) {
            System.err.println(
                    "More calls may have lost writes. ./driftwood invocations --failed will list them as writes_lost.");
        }
    }

    /** Returns whether it has seen every failure. The revival has succeeded even if they cannot be listed. */
    private boolean findHarmedCalls(ArrayNode harmed) {
        var listing = new PagedListing();
        listing.limit = MAX_FAILURES_SEARCHED;
        try {
            JsonNode failures = listing.fetch(connection, "/v1/invocations?state=failed&", "invocations");
            failures.path("invocations")
                    .valueStream()
                    .filter(record -> record.at("/error/code").asText().equals("writes_lost"))
                    .forEach(harmed::add);
            return !failures.hasNonNull("next")
                    && failures.path("unreachable_shards").asInt() == 0;
        } catch (CommandException | RequestException _) {
            return false;
        }
    }

    private JsonNode ask(boolean onlyThePlan) {
        String path =
                gone.isEmpty() ? "/v1/cluster/revive" : "/v1/nodes" + NodeClient.path(String.join(",", gone)) + "/gone";
        return connection.ask(
                "POST",
                path + "?dry_run=" + onlyThePlan + "&empty=" + encoded(empty) + "&use_damaged=" + encoded(useDamaged)
                        + "&use_sound=" + encoded(useSound));
    }

    private static String encoded(List<String> groups) {
        return URLEncoder.encode(String.join(",", groups), StandardCharsets.UTF_8);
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
        } else if (plan.path("without_copy").isEmpty() && plan.path("choices").isEmpty()) {
            System.out.println(
                    "No group needs a revival. If a node waits for its witnesses, ./driftwood status says what to do.");
        }
        for (JsonNode copy : plan.path("damaged")) {
            System.out.printf(
                    "%s on %s, which goes up to entry %s, is damaged. %s%n",
                    copy.path("folder").asText(),
                    copy.path("node").asText(),
                    copy.path("last_entry").asText(),
                    copy.path("is_used").asBoolean() ? "It is used." : "It is kept.");
        }
        for (JsonNode choice : plan.path("choices")) {
            System.out.printf(
                    "%s.%n  Choose with --use-damaged %2$s or --use-sound %2$s%n",
                    choice.path("copies").asText(), choice.path("group").asText());
        }
        if (!plan.path("banned").isEmpty() && plan.path("choices").isEmpty()) {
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
