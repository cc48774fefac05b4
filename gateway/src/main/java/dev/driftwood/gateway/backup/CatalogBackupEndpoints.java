package dev.driftwood.gateway.backup;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.driftwood.base.Deadline;
import dev.driftwood.gateway.api.Endpoint;
import dev.driftwood.gateway.api.Json;
import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.gateway.http.Response;
import dev.driftwood.gateway.keys.AccessKeys;
import dev.driftwood.gateway.route.AcceptedInputs;
import dev.driftwood.gateway.route.Api;
import dev.driftwood.invocation.function.Deployment;
import dev.driftwood.invocation.function.FunctionBackups;
import dev.driftwood.invocation.function.Functions;
import dev.driftwood.invocation.function.GrantsExceededException;
import dev.driftwood.replication.map.MapCache;
import dev.driftwood.store.BucketLifecycles;
import dev.driftwood.store.BucketOrigins;
import dev.driftwood.store.BucketSettings;
import dev.driftwood.store.BucketVersioning;
import dev.driftwood.store.ObjectStore;
import dev.driftwood.store.catalog.CatalogGuard;
import dev.driftwood.store.catalog.CatalogSection;
import dev.driftwood.store.catalog.CatalogSnapshot;
import dev.driftwood.store.catalog.CatalogTransaction;
import dev.driftwood.store.object.Listing;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.outbox.Subscriptions;
import dev.driftwood.store.wire.BucketRecord;
import dev.driftwood.store.wire.LifecycleRules;
import dev.driftwood.store.wire.Versioning;
import dev.driftwood.wasm.InvalidModuleException;
import dev.driftwood.wasm.mapped.MappedBytes;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Gives out what the catalog has of buckets, functions, keys, presets and triggers, and takes it back in. Each step may be repeated. */
public record CatalogBackupEndpoints(ObjectStore store, FunctionBackups functions, AccessKeys keys, MapCache maps) {
    private static final String BUCKETS = "buckets";
    private static final String FUNCTIONS = "functions";
    private static final String KEYS = "keys";
    private static final String PRESETS = "presets";
    private static final String TRIGGERS = Subscriptions.SECTION.name();

    /** Their entries mean the same in any cluster. Triggers come last, since they begin to act at once. */
    private static final List<String> PLAIN_SECTIONS = List.of(KEYS, PRESETS, TRIGGERS);

    /** A setting of each bucket that a restore has made. It names the backup, so a repeat can tell its own buckets. */
    static final String RESTORED_FROM = "restored-from";

    /** Another, from before its rules begin to delete. A repeat must not miss what they have deleted. */
    private static final String HAS_ITS_OBJECTS = "restored-objects";

    /** It has an entry once a restore has ended. Another would bring back what has been deleted or revoked since. */
    private static final CatalogSection<Empty> ENDED_RESTORES = unparsed("restores");

    private static final String LAST = "last";

    /** @param module the hash by which a function's module can be fetched. It is empty if that was not kept, and for any other entry */
    record Entry(String section, String name, String value, String module) {
        Entry(String section, String name, ByteString value, String module) {
            this(section, name, Base64.getEncoder().encodeToString(value.toByteArray()), module);
        }
    }

    public List<Endpoint> endpoints() {
        return List.of(
                Endpoint.of("end_restore", "POST", "/v1/backup/end", _ -> end()),
                Endpoint.of("back_up_catalog", "GET", "/v1/backup/catalog", _ -> list())
                        .oneAtATime(),
                Endpoint.of("restore_entry", "POST", "/v1/backup/catalog", this::restore)
                        .accepting(AcceptedInputs.NONE
                                .withParameters("begin", "backup")
                                .withBody()),
                Endpoint.of(
                        "back_up_module",
                        "GET",
                        "/v1/backup/modules/{hash}",
                        BackupRequests.inBackground(call -> module(call.variable()))));
    }

    private Response list() {
        Deadline deadline = Api.deadline();
        CatalogSnapshot catalog = store.catalog().latest(deadline);
        var entries = new ArrayList<Entry>();
        var following = new ArrayList<String>();
        for (var bucket : BucketSettings.bucketsIn(catalog)) {
            BucketRecord.Builder saved =
                    BucketVersioning.dated(bucket).toBuilder().removeSettings(BucketOrigins.SETTING);
            BucketOrigins.forABackup(bucket.value()).ifPresent(origin -> {
                saved.putSettings(BucketOrigins.SETTING, origin.toByteString());
                following.add(bucket.name());
            });
            entries.add(new Entry(BUCKETS, bucket.name(), saved.build().toByteString(), ""));
        }
        functions
                .list(catalog)
                .forEach(function -> entries.add(new Entry(
                        FUNCTIONS,
                        function.name(),
                        function.record(),
                        function.moduleHash().orElse(""))));
        Stream.of(KEYS, PRESETS)
                .forEach(section -> catalog.list(unparsed(section))
                        .forEach(entry -> entries.add(
                                new Entry(section, entry.name(), entry.value().toByteString(), ""))));
        // A walk would run over every restored object again. A job is nothing else, and only its walk has a generation.
        catalog.list(Subscriptions.SECTION).stream()
                .filter(entry -> entry.value().getWalk().getGeneration() == 0)
                .forEach(trigger -> entries.add(new Entry(
                        TRIGGERS,
                        trigger.name(),
                        trigger.value().toBuilder()
                                .clearWalk()
                                .clearIsStarting()
                                .build()
                                .toByteString(),
                        "")));
        return Json.response(
                200, Map.of("cluster", maps.current().cluster(), "entries", entries, "following", following));
    }

