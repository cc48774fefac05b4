package dev.driftwood.store;

import dev.driftwood.base.Deadline;
import dev.driftwood.store.catalog.Catalog;
import dev.driftwood.store.commit.TransactionDecider;
import dev.driftwood.store.object.Bucket;
import dev.driftwood.store.object.Condition;
import dev.driftwood.store.object.Listing;
import dev.driftwood.store.object.MultipartCompletion;
import dev.driftwood.store.object.MultipartId;
import dev.driftwood.store.object.Mutation;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.ObjectVersion;
import dev.driftwood.store.object.PutRequest;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.object.WriteResult;
import dev.driftwood.store.origin.Origins;
import dev.driftwood.store.read.ObjectReader;
import dev.driftwood.store.wire.LifecycleRules;
import java.io.IOException;
import java.nio.channels.ReadableByteChannel;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Every object of the cluster, from any node. Each key is linearizable. Calls block, so make them on virtual threads;
 * those that cannot finish throw a {@link StoreException}.
 */
public interface ObjectStore extends ObjectCalls {
    /** Reads a version that some node has opened. Making the reader costs nothing. */
    ObjectReader reader(ObjectName name, long version);

    /**
     * Streams {@code body}, a blocking channel, into a new version, reading it no faster than a majority stores it.
     * Nothing is committed before the body has ended.
     *
     * @param patience how long to wait for the cluster at any one step; time spent waiting for the body is not counted
     * @throws IOException what the body threw; the write was not applied
     */
    default WriteResult put(PutRequest request, ReadableByteChannel body, Duration patience) throws IOException {
        return put(request, body, System::nanoTime, patience, patience);
    }

    /**
     * @param sendersClock in nanoseconds. Of the time spent reading the body, only what it shows is not counted
     * @param left what the caller's earlier waits have left of {@code patience}
     */
    WriteResult put(
            PutRequest request, ReadableByteChannel body, LongSupplier sendersClock, Duration patience, Duration left)
            throws IOException;

    /** For a put of this size that found the disks full. Its holders give up kept deletes, if that makes room for it. It never blocks. */
    void askForRoom(ObjectName name, long bytes);

    /** Applies the mutation at most once, trying again through leader changes until the deadline. */
    WriteResult write(Mutation mutation, Deadline deadline);

    /** Names a new multipart upload, and changes nothing. The upload counts as aborted after seven days of its shard's time. */
    MultipartId beginMultipart(ObjectName name, Deadline deadline);

    WriteResult completeMultipart(MultipartCompletion completion, Deadline deadline);

    /** The version that completed the upload, or {@link WriteResult.Barred} if it was aborted, or nothing if it has not ended. */
    Optional<WriteResult> endOfMultipart(MultipartId upload, Deadline deadline);

    /** Aborts the upload unless it has ended, and returns how it ended. */
    WriteResult abortMultipart(MultipartId upload, Deadline deadline);

    /**
     * Whether this node has a replica in which the key is absent or has a later version. It asks no other node, so it is
     * only a hint: the replica may be behind.
     */
    boolean looksReplacedHere(ObjectName name, long version);

    /** Whether the write that was given this version is known to be lost. That is no longer known once the key has been forgotten. */
    boolean isLostInARevival(ObjectName name, long version, Deadline deadline);

    /** Says who decides the transactions whose rows this node meets. Call it once, before the node starts. */
    void resolveTransactionsAt(TransactionDecider homes);

    /** The metadata that every node keeps in memory, of which buckets are one section. */
    Catalog catalog();

    /** @return false if it existed already */
    boolean createBucket(String bucket, Deadline deadline);

    /** The bucket, unless its deletion had returned before this call began. It usually costs no message. */
    Optional<Bucket> bucket(String name, Deadline deadline);

    /** Like {@link #bucket}, but a node that cannot read the catalog goes by the buckets that it has seen. */
    @Override
    boolean bucketExists(String bucket, Deadline deadline);

    BucketRemoval deleteBucket(String bucket, Deadline deadline);

    /** Sets or removes a bucket's rules, and returns once the old ones can delete nothing. Returns false if there is no such bucket. */
    boolean setLifecycle(String bucket, Optional<LifecycleRules> rules, Deadline deadline);

    BucketVersioning versioning();

    Origins origins();

    /**
     * The condition under which a write directly follows that version or delete marker, however late it is applied. Nothing if
     * the key's newest is another.
     *
     * @param number 0 for a key that has none
     */
    default Optional<Condition.Unchanged> following(ObjectName name, long number, Deadline deadline) {
        var unchanged = new Condition.Unchanged(lookUp(name, deadline).stamp());
        long newest = versioning().before(name, Long.MAX_VALUE, 1, deadline).stream()
                .mapToLong(ObjectVersion::version)
                .findAny()
                .orElse(0);
        return newest == number ? Optional.of(unchanged) : Optional.empty();
    }

    enum BucketRemoval {
        REMOVED,
        NO_SUCH_BUCKET,
        NOT_EMPTY
    }

    /** A whole listing, with so much time for each page. */
    default Stream<ObjectVersion> listAll(
            String bucket, String prefix, String delimiter, String after, Duration patience) {
        return listAll(bucket, prefix, delimiter, after, () -> Deadline.after(patience));
    }

    /** The objects of a whole listing, whose pages are fetched as they are needed, each by a deadline that is drawn then. */
    default Stream<ObjectVersion> listAll(
            String bucket, String prefix, String delimiter, String after, Supplier<Deadline> deadline) {
        long walk = Listing.newWalk();
        Function<String, Listing> pageAfter = last -> list(
                new Listing.Request(bucket, prefix, delimiter, last, Listing.MAX_ENTRIES)
                        .inWalk(last.equals(after) ? Listing.NO_WALK : walk),
                deadline.get());
        return Stream.iterate(
                        Optional.of(pageAfter.apply(after)),
                        Optional::isPresent,
                        page -> page.flatMap(Listing::next).map(pageAfter))
                .flatMap(page -> page.orElseThrow().objects().stream());
    }
}
