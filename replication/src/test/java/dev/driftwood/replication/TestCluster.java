package dev.driftwood.replication;

import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import dev.driftwood.base.Deadline;
import dev.driftwood.net.identity.Identity;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.Address;
import dev.driftwood.net.transport.CallFailed;
import dev.driftwood.net.transport.ClusterSecret;
import dev.driftwood.net.transport.Rpc;
import dev.driftwood.net.transport.Tap;
import dev.driftwood.net.transport.Transport;
import dev.driftwood.replication.liveness.PeerSuspicion;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.map.GroupPlacement;
import dev.driftwood.replication.map.MapCache;
import dev.driftwood.replication.map.Member;
import dev.driftwood.replication.map.Role;
import dev.driftwood.replication.map.Shard;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.replication.ratis.BatchedHeartbeats;
import dev.driftwood.replication.ratis.BatchingPolicy;
import dev.driftwood.replication.revival.Revival;
import dev.driftwood.replication.revival.RevivalPlan;
import dev.driftwood.replication.wire.Pulse;
import dev.driftwood.replication.wire.Rest;
import dev.driftwood.replication.witness.BootScopedFile;
import dev.driftwood.replication.witness.Witnesses;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.awaitility.core.ConditionTimeoutException;
import org.jspecify.annotations.Nullable;

/** Real replicas, disks and sockets in one process, with one shard. The test plays the part of the map. */
final class TestCluster implements AutoCloseable {
    static final ShardId SHARD = new ShardId(1);
    static final Duration PATIENCE = Duration.ofSeconds(60);
    private static final int FIRST_BYSTANDER = 1000;
    private static final long MEMORY_BYTES = 32 << 20;

    /**
     * Loopback addresses of its own, so that a stopped node's port is still free when it starts again. They are below those of labs,
     * which cut and route theirs on all ports.
     */
    private final String subnet = "127.%d.%d."
            .formatted(
                    ThreadLocalRandom.current().nextInt(1, 16),
                    ThreadLocalRandom.current().nextInt(250));

    private final List<Node> nodes = new ArrayList<>();
    private final List<CompletedSplit> splits = new ArrayList<>();
    private final List<GroupPlacement> bystanders = new ArrayList<>();
    private final List<Member> retired = new ArrayList<>();
    private final Path folder;
    private final Function<Transport, BatchingPolicy> batching;
    private int started;
    private GroupPlacement plan;
    private long epoch;

    /** The first three nodes found the shard, and the first of them is to lead it. */
    TestCluster(Path folder, int size) throws IOException {
        this(folder, size, transport -> new BatchingPolicy(transport.lag()::recent));
    }

    TestCluster(Path folder, int size, BatchingPolicy batching) throws IOException {
        this(folder, size, _ -> batching);
    }

    private TestCluster(Path folder, int size, Function<Transport, BatchingPolicy> batching) throws IOException {
        this.folder = folder;
        this.batching = batching;
        for (int i = 0; i < size; i++) {
            startAnother();
        }
        plan = GroupPlacement.founded(
                SHARD, nodes.stream().limit(3).map(Node::id).toList());
        publish();
    }

    Node node(int number) {
        return nodes.get(number);
    }

    /** The others learn of it with the next map. */
    Node startAnother() throws IOException {
        return startAnother("n" + started);
    }

    Node startAnother(String name) throws IOException {
        started++;
        nodes.add(new Node(name, folder.resolve(name), new Address(subnet + started, 0), batching).start());
        return nodes.getLast();
    }

    /** Starts a stopped node at another address, which the others' map lacks until the next one. */
    Node startElsewhere(Node node) throws IOException {
        node.address = new Address(subnet + ++started, 0);
        return node.start();
    }

    /** Starts a stopped node at the address that another has left, which the others' map lacks until the next one. */
    Node startAt(Node node, Address address) throws IOException {
        node.address = address;
        return node.start();
    }

    /** No log is kept for a node that has been declared lost. */
    void declareLost(Node node, boolean isLost) {
        node.isDeclaredLost = isLost;
        publish();
    }

    /** Stops a node for good, and takes it out of the map. Later nodes' numbers fall by one. */
    void forget(Node node) {
        node.stop();
        nodes.remove(node);
        publish();
    }

