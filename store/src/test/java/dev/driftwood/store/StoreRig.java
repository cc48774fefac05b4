package dev.driftwood.store;

import static dev.driftwood.store.ScriptedLog.SHARD;

import dev.driftwood.base.Deadline;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.Address;
import dev.driftwood.net.transport.ClusterSecret;
import dev.driftwood.net.transport.Relay;
import dev.driftwood.net.transport.Transport;
import dev.driftwood.replication.CommittedMembers;
import dev.driftwood.replication.liveness.PeerSuspicion;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.GroupPlacement;
import dev.driftwood.replication.map.MapCache;
import dev.driftwood.replication.map.Member;
import dev.driftwood.replication.map.Role;
import dev.driftwood.replication.map.Shard;
import dev.driftwood.store.file.DiskFolders;
import dev.driftwood.store.lifecycle.MajorityClock;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.ObjectVersion;
import dev.driftwood.store.wire.Command;
import dev.driftwood.store.wire.Cramped;
import dev.driftwood.store.wire.Tick;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;

/** Real stores with real disks and sockets in one JVM, around a {@link ScriptedLog}. Upkeep runs once it is started. */
final class StoreRig implements AutoCloseable {
    static final Duration PATIENCE = Duration.ofSeconds(60);
    static final int MIB = 1 << 20;

    final ScriptedLog log = new ScriptedLog();
    final ScriptedHomes homes = new ScriptedHomes();

    /** For the nodes that are added from now on. */
    long diskReserveBytes;

    List<Path> extraDisks = List.of();

    Duration keepDeleted = Duration.ZERO;
    Duration keepReplaced = Duration.ofSeconds(1);
    Duration uploadLife = Duration.ofHours(1);

    private final Path folder;
    private final List<Node> nodes = new ArrayList<>();
    private final List<Member> members = new ArrayList<>();
    private final List<ServerSocket> silent = new ArrayList<>();
    private long epoch;
    private long ticks;

    record Node(
            ReplicatedStore store,
            Transport transport,
            MapCache maps,
            ScriptedLog.View groups,
            MeterRegistry meters,
            Path objects) {

        NodeId id() {
            return transport.self();
        }

        byte[] read(ObjectName name) {
            ObjectVersion version = store.open(name, deadline()).orElseThrow();
            byte[] content = new byte[(int) version.size()];
            store.read(name, version.version(), 0, ByteBuffer.wrap(content), deadline());
            return content;
        }

        List<File> files() {
            return Stream.of(objects.toFile().listFiles((_, name) -> name.startsWith("hash-")))
                    .flatMap(each -> Stream.of(each.listFiles()))
                    .toList();
        }

        void flipBit(long position) throws IOException {
            try (var file = new RandomAccessFile(files().getFirst(), "rw")) {
                file.seek(position);
                int flipped = file.read() ^ 1;
                file.seek(position);
                file.write(flipped);
            }
        }

        double count(String meter, String... tags) {
            return meters.counter("driftwood.store." + meter, tags).count();
        }

        void kill() {
            store.close();
            transport.close();
        }
    }

    StoreRig(Path folder) {
        this.folder = folder;
    }

    static Deadline deadline() {
        return Deadline.after(PATIENCE);
    }

    static byte[] random(int size) {
        byte[] bytes = new byte[size];
        new Random(size).nextBytes(bytes);
        return bytes;
    }

    Node add(String rack) throws IOException {
        return add(rack, 0);
    }

    Node add(String rack, long cacheBytes) throws IOException {
        return add(rack, cacheBytes, Duration.ZERO);
    }

    Node add(String rack, long cacheBytes, Duration scrubPause) throws IOException {
        return add(nextId(), rack, cacheBytes, scrubPause);
    }

    /** The same member on the same folder. It does not scrub. */
    Node restart(Node node) throws IOException {
        node.kill();
        nodes.remove(node);
        Member member = members.stream()
                .filter(each -> each.id().equals(node.id()))
                .findAny()
                .orElseThrow();
        members.remove(member);
        return add(node.id(), member.rack(), 0, Duration.ofDays(1 << 16));
    }

