package dev.driftwood.lab.invocation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.driftwood.client.InvocationReply;
import dev.driftwood.client.NodeClient;
import dev.driftwood.lab.Parallel;
import dev.driftwood.lab.client.RawUrlSigner;
import dev.driftwood.lab.client.Retrying;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.tooling.Folders;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Renditions as the functions that open them meet them. The function {@code opener} copies one to its output. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class OpenedRenditionsTest {
    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    private static TestCluster cluster;
    private static NodeClient owner;

    @BeforeAll
    static void start() {
        cluster = TestCluster.on(LAB.start(ClusterSpec.of(3, 1).withSetting("placement", "ship")));
        Stream.of("opener", "copy", "shout").forEach(name -> cluster.deployGuest(name, name));
        owner = nodes().getLast().client();
    }

    @Test
    void moreCallsThanCoresMissAtOnceAndItIsComputedOnce() {
        owner.put("test/crowd", "popular").orThrow();
        double before = computed();

        List<String> outputs = Parallel.map(
                IntStream.range(0, 48).boxed().toList(),
                48,
                i -> outputOf(call(
                        nodes().get(i % nodes().size()).client(),
                        "test/crowd",
                        Map.of("function", "copy", "options", "{\"spin\": 200000000}", "spin", i))));

        assertThat(outputs).containsOnly("popular");
        assertThat(computed() - before).isEqualTo(1);
    }

    @Test
    void itFollowsItsSourceWhatElseWasReadAndTheModuleAlsoThroughAUrlOrASharedRun() {
        cluster.deployGuest("changing", "copy");
        Map<String, Object> options = Map.of("function", "changing", "optional", true, "spin", 400_000_000);
        String url = RawUrlSigner.ownerOf(cluster.nodes().describe())
                .sign("opener", "test/followed", "function=changing&optional=true");
        Consumer<String> assertShows = text -> {
            IntStream.range(0, 6)
                    .forEach(_ -> assertThat(outputOf(call(owner, "test/followed", options)))
                            .isEqualTo(text));
            assertThat(owner.send("GET", url).text()).isEqualTo(text);
        };

        owner.put("test/followed", "first").orThrow();
        assertShows.accept("first");
        assertThat(TestCluster.metric(owner, "driftwood_reused_total")).isPositive();
        owner.put("test/followed", "@test/further").orThrow();
        assertShows.accept("declined");
        owner.put("test/further", "second").orThrow();
        assertShows.accept("second");
        owner.put("test/further", "third").orThrow();
        assertShows.accept("third");
        cluster.deployGuest("changing", "shout");
        assertShows.accept("@TEST/FURTHER");
    }

    @Test
    void itNeedsTheRightsToItsFunctionAndToAllThatThisReadEvenIfItIsKept() {
        owner.put("test/secret", "hidden").orThrow();
        owner.put("test/open/pointer", "@test/secret").orThrow();
        owner.put("test/open/page", "shown").orThrow();
        JsonNode key = owner.send(
                        "POST",
                        "/v1/keys",
                        BodyPublishers.ofString("{\"read\": [\"test/open/\"], \"invoke\": [\"opener\", \"copy\"]}"))
                .orThrow()
                .json();
        var reader = new RawUrlSigner(
                key.path("access_key").asText(), key.path("secret_key").asText());
        BiFunction<String, String, Integer> statusOf = (function, source) -> {
            assertThat(outputOf(call(owner, source, Map.of("function", function))))
                    .isNotEmpty();
            return owner.send("GET", reader.sign("opener", source, "function=" + function))
                    .status();
        };

        assertThat(statusOf.apply("copy", "test/open/page")).isEqualTo(200);
        assertThat(statusOf.apply("shout", "test/open/page")).isEqualTo(403);
        assertThat(statusOf.apply("copy", "test/open/pointer")).isEqualTo(403);
    }

    @Test
    void theOpenerFailsAsItsRenditionDoes() {
        owner.put("test/failing", "!bad").orThrow();

        assertThat(errorOf("test/failing", Map.of("function", "copy"))).contains("bad_media", "the secret is !bad");
        assertThat(errorOf("test/absent", Map.of("function", "copy"))).contains("not_found", "test/absent");
        assertThat(errorOf("test/failing", Map.of("function", "nobody"))).contains("rejected", "nobody");
        assertThat(errorOf("test/failing", Map.of())).contains("rejected", "only 3 deep");
        for (String options : List.of("[]", "{", "{} {}", "{\"output\": \"test/a\"}")) {
            assertThat(errorOf("test/failing", Map.of("options", options))).contains("not a JSON object");
        }
    }

    @Test
    @Order(Order.DEFAULT + 1)
    void theOpenerMovesToItAndGetsTheSameBytesWhenItIsDamagedOrItsOwnerIsPausedOrDead() {
        var bytes = new byte[12 << 20];
        new Random(1).nextBytes(bytes);
        bytes[0] = 'x';
        owner.put("test/large", bytes).orThrow();
        Map<String, Object> options = Map.of("function", "copy", "options", "{\"stamp\": true}");
        var calls = new AtomicInteger();
        Supplier<InvocationReply> open = () -> {
            var unshared = new HashMap<>(options);
            unshared.put("spin", calls.incrementAndGet());
            return call(owner, "test/large", unshared);
        };
        InvocationReply first = open.get();
        byte[] stamped = bytesOf(first);
        assertThat(Arrays.mismatch(stamped, bytes)).isEqualTo(bytes.length);
        JsonNode read = first.json().path("trace").get(1);
        assertThat(read.toString()).contains("\"read\"", "\"test/large\"", "ship");
        LabNode keeper = cluster.nodes().node(read.path("node").asText());

        List<Path> files = RenditionsTest.filesOf(keeper).stream()
                .filter(file -> file.toFile().length() > bytes.length)
                .toList();
        assertThat(files).hasSize(1);
        byte[] stored = Folders.readBytes(files.getFirst());
        Arrays.fill(stored, 1 << 20, stored.length, (byte) 0);
        Folders.write(files.getFirst(), stored);
        assertThat(Arrays.mismatch(bytesOf(open.get()), stamped)).isNegative();

        keeper.pause();
        assertThat(Arrays.mismatch(bytesOf(open.get()), stamped)).isNegative();
        keeper.kill();
        assertThat(Arrays.mismatch(bytesOf(open.get()), stamped)).isNegative();
        keeper.start().awaitReady();
    }

    @Test
    @Order(Order.DEFAULT + 2)
    void withReuseOffAnOptionalOneIsDeclinedAndAnyOtherIsComputedForEachCall() {
        LabNode node = nodes().getLast();
        owner.put("test/unshared", "text").orThrow();
        node.stop();
        node.setSetting("reuse", "off").start().awaitReady();
        assertThat(outputOf(call(owner, "test/unshared", Map.of("function", "shout", "optional", true))))
                .isEqualTo("declined");
        double before = computed();
        IntStream.range(0, 2)
                .forEach(_ -> assertThat(outputOf(call(owner, "test/unshared", Map.of("function", "shout"))))
                        .isEqualTo("TEXT"));
        assertThat(computed() - before).isGreaterThanOrEqualTo(2);
    }

    @Test
    @Order(Order.DEFAULT + 3)
    void intermediatesAreSharedOrNotWhateverReuseIs() {
        LabNode node = nodes().getLast();
        owner.put("test/apart", "text").orThrow();
        Supplier<String> optional =
                () -> outputOf(call(owner, "test/apart", Map.of("function", "shout", "optional", true)));
        node.stop();
        node.setSetting("reuse", "on")
                .setSetting("intermediates", "off")
                .start()
                .awaitReady();
        assertThat(optional.get()).isEqualTo("declined");

        node.stop();
        node.setSetting("reuse", "off")
                .setSetting("intermediates", "on")
                .start()
                .awaitReady();
        assertThat(optional.get()).isEqualTo("TEXT");
        double before = computed();
        assertThat(optional.get()).isEqualTo("TEXT");
        assertThat(computed()).isEqualTo(before);
    }

    private static InvocationReply call(NodeClient through, String source, Map<String, Object> options) {
        String id = UUID.randomUUID().toString();
        var arguments = new HashMap<>(options);
        arguments.putAll(Map.of("source", source, "output", "test/" + id));
        return Retrying.untilEnded(TestCluster.PATIENCE, () -> through.invokeAs(id, "opener", arguments));
    }

    private static byte[] bytesOf(InvocationReply reply) {
        assertThat(reply.status()).as("%s", reply).isEqualTo(200);
        return Retrying.untilOk(TestCluster.PATIENCE, () -> owner.get("test/" + reply.id()))
                .body();
    }

    private static String outputOf(InvocationReply reply) {
        return new String(bytesOf(reply), UTF_8);
    }

    private static String errorOf(String source, Map<String, Object> options) {
        return call(owner, source, options).json().path("error").toString();
    }

    private static double computed() {
        return nodes().stream()
                .mapToDouble(node -> TestCluster.metric(node.client(), "driftwood_renditions_computed_total"))
                .sum();
    }

    private static List<LabNode> nodes() {
        return cluster.nodes().nodes();
    }
}
