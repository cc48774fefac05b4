package dev.driftwood.store;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Budget;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.base.PeriodicTask;
import dev.driftwood.base.load.DiskLoad;
import dev.driftwood.net.transport.Transport;
import dev.driftwood.replication.Groups;
import dev.driftwood.replication.Replica;
import dev.driftwood.replication.liveness.PeerSuspicion;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.MapCache;
import dev.driftwood.store.ObjectStore.BucketRemoval;
import dev.driftwood.store.catalog.Catalog;
import dev.driftwood.store.catalog.CatalogMachine;
import dev.driftwood.store.catalog.CatalogSnapshot;
import dev.driftwood.store.catalog.LeaseTree;
import dev.driftwood.store.commit.AppendPosition;
import dev.driftwood.store.commit.Commits;
import dev.driftwood.store.commit.Committer;
import dev.driftwood.store.commit.ContentPiece;
import dev.driftwood.store.commit.KeyLock;
import dev.driftwood.store.commit.KeyState;
import dev.driftwood.store.commit.LockAnswer;
import dev.driftwood.store.commit.StagedRowResolver;
import dev.driftwood.store.commit.TransactionDecider;
import dev.driftwood.store.copy.DownloadTracker;
import dev.driftwood.store.copy.FileCache;
import dev.driftwood.store.copy.RemoteFiles;
import dev.driftwood.store.file.BlobStore;
import dev.driftwood.store.file.BufferPool;
import dev.driftwood.store.file.DeletionFence;
import dev.driftwood.store.heat.ObjectHeat;
import dev.driftwood.store.index.BucketIndexes;
import dev.driftwood.store.index.IndexMachine;
import dev.driftwood.store.lifecycle.LifecycleEnforcer;
import dev.driftwood.store.lifecycle.MajorityClock;
import dev.driftwood.store.listing.BucketEmptinessCheck;
import dev.driftwood.store.listing.Listings;
import dev.driftwood.store.lock.LockService;
import dev.driftwood.store.meter.StoreCounter;
import dev.driftwood.store.object.Bucket;
import dev.driftwood.store.object.Listing;
import dev.driftwood.store.object.MultipartCompletion;
import dev.driftwood.store.object.MultipartId;
import dev.driftwood.store.object.Mutation;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.ObjectVersion;
import dev.driftwood.store.object.PutRequest;
import dev.driftwood.store.object.WriteResult;
import dev.driftwood.store.origin.Origins;
import dev.driftwood.store.outbox.OutboxMachine;
import dev.driftwood.store.peer.ChunkFetcher;
import dev.driftwood.store.peer.FileService;
import dev.driftwood.store.peer.HolderDiskLoads;
import dev.driftwood.store.peer.LookUpRelays;
import dev.driftwood.store.peer.ReplicaLookUps;
import dev.driftwood.store.peer.ShardClient;
import dev.driftwood.store.read.ObjectReader;
import dev.driftwood.store.read.ReaderResources;
import dev.driftwood.store.read.VersionLookUp;
import dev.driftwood.store.revival.RevivalTasks;
import dev.driftwood.store.shard.KeyEvents;
import dev.driftwood.store.shard.ObjectMachine;
import dev.driftwood.store.upkeep.BucketUsageMeter;
import dev.driftwood.store.upkeep.ShardSizes;
import dev.driftwood.store.upkeep.StaleRowResolver;
import dev.driftwood.store.upkeep.StoreMaintenance;
import dev.driftwood.store.wire.FetchRequest.Reach;
import dev.driftwood.store.wire.LifecycleRules;
import dev.driftwood.store.write.ClusterShardPort;
import dev.driftwood.store.write.ObjectWriter;
import dev.driftwood.store.write.UploadResources;
import dev.driftwood.store.write.UploadingEncoder;
import dev.driftwood.store.write.VerifiedWallClock;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ReadableByteChannel;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** One node's part in the store. Construct it before the groups start, and {@link #start} it after. */
public final class ReplicatedStore implements ObjectStore, AutoCloseable {

    private final ObjectHeat heat;
    private final long cacheBytes;
    private final BufferPool pool;
    private final ShardClient shards;
    private final VersionLookUp versions;
    private final ReaderResources readers;
    private final ObjectWriter writer;
    private final Catalog catalog;
    private final Buckets buckets;
    private final Listings listings;
    private final StoreMaintenance upkeep;
    private final Counter refusedReads;
    private final LateBoundTransactionDecider homes = new LateBoundTransactionDecider();
    private final UploadingEncoder encoder;
    private final Commits commits;
    private final LockService turns;
    private final List<PeriodicTask> tasks = new ArrayList<>();
    private final BucketLifecycles lifecycles;
    private final BucketVersioning versioning;
    private final Origins origins;
    private final LifecycleEnforcer enforcer;
    private final ShardSizes sizes;

