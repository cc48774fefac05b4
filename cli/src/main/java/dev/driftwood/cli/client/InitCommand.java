package dev.driftwood.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import dev.driftwood.base.Concurrently;
import dev.driftwood.base.Deadline;
import dev.driftwood.cli.Output;
import dev.driftwood.client.NodeClient;
import dev.driftwood.client.Response;
import dev.driftwood.tooling.Checkout;
import dev.driftwood.tooling.CommandException;
import dev.driftwood.tooling.Folders;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SortedMap;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "init",
        header = "Found a new cluster from nodes that have been started on empty folders.",
        description =
                "Run it once, by hand, and never as part of a node's start. It is refused unless every seed answers and none belongs to a cluster. From a release's archive, it also deploys the shipped functions.",
        footer = {"", "Example:", "  ./driftwood init --url http://10.0.0.1:7400"})
public final class InitCommand implements Runnable {
    private static final Duration PAUSE = Duration.ofMillis(500);
    private static final Duration TIME_TO_SERVE = Duration.ofMinutes(3);
    private static final int DEPLOYMENTS_AT_ONCE = 3;

    @Option(
            names = "--wait",
            paramLabel = "SECONDS",
            defaultValue = "20",
            description = "How long to wait for nodes that are still starting. Default: ${DEFAULT-VALUE}.")
    int waitSeconds;

    @Mixin
    Output output;

    @Mixin
    Connection connection;

    @Override
    public void run() {
        JsonNode reply = Replies.require(sendUntilDecided(
                        Duration.ofSeconds(waitSeconds), node -> node.send("POST", "/v1/cluster/init")))
                .json();
        List<String> storage =
                reply.path("storage").valueStream().map(JsonNode::asText).toList();
        output.print(
                reply,
                "Founded a cluster on " + String.join(", ", storage) + "."
                        + (storage.size() < 3
                                ? " It keeps fewer than three copies until more storage nodes join."
                                : ""));
        // A checkout's nodes would take minutes to compile them.
        if (Files.isDirectory(Checkout.root().resolve("compiled"))) {
            deployShippedFunctions();
        }
    }

    private void deployShippedFunctions() {
        SortedMap<String, Path> modules = Checkout.modulesIn(Checkout.root().resolve("functions"));
        System.err.println("driftwood: deploying " + String.join(", ", modules.keySet()));
        Concurrently.forEach(modules.entrySet(), DEPLOYMENTS_AT_ONCE, module -> {
            Response response = sendUntilDecided(
                    TIME_TO_SERVE,
                    node -> node.withTimeout(ObjectParameter.TRANSFER_WAIT)
                            .deploy(
                                    module.getKey(),
                                    Folders.readBytes(module.getValue()),
                                    Checkout.limitsOfShipped(module.getKey())));
            if (!response.ok()) {
                throw new CommandException("the cluster is founded, but " + module.getKey() + " is not deployed: "
                        + response + "\nSee ./driftwood functions, and deploy what is missing from "
                        + module.getValue().getParent());
            }
        });
    }

    private Response sendUntilDecided(Duration patience, Function<NodeClient, Response> request) {
        Deadline deadline = Deadline.after(patience);
        while (true) {
            Response response = request.apply(connection.awaitClient(deadline));
            if (response.status() != 503 || !deadline.pause(PAUSE)) {
                return response;
            }
        }
    }
}