    private Response module(String hash) throws RequestFailure {
        MappedBytes module = functions
                .module(hash, Api.deadline())
                .orElseThrow(() -> ErrorCode.NO_SUCH_FUNCTION.because("No function has that module any more."));
        return Response.streamed(200, module.size(), body -> {
                    for (ByteBuffer piece : module.toByteString().asReadOnlyByteBufferList()) {
                        body.write(piece);
                    }
                })
                .with("Content-Type", "application/wasm");
    }

    static void requireNotRestored(CatalogSnapshot catalog) throws RequestFailure {
        if (!catalog.list(ENDED_RESTORES).isEmpty()) {
            throw restoredAlready();
        }
    }

    private static RequestFailure restoredAlready() {
        return ErrorCode.INVALID_REQUEST.because("This cluster has been restored already. Restore into a new one.");
    }

    /** A send that its client has given up on may go on at any time, and would undo what has been changed since the end. */
    private static boolean hasNotEnded(CatalogTransaction transaction) {
        return transaction.get(ENDED_RESTORES, LAST).isEmpty();
    }

    /** A restore only adds, so it would leave another backup's objects and delete markers in force. */
    private static void requireNoneBut(ByteString backup, CatalogSnapshot catalog) throws RequestFailure {
        for (var bucket : BucketSettings.bucketsIn(catalog)) {
            ByteString source = bucket.value().getSettingsOrDefault(RESTORED_FROM, backup);
            if (!source.equals(backup)) {
                throw ErrorCode.PRECONDITION_FAILED.because("The bucket " + bucket.name() + " has a part of the backup "
                        + source.toStringUtf8() + ". Finish that one with --backup, or restore into a new cluster.");
            }
        }
    }

    private Response restore(Endpoint.Call call) throws IOException {
        Entry entry = BackupRequests.readFirstLine(call.request(), Entry.class);
        ByteString backup = ByteString.copyFromUtf8(call.request()
                .target()
                .parameter("backup")
                .orElseThrow(() -> ErrorCode.INVALID_ARGUMENT.because("Name the backup that this entry is from.")));
        CatalogSnapshot catalog = store.catalog().latest(Api.deadline());
        requireNotRestored(catalog);
        requireNoneBut(backup, catalog);
        boolean hasItsObjects = false;
        try {
            ByteString value = ByteString.copyFrom(Base64.getDecoder().decode(entry.value()));
            switch (entry.section()) {
                case BUCKETS -> {
                    BucketRecord saved = BucketRecord.parseFrom(value);
                    boolean isBeginning = call.request().target().has("begin");
                    hasItsObjects = CatalogGuard.whileHolds(
                            CatalogBackupEndpoints::hasNotEnded,
                            () -> restoreBucket(entry.name(), backup, saved, isBeginning));
                }
                case FUNCTIONS -> {
                    if (entry.module().isEmpty()) {
                        var _ = CatalogGuard.whileHolds(
                                CatalogBackupEndpoints::hasNotEnded,
                                () -> functions.restoreSettings(entry.name(), value, Api.deadline()));
                    } else {
                        deploy(functions.beginRestore(value, call.request().bodyOfAtMost(Functions.MAX_UPLOAD_BYTES)));
                    }
                }
                default -> restorePlain(entry, Empty.parseFrom(value));
            }
        } catch (CatalogGuard.NoLongerHolds _) {
            throw restoredAlready();
        } catch (InvalidProtocolBufferException
                | InvalidModuleException
                | GrantsExceededException
                | IllegalArgumentException e) {
            throw ErrorCode.INVALID_ARGUMENT.because(entry.name() + " cannot be restored: " + e.getMessage());
        } catch (Deployment.Overtaken e) {
            throw ErrorCode.DEPLOYMENT_OVERTAKEN.because(e.getMessage() + ".");
        }
        return Json.response(
                200,
                Map.of(
                        "has_its_objects",
                        hasItsObjects,
                        "works",
                        !entry.section().equals(KEYS)
                                || keys.permissionsOf(entry.name()).isPresent()));
    }

