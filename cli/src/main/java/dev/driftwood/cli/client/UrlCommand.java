package dev.driftwood.cli.client;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.driftwood.cli.Output;
import dev.driftwood.client.NodeClient;
import dev.driftwood.client.Response;
import java.net.http.HttpRequest.BodyPublishers;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "url",
        header = "Sign a URL that answers with a function's output for an object.",
        description =
                "Anybody can fetch it, from any node or through a CDN. It follows its source when that is replaced.",
        footer = {"", "Example:", "  ./driftwood url thumbnail '{\"source\": \"photos/cat.jpg\", \"width\": 320}'"})
public final class UrlCommand implements Runnable {
    @Parameters(index = "0", paramLabel = "FUNCTION", description = "As ./driftwood functions lists it.")
    String function;

    @Parameters(
            index = "1",
            paramLabel = "ARGUMENTS",
            converter = JsonArgument.class,
            description = "A JSON object, with a source and without an output.")
    String arguments;

    @Option(names = "--expires-in", paramLabel = "SECONDS", description = "Default: it works until its key is revoked.")
    @Nullable
    Long seconds;

    @Mixin
    Output output;

    @Mixin
    Connection connection;

    @Override
    public void run() {
        NodeClient client = connection.client();
        String target = "/v1/functions/" + NodeClient.escape(function) + "/urls"
                + (seconds == null ? "" : "?expires_in=" + seconds);
        Response signed = Replies.require(client.send("POST", target, BodyPublishers.ofString(arguments)));
        String url = client.url().resolve(signed.json().path("url").asText()).toString();
        output.print(((ObjectNode) signed.json()).put("url", url), url);
    }
}
