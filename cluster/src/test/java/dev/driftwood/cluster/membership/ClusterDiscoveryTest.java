package dev.driftwood.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.driftwood.base.Deadline;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.Address;
import dev.driftwood.net.transport.ClusterSecret;
import dev.driftwood.net.transport.Transport;
import dev.driftwood.replication.ReplicaHealthReport;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.MapCache;
import dev.driftwood.replication.map.Member;
import dev.driftwood.replication.map.Role;
import dev.driftwood.testing.ExpectedToFail;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Founding and finding, over real sockets and with no consensus, which neither needs. */
class ClusterDiscoveryTest {
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    /** A block of loopback addresses that no other run is likely to have. */
    private final String subnet = "127.255." + ThreadLocalRandom.current().nextInt(256) + ".";

    private final int port = ThreadLocalRandom.current().nextInt(20_000, 30_000);
    private final List<Node> started = new ArrayList<>();

    @TempDir
    Path dir;

    @AfterEach
    void stop() {
        started.forEach(Node::close);
    }

    @Test
    void foundersAgreeOnOneMapThatListsThemAll() throws IOException {
        List<Node> nodes = found();

        assertThat(nodes)
                .extracting(node -> node.map().cluster())
                .containsOnly(nodes.getFirst().map().cluster());
        assertThat(nodes.getLast().map().members()).hasSize(3);
    }

    @Test
    void seedsWithEmptyDisksFoundNothingWhileAnotherSeedIsAway() throws IOException {
        List<Node> old = found();
        old.forEach(Node::close);
        List<Node> empty = List.of(start(1, 3, 1, 2, 3), start(2, 3, 1, 2, 3), start(4, 3, 1, 2, 3));

        searchTwice(empty);
        assertThat(empty).noneMatch(node -> node.map().isFounded());

        start(old.getLast().disk, 3, 3, 1, 2, 3);
        awaitMaps(empty);
        assertThat(empty)
                .extracting(node -> node.map().cluster())
                .containsOnly(old.getFirst().map().cluster());
    }

    @Test
    void seedsThatAreAllEmptiedWaitForAMemberIfTheyMayNotFound() throws IOException {
        List<Node> old = new ArrayList<>(found());
        old.add(start(4, 3, 1, 2, 3));
        awaitMaps(old);
        old.forEach(Node::close);
        List<Node> empty = List.of(start(1, 0, 1, 2, 3), start(2, 0, 1, 2, 3), start(3, 0, 1, 2, 3));

        searchTwice(empty);
        assertThat(empty).noneMatch(node -> node.map().isFounded());

        start(old.getLast().disk, 4, 0, 1, 2, 3);
        awaitMaps(empty);
        assertThat(empty)
                .extracting(node -> node.map().cluster())
                .containsOnly(old.getFirst().map().cluster());
    }

    @Test
    void seedsThatAreAllEmptiedWaitForAMemberWithTheSettingsThatTheyHad() throws IOException {
        List<Node> old = foundWithAFourthMember();
        old.forEach(Node::close);
        Files.delete(markOf(1));
        List<Node> empty = List.of(start(1, 3, 1, 2, 3), start(2, 3, 1, 2, 3), start(3, 3, 1, 2, 3));

        await().atMost(PATIENCE).until(() -> {
            searchTwice(empty);
            assertThat(empty).noneMatch(node -> node.map().isFounded());
            return empty.getFirst().discovery.search().orElseThrow().contains("delete " + markOf(2));
        });

        start(old.getLast().disk, 4, 3, 1, 2, 3);
        awaitMaps(empty);
        assertThat(empty)
                .extracting(node -> node.map().cluster())
                .containsOnly(old.getFirst().map().cluster());
    }

    @Test
    void seedsThatWereTheWholeClusterStartAfreshOnceTheyAreAllEmptied() throws IOException {
        List<Node> old = found();
        old.forEach(Node::close);

        assertThat(found().getFirst().map().cluster())
                .isNotEqualTo(old.getFirst().map().cluster());
    }

    @Test
    @ExpectedToFail(
            issue = "Seeds whose machines are all replaced found a second cluster",
            with = "a second cluster was founded")
    void seedsThatKeepNothingButTheirSettingsWaitForAMember() throws IOException {
        foundWithAFourthMember().forEach(Node::close);
        for (int host = 1; host <= 3; host++) {
            Files.delete(markOf(host));
        }
        List<Node> empty = List.of(start(1, 3, 1, 2, 3), start(2, 3, 1, 2, 3), start(3, 3, 1, 2, 3));

        Deadline patience = Deadline.after(PATIENCE);
        while (!empty.getFirst().map().isFounded() && !patience.hasPassed()) {
            searchTwice(empty);
        }

        assertThat(empty.getFirst().map().isFounded())
                .withFailMessage("a second cluster was founded")
                .isFalse();
    }

