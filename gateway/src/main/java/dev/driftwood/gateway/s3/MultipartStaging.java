package dev.driftwood.gateway.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.HashAlgorithm;
import dev.driftwood.gateway.auth.Caller;
import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.gateway.route.Api;
import dev.driftwood.replication.GroupCalls;
import dev.driftwood.store.ObjectStore;
import dev.driftwood.store.object.Bucket;
import dev.driftwood.store.object.Condition;
import dev.driftwood.store.object.Metadata;
import dev.driftwood.store.object.MultipartId;
import dev.driftwood.store.object.Mutation;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.ObjectVersion;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.object.WriteResult;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps unfinished multipart uploads as ordinary objects in the system's bucket. So a part is as safe as any saved
 * write, any node can take the next one, and no gateway remembers anything.
 *
 * <pre>
 * uploads/1/ID             empty; its metadata is the target's, with the notes ":target", ":bucket" and ":creator"
 * uploads/1/ID/00001@HASH  a part, which has the target's hash, so that the target can take over its file
 * uploads/1/ID/00001       a part of format V37, which counts only if there is none of that other kind
 * </pre>
 *
 * An id is four numbers in hex: the time of its creation, which only orders listings, and a {@link MultipartId}. The shard of
 * the target alone says whether the upload has ended. What is kept here is removed afterwards, and means nothing from then on.
 * So the high bits of the nonce are a digest of its other bits and the creator's key, and still tell who began an upload that has ended.
 */
final class MultipartStaging {
    static final int MAX_PARTS = 10_000;

    private static final Logger log = LoggerFactory.getLogger(MultipartStaging.class);
    private static final Duration SWEEP_INTERVAL = Duration.ofHours(6);

    private static final long RANDOM_BITS_OF_NONCE = (1L << 40) - 1;
    private static final String PREFIX = MultipartId.KEY_PREFIX;
    private static final String TARGET = MultipartId.TARGET_NOTE;
    private static final String BUCKET = ObjectHeaders.NOTE_PREFIX + "bucket";
    private static final String CREATOR = ObjectHeaders.NOTE_PREFIX + "creator";

    private final ObjectStore store;
    private final InstantSource clock;
    private final AtomicReference<Instant> lastSweep = new AtomicReference<>(Instant.EPOCH);

    MultipartStaging(ObjectStore store, InstantSource clock) {
        this.store = store;
        this.clock = clock;
    }

    String create(Bucket bucket, ObjectName target, Metadata metadata, Caller creator, Deadline deadline)
            throws RequestFailure {
        sweepIfDue();
        String id = markedFor(creator, store.beginMultipart(target, deadline)).format(clock.instant());
        var fields = new HashMap<>(metadata.user());
        fields.put(TARGET, target.toString());
        fields.put(BUCKET, Long.toString(bucket.id()));
        fields.put(CREATOR, creator.accessKey());
        var name = ObjectName.system(PREFIX + id);
        var put = new Mutation.Put(
                name, ByteString.EMPTY, new Metadata(metadata.contentType(), fields), Condition.ALWAYS);
        S3StoreAdapter.written(name, store.write(put, deadline));
        return id;
    }

    /** An upload that has not ended. */
    MultipartUpload require(ObjectName target, String id, Caller caller) throws RequestFailure {
        return require(target, id, caller, Api.deadline());
    }

    MultipartUpload require(ObjectName target, String id, Caller caller, Deadline deadline) throws RequestFailure {
        return find(target, id, caller, deadline)
                .filter(_ -> endOf(target, id, deadline).isEmpty())
                .orElseThrow(MultipartStaging::noSuchUpload);
    }

    private Optional<MultipartUpload> find(ObjectName target, String id, Caller caller, Deadline deadline)
            throws RequestFailure {
        Bucket bucket =
                store.bucket(target.bucket(), deadline).orElseThrow(() -> S3StoreAdapter.noSuchBucket(target.bucket()));
        return isId(id)
                ? store.open(ObjectName.system(PREFIX + id), deadline)
                        .map(MultipartStaging::toUpload)
                        .filter(upload -> upload.target().equals(target) && upload.bucketId() == bucket.id())
                        .filter(upload -> upload.isVisibleTo(caller))
                : Optional.empty();
    }

    /** An upload's end has its ETag, so it is hidden from those from whom the upload was. */
    Optional<WriteResult> endSeenBy(Caller caller, ObjectName target, String id, Deadline deadline) {
        boolean isCreator = isId(id) && markedFor(caller, MultipartId.parse(id)).equals(MultipartId.parse(id));
        return isCreator || caller.grants().mayRead(target.toString()) ? endOf(target, id, deadline) : Optional.empty();
    }

    /** Nothing if the upload has not ended, or if the id names none of this object. */
    private Optional<WriteResult> endOf(ObjectName target, String id, Deadline deadline) {
        return isId(id) && MultipartId.parse(id).key().equals(target.hash())
                ? store.endOfMultipart(MultipartId.parse(id), deadline)
                : Optional.empty();
    }

    boolean hasEnded(String id) {
        return store.endOfMultipart(MultipartId.parse(id), Api.deadline()).isPresent();
    }

