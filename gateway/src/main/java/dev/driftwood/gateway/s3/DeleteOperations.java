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
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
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
        OptionalLong id = VersionIds.in(request);
        Condition condition = Preconditions.forWrite(request, name, caller, storage.store());
        Deadline deadline = Api.deadline();
        WriteResult.Written written = delete(name, condition, id, caller, deadline);
        Response response = Response.empty(204);
        if (written.isDeleteMarker()) {
            response.with(VersionIds.DELETE_MARKER, "true");
        }
        if (written.isDeleteMarker() || id.isPresent()) {
            response.with(VersionIds.HEADER, VersionIds.format(written.versionId()));
        }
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
            var result = XmlDocument.of("DeleteResult");
            batch.items().stream()
                    .gather(Gatherers.mapConcurrent(
                            CONCURRENCY, item -> tryDelete(bucket, item, quiet, caller, deadline)))
                    .forEachOrdered(entry -> entry.accept(result));
            return result.toResponse();
        }
    }

    /** Returns what adds the key's entry to the reply. */
    private Consumer<XmlDocument> tryDelete(
            String bucket, Map<String, String> item, boolean quiet, Caller caller, Deadline deadline) {
        String etag = item.get("ETag");
        Condition condition = etag == null ? Condition.ALWAYS : Preconditions.matching(etag);
        try {
            ObjectName name = ObjectName.of(bucket, item.getOrDefault("Key", ""));
            caller.requireWrite(name.toString());
            OptionalLong id = VersionIds.parse(Optional.ofNullable(item.get("VersionId")));
            WriteResult.Written written =
                    delete(name, Preconditions.permitted(condition, name, caller), id, caller, deadline);
            return quiet ? _ -> {} : result -> addDeleted(result, item, written);
        } catch (RequestFailure failure) {
            return error(item, failure);
        } catch (StoreException | InvalidNameException e) {
            return error(item, StoreFailures.explain(e));
        }
    }

    private static void addDeleted(XmlDocument result, Map<String, String> item, WriteResult.Written written) {
        begin(result, "Deleted", item);
        if (written.isDeleteMarker()) {
            result.add("DeleteMarker", true).add("DeleteMarkerVersionId", VersionIds.format(written.versionId()));
        }
        result.end();
    }

    private static Consumer<XmlDocument> error(Map<String, String> item, RequestFailure failure) {
        return result -> {
            begin(result, "Error", item);
            result.add("Code", failure.code().s3Name())
                    .addMessage(failure.explanation())
                    .end();
        };
    }

    private static void begin(XmlDocument result, String element, Map<String, String> item) {
        result.begin(element).add("Key", item.getOrDefault("Key", ""));
        Optional.ofNullable(item.get("VersionId")).ifPresent(id -> result.add("VersionId", id));
    }

    private WriteResult.Written delete(
            ObjectName name, Condition condition, OptionalLong asked, Caller caller, Deadline deadline)
            throws RequestFailure {
        OptionalLong id = new VersioningOperations(storage).inBucket(name, asked, deadline);
        if (id.isPresent()) {
            caller.requireDeleteVersions();
        }
        return S3StoreAdapter.written(name, storage.store().write(new Mutation.Delete(name, condition, id), deadline));
    }
}
