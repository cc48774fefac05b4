package dev.driftwood.gateway.backup;

import static dev.driftwood.gateway.backup.ObjectBackupEndpoints.number;

import dev.driftwood.base.Deadline;
import dev.driftwood.gateway.api.Endpoint;
import dev.driftwood.gateway.api.Json;
import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.gateway.http.RequestTarget;
import dev.driftwood.gateway.http.Response;
import dev.driftwood.gateway.route.AcceptedInputs;
import dev.driftwood.gateway.route.Api;
import dev.driftwood.store.BucketSettings;
import dev.driftwood.store.ObjectStore;
import dev.driftwood.store.listing.DeletedObjects;
import dev.driftwood.store.object.Bucket;
import dev.driftwood.store.object.Condition;
import dev.driftwood.store.object.Mutation;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.ObjectVersion;
import dev.driftwood.store.wire.OriginRecord;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/** Lists the deletes that can still be undone, and puts back what they removed or any other old version. */
public record UndeleteEndpoints(ObjectStore store) {
    private static final String PATH = "/v1/backup/deleted/{bucket}";
    private static final int PAGE_KEYS = 256;

    record Deleted(VersionDescription version, long lastDeleted) {}

    /**
     * @param droppedMillis deletes up to this date may not be kept
     * @param uncopiedMillis objects that writes displaced at an origin up to this date may never have been copied
     * @param unmarkedMillis a key's first version up to this date may have displaced one without saying so
     */
    record Page(
            List<Deleted> objects,
            boolean more,
            String after,
            long droppedMillis,
            long uncopiedMillis,
            long unmarkedMillis) {}

    public List<Endpoint> endpoints() {
        return List.of(
                Endpoint.of("describe_deleted", "GET", PATH, BackupRequests.inBackground(this::list))
                        .accepting(AcceptedInputs.NONE.withParameters("since", "prefix", "after"))
                        .openTo(Endpoint.Audience.ANY_KEY),
                Endpoint.of("undelete", "POST", PATH, BackupRequests.inBackground(this::putBack))
                        .accepting(AcceptedInputs.NONE.withParameters(
                                "since", "key", "last_deleted", "version_id", "replaces"))
                        .openTo(Endpoint.Audience.ANY_KEY));
    }

    private Response list(Endpoint.Call call) throws RequestFailure {
        RequestTarget query = call.request().target();
        String prefix = query.parameter("prefix").orElse("");
        call.caller().requireReadVersions(call.variable() + "/" + prefix);
        DeletedObjects.Page page =
                deletedIn(call).list(prefix, query.parameter("after").orElse(""), PAGE_KEYS, Api.deadlineOfASweep());
        List<Deleted> objects = page.objects().stream()
                .map(each -> new Deleted(VersionDescription.of(each.version()), each.lastDeleted()))
                .toList();
        Deadline deadline = Api.transferDeadline();
        OriginRecord origin =
                store.origins().settings().last(call.variable(), deadline).orElse(OriginRecord.getDefaultInstance());
        return Json.response(
                200,
                new Page(
                        objects,
                        page.next().isPresent(),
                        page.next().orElse(""),
                        notKeptUntil(
                                BackupRequests.requireBucket(store, call.variable(), deadline),
                                page.droppedMillis(),
                                deadline),
                        Math.max(origin.getLacksUntilMillis(), origin.getUpgradedMillis()),
                        origin.getUpgradedMillis()));
    }

    /**
     * A backup has no kept deletes, and a delete that has left a version needs none.
     *
     * @param droppedMillis as the shards know it, which is of all their buckets together
     */
    private long notKeptUntil(Bucket bucket, long droppedMillis, Deadline deadline) {
        boolean isRestored = new BucketSettings(store.catalog())
                .get(bucket.name(), CatalogBackupEndpoints.RESTORED_FROM, deadline)
                .isPresent();
        return Math.min(
                Math.max(droppedMillis, isRestored ? bucket.created().toEpochMilli() : 0),
                store.versioning()
                        .enabledSince(bucket.name(), deadline)
                        .map(Instant::toEpochMilli)
                        .orElse(Long.MAX_VALUE));
    }

    /** A send may arrive long after its client has given up. So it names the key's last delete or newest version, and undoes nothing later. */
    private Response putBack(Endpoint.Call call) throws RequestFailure {
        RequestTarget query = call.request().target();
        ObjectName name = ObjectName.of(call.variable(), query.parameter("key").orElse(""));
        call.caller().requireReadVersions(name.toString());
        call.caller().requireWrite(name.toString());
        String refusal = name + " has changed since it was listed.";
        long replaces = number(query, "replaces");
        ObjectVersion version;
        Optional<? extends Condition> condition;
        if (query.has("version_id")) {
            BackupRequests.requireBucket(store, name.bucket(), Api.deadline());
            condition = store.following(name, replaces, Api.deadline());
            version = store.versioning()
                    .open(name, number(query, "version_id"), Api.deadline())
                    .filter(found -> !found.place().isDeleteMarker())
                    .orElseThrow(() -> gone(name));
        } else {
            DeletedObjects.Deleted deleted =
                    deletedIn(call).find(name.key(), Api.deadline()).orElseThrow(() -> gone(name));
            version = deleted.version();
            condition = deleted.lastDeleted() == number(query, "last_deleted")
                    ? Optional.of(replaces == 0 ? Condition.ABSENT : new Condition.VersionIs(replaces))
                    : Optional.empty();
        }
        var write = new Mutation.PutBack(
                version, condition.orElseThrow(() -> ErrorCode.PRECONDITION_FAILED.because(refusal)));
        return ObjectBackupEndpoints.replyTo(name, store.write(write, Api.deadline()), refusal);
    }

    private DeletedObjects deletedIn(Endpoint.Call call) throws RequestFailure {
        DeletedObjects own = store.listings()
                .deletedAfter(
                        BackupRequests.requireBucket(store, call.variable(), Api.deadline()),
                        number(call.request().target(), "since"));
        return call.caller().isOwner() ? own.withEarlierBuckets() : own;
    }

    private static RequestFailure gone(ObjectName name) {
        return ErrorCode.NO_SUCH_VERSION.because("That version of " + name + " is no longer kept.");
    }
}