    public ReplicatedStore(
            StoreSettings settings,
            Transport transport,
            MapCache maps,
            PeerSuspicion liveness,
            Groups groups,
            MeterRegistry meters)
            throws IOException {
        heat = new ObjectHeat(System::nanoTime, () -> maps.current().members().size(), settings.cacheBytes());
        cacheBytes = settings.cacheBytes();
        long sixteenth = settings.memoryBytes() / 16;
        pool = new BufferPool(
                settings.bufferPoolBytes(),
                settings.readCacheBytes(),
                1 + settings.folders().extra().size(),
                System::nanoTime);
        Consumer<ClusterMap> makeRoom =
                map -> pool.makeRoomFor(map.groupsOn(transport.self()).size());
        maps.onChange(makeRoom);
        makeRoom.accept(maps.current());
        BlobStore shelf = new BlobStore(settings.folders(), settings.diskReserveBytes(), pool);
        DeletionFence deletionFence = new DeletionFence(shelf);
        ChunkFetcher puller = new ChunkFetcher(transport, maps, liveness, meters);
        catalog = new Catalog(groups, meters);
        new LeaseTree(transport, maps::current).join(catalog);
        var bucketIds = new BucketEntries(catalog);
        shards = new ShardClient(groups, maps, bucketIds);
        var storage = new StoreMaintenance.Node(
                transport.self(), settings, shards, shelf, deletionFence, transport.lag()::isStarved);
        upkeep = new StoreMaintenance(storage, transport, puller, meters);
        var uploads = new UploadResources(
                shards, transport, shelf, deletionFence, Budget.forClients("uploads", 9 * sixteenth, 6 * sixteenth));
        var port = new ClusterShardPort(uploads);
        var rows = new StagedRowResolver(port, homes);
        versions = new VersionLookUp(
                shards,
                new ReplicaLookUps(transport, maps, shards),
                new LookUpRelays(transport, maps, shards, heat),
                rows,
                heat,
                sixteenth);
        var indexes = new BucketIndexes(catalog, BucketEntries.BUCKETS, groups, shards::lastRevival);
        var listed = new Listings.Node(groups, maps::current, shards, rows, catalog);
        listings = new Listings(listed, indexes, sixteenth, MonotonicClock.SYSTEM);
        RemoteFiles remote = new RemoteFiles(
                puller,
                new FileCache(shelf, cacheBytes, heat, System::nanoTime),
                new DownloadTracker(transport, maps, liveness),
                new Budget("read-ahead", 3 * sixteenth),
                meters);
        readers = new ReaderResources(
                shards,
                versions,
                shelf,
                remote,
                puller,
                new HolderDiskLoads(transport, maps, liveness),
                upkeep,
                StoreCounter.READ.in(meters, "from", "here"));
        buckets = new Buckets(new BucketEmptinessCheck(listed), catalog);
        lifecycles = new BucketLifecycles(catalog, shards, InstantSource.system());
        versioning = new BucketVersioning(this, catalog, shards, rows, this::origins);
        var time = new MajorityClock(transport, maps, InstantSource.system());
        enforcer = new LifecycleEnforcer(shards, lifecycles, time, MonotonicClock.SYSTEM);
        tasks.add(new PeriodicTask("store-expiry", LifecycleEnforcer.INTERVAL, enforcer));
        tasks.addAll(RevivalTasks.of(this, storage, bucketIds, MonotonicClock.SYSTEM));
        tasks.add(new PeriodicTask(
                "store-usage", BucketUsageMeter.INTERVAL, new BucketUsageMeter(shards, MonotonicClock.SYSTEM, meters)));
        sizes = new ShardSizes(shards, MonotonicClock.SYSTEM);
        tasks.add(new PeriodicTask("store-sizes", ShardSizes.INTERVAL, sizes));
        var permits = new BucketWritePermits(catalog, indexes, this::origins);
        var dates = new VerifiedWallClock(InstantSource.system(), MonotonicClock.SYSTEM, time);
        writer = new ObjectWriter(uploads, settings.uploadLife(), permits, dates, rows, catalog::leased);
        encoder = new UploadingEncoder(writer, uploads, permits, readers::ofUpload);
        origins = new Origins(new Origins.Node(
                this,
                transport,
                groups,
                maps::current,
                shards,
                lifecycles,
                settings.keepDeleted(),
                MonotonicClock.SYSTEM));
        turns = new LockService(transport, groups, shards, port, rows, MonotonicClock.SYSTEM);
        turns.serve();
        commits = new Committer(port, encoder, homes, turns::appendInLine);
        var resolver = new StaleRowResolver(shards, port, rows, MonotonicClock.SYSTEM);
        tasks.add(new PeriodicTask("store-rows", StaleRowResolver.INTERVAL, resolver));
        Gauge.builder("driftwood.store.blocked.keys", resolver::blockedKeys)
                .description("Keys of the shards that this node leads, whose commit's home does not answer")
                .register(meters);
        new FileService(shelf, deletionFence, upkeep, remote, new Budget("served ranges", 2 * sixteenth), meters)
                .serveOn(transport);
        transport.mentionDiskLoad(shelf.disks()::load);
        refusedReads = StoreCounter.REFUSED_READS.in(meters);
        Gauge.builder(
                        "driftwood.store.disk.wait",
                        () -> shelf.disks().load().typicalTime().toMillis() / 1000.0)
                .description("How long 4 MiB that are not in memory would take to read, queueing included")
                .baseUnit("seconds")
                .register(meters);
        FunctionCounter.builder("driftwood.store.disk.read.bytes", shelf, BlobStore::bytesRead)
                .description("Bytes of files read from this node's disk, for requests, repair and scrubbing")
                .register(meters);
        groups.register(new ObjectMachine(heat));
        groups.register(new CatalogMachine());
        groups.register(new IndexMachine());
        groups.register(new OutboxMachine(KeyEvents::visitHeads));
        groups.promoteWhen(upkeep::isFit);
        groups.reportFiles(upkeep::holdings);
    }