    /** Stops them all, and starts each as a new member. The map keeps the old ones as lost. */
    void retire(Node... old) throws IOException {
        Arrays.stream(old).forEach(Node::stop);
        for (Node node : old) {
            retired.add(new Member(node.id(), Role.STORAGE, "rack-" + node.name, node.address).withLost(true));
            node.life().identity.retire("a test says so");
            node.start();
        }
        publish();
    }

    /** Founds a shard that has no keys. A node is a witness only if it votes in some shard. */
    void foundAnotherShard(Node... voters) {
        var id = new ShardId(FIRST_BYSTANDER + bystanders.size());
        bystanders.add(
                GroupPlacement.founded(id, Arrays.stream(voters).map(Node::id).toList()));
        publish();
    }

    /** Gives every three of four nodes a shard, as the planner does. Each then has the other three as its witnesses. */
    void spreadShardsOverFourNodes() {
        foundAnotherShard(node(3), node(0), node(1));
        foundAnotherShard(node(3), node(0), node(2));
        foundAnotherShard(node(3), node(1), node(2));
        runUntil(() -> nodes.stream().allMatch(node -> node.witnesses().size() == 3));
    }

    /** Starts two nodes that hold nothing of the shard, so that any of its holders can go on without the others. */
    void addTwoWitnesses() throws IOException {
        List<Node> subjects = List.copyOf(nodes);
        Node first = startAnother();
        Node second = startAnother();
        foundAnotherShard(first, second);
        runUntil(() ->
                subjects.stream().allMatch(node -> node.witnesses().containsAll(List.of(first.id(), second.id()))));
        // A ledger names the earlier witnesses too, until a round that began after the change has written it.
        Map<Node, Long> counters = subjects.stream()
                .collect(Collectors.toMap(
                        node -> node, node -> node.groups().witnesses().counter()));
        counters.forEach(
                (node, counter) -> runUntil(() -> node.groups().witnesses().counter() >= counter + 2));
    }

    void want(Node leader, Node... others) {
        var wanted = new ArrayList<>(List.of(leader.id()));
        Arrays.stream(others).map(Node::id).forEach(wanted::add);
        plan = plan.withWanted(wanted, leader.id());
        publish();
    }

    /** Moves the shard, and stops the leaver before the map has told it that it may delete its replica. */
    void moveAndStop(Node leaver, Node leader, Node staying, Node newcomer) {
        want(leader, staying, newcomer, leaver);
        settle();
        want(leader, staying, newcomer);
        await().atMost(PATIENCE)
                .until(() -> leader.replica()
                        .filter(replica -> !replica.context().roster().names(leaver.id()))
                        .isPresent());
        leaver.stop();
        runUntil(() -> plan.isSettled());
    }

    /** Reports the leader's roster to the map, as a node would, until the condition holds. */
    void runUntil(Callable<Boolean> condition) {
        await().atMost(PATIENCE).pollInterval(Duration.ofMillis(20)).until(() -> {
            Optional<CommittedMembers> news = nodes.stream()
                    .flatMap(node -> node.replica().stream())
                    .filter(this::hasNews)
                    .map(replica -> replica.context().roster())
                    .findAny();
            if (news.isPresent()) {
                plan = plan.withVoters(
                        List.copyOf(news.get().voters()), news.get().index());
                publish();
            }
            return condition.call();
        });
    }

    private boolean hasNews(Replica replica) {
        CommittedMembers roster = replica.context().roster();
        return roster.index() > plan.votersIndex() || (roster.isNewsTo(plan) && replica.isLeader());
    }

    void settle() {
        try {
            runUntil(() -> plan.isSettled()
                    && nodes.stream()
                            .filter(node -> node.id().equals(plan.preferredLeader()))
                            .anyMatch(Node::leads));
        } catch (ConditionTimeoutException e) {
            throw new AssertionError(
                    "%s has not settled: %s"
                            .formatted(
                                    plan,
                                    nodes.stream()
                                            .filter(Node::isRunning)
                                            .map(Node::describe)
                                            .toList()),
                    e);
        }
    }

