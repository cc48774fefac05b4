package dev.driftwood.replication;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.base.PeriodicTask;
import dev.driftwood.net.identity.Identity;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.Transport;
import dev.driftwood.replication.liveness.PeerSuspicion;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.map.GroupRecipient;
import dev.driftwood.replication.map.HashRange;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.replication.map.MapCache;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.replication.ratis.BatchingPolicy;
import dev.driftwood.replication.ratis.LogMemory;
import dev.driftwood.replication.ratis.RecentBacklog;
import dev.driftwood.replication.ratis.ReplicaCatchUp;
import dev.driftwood.replication.ratis.ReplicaHost;
import dev.driftwood.replication.ratis.patches.RatisPatches;
import dev.driftwood.replication.replica.CatchUpQueue;
import dev.driftwood.replication.replica.DiscardedCopyCollector;
import dev.driftwood.replication.replica.LeaderReclaimThrottle;
import dev.driftwood.replication.replica.LeaderlessReplicas;
import dev.driftwood.replication.replica.LocalReplica;
import dev.driftwood.replication.replica.LocalReplicas;
import dev.driftwood.replication.replica.ReplicaMaintenance;
import dev.driftwood.replication.replica.ReplicaRpcService;
import dev.driftwood.replication.replica.RevivalService;
import dev.driftwood.replication.revival.Revival;
import dev.driftwood.replication.revival.RevivalPlan;
import dev.driftwood.replication.routing.GroupRequestService;
import dev.driftwood.replication.routing.GroupRouter;
import dev.driftwood.replication.state.DiskReserve;
import dev.driftwood.replication.state.MachineRegistry;
import dev.driftwood.replication.state.RocksMemoryBudget;
import dev.driftwood.replication.state.SplitState;
import dev.driftwood.replication.wire.Command;
import dev.driftwood.replication.wire.DiskLevel;
import dev.driftwood.replication.witness.Witnesses;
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
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** {@link Groups} on Apache Ratis and RocksDB. It makes, moves and deletes this node's replicas as the map directs. */
public final class RatisGroups implements Groups, AutoCloseable {
    static {
        RatisPatches.verify();
    }

    private final List<Consumer<Replica>> appliedListeners = new CopyOnWriteArrayList<>();
    private final List<Predicate<Replica>> promotionConditions = new CopyOnWriteArrayList<>();
    private final ReplicaHost host;
    private final LocalReplicas replicas;
    private final RevivalService revivals;
    private final GroupRouter router;
    private final ReplicaMaintenance upkeep;
    private final PeriodicTask collector;
    private final PeriodicTask reporter;
    private volatile Supplier<FileHoldings> fileHoldings = () -> FileHoldings.NO_FILES;
    private volatile CommandGate gate = CommandGate.OPEN;
    private boolean closed;

    /**
     * @param stateBytes for all of RocksDB's caches and write buffers together, off the heap
     * @param logBytes for all logs together, on the heap
     */
    public record Memory(long stateBytes, long logBytes) {}

    /**
     * @param diskReserveBytes the free space below which only commands that {@linkplain ReplicatedMachine#mayUseDiskReserve may use
     *     it} are taken
     */
    public RatisGroups(
            Identity identity,
            Transport transport,
            MapCache maps,
            Witnesses.Settings witnessing,
            PeerSuspicion liveness,
            MeterRegistry metrics,
            Memory memory,
            long diskReserveBytes)
            throws IOException {
        this(
                identity,
                transport,
                maps,
                witnessing,
                liveness,
                metrics,
                memory,
                diskReserveBytes,
                new BatchingPolicy(
                        transport.lag()::recent, new RecentBacklog(transport::ownBacklog, MonotonicClock.SYSTEM)));
    }

    RatisGroups(
            Identity identity,
            Transport transport,
            MapCache maps,
            Witnesses.Settings witnessing,
            PeerSuspicion liveness,
            MeterRegistry metrics,
            Memory memory,
            long diskReserveBytes,
            BatchingPolicy batching)
            throws IOException {
        Map<GroupId, LocalReplica> running = new ConcurrentHashMap<>();
        Set<GroupId> unreadable = ConcurrentHashMap.newKeySet();
        var witnesses = new Witnesses(
                identity,
                transport,
                maps,
                witnessing,
                () -> LocalReplicas.progressOf(running.values(), unreadable),
                MonotonicClock.SYSTEM);
        var reserve = new DiskReserve(identity.stateDir(), diskReserveBytes);
        host = new ReplicaHost(
                identity,
                transport,
                maps,
                liveness,
                witnesses,
                new MachineRegistry(),
                new RocksMemoryBudget(memory.stateBytes(), System::nanoTime),
                new LogMemory(memory.logBytes(), running::size, MonotonicClock.SYSTEM),
                reserve,
                batching,
                new AtomicBoolean(),
                new ReplicaCatchUp.Turn(MonotonicClock.SYSTEM),
                metrics);
        replicas = new LocalReplicas(
                host, running, unreadable, replica -> appliedListeners.forEach(each -> each.accept(replica)));
        revivals = new RevivalService(host, replicas, MonotonicClock.SYSTEM);
        router = new GroupRouter(host, replicas);
        upkeep = new ReplicaMaintenance(host, replicas, router::stateOf);
        reporter = new PeriodicTask(
                "leaderless-replicas",
                LeaderlessReplicas.INTERVAL,
                new LeaderlessReplicas(host, replicas, MonotonicClock.SYSTEM));
        collector = new PeriodicTask(
                "discarded-copies",
                DiscardedCopyCollector.INTERVAL,
                new DiscardedCopyCollector(host, router::stateOf, InstantSource.system(), MonotonicClock.SYSTEM));
    }

