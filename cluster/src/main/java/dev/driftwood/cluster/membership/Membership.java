package dev.driftwood.cluster.membership;

import com.google.protobuf.Empty;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.cluster.balance.PlacementExclusions;
import dev.driftwood.cluster.balance.SlowDisks;
import dev.driftwood.cluster.balance.SplitPolicy;
import dev.driftwood.cluster.membership.wire.Absentees;
import dev.driftwood.cluster.membership.wire.Drain;
import dev.driftwood.cluster.membership.wire.MapCommand;
import dev.driftwood.cluster.membership.wire.SyncReply;
import dev.driftwood.net.identity.Identity;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.Address;
import dev.driftwood.net.transport.CallFailed;
import dev.driftwood.net.transport.Transport;
import dev.driftwood.replication.Groups;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.OutcomeUnknown;
import dev.driftwood.replication.Replica;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.map.MapCache;
import dev.driftwood.replication.map.Member;
import dev.driftwood.replication.map.Role;
import dev.driftwood.replication.witness.WitnessAdmin;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * This node's part in keeping the cluster together.
 *
 * <pre>
 * ClusterFounder        at an operator's word, the first seed makes the first map
 * ClusterDiscovery      a node with no map finds one
 * NodeRegistration      it asks the map's group to list it
 * ClusterController     the map's leader calls the roll, and plans where replicas should be
 * MapGossip             each new map spreads to every node, and each group's leader makes its part come true
 * ShardSplitter         they also split their shards, once the cluster has outgrown them, or they are too large or too busy
 * GroupStatusReporter   those leaders tell the map what they have done, and the controller plans again
 * </pre>
 */
public final class Membership implements AutoCloseable {
    private static final Duration STATUS_WAIT = Duration.ofSeconds(1);

    /**
     * @param foundingNodes the storage nodes without which no cluster is founded, if the operator said
     * @param shards how many shards a new cluster gets, if the operator said
     * @param lostAfter how long a member may be silent before its replicas are made again elsewhere
     * @param capacityBytes asked once, when the node starts
     * @param foundingMark a file outside the data folder: see {@link ClusterFoundedMarker}
     */
    public record Settings(
            Role role,
            String rack,
            List<Address> seeds,
            Optional<Integer> foundingNodes,
            Optional<Integer> shards,
            SplitPolicy.Limits shardLimits,
            Duration lostAfter,
            LongSupplier capacityBytes,
            long memoryBytes,
            Path foundingMark) {}

    private final Transport transport;
    private final MapCache maps;
    private final MapClient mapLog;
    private final MapGossip gossip;
    private final FirstMapFetcher discovery;
    private final ClusterFounder founder;
    private final NodeRegistration enrolment;
    private final ClusterController clusterController;
    private final GroupStatusReporter reporter;
    private final ShardSplitter splitter;
    private final FormatUpgrade upgrade;

    /** Registers the map's machine, so it comes before {@code groups} is started. */
    public Membership(
            Settings settings,
            Identity identity,
            Transport transport,
            MapCache maps,
            Groups groups,
            MeterRegistry metrics) {
        var self = new Member(identity.id(), settings.role(), settings.rack(), transport.address())
                .withOldFiles(hasRetiredBefore(identity))
                .withCapacity(settings.capacityBytes().getAsLong())
                .withMemory(settings.memoryBytes());
        this.transport = transport;
        this.maps = maps;
        this.mapLog = new MapClient(groups, maps);
        this.gossip = new MapGossip(transport, maps, settings.seeds(), groups::isWaitingForWitnesses, groups::holding);
        this.discovery = new FirstMapFetcher(
                self,
                settings.seeds(),
                new ClusterFoundedMarker(settings.foundingMark(), settings.seeds()),
                transport,
                maps,
                gossip);
        this.founder = new ClusterFounder(settings, discovery, transport, maps);
        this.enrolment = new NodeRegistration(self, identity, discovery, gossip, mapLog);
        this.clusterController = new ClusterController(mapLog, gossip, settings.lostAfter());
        this.reporter = new GroupStatusReporter(mapLog);
        this.splitter = new ShardSplitter(mapLog, settings.shardLimits(), transport::isUnresponsive);
        this.upgrade = new FormatUpgrade(identity, transport, mapLog, MonotonicClock.SYSTEM);
        groups.register(new MapMachine());
        measure(maps, metrics);
    }

