package dev.driftwood.cli.client;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.driftwood.cli.Output;
import dev.driftwood.lab.client.DriftwoodClient;
import dev.driftwood.lab.client.Response;
import java.net.http.HttpRequest.BodyPublishers;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "url",
        header = "Sign a URL that invokes a function and returns its output object.",
        description = "Anybody can fetch it until it expires, from any node or through a CDN.",
        footer = {
            "",
            "Example:",
            "  ./driftwood url thumbnail \\",
            "      '{\"source\": \"photos/cat.jpg\", \"output\": \"photos/small.jpg\", \"max_side\": 320}'"
        })
public final class UrlCommand implements Runnable {
    @Parameters(index = "0", paramLabel = "FUNCTION", description = "As ./driftwood functions lists it.")
    String function;

    @Parameters(index = "1", paramLabel = "ARGUMENTS", description = "A JSON object.")
    String arguments;

    @Option(
            names = "--expires-in",
            paramLabel = "SECONDS",
            description = "Default: an hour, if the cluster allows that.")
    @Nullable
    Long seconds;

    @Mixin
    Output output;

    @Mixin
    Connection connection;

    @Override
    public void run() {
        DriftwoodClient client = connection.client();
        String target = "/v1/functions/" + DriftwoodClient.escape(function) + "/urls"
                + (seconds == null ? "" : "?expires_in=" + seconds);
        Response signed = Replies.require(client.send("POST", target, BodyPublishers.ofString(arguments)));
        String url = client.url().resolve(signed.json().path("url").asText()).toString();
        output.print(((ObjectNode) signed.json()).put("url", url), url);
    }
}
