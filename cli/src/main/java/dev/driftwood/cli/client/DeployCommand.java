package dev.driftwood.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import dev.driftwood.cli.Output;
import dev.driftwood.lab.client.DriftwoodClient;
import dev.driftwood.lab.client.Response;
import dev.driftwood.lab.host.Folders;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.StringJoiner;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "deploy",
        header = "Deploy a module as a function's new version.",
        description =
                "Returns once it has been compiled to native code and can be invoked. Until then the older version"
                        + " serves, and invocations that were accepted earlier keep theirs. If this command is interrupted, the"
                        + " deployment goes on."
                        + " Without --read or --write, it may reach every bucket.",
        footer = {"", "Example:", "  ./driftwood build hello.c -o hello.wasm && ./driftwood deploy hello hello.wasm"})
public final class DeployCommand implements Runnable {
    /** A node gives up on a deployment after an hour. */
    private static final Duration PATIENCE = Duration.ofMinutes(65);

    @Parameters(index = "0", paramLabel = "FUNCTION", description = "The function's name.")
    String function;

    @Parameters(index = "1", paramLabel = "FILE.wasm", description = "A wasm32-wasi module.")
    Path module;

    @Mixin
    GrantOptions grants;

    @Option(
            names = "--limit",
            paramLabel = "NAME=N",
            description = "memory_bytes, cpu_ms, output_bytes, written_bytes or effects.")
    Map<String, Long> limits = new LinkedHashMap<>();

    @Mixin
    Output output;

    @Mixin
    Connection connection;

    @Override
    public void run() {
        byte[] wasm = Folders.readBytes(module);
        var client = connection.client().withTimeout(PATIENCE);
        var progress = new DeploymentProgress(output.isJson());
        progress.show("Checking and preparing the module");
        Response reply = client.send(
                "PUT", target(), BodyPublishers.ofByteArray(wasm), progress.reader(), "Accept", "application/x-ndjson");
        JsonNode deployed = DeploymentProgress.resultIn(Replies.require(reply).json());
        output.print(
                deployed,
                "Deployed " + function + ", version " + deployed.path("version").asText());
    }

    private String target() {
        var query = new StringJoiner("&", "?", "");
        grants.read.forEach(prefix -> query.add("read=" + DriftwoodClient.escape(prefix)));
        grants.write.forEach(prefix -> query.add("write=" + DriftwoodClient.escape(prefix)));
        limits.forEach((name, limit) -> query.add(DriftwoodClient.escape(name) + "=" + limit));
        return "/v1/functions/" + DriftwoodClient.escape(function) + query;
    }
}