    /** Whether the node's log of the shard still begins with its first entry. */
    static boolean hasFirstSegment(Node node) throws IOException {
        try (var files = Files.walk(node.shardFolder())) {
            return files.anyMatch(file -> file.getFileName().toString().matches("log_(0-.*|inprogress_0)"));
        } catch (UncheckedIOException _) {
            // Something was deleted during the walk.
            return true;
        }
    }

    @Override
    public void close() {
        nodes.parallelStream().forEach(Node::stop);
    }

    void cutPower() throws IOException {
        close();
        for (Node node : nodes) {
            node.powerOff();
        }
    }

    void hearOf(CompletedSplit split) {
        if (!splits.contains(split)) {
            splits.add(split);
        }
        publish();
    }

    /** Gives the running nodes a new map. */
    void publish() {
        List<Member> members = nodes.stream()
                .map(node -> new Member(node.id(), node.role, "rack-" + node.name, node.address)
                        .withLost(node.isDeclaredLost))
                .collect(Collectors.toCollection(() -> new ArrayList<>(retired)));
        var shards = new ArrayList<>(List.of(new Shard(SHARD, Long.MIN_VALUE)));
        var groups = new ArrayList<>(List.of(plan));
        for (CompletedSplit split : splits) {
            shards.add(new Shard(split.child(), split.range().first()));
            List<NodeId> founders = List.copyOf(split.founders().voters());
            groups.add(new GroupPlacement(
                    split.child(), true, founders, split.founders().index(), List.of(), founders, founders.getFirst()));
        }
        groups.addAll(bystanders);
        var map = new ClusterMap(1, ++epoch, members, shards, groups);
        nodes.stream().filter(Node::isRunning).forEach(node -> node.life().maps.offer(map));
    }

    private record Life(
            Identity identity, MapCache maps, Transport transport, PeerSuspicion liveness, RatisGroups groups) {}

    static final class Node {
        final Path folder;
        final SimpleMeterRegistry metrics = new SimpleMeterRegistry();
        volatile boolean holdsItsFiles = true;
        volatile Role role = Role.STORAGE;
        volatile boolean isDeclaredLost;
        volatile long logBytes = MEMORY_BYTES;
        volatile List<Address> seeds = List.of();
        private final String name;
        private final Function<Transport, BatchingPolicy> batching;
        private Address address;
        private volatile @Nullable Life life;
        private volatile boolean running;
        private volatile boolean retired;

        private Node(String name, Path folder, Address address, Function<Transport, BatchingPolicy> batching) {
            this.batching = batching;
            this.name = name;
            this.folder = folder;
            this.address = address;
        }

        Node start() throws IOException {
            return start(_ -> {});
        }

        /** @param taps runs before any replica is open */
        Node start(Consumer<Transport> taps) throws IOException {
            Identity identity = Identity.open(Files.createDirectories(folder), name);
            var maps = new MapCache(folder);
            var settings =
                    new Transport.Settings(address, address, new ClusterSecret("a secret for tests"), MEMORY_BYTES);
            var transport = new Transport(identity.id(), settings, maps, metrics);
            var liveness = new PeerSuspicion(transport, maps);
            var groups = new RatisGroups(
                    identity,
                    transport,
                    maps,
                    new Witnesses.Settings(seeds, outsideCounter()),
                    liveness,
                    metrics,
                    new RatisGroups.Memory(MEMORY_BYTES, logBytes),
                    0,
                    batching.apply(transport));
            address = transport.address();
            BootScopedFile.pathOf(identity.id().toString()).toFile().deleteOnExit();
            retired = false;
            identity.onRetirement(() -> retired = true);
            groups.register(new Lists());
            groups.register(new Tallies());
            groups.promoteWhen(_ -> holdsItsFiles);
            taps.accept(transport);
            groups.start();
            life = new Life(identity, maps, transport, liveness, groups);
            running = true;
            return this;
        }

        /** Like a crash in what matters: the state is not flushed, and nobody is told. */
        void stop() {
            if (running) {
                running = false;
                life().transport.close();
                life().groups.close();
            }
        }

        /** Stops it, and its machine forgets it. */
        void powerOff() throws IOException {
            stop();
            Files.deleteIfExists(BootScopedFile.pathOf(id().toString()));
        }

        Address address() {
            return address;
        }

