package dev.driftwood.cli.client;

import dev.driftwood.lab.Json;
import dev.driftwood.lab.LabException;
import dev.driftwood.lab.client.DriftwoodClient;
import dev.driftwood.lab.client.Response;
import java.io.FileNotFoundException;
import java.net.http.HttpRequest.BodyPublishers;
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
        DriftwoodClient client = connection.client().withTimeout(TRANSFER_WAIT);
        try {
            var body = BodyPublishers.ofFile(file);
            if (client.head(bucket).status() == 404) {
                Replies.require(client.createBucket(bucket));
            }
            Response saved = Replies.require(client.send("PUT", DriftwoodClient.path(object), body));
            long version = Long.parseLong(saved.header("X-Driftwood-Version").orElseThrow());
            System.out.println(
                    json ? Json.pretty(new Saved(object, version)) : "Saved " + object + ", version " + version);
        } catch (FileNotFoundException e) {
            throw new LabException("there is no file " + file, e);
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
