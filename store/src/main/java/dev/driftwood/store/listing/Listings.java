package dev.driftwood.store.listing;

import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.base.PeriodicTask;
import dev.driftwood.replication.Groups;
import dev.driftwood.replication.Replica;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.catalog.Catalog;
import dev.driftwood.store.commit.StagedRowResolver;
import dev.driftwood.store.commit.Transaction;
import dev.driftwood.store.index.BucketIndexes;
import dev.driftwood.store.index.FolderNamePattern;
import dev.driftwood.store.index.IndexGone;
import dev.driftwood.store.index.RangeCollector;
import dev.driftwood.store.object.Bucket;
import dev.driftwood.store.object.Listing;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.peer.ShardClient;
import dev.driftwood.store.peer.ShardSweep;
import dev.driftwood.store.wire.IndexRecord;
import dev.driftwood.store.wire.SegmentRevision;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One node's part in listing buckets, and in keeping their indexes. Calls that cannot finish throw a {@code StoreException}. */
public final class Listings implements PageSource, AutoCloseable {
    private static final Logger log = LoggerFactory.getLogger(Listings.class);
    private static final Duration INTERVAL = Duration.ofSeconds(1);
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    /** For each name that the builder has in hand, which may be of the greatest length. */
    private static final int BUILDERS_BYTES_PER_NAME = 4 << 10;

    private final Node node;
    private final Groups groups;
    private final Supplier<ClusterMap> maps;
    private final Catalog catalog;
    private final BucketIndexes indexes;
    private final Lister lister;
    private final PrefetchedPages prefetched;
    private final UnfinishedListingPages awaited;
    private final IndexBuilder builder;
    private final IndexPruner pruner;
    private final FolderMissCounter missingFolders = new FolderMissCounter();
    private final MonotonicClock clock;
    private final List<PeriodicTask> tasks;
    private volatile UnaryOperator<PageSource.Pages> withOrigins = UnaryOperator.identity();

    /** The parts of a node that listings are made from. */
    public record Node(
            Groups groups, Supplier<ClusterMap> maps, ShardClient shards, StagedRowResolver rows, Catalog catalog) {
        ShardScanner scanner() {
            return (hash, scan, deadline) -> rows.scan(scan, each -> shards.scan(hash, each, deadline), deadline);
        }

        ShardScanner scannerFor(Transaction own, Runnable giveWay) {
            return (hash, scan, deadline) ->
                    rows.scanAsTransaction(own, giveWay, scan, each -> shards.scan(hash, each, deadline), deadline);
        }

        /** No row that was staged before such a scan began can change its result afterwards. */
        ShardScanner settledScanner() {
            return (hash, scan, deadline) ->
                    rows.scanAsWriter(scan, each -> shards.scan(hash, each, deadline), deadline);
        }

        /** The same, once the shard refuses the writes that an earlier revision admitted. A half that splits off keeps the fence. */
        ShardScanner scannerBehind(SegmentRevision fence) {
            return (hash, scan, deadline) -> {
                var _ = shards.fence(hash, fence, deadline);
                return settledScanner().scan(hash, scan, deadline);
            };
        }
    }

    public Listings(Node node, BucketIndexes indexes, long memoryBytes, MonotonicClock clock) {
        this.node = node;
        this.groups = node.groups();
        this.maps = node.maps();
        this.catalog = node.catalog();
        this.indexes = indexes;
        this.clock = clock;
        int namesAtOnce = Math.clamp(memoryBytes / BUILDERS_BYTES_PER_NAME, Listing.MAX_ENTRIES, Integer.MAX_VALUE);
        builder = new IndexBuilder(indexes, node.shards(), node.settledScanner(), namesAtOnce, clock);
        pruner = new IndexPruner(indexes, node, clock);
        prefetched = new PrefetchedPages(clock);
        awaited = new UnfinishedListingPages(Math.toIntExact(memoryBytes / 2 / Lister.USUAL_BYTES), clock);
        lister = new Lister(node.scanner(), maps, indexes::readyFor, pruner::report, prefetched, memoryBytes);
        tasks = List.of(
                task("listings", INTERVAL, this::tend),
                task("index-builder", INTERVAL, this::build),
                task("index-pruner", IndexPruner.INTERVAL, this::prune),
                new PeriodicTask(
                        "index-ranges", RangeCollector.INTERVAL, new RangeCollector(groups, catalog, indexes, clock)));
    }

    public void start() {
        tasks.forEach(PeriodicTask::start);
    }

