package dev.driftwood.gateway.backup;

import dev.driftwood.base.Deadline;
import dev.driftwood.gateway.api.Endpoint;
import dev.driftwood.gateway.api.Json;
import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.HttpExchange;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.gateway.http.RequestTarget;
import dev.driftwood.gateway.http.Response;
import dev.driftwood.gateway.route.AcceptedInputs;
import dev.driftwood.gateway.route.Api;
import dev.driftwood.store.ObjectStore;
import dev.driftwood.store.commit.KeyStamp;
import dev.driftwood.store.object.Condition;
import dev.driftwood.store.object.Listing;
import dev.driftwood.store.object.Metadata;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.ObjectVersion;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.object.WriteResult;
import dev.driftwood.store.peer.ShardSweep;
import dev.driftwood.store.read.ObjectReader;
import dev.driftwood.store.shard.ObjectMachine;
import dev.driftwood.store.wire.Versioning;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;

/** Lists versions with all that is known of them, gives out their bytes, and takes both back in. */
public record ObjectBackupEndpoints(ObjectStore store) {
    private static final int PAGE_VERSIONS = 256;
    private static final int STEP_BYTES = 1 << 20;

    /** A step waits for a disk that has more than this to do. Downloads allow five times as much, and so go first. */
    private static final Duration IDLE_DISK = Duration.ofMillis(100);

    private static final Duration LONGEST_YIELD = Duration.ofMillis(500);

    /** More versions than a key can have had since its backup. An id or a link of the old cluster must not find another version here. */
    private static final long SKIPPED_NUMBERS = 1L << 32;

    /** Twice this is still far below the first version after any revival. */
    private static final long FOLDED_NUMBERS = 1L << 38;

    /**
     * @param follows the number of the version that was restored before it, or 0 for a key's oldest
     * @param highest of the numbers that the backup has for this key
     * @param replacedMillis when the version that it follows stopped being current, or 0
     */
    record Restoration(VersionDescription version, long follows, long highest, long replacedMillis) {}

    record Page(List<VersionDescription> versions, boolean more, String after, long before) {}

    public List<Endpoint> endpoints() {
        return List.of(
                Endpoint.of(
                                "describe_versions",
                                "GET",
                                "/v1/backup/versions/{bucket}",
                                BackupRequests.inBackground(this::list))
                        .accepting(
                                AcceptedInputs.NONE.withParameters("prefix", "after", "before", "one_key", "here_only"))
                        .openTo(Endpoint.Audience.ANY_KEY),
                Endpoint.of(
                                "restore_version",
                                "POST",
                                "/v1/backup/versions/{bucket}",
                                BackupRequests.inBackground(this::restore))
                        .accepting(AcceptedInputs.NONE.withBody()),
                Endpoint.of(
                                "restore_absent",
                                "POST",
                                "/v1/backup/absent/{bucket}",
                                BackupRequests.inBackground(this::restoreIfAbsent))
                        .accepting(AcceptedInputs.NONE
                                .withParameters("version", "next_version")
                                .withBody()),
                Endpoint.of(
                                "describe_key",
                                "GET",
                                "/v1/backup/absent/{bucket}",
                                BackupRequests.inBackground(this::describeKey))
                        .accepting(AcceptedInputs.NONE.withParameters("key")),
                Endpoint.of(
                                "back_up_content",
                                "GET",
                                "/v1/backup/content/{object}",
                                BackupRequests.inBackground(this::content))
                        .accepting(AcceptedInputs.NONE.withParameters("number", "size")));
    }

