package dev.driftwood.store.upkeep;

import dev.driftwood.base.MonotonicClock;
import dev.driftwood.base.PeriodicTask;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.Transport;
import dev.driftwood.replication.FileHoldings;
import dev.driftwood.replication.Replica;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.store.StoreSettings;
import dev.driftwood.store.file.BlobStore;
import dev.driftwood.store.file.DamagedFileException;
import dev.driftwood.store.file.DeletionFence;
import dev.driftwood.store.file.LostFileListener;
import dev.driftwood.store.meter.StoreCounter;
import dev.driftwood.store.peer.ChunkFetcher;
import dev.driftwood.store.peer.ShardClient;
import dev.driftwood.store.wire.StoredFile;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the periodic tasks: some for the node, and two for each replica as replicas come and go. Each replica repairs itself from
 * its own shard's other holders, so a lost node's data is rebuilt by many nodes from many nodes.
 */
public final class StoreMaintenance implements LostFileListener, AutoCloseable {
    private static final Logger log = LoggerFactory.getLogger(StoreMaintenance.class);
    private static final Duration LOOK_INTERVAL = Duration.ofMillis(500);

    /** A replica's periodic tasks rest for this long unless a look finds news for them, so that an idle node stays idle. */
    private static final Duration RESTING_INTERVAL = Duration.ofSeconds(5);

    private static final Duration DISK_PROBE_INTERVAL = Duration.ofSeconds(2);
    private static final Duration SHORTEST_SCRUB_LOOK = Duration.ofSeconds(2);
    private static final Duration LONGEST_SCRUB_LOOK = Duration.ofSeconds(30);

    private final Node node;
    private final FileRebuilder fetcher;
    private final RepairWorkers workers;
    private final DrainSafetyCheck drain;
    private final HomeLiveness homes;
    private final Counter damaged;
    private final Map<ShardId, Crew> crews = new ConcurrentHashMap<>();
    private final List<PeriodicTask> nodeChores;
    private boolean wasCramped;

    /** What every periodic task works with. */
    public record Node(
            NodeId self,
            StoreSettings settings,
            ShardClient shards,
            BlobStore shelf,
            DeletionFence custody,
            BooleanSupplier isStarved) {
        public Duration tickPeriod() {
            return ShardClockTicker.periodFor(settings);
        }

        /** Files can wait until this node has the CPU for them, or until its replicas are moved away. */
        public PeriodicTask.Round unlessStarved(PeriodicTask.Round round) {
            return () -> {
                if (!isStarved.getAsBoolean()) {
                    round.run();
                }
            };
        }

        long scrubRate() {
            return settings.scrubRateFor(shelf.disks().usedBytes());
        }
    }

    private record Crew(ReplicaFileRepair restock, PeriodicTask restocking, PeriodicTask clock, AtomicLong seenIndex) {
        void wakeIfNeeded(long appliedIndex, boolean roomMatters) {
            if (seenIndex.getAndSet(appliedIndex) != appliedIndex || restock.wantedFiles() > 0 || roomMatters) {
                restocking.wake();
                clock.wake();
            }
        }

        void close() {
            restocking.close();
            clock.close();
        }
    }

    public StoreMaintenance(Node node, Transport transport, ChunkFetcher puller, MeterRegistry meters) {
        var offers = new LastCopyHandoff(node, transport, puller, this::noteOffer);
        this.node = node;
        this.fetcher = new FileRebuilder(node, puller, meters);
        this.workers = new RepairWorkers(node.settings().memoryBytes());
        this.drain = new DrainSafetyCheck(node, offers);
        this.homes = new HomeLiveness(node.shards(), MonotonicClock.SYSTEM);
        this.damaged = StoreCounter.DAMAGED.in(meters);
        Gauge.builder("driftwood.store.wanted.files", this::wantedFiles)
                .description("Files that this node knows it lacks")
                .register(meters);
        Gauge.builder("driftwood.store.failed.disks", node.shelf().disks()::outOfService)
                .description("Disks of store.disks that are out of service")
                .register(meters);
        this.nodeChores = List.of(
                new PeriodicTask("store-disks", DISK_PROBE_INTERVAL, () -> {
                    var _ = node.shelf().disks().check();
                }),
                new PeriodicTask("store-drain", LOOK_INTERVAL, drain),
                new PeriodicTask("store-roll-call", LOOK_INTERVAL, this::matchCrewsToReplicas),
                new PeriodicTask(
                        "store-scrub",
                        scrubLookInterval(node.settings()),
                        node.unlessStarved(new Scrubber(node, InstantSource.system(), meters).ofFiles(this))),
                new PeriodicTask(
                        "table-scrub",
                        scrubLookInterval(node.settings()),
                        node.unlessStarved(new Scrubber(node, InstantSource.system(), meters).ofTables())),
                new PeriodicTask(
                        "store-sweep",
                        node.tickPeriod(),
                        node.unlessStarved(new UnreferencedFileCollector(node, offers, meters))));
        offers.serve();
    }

