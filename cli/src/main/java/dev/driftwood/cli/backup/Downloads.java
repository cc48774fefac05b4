package dev.driftwood.cli.backup;

import dev.driftwood.cli.client.Replies;
import dev.driftwood.client.NoReplyException;
import dev.driftwood.client.NodeClient;
import dev.driftwood.client.Response;
import dev.driftwood.tooling.CommandException;
import dev.driftwood.tooling.Json;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandler;
import java.net.http.HttpResponse.BodySubscribers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** Copies bytes out of a cluster, and tells those that it cannot read from a cluster that is busy or down. Thread-safe. */
final class Downloads {
    /** Once the backup lacks something anyway, each further lost file must not cost minutes. */
    private static final Duration PATIENCE_AFTER_A_LOSS = Duration.ofSeconds(3);

    /** The cluster answers, but keeps failing to give out these bytes. */
    static final class Unreadable extends Exception {}

    private final Nodes nodes;
    private final Storage storage;
    private volatile boolean hasMetALoss;

    Downloads(Nodes nodes, Storage storage) {
        this.nodes = nodes;
        this.storage = storage;
    }

    /**
     * Nothing if the version is no longer kept.
     *
     * @param awaitShard waits until the shard answers, if these bytes depend on one, or ends the run
     */
    Optional<SavedFile> download(String target, long bytes, UnaryOperator<String> nameForHash, Runnable awaitShard)
            throws IOException, Unreadable {
        Path draft = storage.newDraft();
        try {
            Response response = read(node -> fetch(Nodes.forBytes(node, bytes), target, draft), awaitShard);
            if (Nodes.hasError(response, "no_such_version")) {
                return Optional.empty();
            }
            Replies.require(response);
            return Optional.of(SavedFile.publish(storage, draft, nameForHash));
        } finally {
            Files.deleteIfExists(draft);
        }
    }

    /** The HTTP library reports a failed write to the draft as it does a reply that was cut off, which would pass for damage. */
    private static Response fetch(NodeClient node, String target, Path draft) {
        var failedWrite = new AtomicReference<IOException>();
        try (OutputStream out = Files.newOutputStream(draft)) {
            Consumer<byte[]> write = bytes -> {
                try {
                    out.write(bytes);
                } catch (IOException e) {
                    failedWrite.set(e);
                    throw new UncheckedIOException(e);
                }
            };
            BodyHandler<byte[]> toDraft = reply -> reply.statusCode() == 200
                    ? BodySubscribers.mapping(
                            BodySubscribers.ofByteArrayConsumer(part -> part.ifPresent(write)), _ -> new byte[0])
                    : BodySubscribers.ofByteArray();
            try {
                return node.send("GET", target, BodyPublishers.noBody(), toDraft);
            } catch (NoReplyException e) {
                IOException own = failedWrite.get();
                if (own != null) {
                    throw own;
                }
                throw e;
            }
        } catch (IOException e) {
            throw new CommandException("cannot write " + draft + ": " + e.getMessage());
        }
    }

    private Response read(Function<NodeClient, Response> request, Runnable awaitShard) throws Unreadable {
        Optional<Response> response = readUnlessFailingFor(PATIENCE_AFTER_A_LOSS, request);
        if (response.isEmpty() && !hasMetALoss) {
            response = tryToRead(request, Nodes.PATIENCE);
        }
        if (response.isEmpty()) {
            // What is down has lost nothing.
            var _ = readCatalog();
            awaitShard.run();
            response = readUnlessFailingFor(Duration.ZERO, request);
        }
        if (response.isEmpty()) {
            hasMetALoss = true;
        }
        return response.orElseThrow(Unreadable::new);
    }

    /** A cluster that is busy always gets the whole patience. */
    private Optional<Response> readUnlessFailingFor(Duration patience, Function<NodeClient, Response> request) {
        Optional<Response> response = tryToRead(request, patience);
        return response.filter(Downloads::isBusy).isPresent() ? tryToRead(request, Nodes.PATIENCE) : response;
    }

    private Optional<Response> tryToRead(Function<NodeClient, Response> request, Duration patience) {
        try {
            return Optional.of(nodes.send(request, patience)).filter(reply -> reply.status() < 500 || isBusy(reply));
        } catch (NoReplyException _) {
            // Damage that lies past a reply's first bytes cuts it off.
            return Optional.empty();
        }
    }

    private static boolean isBusy(Response response) {
        return response.status() == 429 || Nodes.hasError(response, "slow_down");
    }

    BackupRun.Catalog readCatalog() {
        return Json.parse(
                Replies.require(nodes.send(node -> node.send("GET", "/v1/backup/catalog")))
                        .text(),
                BackupRun.Catalog.class);
    }
}