    /** It has its number, so it gives way to every deployment and deletion that begins after this check. */
    private void deploy(Deployment numbered) throws RequestFailure, Deployment.Overtaken, InvalidModuleException {
        try {
            requireNotRestored(store.catalog().latest(Api.transferDeadline()));
        } catch (RequestFailure | StoreException failure) {
            numbered.end();
            throw failure;
        }
        numbered.complete(_ -> {});
    }

    private Response end() {
        var _ = store.catalog()
                .change(
                        Api.deadline(),
                        transaction -> transaction.put(ENDED_RESTORES, LAST, Empty.getDefaultInstance()));
        return Json.response(200, Map.of());
    }

    /**
     * Until its objects are in, a bucket has no policy that would show a part of them, and no rule that would delete some.
     *
     * @return whether an earlier run had brought them all in
     */
    private boolean restoreBucket(String name, ByteString backup, BucketRecord saved, boolean isBeginning)
            throws RequestFailure, InvalidProtocolBufferException {
        var settings = new BucketSettings(store.catalog());
        Optional<ByteString> source = Optional.of(backup);
        var _ = store.createBucket(name, Api.transferDeadline());
        Map<String, ByteString> present = settings.all(name, Api.transferDeadline());
        if (!source.get().equals(present.get(RESTORED_FROM))) {
            if (!present.isEmpty()
                    || !store.list(new Listing.Request(name, "", "", "", 1, true), Api.transferDeadline())
                            .objects()
                            .isEmpty()) {
                throw ErrorCode.BUCKET_NOT_EMPTY.because("This cluster has a bucket " + name
                        + " of its own. Restore into a new cluster, or delete that bucket.");
            }
            var _ = settings.set(name, RESTORED_FROM, source, Api.transferDeadline());
        }
        if (saved.containsSettings(BucketOrigins.SETTING) && !present.containsKey(BucketOrigins.SETTING)) {
            var _ = settings.set(
                    name,
                    BucketOrigins.SETTING,
                    Optional.of(saved.getSettingsOrThrow(BucketOrigins.SETTING)),
                    Api.transferDeadline());
        }
        Versioning versioning = BucketVersioning.of(saved);
        if (versioning != Versioning.UNVERSIONED) {
            // Another run may have finished the bucket meanwhile.
            var _ = isBeginning
                    ? store.versioning().enableIfNeverSet(name, Api.transferDeadline())
                    : store.versioning().set(name, versioning == Versioning.ENABLED, Api.transferDeadline());
        }
        if (!isBeginning) {
            var _ = settings.set(name, HAS_ITS_OBJECTS, source, Api.transferDeadline());
            var _ = store.listings().indexes().setMode(name, saved.getIndexMode(), Api.transferDeadline());
            saved.toBuilder()
                    .removeSettings(RESTORED_FROM)
                    .removeSettings(HAS_ITS_OBJECTS)
                    .removeSettings(BucketOrigins.SETTING)
                    .removeSettings(BucketLifecycles.SETTING)
                    .getSettingsMap()
                    .forEach((setting, value) ->
                            settings.set(name, setting, Optional.of(value), Api.transferDeadline()));
            // Their dates are counted down on a clock of this cluster.
            ByteString rules = saved.getSettingsMap().get(BucketLifecycles.SETTING);
            if (rules != null) {
                var _ = store.setLifecycle(name, Optional.of(LifecycleRules.parseFrom(rules)), Api.transferDeadline());
            }
        }
        return present.containsKey(HAS_ITS_OBJECTS);
    }

    private void restorePlain(Entry entry, Empty value) throws RequestFailure {
        if (!PLAIN_SECTIONS.contains(entry.section())) {
            throw ErrorCode.INVALID_ARGUMENT.because(
                    "This release has no " + entry.section() + ". The backup may be of a later one.");
        }
        CatalogSection<Empty> section = unparsed(entry.section());
        boolean isRestored = store.catalog()
                .change(
                        Api.deadline(),
                        transaction -> transaction
                                .get(section, entry.name())
                                .map(present -> present.value().equals(value))
                                .orElseGet(() ->
                                        hasNotEnded(transaction) && transaction.put(section, entry.name(), value) > 0));
        if (!isRestored) {
            throw ErrorCode.PRECONDITION_FAILED.because("This cluster has "
                    + (entry.section().equals(TRIGGERS) ? "triggers or jobs" : entry.section() + "/" + entry.name())
                    + " of its own. Restore into a new cluster.");
        }
    }

    /** A message keeps the fields that it does not know. */
    private static CatalogSection<Empty> unparsed(String section) {
        return new CatalogSection<>(section, Empty.parser());
    }
}
