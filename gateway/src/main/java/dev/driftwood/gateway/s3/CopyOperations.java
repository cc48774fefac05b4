package dev.driftwood.gateway.s3;

import dev.driftwood.base.Deadline;
import dev.driftwood.gateway.http.Request;
import dev.driftwood.store.object.ObjectVersion;
import dev.driftwood.store.object.PutRequest;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.object.WriteResult;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Copies objects and parts. A client that tires of waiting sends a copy again, and a second one would only slow the first. So a
 * send that its client marks as the same call gets the result of the one that is under way. Thread-safe.
 */
final class CopyOperations {
    /** The AWS SDKs give every try of one call the same value. */
    static final String CALL_HEADER = "amz-sdk-invocation-id";

    private static final Duration LOOK_UP_PATIENCE = Duration.ofSeconds(1);

    record Copied(WriteResult.Written written, Instant modified) {}

    private record Call(String id, PutRequest put, ObjectSlice source) {}

    private final S3StoreAdapter storage;

    /** Each has a request under way, which bounds them. One that fails gives nothing, unless the store failed it. */
    private final Map<Call, CompletableFuture<Optional<Copied>>> underWay = new ConcurrentHashMap<>();

    CopyOperations(S3StoreAdapter storage) {
        this.storage = storage;
    }

    Copied copy(Request request, PutRequest put, ObjectSlice source, Deadline deadline) throws IOException {
        Optional<String> id = request.header(CALL_HEADER);
        if (id.isEmpty()) {
            return copy(put, source, deadline);
        }
        var call = new Call(id.get(), put, source);
        var own = new CompletableFuture<Optional<Copied>>();
        CompletableFuture<Optional<Copied>> earlier;
        while ((earlier = underWay.putIfAbsent(call, own)) != null) {
            Optional<Copied> shared = resultOf(earlier);
            if (shared.isPresent()) {
                return shared.get();
            }
        }
        Optional<Copied> copied = Optional.empty();
        try {
            copied = Optional.of(copy(put, source, deadline));
            return copied.get();
        } catch (StoreException e) {
            // Sends that each waited for the store in turn would get their errors ever later.
            own.completeExceptionally(e);
            throw e;
        } finally {
            underWay.remove(call);
            own.complete(copied);
        }
    }

    private static Optional<Copied> resultOf(CompletableFuture<Optional<Copied>> earlier) {
        try {
            return earlier.join();
        } catch (CompletionException e) {
            throw (StoreException) Objects.requireNonNull(e.getCause());
        }
    }

    /** The shard dates a version. If it can no longer say how, the copy's start will do, since that is before any later version. */
    private Copied copy(PutRequest put, ObjectSlice source, Deadline deadline) throws IOException {
        Instant began = Instant.now();
        WriteResult.Written written = S3StoreAdapter.written(put.name(), storage.copy(put, source, deadline));
        try {
            Optional<Instant> modified = storage.store()
                    .open(put.name(), Deadline.after(LOOK_UP_PATIENCE))
                    .filter(current -> current.version() == written.version())
                    .map(ObjectVersion::modified);
            return new Copied(written, modified.orElse(began));
        } catch (StoreException _) {
            // The copy is saved, so its reply must not say otherwise.
            return new Copied(written, began);
        }
    }
}