    /** Says how many bytes each shard holds that this node leads, or 0 if that is not known. It must not block. */
    public void measureShardsWith(ToLongFunction<Replica> sizes) {
        splitter.measureWith(sizes);
    }

    /** Returns at once. The node finds and joins its cluster in the background. */
    public void start() {
        upgrade.start();
        enrolment.start();
        discovery.serve();
        founder.serve();
        gossip.start();
        clusterController.start(transport);
        reporter.start();
        splitter.start();
    }

    /**
     * Founds the cluster of this node's seeds. It is safe to ask again, and at several nodes at once.
     *
     * @return the names of its first storage nodes, or nothing if there is a cluster already
     * @throws NotApplied if a seed does not answer, or too few nodes have come
     */
    public Optional<List<String>> found(Deadline deadline) throws NotApplied, OutcomeUnknown, AlreadyFoundedException {
        return founder.request(deadline);
    }

    public FormatUpgrade upgrade() {
        return upgrade;
    }

    /** Whether this node's map lists it, and the replicas that are counted on here are running. It needs no majority. */
    public boolean isReady() {
        ClusterMap map = maps.current();
        NodeId self = transport.self();
        return map.member(self).isPresent()
                && map.groupsOn(self).stream()
                        .filter(group ->
                                group.voters().contains(self) && group.wanted().contains(self))
                        .allMatch(group -> mapLog.groups().replica(group.id()).isPresent());
    }

    /**
     * As fresh as the map's group can make it within a second or two. Nodes that its leader found impaired are asked what is
     * wrong. If it has no leader, every storage node is asked.
     */
    public ClusterStatus status() {
        Optional<Absentees> rollCall = lastRollCall();
        ClusterMap map = maps.current();
        var suspects = new HashSet<NodeId>();
        rollCall.ifPresent(found -> found.getNodesList().forEach(node -> suspects.add(NodeId.parse(node))));
        Stream<NodeId> doubtful = rollCall.isPresent()
                ? rollCall.get().getImpairedList().stream().map(NodeId::parse)
                : map.members().stream()
                        .filter(member -> member.role() == Role.STORAGE && !member.lost())
                        .map(Member::id);
        var waiting = new WitnessAdmin(transport)
                .waitingAmong(
                        doubtful.filter(node -> !transport.isUnresponsive(node) && !transport.isStarved(node))
                                .toList(),
                        Deadline.after(STATUS_WAIT));
        map.members().stream().map(Member::id).filter(transport::isUnresponsive).forEach(suspects::add);
        Absentees found = rollCall.orElse(Absentees.getDefaultInstance());
        var placementExclusions = exclusionsIn(found);
        Set<Member> emptied = Set.copyOf(MissingFileCounts.emptiedIn(map));
        Set<NodeId> lackingLeaders = nodes(found.getLackingLeadersList());
        // A replica that cannot be opened shows only as its node being behind.
        Set<NodeId> behind = nodes(found.getBehindList());
        Map<Member, SyncReply> replies = FanOut.ask(
                map.members().stream()
                        .filter(member -> !suspects.contains(member.id()))
                        .filter(member -> emptied.contains(member)
                                || lackingLeaders.contains(member.id())
                                || behind.contains(member.id())
                                || (rollCall.isEmpty() && member.role() == Role.STORAGE && !member.lost()))
                        .toList(),
                gossip::call);
        return ClusterStatus.of(
                map,
                suspects,
                transport::isStarved,
                waiting,
                behind,
                placementExclusions,
                MissingFileCounts.of(map, replies, found),
                LeaderlessGroups.of(replies),
                found.getConclusive());
    }

