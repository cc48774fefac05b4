package dev.driftwood.lab.invocation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.driftwood.client.InvocationReply;
import dev.driftwood.lab.Parallel;
import dev.driftwood.lab.client.Retrying;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.zip.CRC32;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Many callers at once want one object, through a node that does not hold it. */
class ViralObjectTest {
    private static final int OBJECT_BYTES = 8 << 20;
    private static final int RANGE_BYTES = 600_000;
    private static final int AT_ONCE = 48;

    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    private static TestCluster cluster;

    @BeforeAll
    static void start() {
        cluster = TestCluster.on(LAB.start(ClusterSpec.of(3, 1)));
    }

    @Test
    void theWorkLeavesTheHoldersForACopyOfEachVersionInTurn() {
        for (int version = 1; version <= 2; version++) {
            byte[] content = new byte[OBJECT_BYTES];
            new Random(version).nextBytes(content);
            Retrying.untilOk(TestCluster.PATIENCE, () -> cluster.client().put("test/viral", content));

            await().atMost(TestCluster.PATIENCE)
                    .pollInSameThread()
                    .until(() -> sampleAndCheck(content).stream().allMatch(ViralObjectTest::readOnItsGateway));
        }
    }

    @Test
    void appendsThatTravelTogetherEachApplyOnce() {
        List<String> lines =
                IntStream.range(0, 4 * AT_ONCE).mapToObj(n -> "line " + n).toList();

        List<InvocationReply> replies =
                Parallel.map(lines, AT_ONCE, line -> invoke("append", Map.of("key", "test/log", "line", line)));

        List<String> log = cluster.text("test/log").lines().toList();
        assertThat(log).containsExactlyInAnyOrderElementsOf(lines);
        for (int i = 0; i < lines.size(); i++) {
            assertThat(replies.get(i).writes().getFirst().version()).isEqualTo(log.indexOf(lines.get(i)) + 1);
        }
    }

    private static List<InvocationReply> sampleAndCheck(byte[] content) {
        List<Integer> offsets = new Random()
                .ints(AT_ONCE, 0, OBJECT_BYTES - RANGE_BYTES)
                .boxed()
                .toList();
        return Parallel.map(offsets, AT_ONCE, offset -> {
            InvocationReply reply =
                    invoke("sample", Map.of("source", "test/viral", "offset", offset, "length", RANGE_BYTES));
            var crc = new CRC32();
            crc.update(content, offset, RANGE_BYTES);
            assertThat(reply.result()).isEqualTo("%08x", crc.getValue());
            return reply;
        });
    }

    private static boolean readOnItsGateway(InvocationReply reply) {
        return reply.trace().stream()
                .filter(hop -> hop.effect().equals("read"))
                .anyMatch(hop -> hop.node().equals("c0") && hop.placement().equals("local"));
    }

    private static InvocationReply invoke(String function, Object arguments) {
        return cluster.invoke(cluster.nodes().node("c0"), UUID.randomUUID().toString(), function, arguments);
    }
}
