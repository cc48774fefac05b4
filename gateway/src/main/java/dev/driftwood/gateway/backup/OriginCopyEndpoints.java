package dev.driftwood.gateway.backup;

import dev.driftwood.base.Deadline;
import dev.driftwood.gateway.api.Endpoint;
import dev.driftwood.gateway.api.Json;
import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.gateway.http.RequestTarget;
import dev.driftwood.gateway.http.Response;
import dev.driftwood.gateway.route.AcceptedInputs;
import dev.driftwood.gateway.route.Api;
import dev.driftwood.store.ObjectStore;
import dev.driftwood.store.commit.KeyStamp;
import dev.driftwood.store.object.Condition;
import dev.driftwood.store.object.Listing;
import dev.driftwood.store.object.Mutation;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.WriteResult;
import java.time.Duration;
import java.util.List;

/** Brings in single objects that a backup or an undelete needs from a bucket's origin, so that no page fails for one of them. It also carries the keys that were deleted meanwhile into a restored bucket. */
public record OriginCopyEndpoints(ObjectStore store) {
    private static final String PATH = "/v1/backup/uncopied/{bucket}";

    /** The copy goes on after that, and its client asks again. */
    private static final Duration LONGEST_WAIT = Duration.ofMinutes(4);

    /**
     * @param millis when a write displaced an object that has yet to be copied, or 0
     * @param isVersion whether that belongs into its key's history, and not among its kept deletes
     */
    record Overridden(String key, long millis, boolean isVersion) {}

    record Page(List<Overridden> objects, boolean more, String after) {}

    /** @param failure empty if the key now has all that the origin has for it */
    record Copied(String failure, boolean mayPass) {}

    public List<Endpoint> endpoints() {
        return List.of(
                Endpoint.of("describe_overridden", "GET", PATH, BackupRequests.inBackground(this::list))
                        .accepting(AcceptedInputs.NONE.withParameters("prefix", "after"))
                        .openTo(Endpoint.Audience.ANY_KEY),
                Endpoint.of("restore_delete", "DELETE", PATH, BackupRequests.inBackground(this::restoreDelete))
                        .accepting(AcceptedInputs.NONE.withParameters("key")),
                Endpoint.of("copy_from_origin", "POST", PATH, BackupRequests.inBackground(this::copy))
                        .accepting(AcceptedInputs.NONE.withParameters("key"))
                        .openTo(Endpoint.Audience.ANY_KEY));
    }

    private Response list(Endpoint.Call call) throws RequestFailure {
        RequestTarget query = call.request().target();
        var request = new Listing.Request(
                call.variable(),
                query.parameter("prefix").orElse(""),
                "",
                query.parameter("after").orElse(""),
                Listing.MAX_ENTRIES,
                true);
        call.caller().requireReadVersions(request.bucket() + "/" + request.prefix());
        Listing page = store.origins().overridden(request, Api.deadlineOfASweep());
        List<Overridden> objects = page.objects().stream()
                .map(each -> new Overridden(
                        each.name().key(),
                        each.place().noncurrentMillis(),
                        each.place().id() != 0))
                .toList();
        return Json.response(
                200, new Page(objects, page.next().isPresent(), page.next().orElse("")));
    }

    private Response copy(Endpoint.Call call) throws RequestFailure {
        ObjectName name = ObjectName.of(
                call.variable(), call.request().target().parameter("key").orElse(""));
        call.caller().requireReadVersions(name.toString());
        return Json.response(
                200,
                store.origins()
                        .tryToCopy(name, Deadline.after(Api.deadline().clock(), LONGEST_WAIT))
                        .map(reply -> new Copied(reply.getFailure(), reply.getMayPass()))
                        .orElse(new Copied("", false)));
    }

    /** A delete that expects its key to be absent leaves no marker, and removes nothing that has been written. */
    private Response restoreDelete(Endpoint.Call call) throws RequestFailure {
        ObjectName name = ObjectName.of(
                call.variable(), call.request().target().parameter("key").orElse(""));
        KeyStamp stamp = store.lookUp(name, Api.deadline()).stamp();
        if (!stamp.exists()
                && !(store.write(new Mutation.Delete(name, new Condition.Unchanged(stamp)), Api.deadline())
                        instanceof WriteResult.Written)) {
            throw ErrorCode.SLOW_DOWN.because(name + " may have changed. Send it again.");
        }
        return Response.empty(204);
    }
}