    private static PlacementExclusions exclusionsIn(Absentees found) {
        var slowDisks = new SlowDisks(
                nodes(found.getDisksSuspectedList()),
                nodes(found.getDisksLastinglySlowList()),
                nodes(found.getDisksLatelySlowList()));
        return new PlacementExclusions(nodes(found.getShortOfRoomList()), nodes(found.getStalledList()), slowDisks);
    }

    private static Set<NodeId> nodes(List<String> names) {
        return names.stream().map(NodeId::parse).collect(Collectors.toSet());
    }

    /** Brings the map up to date too. */
    private Optional<Absentees> lastRollCall() {
        try {
            mapLog.latest(Deadline.after(STATUS_WAIT));
        } catch (NotApplied _) {
            // An operator needs an answer most when the map's group has none.
            return Optional.empty();
        }
        // Any replica answers a query, so a node outside the map's group may know no leader, or only a former one.
        Deadline deadline = Deadline.after(STATUS_WAIT);
        return mapLog.groups()
                .leader(GroupId.MAP)
                .flatMap(leader -> rollCallAt(leader, deadline))
                .or(() -> mapLog.groups()
                        .askForLeader(GroupId.MAP, deadline)
                        .flatMap(leader -> rollCallAt(leader, deadline)));
    }

    private Optional<Absentees> rollCallAt(NodeId leader, Deadline deadline) {
        try {
            return Optional.of(
                    transport.call(leader, ClusterController.ABSENTEES, Empty.getDefaultInstance(), deadline));
        } catch (CallFailed _) {
            return Optional.empty();
        }
    }

    /** Has the node's replicas moved away, whether it is running or not. It is safe to ask again. */
    public DrainResult drain(String name, Deadline deadline) throws NotApplied, OutcomeUnknown {
        return propose(Drain.newBuilder().setName(name), deadline);
    }

    /** Has the node take its share of replicas again. It is safe to ask again. */
    public DrainResult cancelDrain(String name, Deadline deadline) throws NotApplied, OutcomeUnknown {
        return propose(Drain.newBuilder().setName(name).setCancels(true), deadline);
    }

    private DrainResult propose(Drain.Builder drain, Deadline deadline) throws NotApplied, OutcomeUnknown {
        return switch (mapLog.propose(MapCommand.newBuilder().setDrain(drain), deadline)) {
            case NONE -> DrainResult.ACCEPTED;
            case NO_SUCH_NODE -> DrainResult.NO_SUCH_NODE;
            case TOO_FEW_NODES -> DrainResult.TOO_FEW_NODES;
            case MALFORMED -> throw new NotApplied("the map's group could not read the request");
            case OUTDATED, UNRECOGNIZED -> throw new NotApplied("the cluster is still being founded");
        };
    }

    @Override
    public void close() {
        upgrade.close();
        splitter.close();
        reporter.close();
        clusterController.close();
        enrolment.close();
        gossip.close();
    }

    private static void measure(MapCache maps, MeterRegistry metrics) {
        Gauge.builder("driftwood.map.epoch", () -> maps.current().epoch())
                .description("The epoch of this node's copy of the map")
                .register(metrics);
        Gauge.builder(
                        "driftwood.map.lost.nodes",
                        () -> maps.current().members().stream()
                                .filter(Member::lost)
                                .count())
                .description("Members that are lost and still named by some group")
                .register(metrics);
        Gauge.builder(
                        "driftwood.map.moving.groups",
                        () -> maps.current().groups().stream()
                                .filter(group -> !group.isSettled())
                                .count())
                .description("Groups whose replicas are being moved")
                .register(metrics);
    }

    private static boolean hasRetiredBefore(Identity identity) {
        try {
            return !identity.retiredFolders().isEmpty();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
