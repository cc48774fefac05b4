package dev.driftwood.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.driftwood.base.Deadline;
import dev.driftwood.cluster.balance.SplitPolicy;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.Address;
import dev.driftwood.net.transport.ClusterSecret;
import dev.driftwood.net.transport.Transport;
import dev.driftwood.replication.GroupFailure;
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
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Founding and finding, over real sockets and with no consensus, which neither needs. */
class FirstMapFetcherTest {
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    /** A block of loopback addresses that no other run is likely to have. */
    private final String subnet = "127.255." + ThreadLocalRandom.current().nextInt(256) + ".";

    private final int port = ThreadLocalRandom.current().nextInt(20_000, 30_000);
    private final List<Node> started = new ArrayList<>();
    private Optional<Integer> foundingNodes = Optional.empty();

    @TempDir
    Path dir;

    @AfterEach
    void stop() {
        started.forEach(Node::close);
    }

    @Test
    void foundersAgreeOnOneMapThatListsThemAll() throws Exception {
        List<Node> nodes = found(4);

        assertAllBelongTo(nodes.getFirst(), nodes);
        assertThat(nodes.getLast().map().members()).hasSize(4);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    void seedsThatKeepNothingButTheirSettingsWaitForAMember(int size) throws Exception {
        List<Node> old = found(size);
        old.forEach(Node::close);
        var empty = new ArrayList<>(List.of(start(1, 1, 2, 3), start(2, 1, 2, 3)));
        Node third = start(3, 1, 2, 3);

        searchTwice(List.of(empty.getFirst(), empty.getLast(), third));
        assertThat(empty).noneMatch(node -> node.map().isFounded());
        await().atMost(PATIENCE)
                .until(() -> third.discovery.search().orElseThrow().contains("driftwood init"));

        third.close();
        start(old.getLast().disk, size, 1, 2, 3);
        awaitMaps(empty);
        assertAllBelongTo(old.getFirst(), empty);
    }

    @Test
    void seedsWithEmptyDisksFoundNothingWhileAnotherSeedIsAway() throws Exception {
        List<Node> old = found(3);
        old.forEach(Node::close);
        List<Node> empty = List.of(start(1, 1, 2, 3), start(2, 1, 2, 3), start(4, 1, 2, 3));

        assertIsRefused(empty.getLast(), address(3) + " does not answer");
        assertThat(empty).noneMatch(node -> node.map().isFounded());

        start(old.getLast().disk, 3, 1, 2, 3);
        assertThat(init(empty.getLast())).isEmpty();
        awaitMaps(empty);
        assertAllBelongTo(old.getFirst(), empty);
    }

    @Test
    void seedsThatHaveAllLostTheirDataFoldersFoundNoSecondClusterUntilAnOperatorLetsThem() throws Exception {
        List<Node> old = found(3);
        await().atMost(PATIENCE)
                .until(() -> IntStream.of(1, 2, 3).mapToObj(this::markOf).allMatch(Files::exists));
        old.forEach(Node::close);
        List<Node> empty = List.of(start(1, 1, 3, 2), start(2, 1, 3, 2), start(3, 1, 3, 2));

        for (int host = 1; host <= 3; host++) {
            assertThatThrownBy(() -> init(empty.getLast()))
                    .isInstanceOf(AlreadyFoundedException.class)
                    .hasMessageContaining(markOf(host).toString());
            Files.delete(markOf(host));
        }

        assertThat(init(empty.getLast())).isPresent();
    }

    /** They have exactly what they had at the first founding. */
    @Test
    @ExpectedToFail(
            issue = "Seeds that keep nothing but their settings can be founded again",
            with = "a second cluster")
    void seedsThatKeepNothingButTheirSettingsRefuseAnInit() throws Exception {
        Node old = start(1, 1);
        assertThat(init(old)).isPresent();
        await().atMost(PATIENCE).until(() -> Files.deleteIfExists(markOf(1)));
        old.close();

        assertThat(init(start(1, 1))).as("a second cluster").isEmpty();
    }

    @Test
    void ofManyRequestsAtOnceOneFoundsTheCluster() throws Exception {
        List<Node> nodes = List.of(start(1, 1, 2, 3), start(2, 1, 2, 3), start(3, 1, 2, 3));
        List<Callable<Boolean>> requests = IntStream.range(0, 12)
                .<Callable<Boolean>>mapToObj(i -> () -> init(nodes.get(i % 3)).isPresent())
                .toList();

        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            assertThat(threads.invokeAll(requests)).map(Future::resultNow).containsOnlyOnce(true);
        }

        awaitMaps(nodes);
        assertAllBelongTo(nodes.getFirst(), nodes);
    }

    @Test
    void aFoundingThatNoOtherNodeHasHeardOfIsFinishedOnceItsSeedReturns() throws Exception {
        Node first = start(1, 1, 2, 3);
        List<Node> others = List.of(start(2, 1, 2, 3), start(3, 1, 2, 3));
        first.gossip.close();
        assertThat(init(others.getFirst())).isPresent();
        first.close();

        assertIsRefused(others.getLast(), address(1) + " does not answer");
        start(first.disk, 1, 1, 2, 3);

        assertThat(init(others.getLast())).isEmpty();
        awaitMaps(others);
        assertAllBelongTo(first, others);
    }

