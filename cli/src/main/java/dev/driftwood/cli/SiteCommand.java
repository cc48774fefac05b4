package dev.driftwood.cli;

import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.cluster.LocalCluster;
import dev.driftwood.tooling.Checkout;
import dev.driftwood.tooling.ClusterFile;
import dev.driftwood.tooling.CommandException;
import dev.driftwood.tooling.Folders;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "site",
        header = "Start the example site, a gallery to drop photos and clips on.",
        description = {
            "Starts a cluster on this host unless one is running, gives it the gallery's buckets, keys and triggers, and"
                    + " serves the page until it is interrupted. The cluster runs until ./driftwood down. The source is"
                    + " in examples/site.",
            ""
        })
final class SiteCommand implements Callable<Integer> {
    /** The launcher copies the site here, beside its packages. */
    private static final String INSTALLED = "build/site";

    private static final String MODERATE = "gallery-moderate";

    @Mixin
    DirOption dir;

    @Option(names = "--port", paramLabel = "N", description = "The page's port. Default: ${DEFAULT-VALUE}.")
    int port = 8080;

    /** Shows a function that asks another service. It is off since it lets the cluster call loopback. See journal 4132. */
    @Option(
            names = "--blocklist",
            paramLabel = "FILE",
            description =
                    "Have a local service refuse the uploads whose SHA-256 is in this file. A running cluster needs fetch.hosts=127.0.0.1.")
    @Nullable
    Path blocklist;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (!LocalCluster.existsIn(dir.path())
                || LocalCluster.open(dir.path()).nodes().stream().noneMatch(LabNode::isRunning)) {
            run(blocklist == null ? List.of("up") : List.of("up", "--set", "fetch.hosts=127.0.0.1"));
        }
        if (blocklist != null) {
            startModerator(blocklist);
        }
        String keys = dir.path().resolve("site.json").toString();
        System.err.println("driftwood: making the gallery's buckets, keys and triggers");
        if (runScript("setup.js", dir.path().resolve(ClusterFile.NAME).toString(), keys, "http://localhost:" + port)
                != 0) {
            throw new CommandException("the gallery could not be set up. Look at ./driftwood status");
        }
        return runScript("server.js", keys, blocklist == null ? "" : MODERATE);
    }

    private void startModerator(Path list) throws IOException {
        var _ = Folders.read(list);
        String token = UUID.randomUUID().toString();
        ProcessBuilder service = script("moderator.js", list.toString());
        service.environment().put("MODERATOR_TOKEN", token);
        String origin =
                start(service.redirectError(Redirect.INHERIT)).inputReader().readLine();
        LocalCluster.open(dir.path())
                .client()
                .send("PUT", "/v1/secrets/gallery-moderator", BodyPublishers.ofString(token))
                .orThrow();
        String source =
                Checkout.root().resolve(INSTALLED).resolve("moderate.js").toString();
        run(List.of(
                "deploy",
                MODERATE,
                source,
                "--fetch",
                origin,
                "--secret",
                "gallery-moderator",
                "--set",
                "moderator=" + origin));
    }

    private void run(List<String> command) {
        var words =
                Stream.concat(command.stream(), Stream.of("--dir", dir.path().toString()));
        if (Driftwood.commandLine().execute(words.toArray(String[]::new)) != 0) {
            throw new CommandException("the gallery cannot be started, since `" + command.getFirst() + "` failed");
        }
    }

    private static int runScript(String name, String... arguments) throws IOException, InterruptedException {
        return start(script(name, arguments).inheritIO()).waitFor();
    }

    private static ProcessBuilder script(String name, String... arguments) {
        Path script = Checkout.root().resolve(INSTALLED).resolve(name);
        var builder = new ProcessBuilder(Stream.concat(Stream.of("node", script.toString()), Stream.of(arguments))
                .toList());
        // The warning is about later versions of the AWS SDK than the one that the site pins.
        builder.environment().put("AWS_SDK_JS_NODE_VERSION_SUPPORT_WARNING_DISABLED", "true");
        return builder;
    }

    private static Process start(ProcessBuilder builder) throws IOException {
        Process process = builder.start();
        Runtime.getRuntime().addShutdownHook(new Thread(process::destroy));
        return process;
    }
}