    private Node add(NodeId id, String rack, long cacheBytes, Duration scrubPause) throws IOException {
        Path dir = Files.createDirectories(folder.resolve(id.name()));
        var meters = new SimpleMeterRegistry();
        var maps = new MapCache(dir);
        var transport = transport(id, maps, meters);
        var groups = log.new View(id);
        var settings = new StoreSettings(
                new DiskFolders(dir.resolve("objects"), extraDisks),
                128 * MIB,
                16 * MIB,
                cacheBytes,
                cacheBytes,
                keepReplaced,
                keepDeleted,
                uploadLife,
                diskReserveBytes,
                1000 * MIB,
                Optional.of(1000L * MIB),
                scrubPause);
        var store = new ReplicatedStore(settings, transport, maps, new PeerSuspicion(transport, maps), groups, meters);
        store.resolveTransactionsAt(homes);
        members.add(new Member(id, Role.STORAGE, rack, transport.address()));
        nodes.add(new Node(
                store, transport, maps, groups, meters, settings.folders().main()));
        return nodes.getLast();
    }

    /** A member that answers only what the test has it serve. The test closes it. */
    Transport addScripted(String rack) throws IOException {
        NodeId id = nextId();
        var maps = new MapCache(Files.createDirectory(folder.resolve(id.name())));
        var transport = transport(id, maps, new SimpleMeterRegistry());
        var _ = new MajorityClock(transport, maps, InstantSource.system());
        members.add(new Member(id, Role.STORAGE, rack, transport.address()));
        return transport;
    }

    private static Transport transport(NodeId id, MapCache maps, MeterRegistry meters) throws IOException {
        var anyPort = new Address("127.0.0.1", 0);
        var secret = new ClusterSecret("a secret that only this test knows");
        return new Transport(id, new Transport.Settings(anyPort, anyPort, secret, 64 * MIB), maps, meters);
    }

    /** A member that takes connections and says nothing, as a paused process does. */
    NodeId addPaused(String rack) throws IOException {
        silent.add(new ServerSocket(0, 0, InetAddress.getLoopbackAddress()));
        var address = new Address("127.0.0.1", silent.getLast().getLocalPort());
        members.add(new Member(nextId(), Role.STORAGE, rack, address));
        return members.getLast().id();
    }

    /** From the next roster on, the node is reached through a link that can be cut. The test closes it. */
    Relay putBehindRelay(Node node) throws IOException {
        var relay = new Relay(node.transport().address());
        members.replaceAll(member -> member.id().equals(node.id())
                ? new Member(member.id(), member.role(), member.rack(), relay.address())
                : member);
        return relay;
    }

    /** The nodes hear of it with the next roster. */
    void declareLost(Node node) {
        members.replaceAll(member -> member.id().equals(node.id()) ? member.withLost(true) : member);
    }

    void drain(Node node) {
        members.replaceAll(member -> member.id().equals(node.id()) ? member.withDraining(true) : member);
    }

    void declareReturned(Node node) {
        members.replaceAll(member -> member.id().equals(node.id()) ? member.withLost(false) : member);
    }

    void setRoster(List<NodeId> voters, NodeId... listeners) {
        epoch++;
        log.setRoster(new CommittedMembers(epoch, Set.copyOf(voters), Set.of(listeners)));
        GroupPlacement group =
                new GroupPlacement(SHARD, false, voters, epoch, List.of(listeners), voters, voters.getFirst());
        var map = new ClusterMap(1, epoch, members, List.of(new Shard(SHARD, Long.MIN_VALUE)), List.of(group));
        nodes.forEach(node -> node.maps().offer(map));
    }

    /** Retires every ticket so far and collects every replaced version. For a test that runs no upkeep. */
    void ageEverything() {
        log.apply(
                Command.newBuilder().setTick(Tick.newBuilder().setFrom(ticks++).setElapsedMillis(1)));
    }

    /** From now on even the smallest value is a file. */
    void crampAHolder() {
        log.apply(Command.newBuilder()
                .setCramped(Cramped.newBuilder().setHolder("another").setCramped(true)));
    }

    private NodeId nextId() {
        return new NodeId("s" + members.size(), members.size());
    }

    @Override
    public void close() throws IOException {
        for (ServerSocket socket : silent) {
            socket.close();
        }
        // Uploads end in the background, and would race the removal of the folder.
        StoreScenario.eventually()
                .until(() -> nodes.stream()
                        .allMatch(node ->
                                node.objects().resolve("drafts").toFile().list().length == 0));
        nodes.forEach(Node::kill);
    }
}