    @Test
    void aSeedThatCannotSaveTheFirstMapFoundsNothing() throws Exception {
        Node single = start(1, 1);
        Path obstacle = Files.createDirectory(single.disk.resolve("map.draft"));

        assertThatThrownBy(() -> single.founder.request(Deadline.after(PATIENCE)))
                .isInstanceOf(GroupFailure.class);

        assertThat(single.map().isFounded()).isFalse();
        Files.delete(obstacle);
        assertThat(init(single)).hasValue(List.of("s1"));
    }

    @Test
    void seedsThatDisagreeAboutTheSeedsFoundNothing() throws IOException {
        List<Node> nodes = List.of(start(1, 1, 2), start(2, 2, 3), start(3, 1, 3));

        nodes.forEach(node -> assertIsRefused(node, "another list of seeds"));

        assertThat(nodes).noneMatch(node -> node.map().isFounded());
    }

    @ParameterizedTest
    @CsvSource({"0, forbids", "3, 2 have come"})
    void theSettingsCanForbidAFoundingWithTooFewNodes(int needed, String reason) throws IOException {
        foundingNodes = Optional.of(needed);
        List<Node> nodes = List.of(start(1, 1, 2), start(2, 1, 2));

        assertIsRefused(nodes.getLast(), reason);

        assertThat(nodes).noneMatch(node -> node.map().isFounded());
    }

    @Test
    void anEmptyDiskWhoseSeedsAreAllGoneIsFoundByTheCluster() throws Exception {
        List<Node> old = found(3);
        old.getLast().close();

        Node empty = start(3, 8, 9);

        awaitMaps(List.of(empty));
        assertAllBelongTo(old.getFirst(), List.of(empty));
    }

    private List<Node> found(int size) throws IOException {
        var nodes = new ArrayList<Node>();
        for (int host = 1; host <= size; host++) {
            nodes.add(start(host, 1, 2, 3));
        }
        assertThat(init(nodes.getLast()).orElseThrow()).hasSize(size);
        awaitMaps(nodes);
        return nodes;
    }

    /** A failed dial is remembered for a moment, so a seed that has only just started may pass for silent. */
    private static Optional<List<String>> init(Node node) {
        return await().atMost(PATIENCE)
                .ignoreExceptionsInstanceOf(GroupFailure.class)
                .until(() -> node.founder.request(Deadline.after(PATIENCE)), _ -> true);
    }

    private static void assertIsRefused(Node node, String reason) {
        assertThatThrownBy(() -> node.founder.request(Deadline.after(PATIENCE)))
                .isInstanceOf(GroupFailure.class)
                .hasMessageContaining(reason);
    }

    private static void assertAllBelongTo(Node member, List<Node> nodes) {
        assertThat(nodes)
                .extracting(node -> node.map().cluster())
                .containsOnly(member.map().cluster());
    }

    private static void awaitMaps(List<Node> nodes) {
        await().atMost(PATIENCE).until(() -> {
            nodes.stream().filter(node -> !node.map().isFounded()).forEach(node -> node.discovery.search());
            return nodes.stream().allMatch(node -> node.map().isFounded());
        });
    }

    /** After the first pass every seed has heard of everyone. */
    private static void searchTwice(List<Node> nodes) {
        nodes.forEach(node -> node.discovery.search());
        nodes.forEach(node -> node.discovery.search());
    }

    private Node start(int host, Integer... seeds) throws IOException {
        return start(Files.createTempDirectory(dir, "disk"), host, seeds);
    }

    private Node start(Path disk, int host, Integer... seedHosts) throws IOException {
        List<Address> seeds = List.of(seedHosts).stream().map(this::address).toList();
        var self = new Member(new NodeId("s" + host, disk.hashCode()), Role.STORAGE, "r" + host, address(host));
        var settings = new Membership.Settings(
                self.role(),
                self.rack(),
                seeds,
                foundingNodes,
                Optional.empty(),
                new SplitPolicy.Limits(1, 1),
                PATIENCE,
                () -> 0,
                0,
                markOf(host));
        var maps = new MapCache(disk);
        var network = new Transport.Settings(
                self.address(), self.address(), new ClusterSecret("the cluster's own secret"), 1 << 24);
        var transport = new Transport(self.id(), network, maps, new SimpleMeterRegistry());
        var gossip = new MapGossip(transport, maps, seeds, () -> false, () -> ReplicaHealthReport.WELL);
        var discovery = new FirstMapFetcher(
                self, seeds, new ClusterFoundedMarker(settings.foundingMark(), seeds), transport, maps, gossip);
        var founder = new ClusterFounder(settings, discovery, transport, maps);
        var node = new Node(disk, maps, transport, gossip, discovery, founder);
        discovery.serve();
        founder.serve();
        gossip.start();
        started.add(node);
        return node;
    }

    private Path markOf(int host) {
        return dir.resolve("s" + host + ".founded");
    }

    private Address address(int host) {
        return new Address(subnet + host, port);
    }

    private record Node(
            Path disk,
            MapCache maps,
            Transport transport,
            MapGossip gossip,
            FirstMapFetcher discovery,
            ClusterFounder founder) {
        ClusterMap map() {
            return maps.current();
        }

        void close() {
            gossip.close();
            transport.close();
        }
    }
}