    public BucketIndexes indexes() {
        return indexes;
    }

    /** Call it once, before the node starts. Every listing then shows what this makes of the shards' pages. */
    public void addOrigins(UnaryOperator<PageSource.Pages> merger) {
        withOrigins = merger;
    }

    public OriginOverriddenKeys knownKeys() {
        return new OriginOverriddenKeys(lister, node);
    }

    @Override
    public Listing list(Listing.Request request, Deadline deadline) {
        return withOrigins.apply(this::listShards).list(request, deadline);
    }

    /** Without what is only at an origin. */
    public Listing listShards(Listing.Request request, Deadline deadline) {
        renewLeaseIfIndexed(request.bucket(), deadline);
        return indexes.readyFor(request.bucket() + "/" + request.prefix()).isPresent()
                ? lister.list(request, deadline)
                : awaited.list(request, until -> lister.list(request, until), deadline);
    }

    /** @param own the transaction that lists, once it has staged its rows */
    public ListingDeletionWatch watch(Optional<Transaction> own) {
        return new ListingDeletionWatch(node, lister, own, this::renewLeaseIfIndexed, withOrigins);
    }

    /** Whether a listing of the prefix is expected to need only the shards of its keys. */
    public boolean isIndexed(String bucket, String prefix, Deadline deadline) {
        renewLeaseIfIndexed(bucket, deadline);
        return indexes.readyFor(bucket + "/" + prefix).isPresent();
    }

    @Override
    public Listing listSome(Listing.Request request, Predicate<KeyHash> isAsked, Deadline deadline) {
        return lister.listSome(node.scanner(), request, isAsked, deadline);
    }

    /** Asks one shard. A whole scan returns each object once that exists from its first page to its last, and no key twice. */
    public ScanPage scan(String bucket, String prefix, int limit, ScanPage.Cursor cursor, Deadline deadline) {
        var request = new Listing.Request(bucket, prefix, "", "", Math.max(1, limit));
        return lister.withinBudget(scanner -> ScanPage.read(scanner, maps.get(), request, cursor, deadline), deadline);
    }

    public DeletedObjects deletedAfter(Bucket bucket, long millis) {
        return new DeletedObjects(lister, maps, bucket, millis);
    }

    /** For whoever reads shards' own rows. Afterwards they have every write under the prefix that had been committed before. */
    public void applyCommitted(String prefix) {
        ScatterScan.meetStagedRows(
                node.scanner(), maps.get().ranges(), prefix, Deadline.after(clock, ShardSweep.TIME_TO_SIT_OUT_A_CRASH));
    }

    /** Says that a program has looked for this folder, whose key ends with a slash, and has not found it. It never blocks. */
    public void noteMissingFolder(String bucket, String folder) {
        String shape = FolderNamePattern.of(bucket + "/" + folder);
        if (indexes.mayCoverFolders(bucket, shape)) {
            missingFolders.note(new FolderMissCounter.Shape(bucket, shape));
        }
    }

    private void renewLeaseIfIndexed(String bucket, Deadline deadline) {
        if (!indexes.in(catalog.lastKnown(), bucket).isEmpty()) {
            catalog.renewIfQuick(deadline);
        }
    }

    void tend() {
        prefetched.dropExpired();
        awaited.dropExpired();
        missingFolders
                .takeFrequent()
                .forEach(missed -> indexes.coverFolders(missed.bucket(), missed.shape(), patience()));
        bucketsInOurCare().forEach(bucket -> indexes.reconcile(bucket, patience()));
    }

    void build() {
        bucketsInOurCare().stream()
                .flatMap(bucket -> indexes.in(catalog.lastKnown(), bucket).stream())
                .filter(index -> index.record().getState() == IndexRecord.State.BUILDING)
                .forEach(builder::takeTurn);
    }

    void prune() {
        pruner.run();
    }

    private List<String> bucketsInOurCare() {
        return groups.replica(GroupId.MAP).filter(Replica::isLeader).isPresent() ? indexes.indexedBuckets() : List.of();
    }

    private Deadline patience() {
        return Deadline.after(clock, PATIENCE);
    }

    private static PeriodicTask task(String name, Duration interval, Runnable transaction) {
        return new PeriodicTask(name, interval, () -> {
            try {
                transaction.run();
            } catch (StoreException | IndexGone failure) {
                log.debug("{} will try again: {}", name, failure.getMessage());
            }
        });
    }

    @Override
    public void close() {
        tasks.forEach(PeriodicTask::close);
        awaited.close();
    }
}