        NodeId id() {
            return life().identity.id();
        }

        Path outsideCounter() {
            return folder.resolveSibling(name + ".counter");
        }

        Path shardFolder() {
            return life().identity.stateDir().resolve("groups/" + SHARD.value());
        }

        /** It lasts until the node stops. */
        <Q extends MessageLite, R extends MessageLite> void tap(Rpc<Q, R> rpc, Tap<Q, R> tap) {
            Tap.install(life().transport, rpc, tap);
        }

        Transport transport() {
            return life().transport;
        }

        <Q extends MessageLite, R extends MessageLite> void call(Node peer, Rpc<Q, R> rpc, Q request)
                throws CallFailed {
            life().transport.call(peer.id(), rpc, request, Deadline.after(PATIENCE));
        }

        PeerSuspicion liveness() {
            return life().liveness;
        }

        RatisGroups groups() {
            return life().groups;
        }

        /** Whether {@code peer} takes a pulse from this node as a heartbeat of that term, at that entry. */
        boolean isConfirmedBy(Node peer, long term, long index) throws CallFailed {
            var rest = Rest.newBuilder().setGroup(SHARD.value()).setTerm(term).setIndex(index);
            Pulse pulse = Pulse.newBuilder().addGroups(rest).build();
            return life().transport
                            .call(peer.id(), BatchedHeartbeats.RPC, pulse, Deadline.after(PATIENCE))
                            .getGroupsCount()
                    > 0;
        }

        /** Returns the groups that were revived. */
        List<GroupId> revive(String... gone) throws GroupFailure {
            return reviveWithin(PATIENCE, gone).revived();
        }

        RevivalPlan reviveWithin(Duration patience, String... gone) throws GroupFailure {
            return groups().revive(
                            new Revival.Request(Set.of(gone), Set.of(), Map.of(), false), Deadline.after(patience));
        }

        boolean isRunning() {
            return running;
        }

        private String describe() {
            return "%s (leads: %s, slow disk: %s, swamped: %s, flapping: %s) has %s"
                    .formatted(
                            id(),
                            leads(),
                            transport().ownDisk().hasBeenSlow(),
                            transport().lag().isSwamped(),
                            transport().isFlapping(),
                            replica().map(replica -> replica.context().roster()));
        }

        boolean hasWitnessed(Node subject) {
            return Files.exists(life().identity.stateDir().resolve("witnessed/" + subject.id()));
        }

        List<NodeId> witnesses() {
            return groups().witnesses().confirmed();
        }

        boolean hasRetired() {
            return retired;
        }

        Optional<Replica> replica(ShardId shard) {
            return running ? groups().replica(shard) : Optional.empty();
        }

        Optional<Replica> replica() {
            return replica(SHARD);
        }

        boolean leads() {
            return replica().filter(Replica::isLeader).isPresent();
        }

        int append(String item) throws GroupFailure {
            return append(item, PATIENCE);
        }

        int append(String item, Duration patience) throws GroupFailure {
            ByteString length =
                    groups().propose(SHARD, Lists.ID, ByteString.copyFromUtf8(item), Deadline.after(patience));
            return Integer.parseInt(length.toStringUtf8());
        }

        /** Appends it at least once, whatever elections are under way. */
        void save(String item) {
            await().atMost(PATIENCE)
                    .ignoreExceptionsInstanceOf(GroupFailure.class)
                    .until(() -> append(item) > 0);
        }

        int length() throws NotApplied {
            return Integer.parseInt(query(Lists.HOW_LONG, PATIENCE));
        }

        List<String> items() throws NotApplied {
            return List.of(query(ByteString.EMPTY, PATIENCE).split(","));
        }

        String query(ByteString query, Duration patience) throws NotApplied {
            return groups().query(SHARD, Lists.ID, query, Deadline.after(patience))
                    .toStringUtf8();
        }

        /** What its own replica holds, however stale. */
        List<String> localItems() {
            try {
                Optional<Replica> replica = replica();
                return replica.isEmpty() ? List.of() : replica.get().read(Lists.ID, (state, _) -> Lists.items(state));
            } catch (NotApplied _) {
                return List.of();
            }
        }

        private Life life() {
            return Objects.requireNonNull(life);
        }
    }
}
