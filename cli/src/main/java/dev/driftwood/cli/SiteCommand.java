package dev.driftwood.cli;

import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.cluster.LocalCluster;
import dev.driftwood.tooling.Checkout;
import dev.driftwood.tooling.ClusterFile;
import dev.driftwood.tooling.CommandException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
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

    @Mixin
    DirOption dir;

    @Option(names = "--port", paramLabel = "N", description = "The page's port. Default: ${DEFAULT-VALUE}.")
    int port = 8080;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (!LocalCluster.existsIn(dir.path())
                || LocalCluster.open(dir.path()).nodes().stream().noneMatch(LabNode::isRunning)) {
            int status =
                    Driftwood.commandLine().execute("up", "--dir", dir.path().toString());
            if (status != 0) {
                return status;
            }
        }
        String keys = dir.path().resolve("site.json").toString();
        System.err.println("driftwood: making the gallery's buckets, keys and triggers");
        if (runScript("setup.js", dir.path().resolve(ClusterFile.NAME).toString(), keys, "http://localhost:" + port)
                != 0) {
            throw new CommandException("the gallery could not be set up. Look at ./driftwood status");
        }
        return runScript("server.js", keys);
    }

    private static int runScript(String name, String... arguments) throws IOException, InterruptedException {
        Path script = Checkout.root().resolve(INSTALLED).resolve(name);
        var builder = new ProcessBuilder(Stream.concat(Stream.of("node", script.toString()), Stream.of(arguments))
                .toList());
        // The warning is about later versions of the AWS SDK than the one that the site pins.
        builder.environment().put("AWS_SDK_JS_NODE_VERSION_SUPPORT_WARNING_DISABLED", "true");
        Process process = builder.inheritIO().start();
        Runtime.getRuntime().addShutdownHook(new Thread(process::destroy));
        return process.waitFor();
    }
}
