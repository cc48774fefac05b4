package dev.driftwood.gateway.backup;

import static dev.driftwood.gateway.backup.ObjectBackupEndpoints.number;

import dev.driftwood.gateway.api.Endpoint;
import dev.driftwood.gateway.api.Json;
import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.gateway.http.RequestTarget;
import dev.driftwood.gateway.http.Response;
import dev.driftwood.gateway.route.AcceptedInputs;
import dev.driftwood.gateway.route.Api;
import dev.driftwood.store.ObjectStore;
import dev.driftwood.store.listing.DeletedObjects;
import dev.driftwood.store.object.Condition;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.ObjectVersion;
import dev.driftwood.store.object.PutRequest;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.read.VersionChannel;
import java.io.IOException;
import java.util.List;

/** Lists the deletes that can still be undone, and undoes them. */
public record UndeleteEndpoints(ObjectStore store) {
    private static final String PATH = "/v1/backup/deleted/{bucket}";
    private static final int PAGE_KEYS = 256;
    private static final int COPY_BYTES = 1 << 20;

    record Deleted(VersionDescription version, long lastDeleted) {}

    record Page(List<Deleted> objects, boolean more, String after, long droppedMillis) {}

    public List<Endpoint> endpoints() {
        return List.of(
                Endpoint.of("describe_deleted", "GET", PATH, BackupRequests.inBackground(this::list))
                        .accepting(AcceptedInputs.NONE.withParameters("since", "prefix", "after"))
                        .openTo(Endpoint.Audience.ANY_KEY),
                Endpoint.of("undelete", "POST", PATH, BackupRequests.inBackground(this::putBack))
                        .accepting(AcceptedInputs.NONE.withParameters("since", "key", "last_deleted", "replaces"))
                        .openTo(Endpoint.Audience.ANY_KEY));
    }

    private Response list(Endpoint.Call call) throws RequestFailure {
        RequestTarget query = call.request().target();
        String prefix = query.parameter("prefix").orElse("");
        call.caller().requireReadVersions(call.variable() + "/" + prefix);
        DeletedObjects.Page page =
                deletedIn(call).list(prefix, query.parameter("after").orElse(""), PAGE_KEYS, Api.deadline());
        List<Deleted> objects = page.objects().stream()
                .map(each -> new Deleted(VersionDescription.of(each.version()), each.lastDeleted()))
                .toList();
        return Json.response(
                200, new Page(objects, page.next().isPresent(), page.next().orElse(""), page.droppedMillis()));
    }

    /** A send may arrive long after its client has given up. So it names the key's last delete, and undoes no later one. */
    private Response putBack(Endpoint.Call call) throws IOException {
        RequestTarget query = call.request().target();
        ObjectName name = ObjectName.of(call.variable(), query.parameter("key").orElse(""));
        call.caller().requireReadVersions(name.toString());
        call.caller().requireWrite(name.toString());
        DeletedObjects.Deleted deleted =
                deletedIn(call).find(name.key(), Api.deadline()).orElseThrow(() -> gone(name));
        String refusal = name + " has changed since it was listed.";
        if (deleted.lastDeleted() != number(query, "last_deleted")) {
            throw ErrorCode.PRECONDITION_FAILED.because(refusal);
        }
        ObjectVersion version = deleted.version();
        long replaces = number(query, "replaces");
        PutRequest put = new PutRequest(
                        name, version.metadata(), replaces == 0 ? Condition.ABSENT : new Condition.VersionIs(replaces))
                .withEtag(version.etag());
        try (var _ = call.admission().admit(Math.min(version.size(), COPY_BYTES));
                var body = new VersionChannel(
                        store.reader(name, version.version()), version.size(), Api::transferDeadline)) {
            return ObjectBackupEndpoints.replyTo(name, store.put(put, body, Api.PATIENCE), refusal);
        } catch (StoreException.VersionGone _) {
            throw gone(name);
        }
    }

    private DeletedObjects deletedIn(Endpoint.Call call) throws RequestFailure {
        return store.listings()
                .deletedAfter(
                        BackupRequests.requireBucket(store, call.variable(), Api.deadline()),
                        number(call.request().target(), "since"));
    }

    private static RequestFailure gone(ObjectName name) {
        return ErrorCode.NO_SUCH_VERSION.because("What was deleted of " + name + " is no longer kept.");
    }
}
