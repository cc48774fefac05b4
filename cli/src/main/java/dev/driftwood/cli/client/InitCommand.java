package dev.driftwood.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import dev.driftwood.base.Deadline;
import dev.driftwood.cli.Output;
import dev.driftwood.client.Response;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "init",
        header = "Found a new cluster from nodes that have been started on empty folders.",
        description =
                "Run it once, by hand, and never as part of a node's start. It is refused unless every seed answers and none belongs to a cluster.",
        footer = {"", "Example:", "  ./driftwood init --url http://10.0.0.1:7400"})
public final class InitCommand implements Runnable {
    private static final Duration PAUSE = Duration.ofMillis(500);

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
        JsonNode reply = Replies.require(sendUntilDecided()).json();
        List<String> storage =
                reply.path("storage").valueStream().map(JsonNode::asText).toList();
        output.print(
                reply,
                "Founded a cluster on " + String.join(", ", storage) + "."
                        + (storage.size() < 3
                                ? " It keeps fewer than three copies until more storage nodes join."
                                : ""));
    }

    private Response sendUntilDecided() {
        Deadline deadline = Deadline.after(Duration.ofSeconds(waitSeconds));
        while (true) {
            Response response = connection.awaitClient(deadline).send("POST", "/v1/cluster/init");
            if (response.status() != 503 || !deadline.pause(PAUSE)) {
                return response;
            }
        }
    }
}