    private Response list(Endpoint.Call call) throws RequestFailure {
        RequestTarget query = call.request().target();
        var keys = new Listing.Request(
                call.variable(),
                query.parameter("prefix").orElse(""),
                "",
                query.parameter("after").orElse(""),
                PAGE_VERSIONS - 1,
                true);
        call.caller().requireReadVersions(keys.bucket() + "/" + (query.has("one_key") ? keys.after() : keys.prefix()));
        BackupRequests.requireBucket(store, keys.bucket(), Api.deadline());
        Deadline deadline = Api.deadlineOfASweep();
        long before = number(query, "before");
        List<ObjectVersion> listed = query.has("one_key")
                ? store.versioning().before(ObjectName.of(keys.bucket(), keys.after()), before, PAGE_VERSIONS, deadline)
                : store
                        .versioning()
                        .list(
                                query.has("here_only") ? store.listings()::listShards : store::list,
                                keys,
                                before == 0 ? OptionalLong.empty() : OptionalLong.of(before),
                                deadline)
                        .stream()
                        .flatMap(entry -> entry.version().stream())
                        .toList();
        var seen = new HashSet<Map.Entry<ObjectName, Long>>();
        List<VersionDescription> described =
                ShardSweep.lookUp(listed, each -> each.name().hash(), Api.deadlineOfASweep(), this::withMetadata)
                        .stream()
                        .flatMap(Optional::stream)
                        .filter(version -> seen.add(
                                Map.entry(version.name(), version.place().firstNumber())))
                        .map(VersionDescription::of)
                        .toList();
        return Json.response(
                200,
                listed.size() < PAGE_VERSIONS
                        ? new Page(described, false, "", 0)
                        : new Page(
                                described,
                                true,
                                listed.getLast().name().key(),
                                listed.getLast().place().firstNumber()));
    }

    /** If a key's latest version has gone since it was listed, the one that is latest now stands in for it. One at an origin stays as it is listed. */
    private Optional<ObjectVersion> withMetadata(ObjectVersion listed, Deadline deadline) {
        if (listed.version() == ObjectVersion.NOT_COPIED) {
            return Optional.of(listed);
        }
        Optional<ObjectVersion> found = store.versioning()
                .open(listed.name(), listed.place().id(), deadline)
                .filter(version -> listed.place().isLatest()
                        || version.place().firstNumber() == listed.place().firstNumber());
        while (found.isEmpty() && listed.place().isLatest()) {
            List<ObjectVersion> newest = store.versioning().before(listed.name(), Long.MAX_VALUE, 1, deadline);
            if (newest.stream().allMatch(version -> version.place().isDeleteMarker())) {
                return newest.stream().findAny();
            }
            found = store.open(listed.name(), deadline);
        }
        return found;
    }

    private Response content(Endpoint.Call call) throws RequestFailure {
        ObjectName name = ObjectName.parse(call.variable());
        long number = number(call.request().target(), "number");
        long size = number(call.request().target(), "size");
        if (number == 0) {
            throw ErrorCode.INVALID_ARGUMENT.because("Give the number and the size that the version was listed with.");
        }
        return Response.streamed(200, size, body -> {
                    int step = (int) Math.min(size, STEP_BYTES);
                    try (var _ = call.admission().admit(step);
                            ObjectReader reader = store.reader(name, number)) {
                        ByteBuffer buffer = ByteBuffer.allocate(step);
                        for (long at = 0; at < size; at += buffer.limit()) {
                            buffer.clear().limit((int) Math.min(step, size - at));
                            yieldAtTheDisk(name, number, at, buffer.limit());
                            if (reader.read(at, buffer, Api.transferDeadline()) <= 0) {
                                throw ErrorCode.INVALID_RANGE.because("That version has only " + at + " bytes.");
                            }
                            body.write(buffer.flip());
                        }
                    } catch (StoreException.VersionGone _) {
                        throw ErrorCode.NO_SUCH_VERSION.because("That version of " + name + " is no longer kept.");
                    }
                })
                .with("Content-Type", Metadata.NONE.contentType());
    }

    private void yieldAtTheDisk(ObjectName name, long number, long offset, int length) {
        Deadline patience = Api.transferDeadline().atMost(LONGEST_YIELD);
        boolean mayWait = length > ObjectMachine.MAX_INLINE_BYTES;
        while (mayWait
                && !store.prefetch(
                        name, number, offset, length, patience.clock().nanos(), Optional.of(IDLE_DISK))) {
            mayWait = patience.pause(IDLE_DISK);
        }
    }

