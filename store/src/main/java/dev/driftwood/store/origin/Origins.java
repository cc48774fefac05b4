package dev.driftwood.store.origin;

import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.base.PeriodicTask;
import dev.driftwood.net.transport.Transport;
import dev.driftwood.replication.Groups;
import dev.driftwood.replication.Replica;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.store.BucketLifecycles;
import dev.driftwood.store.BucketOrigins;
import dev.driftwood.store.ObjectStore;
import dev.driftwood.store.catalog.CatalogSnapshot;
import dev.driftwood.store.object.Listing;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.OriginFailure;
import dev.driftwood.store.peer.ShardClient;
import dev.driftwood.store.wire.CopyProgress;
import dev.driftwood.store.wire.FetchReply;
import dev.driftwood.store.wire.FetchRequest.Reach;
import dev.driftwood.store.wire.OriginRecord;
import java.time.Duration;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One node's part in following origins. There is one rule: <b>an origin answers for a key until that has a version here, or has been
 * deleted here, and whatever depends on such a key copies its object first.</b> Thread-safe.
 *
 * <p><b>Why what was written or deleted here wins.</b> Every write names the origin that its bucket had in the catalog, and a fence refuses
 * those that name none. A delete that names one leaves a row. A copy is a put that its shard applies only if the key has neither such a
 * row nor a version that was written here. So the shard's log orders every race, and no clock takes part.
 *
 * <p><b>Why no deleted key comes back at the end.</b> The rows go only behind a fence from a state of the catalog without that origin,
 * and a copy that is admitted by such a state fails. A delete that such a state admits leaves no row, and raises that fence itself.
 *
 * <p><b>Why no object is missed at the end.</b> A bucket is done only after a whole listing of the origin, which began after the
 * latest request to follow it, has found every key here.
 * A reader that finds nothing, and learns only then that the bucket is done, looks again.
 */
public final class Origins implements AutoCloseable {

    private static final int TRIES = 4;
    private static final int FIRST_PAUSE_MILLIS = 100;

    private final Node node;
    private final OriginFetcher fetcher;
    private final OriginCopier copier;
    private final List<PeriodicTask> tasks;
    private volatile @Nullable OriginClient client;
    private volatile BooleanSupplier isBusy = () -> false;

    /** The parts of a node that it works with. */
    public record Node(
            ObjectStore store,
            Transport transport,
            Groups groups,
            Supplier<ClusterMap> maps,
            ShardClient shards,
            BucketLifecycles lifecycles,
            Duration keepDeleted,
            MonotonicClock clock) {

        BucketOrigins settings() {
            return new BucketOrigins(store.catalog(), shards, wallClock());
        }

        InstantSource wallClock() {
            return lifecycles.wallClock();
        }

        boolean leadsTheMap() {
            return groups.replica(GroupId.MAP).filter(Replica::isLeader).isPresent();
        }

        /** Those of the keys for which the origin no longer answers. */
        Map<String, KnownKey> knownAmong(String bucket, List<String> keys, OriginRecord origin, Deadline deadline) {
            var known = new HashMap<String, KnownKey>();
            store.listings()
                    .knownKeys()
                    .among(bucket, keys, origin.getId(), deadline)
                    .forEach((key, newest) -> known.put(key, new KnownKey(newest, origin)));
            return known;
        }

        /** For one step in this cluster, of work that no caller's deadline bounds. */
        Deadline patience() {
            return Deadline.after(clock, Duration.ofSeconds(10));
        }
    }

    /** A request to an origin. */
    interface Request<T> {
        T send(OriginClient client) throws OriginFailure;
    }

    public Origins(Node node) {
        this.node = node;
        fetcher = new OriginFetcher(node, this, () -> isBusy.getAsBoolean());
        copier = new OriginCopier(node, this, fetcher);
        tasks = List.of(
                new PeriodicTask("origin-copier", OriginCopier.INTERVAL, copier),
                new PeriodicTask("origin-expiry", OriginExpiry.INTERVAL, new OriginExpiry(node, this, fetcher)),
                new PeriodicTask("origin-deletes", DeleteCollector.INTERVAL, new DeleteCollector(node)));
        node.store().listings().addOrigins(new MergedPages(node, this)::over);
    }

