package dev.driftwood.gateway.api;

import dev.driftwood.base.Deadline;
import dev.driftwood.base.load.AdmissionFlow;
import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.gateway.http.RequestTarget;
import dev.driftwood.gateway.http.Response;
import dev.driftwood.gateway.route.AcceptedInputs;
import dev.driftwood.gateway.route.Api;
import dev.driftwood.store.ObjectStore;
import dev.driftwood.store.index.BucketIndexes;
import dev.driftwood.store.listing.ScanPage;
import dev.driftwood.store.object.Listing;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.wire.BucketRecord;
import dev.driftwood.store.wire.IndexMode;
import dev.driftwood.store.wire.IndexRecord;
import java.io.IOException;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What S3 has no operation for: choosing a bucket's index, and scanning a bucket in no order. */
public record BucketEndpoints(ObjectStore store) {
    private static final int MAX_BODY_BYTES = 1024;
    /** A page is one reply of one shard, and JSON may write a character as six. */
    private static final int SCAN_BYTES = 1 << 20;

    private static final int MAX_PARTS = 1_000_000;
    private static final Map<String, IndexMode> MODES = Map.of(
            "auto", IndexMode.INDEX_MODE_AUTO, "full", IndexMode.INDEX_MODE_FULL, "off", IndexMode.INDEX_MODE_OFF);

    record Choice(@Nullable String mode) {}

    record Indexes(String mode, List<Index> indexes) {}

    /** @param folderShape null for the index of all keys */
    record Index(@Nullable String folderShape, IndexRecord.State state) {}

    record Page(List<Found> objects, @Nullable String next) {}

    record Found(String key, long version, long size, String etag, String modified) {}

    public List<Endpoint> endpoints() {
        String one = "/v1/buckets/{bucket}";
        return List.of(
                Endpoint.of("choose_index", "PUT", one + "/index", this::chooseIndex)
                        .accepting(AcceptedInputs.NONE.withBody()),
                Endpoint.of("find_index", "GET", one + "/index", this::findIndex)
                        .openTo(Endpoint.Audience.MONITORS),
                Endpoint.of(
                                "scan_bucket",
                                "GET",
                                one + "/scan",
                                Endpoint.admitted(AdmissionFlow.OBJECT_READS, this::scan))
                        .accepting(AcceptedInputs.NONE.withParameters("prefix", "limit", "from", "part", "parts"))
                        .openTo(Endpoint.Audience.ANY_KEY));
    }

    private Response chooseIndex(Endpoint.Call call) throws IOException {
        IndexMode mode = MODES.get(String.valueOf(Json.parse(call.request().readBody(MAX_BODY_BYTES), Choice.class)
                .mode()));
        if (mode == null) {
            throw ErrorCode.INVALID_ARGUMENT.because("'mode' is \"auto\", \"full\" or \"off\".");
        }
        if (!store.listings().indexes().setMode(bucketOf(call), mode, Api.deadline())) {
            throw noSuchBucket(call);
        }
        return findIndex(call);
    }

    private Response findIndex(Endpoint.Call call) throws RequestFailure {
        BucketIndexes indexes = store.listings().indexes();
        BucketRecord bucket = indexes.describe(bucketOf(call), Api.deadline()).orElseThrow(() -> noSuchBucket(call));
        String mode = MODES.keySet().stream()
                .filter(name -> MODES.get(name) == bucket.getIndexMode())
                .findAny()
                .orElseThrow();
        return Json.response(
                200,
                new Indexes(
                        mode,
                        bucket.getIndexesList().stream()
                                .map(index -> new Index(
                                        index.getFolderShape().isEmpty() ? null : index.getFolderShape(),
                                        indexes.stateOf(index)))
                                .toList()));
    }

    private Response scan(Endpoint.Call call) throws RequestFailure {
        RequestTarget query = call.request().target();
        String prefix = query.parameter("prefix").orElse("");
        call.caller().requireRead(bucketOf(call) + "/" + prefix);
        int limit = number(query, "limit", 1, Listing.MAX_ENTRIES).orElse(Listing.MAX_ENTRIES);
        ScanPage.Cursor cursor = cursorIn(query);
        try (var _ = call.admission().admit(SCAN_BYTES)) {
            Deadline deadline = Api.deadline();
            if (!store.bucketExists(call.variable(), deadline)) {
                throw noSuchBucket(call);
            }
            OriginEndpoints.requireNoOrigin(store, call.variable());
            ScanPage page = store.listings().scan(call.variable(), prefix, limit, cursor, deadline);
            List<Found> objects = page.objects().stream()
                    .map(object -> new Found(
                            object.name().key(),
                            object.version(),
                            object.size(),
                            object.etag(),
                            object.modified().toString()))
                    .toList();
            return Json.response(
                    200,
                    new Page(objects, page.next().map(BucketEndpoints::encode).orElse(null)));
        }
    }

    private static ScanPage.Cursor cursorIn(RequestTarget query) throws RequestFailure {
        Optional<Integer> parts = number(query, "parts", 1, MAX_PARTS);
        if (parts.isPresent() != query.parameter("part").isPresent()) {
            throw ErrorCode.INVALID_ARGUMENT.because("Give both 'part' and 'parts', or neither.");
        }
        int part = number(query, "part", 0, parts.orElse(1) - 1).orElse(0);
        Optional<String> from = query.parameter("from");
        try {
            return from.isEmpty()
                    ? ScanPage.Cursor.startOf(part, parts.orElse(1))
                    : Json.parse(Base64.getUrlDecoder().decode(from.get()), ScanPage.Cursor.class);
        } catch (IllegalArgumentException | RequestFailure _) {
            throw ErrorCode.INVALID_ARGUMENT.because("'from' is the 'next' of an earlier reply.");
        }
    }

    private static String encode(ScanPage.Cursor cursor) {
        return Base64.getUrlEncoder().withoutPadding().encodeToString(Json.bytes(cursor));
    }

    private static Optional<Integer> number(RequestTarget query, String name, int least, int most)
            throws RequestFailure {
        Optional<Integer> number =
                query.parameter(name).map(text -> text.matches("\\d{1,9}") ? Integer.parseInt(text) : -1);
        if (number.filter(value -> value < least || value > most).isPresent()) {
            throw ErrorCode.INVALID_ARGUMENT.because("'%s' is a number from %d to %d.".formatted(name, least, most));
        }
        return number;
    }

    private static String bucketOf(Endpoint.Call call) {
        return ObjectName.checkBucket(call.variable());
    }

    static RequestFailure noSuchBucket(Endpoint.Call call) {
        return ErrorCode.NO_SUCH_BUCKET.because("No bucket is named '" + call.variable() + "'.");
    }
}