    /** It replaces nothing but the version that it says it follows, so a repeat is refused, and so is a key that is in use. */
    private Response restore(Endpoint.Call call) throws IOException {
        try (var _ = call.admission().admit(HttpExchange.BODY_BUFFER_BYTES)) {
            Restoration wanted = BackupRequests.readFirstLine(call.request(), Restoration.class);
            ObjectName name = ObjectName.of(call.variable(), wanted.version().key());
            // Versioning may have been enabled after the backup had read the bucket's settings.
            if ((wanted.version().versionId() != 0 || wanted.version().isDeleteMarker())
                    && store.versioning().get(name.bucket(), Api.deadline()) == Versioning.UNVERSIONED) {
                var _ = store.versioning().enableIfNeverSet(name.bucket(), Api.deadline());
            }
            Optional<Condition.Unchanged> unchanged = store.following(name, wanted.follows(), Api.deadline());
            // In this order, a send that its client gave up on cannot follow anything that was written after the
            // restore.
            CatalogBackupEndpoints.requireNotRestored(store.catalog().latest(Api.deadline()));
            WriteResult result = unchanged.isPresent()
                    ? store.put(
                            wanted.version()
                                    .toPut(
                                            name.bucket(),
                                            unchanged.get(),
                                            Math.max(
                                                    unchanged.get().since().nextVersion(),
                                                    firstNumberAfter(wanted.highest())),
                                            wanted.replacedMillis()),
                            Channels.newChannel(call.request().body()),
                            Api.PATIENCE)
                    : new WriteResult.ConditionFailed(true);
            return replyTo(name, result, "The newest version of " + name + " is not the one that this follows.");
        }
    }

    private Response describeKey(Endpoint.Call call) throws RequestFailure {
        ObjectName name = ObjectName.of(
                call.variable(), call.request().target().parameter("key").orElse(""));
        KeyStamp stamp = store.lookUp(name, Api.deadline()).stamp();
        return Json.response(
                200, Map.of("exists", stamp.exists(), "version", stamp.version(), "next_version", stamp.nextVersion()));
    }

    /**
     * For a bucket in use. A send may arrive long after its client has given up, so it names the absence that the client has seen. Any write
     * to the key since then wins, even one that is deleted again.
     */
    private Response restoreIfAbsent(Endpoint.Call call) throws IOException {
        try (var _ = call.admission().admit(HttpExchange.BODY_BUFFER_BYTES)) {
            VersionDescription wanted = BackupRequests.readFirstLine(call.request(), VersionDescription.class);
            ObjectName name = ObjectName.of(call.variable(), wanted.key());
            BackupRequests.requireBucket(store, name.bucket(), Api.deadline());
            KeyStamp now = store.lookUp(name, Api.deadline()).stamp();
            RequestTarget query = call.request().target();
            KeyStamp stamp = query.has("next_version")
                    ? new KeyStamp(number(query, "version"), false, number(query, "next_version"))
                    : now;
            WriteResult result = new WriteResult.ConditionFailed(true);
            if (now.exists()) {
                // A client that is still sending would miss the refusal.
                call.request().body().transferTo(OutputStream.nullOutputStream());
            } else {
                // A key's versions stay in the order of their dates.
                long earliestMillis = store.versioning().before(name, Long.MAX_VALUE, 1, Api.deadline()).stream()
                        .mapToLong(marker -> marker.modified().toEpochMilli())
                        .findAny()
                        .orElse(0);
                result = store.put(
                        wanted.toPutInUse(name, new Condition.Unchanged(stamp), earliestMillis),
                        Channels.newChannel(call.request().body()),
                        Api.PATIENCE);
            }
            return replyTo(name, result, name + " is not absent, or has changed meanwhile.");
        }
    }

    static Response replyTo(ObjectName name, WriteResult result, String refusal) throws RequestFailure {
        return switch (result) {
            case WriteResult.Written written -> Json.response(200, Map.of("number", written.version()));
            case WriteResult.Rejected(var reason) ->
                throw ErrorCode.INVALID_REQUEST.because(name + " cannot be restored: " + reason.message() + ".");
            default -> throw ErrorCode.PRECONDITION_FAILED.because(refusal);
        };
    }

    /** The numbers of a cluster that was revived are folded back, or a revival of this one could not jump past them. */
    static long firstNumberAfter(long highest) {
        long above = highest + SKIPPED_NUMBERS;
        return above < 2 * FOLDED_NUMBERS ? above : FOLDED_NUMBERS + above % FOLDED_NUMBERS;
    }

    static long number(RequestTarget query, String name) throws RequestFailure {
        try {
            long number = Long.parseLong(query.parameter(name).orElse("0"));
            if (number >= 0) {
                return number;
            }
        } catch (NumberFormatException _) {
            // As below.
        }
        throw ErrorCode.INVALID_ARGUMENT.because(name + " must be a whole number, and not negative.");
    }
}
