package dev.driftwood.cli.client;

import dev.driftwood.cluster.Chore;
import dev.driftwood.lab.Json;
import dev.driftwood.lab.LabException;
import dev.driftwood.lab.client.DriftwoodClient;
import dev.driftwood.lab.client.Response;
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
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "put",
        header = "Store a file as an object.",
        description = "Creates the bucket if it is missing. Any S3 client does this too.",
        footer = {"", "Example:", "  ./driftwood put photos/cat.jpg cat.jpg"})
public final class PutCommand implements Runnable {
    static final Duration TRANSFER_WAIT = Duration.ofHours(1);

    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(2);

    @Parameters(index = "0", paramLabel = "BUCKET/KEY")
    String object;

    @Parameters(index = "1", paramLabel = "FILE")
    Path file;

    @Option(names = "--json", description = "Print JSON.")
    boolean json;

    @Mixin
    Connection connection;

    @Override
    public void run() {
        String bucket = bucketOf(object);
        if (!Files.isRegularFile(file)) {
            throw new LabException("there is no file " + file + ". For a folder or a pipe, use an S3 client");
        }
        DriftwoodClient client = connection.client().withTimeout(TRANSFER_WAIT);
        try (var in = FileChannel.open(file);
                var progress = new Chore("progress", PROGRESS_INTERVAL, () -> report(in))) {
            if (client.head(bucket).status() == 404) {
                Replies.require(client.createBucket(bucket));
            }
            progress.start();
            Response saved = Replies.require(client.send("PUT", DriftwoodClient.path(object), bodyOf(in)));
            long version = Long.parseLong(saved.header("X-Driftwood-Version").orElseThrow());
            System.out.println(
                    json ? Json.pretty(new Saved(object, version)) : "Saved " + object + ", version " + version);
        } catch (IOException e) {
            throw new LabException("cannot read " + file + ": " + e, e);
        }
    }

    private static BodyPublisher bodyOf(FileChannel in) throws IOException {
        return in.size() == 0
                ? BodyPublishers.noBody()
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

    static String bucketOf(String object) {
        if (!object.matches("[^/]+/.+")) {
            throw new LabException("'" + object + "' is not an object's name such as photos/cat.jpg");
        }
        return object.substring(0, object.indexOf('/'));
    }
}
