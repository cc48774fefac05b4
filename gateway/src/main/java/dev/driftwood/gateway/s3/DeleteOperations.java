package dev.driftwood.gateway.s3;

import dev.driftwood.base.Deadline;
import dev.driftwood.gateway.auth.Caller;
import dev.driftwood.gateway.http.Request;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.gateway.http.Response;
import dev.driftwood.gateway.route.Api;
import dev.driftwood.gateway.route.StoreFailures;
import dev.driftwood.store.object.Condition;
import dev.driftwood.store.object.InvalidNameException;
import dev.driftwood.store.object.Mutation;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.object.WriteResult;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Gatherers;

/** Deletes objects. A batch is not atomic: each of its keys gets an answer of its own. */
final class DeleteOperations {
    /** Deletes that are under way at once for one request, so that they can share log entries. */
    static final int CONCURRENCY = 64;

    /** A delete's thread and its proposal, while it waits for its shard. */
    private static final int WAITING_DELETE_BYTES = 6 << 10;

    /** What is kept of each key of a batch beside its text, which may include an error. */
    private static final int ITEM_BYTES = 384;

    private static final int SHORTEST_ITEM_BYTES = "<Object/>".length();
    private static final int MAX_BATCH = 1000;
    private static final XmlRequest.Schema BATCH =
            new XmlRequest.Schema("Delete", Set.of("Quiet"), "Object", Set.of("Key", "ETag", "VersionId"), MAX_BATCH);

    private final S3StoreAdapter storage;

    DeleteOperations(S3StoreAdapter storage) {
        this.storage = storage;
    }

    /** The memory that it takes to have so many objects deleted, {@link #CONCURRENCY} at a time. */
    static long bytesWhileDeleting(long objects) {
        return Math.min(objects, CONCURRENCY) * WAITING_DELETE_BYTES;
    }

    Response one(ObjectName name, Request request, Caller caller) throws RequestFailure {
        WriteResult.Written written = delete(name, Preconditions.forWrite(request, name, caller), Api.deadline());
        Response response = Response.empty(204);
        return written.version() == 0 ? response : response.with(ObjectHeaders.VERSION, written.version());
    }

    Response many(String bucket, Request request, Caller caller) throws IOException {
        long mostItems = request.length() < 0 ? MAX_BATCH : Math.min(MAX_BATCH, request.length() / SHORTEST_ITEM_BYTES);
        try (var _ = XmlRequest.admit(
                storage.acrossShards(), request, mostItems * ITEM_BYTES + bytesWhileDeleting(mostItems))) {
            XmlRequest batch = XmlRequest.read(request, BATCH);
            boolean quiet = ListOperations.isTrue("Quiet", batch.fields().getOrDefault("Quiet", "false"));
            Deadline deadline = Api.deadline();
            storage.requireBucket(bucket, deadline);
            List<Optional<RequestFailure>> failures = batch.items().stream()
                    .gather(Gatherers.mapConcurrent(CONCURRENCY, item -> tryDelete(bucket, item, caller, deadline)))
                    .toList();
            var result = XmlDocument.of("DeleteResult");
            for (int i = 0; i < failures.size(); i++) {
                String key = batch.items().get(i).getOrDefault("Key", "");
                if (failures.get(i).isPresent()) {
                    RequestFailure failure = failures.get(i).get();
                    result.begin("Error")
                            .add("Key", key)
                            .add("Code", failure.code().s3Name());
                    result.addMessage(failure.explanation()).end();
                } else if (!quiet) {
                    result.begin("Deleted").add("Key", key);
                    Optional.ofNullable(batch.items().get(i).get("VersionId"))
                            .ifPresent(id -> result.add("VersionId", id));
                    result.end();
                }
            }
            return result.toResponse();
        }
    }

    private Optional<RequestFailure> tryDelete(
            String bucket, Map<String, String> item, Caller caller, Deadline deadline) {
        String etag = item.get("ETag");
        Condition condition = etag == null ? Condition.ALWAYS : Preconditions.matching(etag);
        try {
            ObjectName name = ObjectName.of(bucket, item.getOrDefault("Key", ""));
            caller.requireWrite(name.toString());
            VersionIds.requireCurrent(Optional.ofNullable(item.get("VersionId")));
            delete(name, Preconditions.permitted(condition, name, caller), deadline);
            return Optional.empty();
        } catch (RequestFailure failure) {
            return Optional.of(failure);
        } catch (StoreException | InvalidNameException e) {
            return Optional.of(StoreFailures.explain(e));
        }
    }

    private WriteResult.Written delete(ObjectName name, Condition condition, Deadline deadline) throws RequestFailure {
        return S3StoreAdapter.written(name, storage.store().write(new Mutation.Delete(name, condition), deadline));
    }
}