    /**
     * Call it once, before the node starts.
     *
     * @param busy whether work is waiting for this node's cores
     */
    public void readWith(OriginClient origins, BooleanSupplier busy) {
        client = origins;
        isBusy = busy;
    }

    public void start() {
        tasks.forEach(PeriodicTask::start);
    }

    public BucketOrigins settings() {
        return node.settings();
    }

    public CopyProgress progressOf(String bucket, OriginRecord origin, Deadline deadline) {
        return copier.progressOf(bucket, origin, deadline);
    }

    /** See {@link OriginCopier#isAsItWasCopied}. */
    public boolean isAsItWasCopied(String bucket, OriginRecord done, OriginRecord withKeys, Deadline deadline)
            throws OriginFailure {
        return copier.isAsItWasCopied(bucket, done, withKeys, deadline);
    }

    /** Returns once the key's shard has whatever its bucket's origin has for it, if there is one. */
    public void copy(ObjectName name, Reach reach, Deadline deadline) {
        settings().followed(name.bucket(), deadline).ifPresent(origin -> fetcher.fetch(name, origin, reach, deadline));
    }

    /** The same, even of an object that a delete has displaced. It returns the reply that says why that failed, if it did. */
    public Optional<FetchReply> tryToCopy(ObjectName name, Deadline deadline) {
        return settings()
                .followed(name.bucket(), deadline)
                .map(origin -> fetcher.tryToFetch(name, origin, Reach.DELETES, deadline))
                .filter(reply -> !reply.getFailure().isEmpty());
    }

    /**
     * The keys that were deleted or displaced while the bucket followed its origin. One whose displaced object, if it has any, has yet to
     * be copied has a number. It became noncurrent by that write, and has an id if it belongs into its key's history.
     */
    public Listing overridden(Listing.Request request, Deadline deadline) {
        return settings()
                .last(request.bucket(), deadline)
                .filter(BucketOrigins::remembersDeletes)
                .map(origin -> node.store().listings().knownKeys().deleted(request, origin.getId(), deadline))
                .orElseGet(() -> new Listing(List.of(), List.of(), Optional.empty()));
    }

    /**
     * For a look-up that has found nothing. Copies the object if the origin has one, and returns whether to look again.
     *
     * @param before this node's copy of the catalog when the look-up began
     */
    public boolean mayHaveArrived(ObjectName name, CatalogSnapshot before, Deadline deadline) {
        Optional<OriginRecord> origin = settings().followed(name.bucket(), deadline);
        return origin.isPresent()
                ? fetcher.fetch(name, origin.get(), Reach.CURRENT, deadline) != FetchReply.Outcome.ABSENT
                : !before.equals(node.store().catalog().lastKnown());
    }

    /** Whether the bucket follows an origin, and may have an object in either store. */
    public boolean showsAnObject(String bucket, Deadline deadline) {
        if (settings().followed(ObjectName.checkBucket(bucket), deadline).isEmpty()) {
            return false;
        }
        Listing first = node.store().list(new Listing.Request(bucket, "", "", "", 1), deadline);
        return !first.objects().isEmpty() || first.next().isPresent();
    }

    OriginClient client() throws OriginFailure {
        return Optional.ofNullable(client).orElseThrow(() -> new OriginFailure("this node cannot read it yet", true));
    }

    /** Sends it a few times, if the origin's failure may pass. */
    <T> T ask(Request<T> request, Deadline deadline) throws OriginFailure {
        OriginClient origins = client();
        for (int tries = 1; ; tries++) {
            try {
                return request.send(origins);
            } catch (OriginFailure failure) {
                int pause = ThreadLocalRandom.current().nextInt(FIRST_PAUSE_MILLIS << tries);
                if (!failure.mayPass() || tries == TRIES || !deadline.pause(Duration.ofMillis(pause))) {
                    throw failure;
                }
            }
        }
    }

    @Override
    public void close() {
        tasks.forEach(PeriodicTask::close);
        copier.close();
    }
}