    /** See {@link ShardSizes#of}. */
    public long bytesOfLedShard(Replica leader) {
        return sizes.of(leader);
    }

    LifecycleEnforcer lifecycleEnforcer() {
        return enforcer;
    }

    public void start() {
        upkeep.start();
        tasks.forEach(PeriodicTask::start);
        listings.start();
        origins.start();
        readers.remote().start();
    }

    @Override
    public Optional<ObjectVersion> open(ObjectName name, Deadline deadline) {
        return lookUp(name, deadline).current();
    }

    @Override
    public KeyState lookUp(ObjectName name, Deadline deadline) {
        CatalogSnapshot before = catalog.lastKnown();
        KeyState state = versions.open(name, deadline);
        return state.current().isEmpty() && origins.mayHaveArrived(name, before, deadline)
                ? versions.open(name, deadline)
                : state;
    }

    @Override
    public Origins origins() {
        return origins;
    }

    @Override
    public LockAnswer<KeyState> lookUpInTurn(ObjectName name, KeyLock turn, Deadline deadline) {
        origins.copy(name, Reach.CURRENT, deadline);
        return turns.take(name, turn, () -> lookUp(name, deadline));
    }

    @Override
    public LockAnswer<AppendPosition> joinAppends(
            ObjectName name, KeyLock turn, long length, List<ObjectName> beside, Deadline deadline) {
        origins.copy(name, Reach.CURRENT, deadline);
        return turns.joinAppends(name, turn, length, beside, () -> lookUp(name, deadline));
    }

    @Override
    public void renewTurn(ObjectName name, long holder, KeyLock.Activity activity) {
        turns.renew(name, holder, activity);
    }

    @Override
    public void endTurn(ObjectName name, long holder) {
        turns.end(name, holder);
    }

    @Override
    public ObjectReader reader(ObjectName name, long version) {
        return readers.of(name, version, System::nanoTime);
    }

    @Override
    public int read(ObjectName name, long version, long offset, ByteBuffer into, long since, Deadline deadline) {
        try (ObjectReader reader = readers.of(name, version, () -> since)) {
            return reader.read(offset, into, deadline);
        }
    }

    @Override
    public Listing list(Listing.Request request, Deadline deadline) {
        return listings.list(request, deadline);
    }

    @Override
    public Listings listings() {
        return listings;
    }

    @Override
    public WriteResult put(
            PutRequest request, ReadableByteChannel body, LongSupplier sendersClock, Duration patience, Duration left)
            throws IOException {
        return writer.put(request, body, sendersClock, patience, left);
    }

    @Override
    public void askForRoom(ObjectName name, long bytes) {
        writer.askForRoom(name, bytes);
    }

    @Override
    public WriteResult write(Mutation mutation, Deadline deadline) {
        return writer.write(mutation, deadline);
    }

    @Override
    public ContentPiece.Uploaded upload(ObjectName name, ByteString bytes, Deadline deadline) {
        return encoder.upload(name, bytes, deadline);
    }

