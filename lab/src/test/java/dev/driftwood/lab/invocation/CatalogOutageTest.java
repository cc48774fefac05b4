package dev.driftwood.lab.invocation;

import static dev.driftwood.lab.invocation.TestCluster.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.driftwood.client.InvocationReply;
import dev.driftwood.client.NodeClient;
import dev.driftwood.client.Response;
import dev.driftwood.lab.Parallel;
import dev.driftwood.lab.client.Retrying;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.cluster.LocalCluster;
import dev.driftwood.tooling.Checkout;
import dev.driftwood.tooling.Folders;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Functions, keys and buckets stay usable, and keep their guarantees, while groups are without a majority. */
class CatalogOutageTest {
    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    /** Two dead nodes take a quarter of the shards, so if each name lived in one shard, some of these would be lost. */
    private static final int NAMES = 12;

    private static final int OBJECTS = 200;
    private static final Duration LONGER_THAN_ANY_LEASE = Duration.ofSeconds(5);

    private final LocalCluster cluster = LAB.start(ClusterSpec.of(6, 2).withRacks(3));
    private final LabNode gateway = cluster.node("c0");
    private final LabNode other = cluster.node("c1");
    private final byte[] append =
            Folders.readBytes(Objects.requireNonNull(Checkout.shippedFunctions().get("append")));
    /** Names of objects, with their holders. An invocation whose id is such a name has its home with that object. */
    private final Map<String, List<String>> holders = new TreeMap<>();

    @Test
    void callsOnHealthyShardsGoOnWithoutOtherShardsAndWithoutTheMap() throws InterruptedException {
        List<JsonNode> keys = Parallel.map(IntStream.range(0, NAMES).boxed().toList(), NAMES, this::addNames);
        IntStream.range(0, OBJECTS)
                .mapToObj(i -> "box" + i % NAMES + "/object" + i)
                .forEach(name ->
                        holders.put(name, gateway.client().replicas(name).nodes()));
        List<String> mapGroup = gateway.client()
                .send("GET", "/v1/cluster")
                .json()
                .path("map_group")
                .valueStream()
                .map(JsonNode::asText)
                .toList();

        Set<String> dead = twoHoldersOfSomeShardsButNotOf(mapGroup);
        kill(dead);
        assertEveryNameWorks(gateway, dead, keys);
        JsonNode revoked = keys.getFirst();
        long newVersion = revokeAndRedeployBehindTheBackOf(other, revoked, dead, keys);

        dead.forEach(name -> cluster.node(name).start());
        dead.forEach(name -> cluster.node(name).awaitReady());
        dead = Set.copyOf(mapGroup.subList(0, 2));
        kill(dead);
        other.kill();
        other.start().awaitReady();
        for (LabNode node : List.of(gateway, other)) {
            assertEveryNameWorks(node, dead, keys.subList(1, NAMES));
            assertNewVersionAndNoKey(node, dead, newVersion, revoked);
            assertThat(node.client()
                            .invokeAs(healthyObject(dead), "unknown", "{}")
                            .status())
                    .isEqualTo(404);
        }
        assertThat(gateway.client().deploy("function0", append).status()).isEqualTo(503);
    }

    /** Makes a bucket, a function and a key, and returns the key. */
    private JsonNode addNames(int number) {
        NodeClient client = gateway.client();
        Retrying.untilOk(PATIENCE, () -> client.createBucket("box" + number));
        Retrying.untilOk(PATIENCE, () -> client.deploy("function" + number, append));
        return Retrying.untilOk(
                        PATIENCE, () -> client.send("POST", "/v1/keys", BodyPublishers.ofString("{\"read\": [\"*\"]}")))
                .json();
    }

    private long revokeAndRedeployBehindTheBackOf(LabNode node, JsonNode key, Set<String> dead, List<JsonNode> keys) {
        assertEveryNameWorks(node, dead, keys);
        node.pause();
        NodeClient client = gateway.client();
        client.send("DELETE", "/v1/keys/" + key.path("access_key").asText()).orThrow();
        long version = client.deploy("function0", append)
                .orThrow()
                .json()
                .path("version")
                .asLong();
        client.createBucket("made-in-an-outage").orThrow();
        node.resume();
        assertNewVersionAndNoKey(node, dead, version, key);
        return version;
    }

    private void assertNewVersionAndNoKey(LabNode node, Set<String> dead, long version, JsonNode key) {
        String object = healthyObject(dead);
        assertThat(append(node, "function0", object)
                        .json()
                        .path("function_version")
                        .asLong())
                .isEqualTo(version);
        assertThat(read(node, key, object).status()).isEqualTo(403);
    }

    private void assertEveryNameWorks(LabNode node, Set<String> dead, List<JsonNode> keys) {
        for (int i = 0; i < NAMES; i++) {
            String object = healthyObject(dead);
            assertThat(append(node, "function" + i, object).succeeded()).isTrue();
            JsonNode key = keys.get(i % keys.size());
            assertThat(Retrying.untilOk(PATIENCE, () -> read(node, key, object)).text())
                    .isEqualTo("line\n");
            assertThat(node.client().head("box" + i).status()).isEqualTo(200);
        }
    }

    private static InvocationReply append(LabNode node, String function, String object) {
        return Retrying.untilEnded(
                PATIENCE, () -> node.client().invokeAs(object, function, Map.of("key", object, "line", "line")));
    }

    private static Response read(LabNode node, JsonNode key, String object) {
        return new NodeClient(node.url(), key.path("token").asText()).get(object);
    }

    /** Each name is given out once. */
    private String healthyObject(Set<String> dead) {
        String object = holders.entrySet().stream()
                .filter(entry -> !entry.getValue().containsAll(dead))
                .map(Map.Entry::getKey)
                .findFirst()
                .orElseThrow();
        holders.remove(object);
        return object;
    }

    /** Of those, the pair that takes the fewest shards with it, since a change needs two thirds of them. */
    private Set<String> twoHoldersOfSomeShardsButNotOf(List<String> mapGroup) {
        var pairs = new ArrayList<Set<String>>();
        holders.values()
                .forEach(nodes ->
                        IntStream.range(0, 3).forEach(i -> pairs.add(Set.of(nodes.get(i), nodes.get((i + 1) % 3)))));
        pairs.removeIf(mapGroup::containsAll);
        return Collections.min(pairs, Comparator.comparingInt(pair -> Collections.frequency(pairs, pair)));
    }

    private void kill(Set<String> names) throws InterruptedException {
        names.forEach(name -> cluster.node(name).kill());
        Thread.sleep(LONGER_THAN_ANY_LEASE);
    }
}
