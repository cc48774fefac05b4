package dev.driftwood.cli.client;

import dev.driftwood.base.Deadline;
import dev.driftwood.cli.Output;
import dev.driftwood.client.NodeClient;
import dev.driftwood.client.RequestException;
import dev.driftwood.cluster.membership.ClusterStatus;
import dev.driftwood.tooling.CommandException;
import dev.driftwood.tooling.Json;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "drain",
        header = "Move a node's replicas away, so that it can be retired.",
        description =
                "Waits until it holds nothing, and says what is in the way. The drain goes on if this command is interrupted.",
        footer = {"", "Example:", "  ./driftwood drain s3 && ./driftwood lab kill s3"})
public final class DrainCommand implements Runnable {
    private static final Duration POLL = Duration.ofMillis(500);

    @Parameters(paramLabel = "NODE", description = "As ./driftwood status names it.")
    String name;

    /**
     * Frees the caller while the replicas move. It is off so that a return means that the node may be stopped. Use it
     * in a script that watches the status itself. Nothing was measured, and no journal entry covers it.
     */
    @Option(names = "--async", description = "Return once the drain has begun.")
    boolean async;

    @Option(names = "--cancel", description = "End its drain, so that it takes replicas again.")
    boolean cancel;

    @Mixin
    Output output;

    @Mixin
    Connection connection;

    @Override
    public void run() {
        NodeClient client = connection.client();
        Replies.require(client.send(cancel ? "DELETE" : "POST", "/v1/nodes" + NodeClient.path(name) + "/drain"));
        if (cancel) {
            output.print(new Result(name, "cancelled"), name + " is not draining, and takes its share of replicas.");
            return;
        }
        Optional<String> holding = stillHolding(client);
        String reported = "";
        while (!async && holding.isPresent()) {
            if (!holding.get().equals(reported)) {
                reported = holding.get();
                System.err.println("driftwood: " + reported);
            }

            Deadline.after(POLL).pause(POLL);
            holding = stillHolding(client);
        }
        if (holding.isPresent()) {
            output.print(new Result(name, "draining"), name + " is draining. Follow it with ./driftwood status.");
        } else {
            output.print(new Result(name, "drained"), name + " is drained, and can be stopped.");
        }
    }

    private static String describe(ClusterStatus.Node node) {
        String holds = node.name() + " still holds " + (node.replicas() > 0 ? node.replicas() + " replicas" : "data");
        return node.drainObstacles().isEmpty()
                ? holds
                : holds + ". It waits because " + String.join("; ", node.drainObstacles());
    }

    private record Result(String name, String state) {}

    private Optional<String> stillHolding(NodeClient client) {
        return obstacleIn(statusFrom(client), name);
    }

    /** A node that the map has forgotten cannot be asked for its files, so the others must be known to have all of theirs. */
    static Optional<String> obstacleIn(ClusterStatus status, String name) {
        List<ClusterStatus.Node> listed =
                status.nodes().stream().filter(node -> node.name().equals(name)).toList();
        if (!listed.isEmpty()) {
            return listed.stream()
                    .filter(node -> !node.state().equals("drained"))
                    .findFirst()
                    .map(DrainCommand::describe);
        }
        int lostFiles = StatusCommand.lostFilesIn(status);
        if (lostFiles > 0) {
            throw new CommandException(
                    "%s is no longer a member, and may have the only copies of %d or more lost files. Keep its disks, start it, and drain it again."
                            .formatted(name, lostFiles));
        }
        return status.settled()
                ? Optional.empty()
                : Optional.of(name + " is no longer a member, and may be needed until the cluster is settled");
    }

    private ClusterStatus statusFrom(NodeClient client) {
        try {
            String reply = client.send("GET", "/v1/cluster").orThrow().text();
            ClusterStatus status = Json.parse(reply, ClusterStatus.class);
            if (status.nodes().isEmpty()) {
                throw new CommandException(
                        "The node that answered has not joined the cluster, and cannot say what " + name + " holds.");
            }
            return status;
        } catch (CommandException | RequestException e) {
            throw new CommandException(e.getMessage() + "\nThe drain goes on. Follow it with ./driftwood status.", e);
        }
    }
}