    @Override
    public void readUploaded(ContentPiece.Uploaded piece, long offset, ByteBuffer into, Deadline deadline) {
        encoder.read(piece, offset, into, deadline);
    }

    @Override
    public Commits commits() {
        return commits;
    }

    @Override
    public void resolveTransactionsAt(TransactionDecider actual) {
        homes.bind(actual);
    }

    @Override
    public MultipartId beginMultipart(ObjectName name, Deadline deadline) {
        return writer.beginMultipart(name, deadline);
    }

    @Override
    public Optional<WriteResult> endOfMultipart(MultipartId upload, Deadline deadline) {
        return shards.endOf(upload, deadline);
    }

    @Override
    public WriteResult completeMultipart(MultipartCompletion completion, Deadline deadline) {
        return writer.completeMultipart(completion, deadline);
    }

    @Override
    public WriteResult abortMultipart(MultipartId upload, Deadline deadline) {
        return writer.abortMultipart(upload, deadline);
    }

    @Override
    public boolean isLostInARevival(ObjectName name, long version, Deadline deadline) {
        return versions.isLostInARevival(name, version, deadline);
    }

    @Override
    public boolean looksReplacedHere(ObjectName name, long version) {
        return versions.looksReplacedHere(name, version);
    }

    @Override
    public boolean holdsHere(ObjectName name) {
        return shards.isHere(name.hash());
    }

    @Override
    public boolean isAtHand(ObjectName name, long version, long offset, int length) {
        return readers.isAtHand(name, version, offset, length);
    }

    @Override
    public boolean load(ObjectName name, long version, long offset, int length, long since, Deadline deadline) {
        return readers.load(name, version, offset, length, since, deadline);
    }

    @Override
    public void expectReader(ObjectName name, long version, long offset, long length) {
        readers.expectReader(name, version, offset, length);
    }

    @Override
    public void lendMemory(long bytes) {
        pool.lend(bytes);
    }

    @Override
    public boolean hasHere(ObjectName name, long version, long offset) {
        return readers.hasHere(name, version, offset);
    }

    @Override
    public void readAhead(ObjectName name, long version, long offset, long length) {
        readers.readAhead(name, version, offset, length);
    }

    @Override
    public void noteMissed(ObjectName name, long version, long offset, int length) {
        readers.noteMissed(name, version, offset, length);
    }

    @Override
    public long bytesOnTheWay(ObjectName name, long version) {
        return readers.bytesOnTheWay(name, version);
    }

    @Override
    public ObjectHeat heat() {
        return heat;
    }

    @Override
    public long cacheBytes() {
        return cacheBytes;
    }

    @Override
    public boolean prefetch(
            ObjectName name, long version, long offset, long length, long since, Optional<Duration> timeLeft) {
        boolean isQueued = readers.prefetch(name, version, offset, length, since, timeLeft);
        refusedReads.increment(isQueued ? 0 : 1);
        return isQueued;
    }

    @Override
    public boolean isAHolderStalled(ObjectName name) {
        return readers.disks().isAnyStalled(name.hash());
    }

    @Override
    public DiskLoad diskLoad() {
        return readers.shelf().disks().load();
    }

    @Override
    public Catalog catalog() {
        return catalog;
    }

    @Override
    public boolean createBucket(String bucket, Deadline deadline) {
        return buckets.create(bucket, deadline);
    }

    @Override
    public boolean bucketExists(String bucket, Deadline deadline) {
        return new BucketEntries(catalog).exists(bucket, deadline);
    }

    @Override
    public Optional<Bucket> bucket(String name, Deadline deadline) {
        return new BucketEntries(catalog).find(name, deadline);
    }

    @Override
    public BucketRemoval deleteBucket(String bucket, Deadline deadline) {
        return origins.showsAnObject(bucket, deadline) ? BucketRemoval.NOT_EMPTY : buckets.delete(bucket, deadline);
    }

    @Override
    public boolean setLifecycle(String bucket, Optional<LifecycleRules> rules, Deadline deadline) {
        return lifecycles.set(bucket, rules, deadline);
    }

    @Override
    public BucketVersioning versioning() {
        return versioning;
    }

    @Override
    public List<Bucket> buckets(Deadline deadline) {
        return new BucketEntries(catalog).list(deadline);
    }

    @Override
    public void close() {
        readers.remote().close();
        tasks.forEach(PeriodicTask::close);
        origins.close();
        listings.close();
        upkeep.close();
        // A successor in this process has a pool of its own.
        pool.lend(Long.MAX_VALUE);
    }
}
