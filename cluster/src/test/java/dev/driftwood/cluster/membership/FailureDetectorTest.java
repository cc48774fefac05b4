package dev.driftwood.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.driftwood.cluster.balance.InitialLayout;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.Address;
import dev.driftwood.net.transport.ClusterSecret;
import dev.driftwood.net.transport.Transport;
import dev.driftwood.replication.Groups;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.ReplicaHealthReport;
import dev.driftwood.replication.map.MapCache;
import dev.driftwood.replication.map.Member;
import dev.driftwood.replication.map.Role;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Over real sockets, and with no consensus. */
class FailureDetectorTest {
    private static final int ROUNDS = 10;

    private static final Groups NO_GROUPS =
            (Groups) Proxy.newProxyInstance(Groups.class.getClassLoader(), new Class<?>[] {Groups.class}, (_, _, _) -> {
                throw new NotApplied("there are no groups");
            });

    /** A block of loopback addresses that no other run is likely to have. */
    private final String subnet = "127.254." + ThreadLocalRandom.current().nextInt(256) + ".";

    private final int port = ThreadLocalRandom.current().nextInt(20_000, 30_000);
    private final List<Member> members = IntStream.rangeClosed(1, 3)
            .mapToObj(n -> new Member(new NodeId("s" + n, n), Role.STORAGE, "r" + n, new Address(subnet + n, port)))
            .toList();
    private final List<Node> nodes = new ArrayList<>();

    private record Node(MapCache maps, Transport transport, MapGossip gossip) {}

    @AfterEach
    void stop() {
        nodes.forEach(node -> node.gossip.close());
        nodes.forEach(node -> node.transport.close());
    }

    /** It is how a node that never calls them learns that their shards are silent, and so keeps its replaced versions. */
    @Test
    void membersThatAnswerWhileTheirDisksAreStalledAreFoundImpaired(@TempDir Path dir) throws IOException {
        for (Member member : members) {
            nodes.add(start(member, Files.createDirectory(dir.resolve(member.name()))));
        }
        // A node that dials before its peer listens would fail its next calls without dialling again.
        nodes.forEach(node -> node.gossip.start());
        Node leader = nodes.getFirst();
        var failureDetector =
                new FailureDetector(1, Duration.ofMinutes(10), leader.gossip, new MapClient(NO_GROUPS, leader.maps));

        // A first call can run out of time while it connects.
        for (int round = 0; round < ROUNDS && failureDetector.impaired().size() < 2; round++) {
            nodes.subList(1, 3).forEach(node -> node.transport.ownDisk().noteStall());
            var _ = failureDetector.call();
        }

        assertThat(failureDetector.impaired())
                .contains(members.get(1).id(), members.get(2).id());
    }

    @Test
    void aMemberWhoseDiskTakesNoWritesIsUnfitThoughItAnswers(@TempDir Path dir) throws IOException {
        for (Member member : members) {
            nodes.add(start(member, Files.createDirectory(dir.resolve(member.name()))));
        }
        nodes.forEach(node -> node.gossip.start());
        Node leader = nodes.getFirst();
        var detector = new FailureDetector(1, Duration.ZERO, leader.gossip, new MapClient(NO_GROUPS, leader.maps));
        NodeId last = members.getLast().id();
        assertThatThrownBy(() -> nodes.getLast().transport.ownDisk().time(() -> {
                    throw new UncheckedIOException(new IOException("Read-only file system"));
                }))
                .isInstanceOf(UncheckedIOException.class);

        await().atMost(Duration.ofMinutes(1))
                .until(
                        detector::call,
                        found -> found.unfitTooLong().contains(last)
                                && !found.silent().contains(last));
    }

    private Node start(Member self, Path disk) throws IOException {
        var maps = new MapCache(disk);
        maps.offer(InitialLayout.of(1, members, 1));
        var network = new Transport.Settings(
                self.address(), self.address(), new ClusterSecret("the cluster's own secret"), 1 << 24);
        var transport = new Transport(self.id(), network, maps, new SimpleMeterRegistry());
        var gossip = new MapGossip(transport, maps, List.of(), () -> false, () -> ReplicaHealthReport.WELL);
        return new Node(maps, transport, gossip);
    }
}