    /** Opens the replicas on the disk, in the background. They take part once witnesses have confirmed the disk. */
    public void start() {
        var leaderReclaimThrottle = new LeaderReclaimThrottle(host.transport().lag(), host.transport()::isReturning);
        var catchUps = new CatchUpQueue(host.transport().ownDisk()::hasBeenSlow);
        new ReplicaRpcService(host, replicas, upkeep, leaderReclaimThrottle, catchUps, this::meetsPromotionConditions)
                .serve();
        new GroupRequestService(host, replicas).serve(() -> gate);
        revivals.serve();
        gauge("replicas", "Replicas running on this node", () -> replicas().size());
        gauge(
                "leaders",
                "Groups that this node leads",
                () -> replicas().stream().filter(Replica::isLeader).count());
        gauge(
                "terms",
                "The sum of those replicas' terms, which rises with every election",
                () -> replicas.all().stream().mapToLong(LocalReplica::term).sum());
        gauge(
                "lag.entries",
                "The most entries that any follower of this node lacks",
                () -> replicas.all().stream().mapToLong(LocalReplica::lag).max().orElse(0));
        gauge(
                "damaged.replicas",
                "Replicas here that are damaged, and have yet to be replaced",
                replicas::countUnmended);
        gauge(
                "vouched",
                "1 while witnesses vouch for this node's disk, and on a compute node",
                () -> isReady() ? 1 : 0);
        gauge(
                "disk.full",
                "1 while the disk is too full for writes",
                () -> host.reserve().wasFull() ? 1 : 0);
        gauge(
                "disk.low",
                "1 while the disk has less free than its reserve",
                () -> host.reserve().level() == DiskLevel.ROOMY ? 0 : 1);
        gauge("memory.bytes", "RocksDB's caches and write buffers", this::usedMemoryBytes);
        gauge(
                "log.cache.bytes",
                "The entries that logs keep on the heap",
                () -> replicas.all().stream()
                        .mapToLong(LocalReplica::cachedLogBytes)
                        .sum());
        onApplied(upkeep::noticeSplit);
        upkeep.start();
        collector.start();
        reporter.start();
    }

    /** Whether a replica here is still being opened, or is {@linkplain ReplicaCatchUp catching up} since then. */
    public boolean isCatchingUp() {
        return replicas.isAnyCatchingUp();
    }

    /** Whether this node's replicas may take part in their groups. A compute node has none to hold back. */
    public boolean isReady() {
        return (host.witnesses().isCleared() && host.witnesses().isVouchedFor())
                || !host.witnesses().needsWitnesses();
    }

    /** Whether damage, or an error of the disk, keeps one of this node's replicas from answering at all. */
    public boolean isStoppedByDamage() {
        return replicas.isAnyStoppedByDamage();
    }

    @Override
    public boolean isWaitingForWitnesses() {
        return host.witnesses().waitingFor().isPresent();
    }

    public Witnesses witnesses() {
        return host.witnesses();
    }

    @Override
    public void guardWith(CommandGate next) {
        gate = next;
    }

    @Override
    public void register(ReplicatedMachine machine) {
        host.machines().register(machine);
    }

    @Override
    public ByteString propose(GroupRecipient to, MachineId machine, ByteString command, Deadline deadline)
            throws NotApplied, OutcomeUnknown {
        return propose(to, command(machine, command), deadline);
    }

    @Override
    public ByteString proposeAlong(GroupRecipient to, MachineId machine, ByteString command, Deadline deadline)
            throws NotApplied, OutcomeUnknown {
        return propose(
                to, command(machine, command).toBuilder().setRidesAlong(true).build(), deadline);
    }