    @Test
    void seedsThatDisagreeAboutTheSeedsFoundNothing() throws IOException {
        List<Node> nodes = List.of(start(1, 2, 1, 2), start(2, 2, 2, 3), start(3, 2, 1, 3));

        searchTwice(nodes);

        assertThat(nodes).noneMatch(node -> node.map().isFounded());
        assertThat(nodes.getFirst().discovery.search().orElseThrow()).contains("another list of seeds");
    }

    @Test
    void aLoneSeedFoundsOnlyAClusterOfOne() throws IOException {
        List<Node> nodes = List.of(start(1, 2, 1), start(2, 2, 1));
        Node single = start(3, 1, 3);

        searchTwice(nodes);
        awaitMaps(List.of(single));

        assertThat(nodes.getFirst().discovery.search().orElseThrow()).contains("at least two");
    }

    @Test
    void anEmptyDiskWhoseSeedsAreAllGoneIsFoundByTheCluster() throws IOException {
        List<Node> old = found();
        old.getLast().close();

        Node empty = start(3, 3, 8, 9);

        awaitMaps(List.of(empty));
        assertThat(empty.map().cluster()).isEqualTo(old.getFirst().map().cluster());
    }

    private List<Node> found() throws IOException {
        List<Node> nodes = List.of(start(1, 3, 1, 2, 3), start(2, 3, 1, 2, 3), start(3, 3, 1, 2, 3));
        awaitMaps(nodes);
        return nodes;
    }

    private List<Node> foundWithAFourthMember() throws IOException {
        List<Node> nodes =
                List.of(start(1, 4, 1, 2, 3), start(2, 4, 1, 2, 3), start(3, 4, 1, 2, 3), start(4, 4, 1, 2, 3));
        awaitMaps(nodes);
        await().atMost(PATIENCE).until(() -> IntStream.of(1, 2, 3).allMatch(host -> Files.exists(markOf(host))));
        return nodes;
    }

    private Path markOf(int host) {
        return dir.resolve("s" + host + ".founded");
    }

    private static void awaitMaps(List<Node> nodes) {
        await().atMost(PATIENCE).until(() -> {
            nodes.stream().filter(node -> !node.map().isFounded()).forEach(node -> node.discovery.search());
            return nodes.stream().allMatch(node -> node.map().isFounded());
        });
    }

    /** After the first pass every seed has heard of everyone, so the second would found if anything could. */
    private static void searchTwice(List<Node> nodes) {
        nodes.forEach(node -> node.discovery.search());
        nodes.forEach(node -> node.discovery.search());
    }

    private Node start(int host, int foundingNodes, Integer... seeds) throws IOException {
        return start(Files.createTempDirectory(dir, "disk"), host, foundingNodes, seeds);
    }

    private Node start(Path disk, int host, int foundingNodes, Integer... seedHosts) throws IOException {
        List<Address> seeds = List.of(seedHosts).stream().map(this::address).toList();
        var self = new Member(new NodeId("s" + host, disk.hashCode()), Role.STORAGE, "r" + host, address(host));
        var settings = new Membership.Settings(
                self.role(),
                self.rack(),
                seeds,
                Optional.of(foundingNodes),
                Optional.empty(),
                PATIENCE,
                Optional.of(markOf(host)));
        var maps = new MapCache(disk);
        var network = new Transport.Settings(
                self.address(), self.address(), new ClusterSecret("the cluster's own secret"), 1 << 24);
        var transport = new Transport(self.id(), network, maps, new SimpleMeterRegistry());
        var gossip = new MapGossip(transport, maps, seeds, () -> false, () -> ReplicaHealthReport.WELL);
        var node =
                new Node(disk, maps, transport, gossip, new ClusterDiscovery(self, settings, transport, maps, gossip));
        node.discovery.serve();
        gossip.start();
        started.add(node);
        return node;
    }

    private Address address(int host) {
        return new Address(subnet + host, port);
    }

    private record Node(Path disk, MapCache maps, Transport transport, MapGossip gossip, ClusterDiscovery discovery) {
        ClusterMap map() {
            return maps.current();
        }

        void close() {
            gossip.close();
            transport.close();
        }
    }
}