    void abort(ObjectName target, String id, Caller caller) throws RequestFailure {
        Deadline deadline = Api.deadline();
        MultipartUpload upload = find(target, id, caller, deadline).orElseThrow(MultipartStaging::noSuchUpload);
        if (store.abortMultipart(MultipartId.parse(id), deadline) instanceof WriteResult.Written) {
            throw noSuchUpload();
        }
        remove(upload, () -> parts(upload, 0));
    }

    static RequestFailure noSuchUpload() {
        return ErrorCode.NO_SUCH_UPLOAD.because("No such upload: it may have been completed or aborted, or expired.");
    }

    static ObjectName partName(MultipartUpload upload, int number) {
        return ObjectName.systemAt(keyOfPart(upload, number), upload.target().hash());
    }

    private static String keyOfPart(MultipartUpload upload, int number) {
        return String.format(Locale.ROOT, "%s%s/%05d", PREFIX, upload.id(), number);
    }

    /** Its name is another than {@link #partName} if it is of format V37. */
    Optional<ObjectVersion> openPart(MultipartUpload upload, int number, Deadline deadline) {
        return store.open(partName(upload, number), deadline)
                .or(() -> store.open(ObjectName.system(keyOfPart(upload, number)), deadline));
    }

    static int partNumber(ObjectVersion part) {
        String key = part.name().key();
        return Integer.parseInt(key.substring(key.lastIndexOf('/') + 1).split("@", 2)[0]);
    }

    /** In the order of their numbers. Of two with one number, the later counts. */
    Stream<ObjectVersion> parts(MultipartUpload upload, int afterNumber) {
        return scan(
                PREFIX + upload.id() + "/", "", partName(upload, afterNumber).key());
    }

    /** Of all buckets, oldest first. */
    Stream<MultipartUpload> uploads() {
        return scan(PREFIX, "/", "").map(MultipartStaging::toUpload);
    }

    /** For an upload that has ended. Parts that stay behind, as those that were not named do, are swept in the end. */
    void remove(MultipartUpload upload, Supplier<Stream<ObjectVersion>> parts) {
        try {
            delete(ObjectName.system(PREFIX + upload.id()));
            deleteAll(parts.get());
        } catch (StoreException e) {
            log.info(
                    "An upload of {} has ended, and its parts are left to the sweep: {}",
                    upload.target(),
                    e.getMessage());
        }
    }

    /** Only creating uploads makes the staging area grow, so that is also what sets off its sweeping. */
    private void sweepIfDue() {
        Instant now = clock.instant();
        Instant last = lastSweep.get();
        if (Duration.between(last, now).abs().compareTo(SWEEP_INTERVAL) > 0 && lastSweep.compareAndSet(last, now)) {
            Thread.ofVirtual().name("upload-sweep").start(this::sweep);
        }
    }

    /** Removes what is left of the uploads that have ended, which includes those that their shards find too old. */
    void sweep() {
        // An upload's objects are adjacent, so one answer is enough to remember.
        var latest = new HashMap<String, Boolean>();
        try {
            Stream<ObjectVersion> staged =
                    store.listAll(ObjectName.SYSTEM_BUCKET, PREFIX, "", "", GroupCalls.TIME_TO_OUTLAST_A_RESTART);
            deleteAll(staged.filter(object -> {
                String id = object.name().key().substring(PREFIX.length(), PREFIX.length() + MultipartId.DIGITS);
                latest.keySet().retainAll(Set.of(id));
                return latest.computeIfAbsent(id, this::hasEnded);
            }));
        } catch (StoreException e) {
            log.info("Abandoned uploads are left to a later sweep: {}", e.getMessage());
        }
    }

    private void deleteAll(Stream<ObjectVersion> objects) {
        objects.map(ObjectVersion::name)
                .gather(Gatherers.mapConcurrent(DeleteOperations.CONCURRENCY, this::delete))
                .forEach(_ -> {});
    }

    private ObjectName delete(ObjectName name) {
        store.write(new Mutation.Delete(name, Condition.ALWAYS), Api.deadline());
        return name;
    }

    private Stream<ObjectVersion> scan(String prefix, String delimiter, String after) {
        return store.listAll(ObjectName.SYSTEM_BUCKET, prefix, delimiter, after, Api::deadline);
    }

    private static boolean isId(String text) {
        return text.matches("[0-9a-f]{" + MultipartId.DIGITS + "}");
    }

    private static MultipartId markedFor(Caller creator, MultipartId upload) {
        long random = upload.nonce() & RANDOM_BITS_OF_NONCE;
        byte[] digest = HashAlgorithm.SHA_256.begin().digest((random + " " + creator.accessKey()).getBytes(UTF_8));
        long mark = ByteBuffer.wrap(digest).getLong() & ~RANDOM_BITS_OF_NONCE;
        return new MultipartId(upload.key(), upload.begunAt(), mark | random);
    }

    private static MultipartUpload toUpload(ObjectVersion manifest) {
        var fields = new HashMap<>(manifest.metadata().user());
        ObjectName target = ObjectName.parse(Objects.requireNonNull(fields.remove(TARGET)));
        String creator = Objects.requireNonNull(fields.remove(CREATOR));
        long bucketId = Long.parseLong(Objects.requireNonNull(fields.remove(BUCKET)));
        return new MultipartUpload(
                manifest.name().key().substring(PREFIX.length()),
                target,
                bucketId,
                new Metadata(manifest.metadata().contentType(), fields),
                creator,
                manifest.modified());
    }
}