    public void start() {
        nodeChores.forEach(PeriodicTask::start);
    }

    /** Whether this newcomer has the files that it needs to be a voter. */
    public boolean isFit(Replica replica) {
        if (!(replica.group() instanceof ShardId shard)) {
            return true;
        }
        Crew crew = crews.get(shard);
        return crew != null && crew.restock().isFitUnder(replica.context().roster());
    }

    /** It never blocks. */
    public FileHoldings holdings() {
        boolean lacksSome = node.shards().here().stream()
                .map(crews::get)
                .anyMatch(crew -> crew == null || crew.restock().lacksFiles());
        Optional<DrainSafetyCheck.Premises> drained = drain.pass();
        return new FileHoldings(
                lacksSome || drained.filter(pass -> pass.disksAway() > 0).isPresent(),
                crews.values().stream()
                        .mapToInt(crew -> crew.restock().lostFiles())
                        .sum(),
                drained.isPresent());
    }

    @Override
    public void report(StoredFile file, IOException how) {
        Crew crew = crews.get(node.shards().of(file.getTicket()));
        // A file that is merely missing is everyday: it may be on its way, or collected.
        if (crew != null && crew.restock().report(file) && how instanceof DamagedFileException) {
            damaged.increment();
            log.warn("{}. It will be repaired from another holder", how.getMessage());
        }
    }

    private void noteOffer(StoredFile file, NodeId formerHolder) {
        Crew crew = crews.get(node.shards().of(file.getTicket()));
        if (crew != null) {
            crew.restock().noteOffer(file, formerHolder);
        }
    }

    private void matchCrewsToReplicas() {
        Set<ShardId> here = node.shards().here();
        here.forEach(shard -> crews.computeIfAbsent(shard, this::startCrew));
        boolean cramped = node.shelf().disks().mainSpace().isCramped();
        boolean roomMatters = cramped || wasCramped;
        wasCramped = cramped;
        crews.forEach((shard, crew) -> {
            if (here.contains(shard)) {
                crew.wakeIfNeeded(node.shards().appliedHere(shard), roomMatters);
            } else {
                crews.remove(shard);
                crew.close();
            }
        });
    }

    private static Duration scrubLookInterval(StoreSettings settings) {
        return Duration.ofSeconds(Math.clamp(
                settings.scrubPause().toSeconds() / 10,
                SHORTEST_SCRUB_LOOK.toSeconds(),
                LONGEST_SCRUB_LOOK.toSeconds()));
    }

    private Crew startCrew(ShardId shard) {
        ReplicaFileRepair restock = new ReplicaFileRepair(node, fetcher, workers, shard);
        boolean ticksOften = node.tickPeriod().compareTo(RESTING_INTERVAL.multipliedBy(4)) < 0;
        Duration clockInterval = ticksOften ? LOOK_INTERVAL : RESTING_INTERVAL;
        Crew crew = new Crew(
                restock,
                new PeriodicTask("restock-" + shard, RESTING_INTERVAL, node.unlessStarved(restock)),
                new PeriodicTask(
                        "clock-" + shard,
                        clockInterval,
                        new ShardClockTicker(node, homes, shard, restock::ticketsOfLostFiles)),
                new AtomicLong(-1));
        crew.restocking().start();
        crew.clock().start();
        return crew;
    }

    private int wantedFiles() {
        return crews.values().stream()
                .mapToInt(crew -> crew.restock().wantedFiles())
                .sum();
    }

    /** Waits for the periodic tasks, since a successor may work in the same folders. */
    @Override
    public void close() {
        nodeChores.forEach(PeriodicTask::close);
        crews.values().forEach(Crew::close);
    }
}
