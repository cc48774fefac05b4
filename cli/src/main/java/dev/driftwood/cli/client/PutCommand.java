package dev.driftwood.cli.client;

import dev.driftwood.base.PeriodicTask;
import dev.driftwood.cli.Output;
import dev.driftwood.client.NodeClient;
import dev.driftwood.client.Response;
import dev.driftwood.tooling.CommandException;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "put",
        header = "Store a file as an object.",
        description = "Creates the bucket if it is missing. Any S3 client does this too.",
        footer = {"", "Example:", "  ./driftwood put photos/cat.jpg cat.jpg"})
public final class PutCommand implements Runnable {

    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(2);

    @Mixin
    ObjectParameter object;

    @Parameters(index = "1", paramLabel = "FILE")
    Path file;

    @Mixin
    Output output;

    @Mixin
    Connection connection;

    @Override
    public void run() {
        String bucket = object.bucket();
        if (!Files.isRegularFile(file)) {
            throw new CommandException("there is no file " + file + ". For a folder or a pipe, use an S3 client");
        }
        NodeClient client = connection.client().withTimeout(ObjectParameter.TRANSFER_WAIT);
        try (var in = FileChannel.open(file);
                var progress = new PeriodicTask("progress", PROGRESS_INTERVAL, () -> report(in))) {
            if (client.head(bucket).status() == 404) {
                Replies.require(client.createBucket(bucket));
            }
            progress.start();
            Response saved = Replies.require(client.send("PUT", NodeClient.path(object.name()), bodyOf(in)));
            long version = Long.parseLong(saved.header("X-Driftwood-Version").orElseThrow());
            output.print(new Saved(object.name(), version), "Saved " + object.name() + ", version " + version);
        } catch (IOException e) {
            throw new CommandException("cannot read " + file + ": " + e, e);
        }
    }

    /** A file that the kernel makes as it is read gives its size as 0. */
    private static BodyPublisher bodyOf(FileChannel in) throws IOException {
        return in.size() == 0
                ? BodyPublishers.ofByteArray(Channels.newInputStream(in).readAllBytes())
                : BodyPublishers.fromPublisher(
                        BodyPublishers.ofInputStream(() -> Channels.newInputStream(in)), in.size());
    }

    private static void report(FileChannel in) throws IOException {
        long sentMib = in.position() >> 20;
        if (sentMib > 0) {
            System.err.printf("driftwood: sent %d of %d MiB%n", sentMib, in.size() >> 20);
        }
    }

    private record Saved(String key, long version) {}
}
