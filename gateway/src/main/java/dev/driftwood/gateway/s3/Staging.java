package dev.driftwood.gateway.s3;

import com.google.protobuf.ByteString;
import dev.driftwood.gateway.auth.Caller;
import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.gateway.route.Api;
import dev.driftwood.store.ObjectStore;
import dev.driftwood.store.object.Condition;
import dev.driftwood.store.object.Metadata;
import dev.driftwood.store.object.Mutation;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.ObjectVersion;
import dev.driftwood.store.object.StoreException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps unfinished multipart uploads as ordinary objects in the system's bucket. So a part is as safe as any saved
 * write, any node can take the next one, and no gateway remembers anything.
 *
 * <pre>
 * uploads/1/ID          empty; its metadata is the target's, with the notes ":target" and ":creator"
 * uploads/1/ID/00001    a part
 * </pre>
 *
 * An id starts with its creation time in hex, so the uploads that were abandoned sort first.
 */
final class Staging {
    static final int MAX_PARTS = 10_000;
    static final Duration LIFETIME = Duration.ofDays(7);

    private static final Logger log = LoggerFactory.getLogger(Staging.class);
    private static final Duration SWEEP_INTERVAL = Duration.ofHours(6);
    private static final String PREFIX = "uploads/1/";
    private static final String TARGET = ObjectHeaders.NOTE_PREFIX + "target";
    private static final String CREATOR = ObjectHeaders.NOTE_PREFIX + "creator";

    private final ObjectStore store;
    private final InstantSource clock;
    private final AtomicReference<Instant> nextSweep = new AtomicReference<>(Instant.MIN);

    Staging(ObjectStore store, InstantSource clock) {
        this.store = store;
        this.clock = clock;
    }

    String create(ObjectName target, Metadata metadata, Caller creator) throws RequestFailure {
        sweepIfDue();
        String id = idPrefixAt(clock.instant()) + UUID.randomUUID().toString().replace("-", "");
        var fields = new HashMap<>(metadata.user());
        fields.put(TARGET, target.toString());
        fields.put(CREATOR, creator.accessKey());
        var name = ObjectName.system(PREFIX + id);
        var put = new Mutation.Put(
                name, ByteString.EMPTY, new Metadata(metadata.contentType(), fields), Condition.ALWAYS);
        Storage.written(name, store.write(put, Api.deadline()));
        return id;
    }

    Optional<Upload> find(ObjectName target, String id, Caller caller) {
        return id.matches("[0-9a-f]{48}")
                ? store.open(ObjectName.system(PREFIX + id), Api.deadline())
                        .map(Staging::toUpload)
                        .filter(upload -> upload.target().equals(target) && upload.isVisibleTo(caller))
                : Optional.empty();
    }

    Upload require(ObjectName target, String id, Caller caller) throws RequestFailure {
        return find(target, id, caller).orElseThrow(Staging::noSuchUpload);
    }

    static RequestFailure noSuchUpload() {
        return ErrorCode.NO_SUCH_UPLOAD.because("No such upload: it may have been completed or aborted, or expired.");
    }

    static ObjectName partName(Upload upload, int number) {
        return ObjectName.system(String.format(Locale.ROOT, "%s%s/%05d", PREFIX, upload.id(), number));
    }

    static int partNumber(ObjectVersion part) {
        String key = part.name().key();
        return Integer.parseInt(key.substring(key.lastIndexOf('/') + 1));
    }

    /** In the order of their numbers. */
    Stream<ObjectVersion> parts(Upload upload, int afterNumber) {
        return scan(
                PREFIX + upload.id() + "/", "", partName(upload, afterNumber).key());
    }

    /** Of all buckets, oldest first. */
    Stream<Upload> uploads(String afterId) {
        return scan(PREFIX, "/", PREFIX + afterId).map(Staging::toUpload);
    }

    /** Ends an upload. Parts that stay behind, because they were not named or arrive late, are swept in the end. */
    void remove(Upload upload, Stream<ObjectVersion> parts) {
        delete(ObjectName.system(PREFIX + upload.id()));
        deleteAll(parts);
    }

    /** Only creating uploads makes the staging area grow, so that is also what sets off its sweeping. */
    private void sweepIfDue() {
        Instant now = clock.instant();
        Instant due = nextSweep.get();
        if (now.isAfter(due) && nextSweep.compareAndSet(due, now.plus(SWEEP_INTERVAL))) {
            String oldestKept = PREFIX + idPrefixAt(now.minus(LIFETIME));
            Thread.ofVirtual().name("upload-sweep").start(() -> sweep(oldestKept));
        }
    }

    private void sweep(String oldestKept) {
        try {
            deleteAll(
                    scan(PREFIX, "", "").takeWhile(object -> object.name().key().compareTo(oldestKept) < 0));
        } catch (StoreException e) {
            log.info("Abandoned uploads are left to a later sweep: {}", e.getMessage());
        }
    }

    private void deleteAll(Stream<ObjectVersion> objects) {
        objects.map(ObjectVersion::name)
                .gather(Gatherers.mapConcurrent(Deletes.CONCURRENCY, this::delete))
                .forEach(_ -> {});
    }

    private ObjectName delete(ObjectName name) {
        store.write(new Mutation.Delete(name, Condition.ALWAYS), Api.deadline());
        return name;
    }

    private Stream<ObjectVersion> scan(String prefix, String delimiter, String after) {
        return store.listAll(ObjectName.SYSTEM_BUCKET, prefix, delimiter, after, Api.PATIENCE);
    }

    private static String idPrefixAt(Instant time) {
        return HexFormat.of().toHexDigits(time.toEpochMilli());
    }

    private static Upload toUpload(ObjectVersion manifest) {
        var fields = new HashMap<>(manifest.metadata().user());
        ObjectName target = ObjectName.parse(Objects.requireNonNull(fields.remove(TARGET)));
        String creator = Objects.requireNonNull(fields.remove(CREATOR));
        return new Upload(
                manifest.name().key().substring(PREFIX.length()),
                target,
                new Metadata(manifest.metadata().contentType(), fields),
                creator,
                manifest.modified());
    }
}