    private ByteString propose(GroupRecipient to, Command command, Deadline deadline)
            throws NotApplied, OutcomeUnknown {
        int bytes = command.getBody().size();
        if (bytes > MAX_COMMAND_BYTES) {
            throw new NotApplied("A command has at most " + MAX_COMMAND_BYTES + " bytes, not " + bytes);
        }
        return router.propose(to, command, deadline);
    }

    @Override
    public Duration commandTime(KeyHash key) {
        return router.commandTime(key);
    }

    @Override
    public ByteString query(GroupRecipient to, MachineId machine, ByteString query, Deadline deadline)
            throws NotApplied {
        return query(to, QueryTarget.QUICKEST, machine, query, deadline);
    }

    @Override
    public ByteString query(GroupRecipient to, QueryTarget by, MachineId machine, ByteString query, Deadline deadline)
            throws NotApplied {
        return router.query(to, by, command(machine, query), deadline);
    }

    @Override
    public void split(ShardId shard, Deadline deadline) throws NotApplied, OutcomeUnknown {
        HashRange range =
                host.maps().current().rangeOf(shard).orElseThrow(() -> new NotApplied("there is no " + shard));
        router.propose(shard, SplitState.begin(range), deadline);
    }

    @Override
    public RevivalPlan revive(Revival.Request request, Deadline deadline) throws NotApplied, OutcomeUnknown {
        return new Revival(host.transport(), host.maps(), InstantSource.system()).run(request, deadline);
    }

    @Override
    public Set<NodeId> banned() {
        return revivals.banned();
    }

    @Override
    public Optional<NodeId> askForLeader(GroupId group, Deadline deadline) {
        return router.askForLeader(group, deadline);
    }

    @Override
    public Optional<NodeId> askForWayToLeader(GroupId group, Deadline deadline) {
        return router.askForWayToLeader(group, deadline);
    }

    @Override
    public Optional<NodeId> leader(GroupId group) {
        return router.leader(group);
    }

    @Override
    public List<Replica> replicas() {
        return List.copyOf(replicas.all());
    }

    @Override
    public Optional<Replica> replica(GroupId group) {
        return replicas.get(group).map(Replica.class::cast);
    }

    @Override
    public void onApplied(Consumer<Replica> listener) {
        appliedListeners.add(listener);
    }

    @Override
    public void promoteWhen(Predicate<Replica> condition) {
        promotionConditions.add(condition);
    }

    @Override
    public void reportFiles(Supplier<FileHoldings> holdings) {
        fileHoldings = holdings;
    }

    @Override
    public void noteHeadway(long bytesToCheck) {
        replicas.headway().note(bytesToCheck);
    }

    @Override
    public ReplicaHealthReport holding() {
        DiskLevel disk = host.reserve().level();
        FileHoldings files = fileHoldings.get();
        boolean isBehind = disk == DiskLevel.FULL
                || !isReady()
                || replicas.isWaitingForRoom()
                || replicas.countUnmended() > 0
                || files.lacksSome();
        ClusterMap map = host.maps().current();
        boolean lacksLeader = replicas.all().stream()
                .anyMatch(replica -> replica.leader().isEmpty()
                        && map.group(replica.group())
                                .filter(group -> group.voters().contains(host.self()))
                                .isPresent());
        Set<NodeId> followersBehind = replicas.all().stream()
                .flatMap(replica -> replica.votersBehind().stream())
                .collect(Collectors.toUnmodifiableSet());
        return new ReplicaHealthReport(
                disk != DiskLevel.ROOMY,
                isBehind,
                replicas.headway().isBeingMade(),
                lacksLeader,
                followersBehind,
                files);
    }

    /** Hands each group that this node leads to another voter, so that stopping costs no election. It leads no more. */
    public void resign(Deadline deadline) {
        host.resigned().set(true);
        deadline.await(() -> replicas().stream()
                .noneMatch(replica -> replica.isLeader()
                        && replica.context().roster().voters().size() > 1));
    }

    /** Returns once nothing more will be written to the identity's folder. */
    @Override
    public synchronized void close() {
        if (!closed) {
            closed = true;
            reporter.close();
            collector.close();
            upkeep.close();
            host.witnesses().close();
            replicas.close();
            host.memory().close();
        }
    }

    private synchronized long usedMemoryBytes() {
        return closed ? 0 : host.memory().usedBytes();
    }

    private boolean meetsPromotionConditions(Replica replica) {
        return promotionConditions.stream().allMatch(condition -> condition.test(replica));
    }

    private void gauge(String name, String description, Supplier<Number> value) {
        Gauge.builder("driftwood.consensus." + name, value)
                .description(description)
                .register(host.metrics());
    }

    private static Command command(MachineId machine, ByteString body) {
        return Command.newBuilder().setMachine(machine.value()).setBody(body).build();
    }
}
