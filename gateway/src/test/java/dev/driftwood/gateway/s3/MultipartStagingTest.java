package dev.driftwood.gateway.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import dev.driftwood.gateway.auth.Caller;
import dev.driftwood.gateway.auth.Permissions;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.gateway.route.Api;
import dev.driftwood.invocation.function.Grants;
import dev.driftwood.store.ObjectStore;
import dev.driftwood.store.object.Bucket;
import dev.driftwood.store.object.Condition;
import dev.driftwood.store.object.Listing;
import dev.driftwood.store.object.Metadata;
import dev.driftwood.store.object.MultipartId;
import dev.driftwood.store.object.Mutation;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.ObjectVersion;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.object.WriteResult;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class MultipartStagingTest {
    private static final ObjectName TARGET = ObjectName.parse("box/clip");
    private static final Bucket BUCKET = new Bucket("box", 1, Instant.EPOCH);
    private static final Duration LIFETIME = Duration.ofDays(7);

    private final NavigableMap<String, ObjectVersion> objects = new ConcurrentSkipListMap<>();
    private final Set<MultipartId> aborted = ConcurrentHashMap.newKeySet();
    private final AtomicLong nonces = new AtomicLong();
    private volatile Duration shardsClock = Duration.ZERO;
    private volatile boolean arePartsDown;
    private Instant now = Instant.parse("2027-01-04T00:00:00Z");
    private final MultipartStaging staging = new MultipartStaging(systemBucket(), () -> now);

    @Test
    void abandonedUploadsAreSweptWithAllTheirPartsAndYoungerOnesAreKept() throws RequestFailure {
        MultipartUpload abandoned = begin(2 * Listing.MAX_ENTRIES + 1);
        pass(Duration.ofDays(1));
        MultipartUpload slow = begin(2);
        assertThat(staging.parts(abandoned, 0)).hasSize(2 * Listing.MAX_ENTRIES + 1);

        pass(LIFETIME.minusSeconds(1));
        begin(0);

        await().atMost(Duration.ofMinutes(1))
                .until(() -> objects.keySet().stream().noneMatch(key -> key.contains(abandoned.id())));
        assertThat(staging.require(TARGET, slow.id(), Caller.NOBODY)).isEqualTo(slow);
        assertThat(staging.parts(slow, 0)).hasSize(2);
    }

    @Test
    void noNodesWallClockMakesAnUploadOld() throws RequestFailure {
        MultipartUpload upload = begin(2);

        now = now.plus(Duration.ofDays(365));
        staging.sweep();

        assertThat(staging.require(TARGET, upload.id(), Caller.NOBODY)).isEqualTo(upload);
        assertThat(staging.parts(upload, 0)).hasSize(2);
    }

    @Test
    void anAbortThatCannotRemoveThePartsSucceedsAndLeavesThemToTheSweep() throws RequestFailure {
        MultipartUpload upload = begin(2);
        arePartsDown = true;

        staging.abort(TARGET, upload.id(), Caller.NOBODY);

        assertThatThrownBy(() -> staging.require(TARGET, upload.id(), Caller.NOBODY))
                .isInstanceOf(RequestFailure.class);
        arePartsDown = false;
        staging.sweep();
        assertThat(objects).isEmpty();
    }

    @Test
    void theEndOfAnUploadIsHiddenFromAnotherKeyThatMayOnlyWrite() throws RequestFailure {
        Caller creator = keyWith("creator", List.of());
        String id = staging.create(BUCKET, TARGET, Metadata.NONE, creator, Api.deadline());
        staging.abort(TARGET, id, creator);

        assertThat(staging.endSeenBy(creator, TARGET, id, Api.deadline())).isPresent();
        assertThat(staging.endSeenBy(keyWith("reader", List.of("box/")), TARGET, id, Api.deadline()))
                .isPresent();
        assertThat(staging.endSeenBy(keyWith("writer", List.of()), TARGET, id, Api.deadline()))
                .isEmpty();
    }

    private static Caller keyWith(String accessKey, List<String> read) {
        return new Caller(accessKey, false, new Permissions(new Grants(read, List.of("box/")), List.of(), false));
    }

    private void pass(Duration time) {
        now = now.plus(time);
        shardsClock = shardsClock.plus(time);
    }

    private MultipartUpload begin(int parts) throws RequestFailure {
        MultipartUpload upload = staging.require(
                TARGET, staging.create(BUCKET, TARGET, Metadata.NONE, Caller.NOBODY, Api.deadline()), Caller.NOBODY);
        for (int number = 1; number <= parts; number++) {
            write(new Mutation.Put(
                    MultipartStaging.partName(upload, number), ByteString.EMPTY, Metadata.NONE, Condition.ALWAYS));
        }
        return upload;
    }

    /** Only as much of a store as staging uses. */
    private ObjectStore systemBucket() {
        InvocationHandler calls = (proxy, method, arguments) -> switch (method.getName()) {
            case "open" -> Optional.ofNullable(objects.get(((ObjectName) arguments[0]).key()));
            case "write" -> write((Mutation) arguments[0]);
            case "bucket" -> Optional.of(BUCKET);
            case "beginMultipart" -> new MultipartId(TARGET.hash(), shardsClock.toMillis(), nonces.incrementAndGet());
            case "endOfMultipart" -> endOf((MultipartId) arguments[0]);
            case "abortMultipart" -> {
                aborted.add((MultipartId) arguments[0]);
                yield new WriteResult.Barred();
            }
            case "list" -> list((Listing.Request) arguments[0]);
            default -> InvocationHandler.invokeDefault(proxy, method, arguments);
        };
        return (ObjectStore)
                Proxy.newProxyInstance(getClass().getClassLoader(), new Class<?>[] {ObjectStore.class}, calls);
    }

    private Optional<WriteResult> endOf(MultipartId upload) {
        return aborted.contains(upload)
                        || upload.begunAt() < shardsClock.minus(LIFETIME).toMillis()
                ? Optional.of(new WriteResult.Barred())
                : Optional.empty();
    }

    private WriteResult write(Mutation mutation) {
        if (arePartsDown && mutation.name().key().matches(".*/\\d{5}")) {
            throw new StoreException.Unavailable("its shard is down", null);
        }
        if (mutation instanceof Mutation.Put put) {
            objects.put(put.name().key(), new ObjectVersion(put.name(), 1, 0, "", Instant.EPOCH, put.metadata()));
        } else {
            objects.remove(mutation.name().key());
        }
        return new WriteResult.Written(1, 0, "");
    }

    private Listing list(Listing.Request request) {
        List<ObjectVersion> page = objects.tailMap(request.after(), false).values().stream()
                .filter(object -> object.name().key().startsWith(request.prefix()))
                .limit(request.limit())
                .toList();
        return new Listing(
                page,
                List.of(),
                page.size() < request.limit()
                        ? Optional.empty()
                        : Optional.of(page.getLast().name().key()));
    }
}
