package dev.driftwood.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import dev.driftwood.cli.Output;
import dev.driftwood.cli.author.BuildCommand;
import dev.driftwood.client.NodeClient;
import dev.driftwood.client.Response;
import dev.driftwood.tooling.CommandException;
import dev.driftwood.tooling.Folders;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "deploy",
        header = "Deploy a module as a function's new version.",
        description =
                "Returns once it has been compiled to native code and started up, and can be invoked. Until then the older version"
                        + " serves, and invocations that were accepted earlier keep theirs. If this command is interrupted, the"
                        + " deployment goes on."
                        + " It keeps each limit that is not named, and its grants unless --read or --write is given. A new"
                        + " function may then reach every bucket.",
        footer = {
            "",
            "Examples:",
            "  ./driftwood deploy hello hello.js --invoke '{\"name\": \"world\"}'",
            "  ./driftwood build hello.c -o hello.wasm && ./driftwood deploy hello hello.wasm"
        })
public final class DeployCommand implements Runnable {
    /** A node gives up on a deployment after an hour. */
    private static final Duration PATIENCE = Duration.ofMinutes(65);

    @Parameters(index = "0", paramLabel = "FUNCTION", description = "The function's name.")
    String function;

    @Parameters(index = "1", paramLabel = "FILE", description = "A wasm32-wasi module, or a source to build first.")
    Path module;

    @Mixin
    GrantOptions grants;

    @Option(
            names = "--limit",
            paramLabel = "NAME=N",
            description = "memory_bytes, cpu_ms, output_bytes, written_bytes or effects.")
    Map<String, Long> limits = new LinkedHashMap<>();

    @Option(
            names = "--fetch",
            paramLabel = "ORIGIN",
            description = "May ask this origin, such as https://api.example.com.")
    List<String> origins = new ArrayList<>();

    @Option(names = "--secret", paramLabel = "NAME", description = "May send this secret to those origins.")
    List<String> secrets = new ArrayList<>();

    @Option(
            names = "--set",
            paramLabel = "NAME=VALUE",
            description =
                    "A setting that it can read. Each of these three replaces all of its kind, and '' leaves none.")
    List<String> settings = new ArrayList<>();

    @Option(
            names = "--invoke",
            paramLabel = "ARGUMENTS",
            description = "Also call it, through the node that took the"
                    + " deployment, as soon as that node has it. This prints the result, and not the deployment.")
    @Nullable
    String arguments;

    @Mixin
    Output output;

    @Mixin
    Connection connection;

    @Override
    public void run() {
        byte[] wasm = BuildCommand.isSource(module) ? BuildCommand.moduleFrom(module) : Folders.readBytes(module);
        var client = connection.client().withTimeout(PATIENCE);
        // It runs at most once, however often it is started.
        var call = new FutureTask<Void>(() -> invokeIfAsked(client), null);
        var progress = new DeploymentProgress(output.isJson(), () -> Thread.startVirtualThread(call));
        progress.show("Sending the module");
        Response reply = client.send(
                "PUT", target(), BodyPublishers.ofByteArray(wasm), progress.reader(), "Accept", "application/x-ndjson");
        JsonNode deployed = DeploymentProgress.resultIn(Replies.require(reply).json());
        if (deployed.hasNonNull("start_up_error")) {
            progress.show("Each call will run its start-up, because "
                    + deployed.path("start_up_error").asText());
        }
        String summary =
                "Deployed " + function + ", version " + deployed.path("version").asText();
        if (arguments == null) {
            output.print(deployed, summary);
        } else {
            progress.show(summary);
            call.run();
            await(call);
        }
    }

    private void invokeIfAsked(NodeClient client) {
        if (arguments != null) {
            var invoke = new InvokeCommand();
            invoke.function = function;
            invoke.arguments = arguments;
            invoke.output = output;
            invoke.runThrough(Connection.libraryFor(client, List.of(client.url())));
        }
    }

    private static void await(Future<?> call) {
        try {
            call.get();
        } catch (ExecutionException | InterruptedException e) {
            throw e.getCause() instanceof RuntimeException failed
                    ? failed
                    : new CommandException("the call failed: " + e, e);
        }
    }

    private String target() {
        var query = new StringJoiner("&", "?", "");
        grants.read.forEach(prefix -> query.add("read=" + NodeClient.escape(prefix)));
        grants.write.forEach(prefix -> query.add("write=" + NodeClient.escape(prefix)));
        origins.forEach(origin -> query.add("fetch=" + NodeClient.escape(origin)));
        secrets.forEach(name -> query.add("secret=" + NodeClient.escape(name)));
        settings.forEach(setting -> query.add("set=" + NodeClient.escape(setting)));
        limits.forEach((name, limit) -> query.add(NodeClient.escape(name) + "=" + limit));
        return "/v1/functions/" + NodeClient.escape(function) + query;
    }
}
