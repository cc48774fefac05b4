package dev.driftwood.lab.invocation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.driftwood.continuation.prepare.PreparedCache;
import dev.driftwood.lab.Checkout;
import dev.driftwood.lab.client.InvocationReply;
import dev.driftwood.lab.client.Stocking;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.cluster.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

class NativeEngineTest {
    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    private static final Duration PATIENCE = Duration.ofMinutes(5);
    private static final String COMPILING = "Compiling module";
    private static final String NATIVE = "runs as native code";

    @TempDir
    Path caches;

    /** The storage nodes keep to the JVM engine, so each invocation also changes engine as it moves. */
    @Test
    void whenTheCompilingNodeDiesAnotherTakesOverAndItsBuildServesEveryone() {
        TestCluster cluster = TestCluster.on(
                LAB.start(ClusterSpec.of(3, 2).withSetting("engine", "jvm").withSetting("placement", "ship")));
        LabNode first = restartAsNative(cluster.nodes().node("c0"));
        LabNode second = restartAsNative(cluster.nodes().node("c1"));
        var stocking = new Stocking(List.of(first.client()));
        cluster.putSource("test/source", "too large to come with its look-up");

        stocking.deploy(Map.of(
                "sample", Objects.requireNonNull(Checkout.shippedFunctions().get("sample"))));
        await().atMost(PATIENCE)
                .pollInterval(Duration.ofMillis(10))
                .until(() -> first.log().contains(COMPILING));
        first.kill();
        String expected = sample(cluster, second);
        await().atMost(PATIENCE).until(() -> second.log().contains(NATIVE));

        assertThat(sample(cluster, second)).isEqualTo(expected);
        first.start().awaitReady();
        assertThat(sample(cluster, first)).isEqualTo(expected);
        await().atMost(PATIENCE).until(() -> first.log().contains(NATIVE));
        assertThat(first.log()).containsOnlyOnce(COMPILING);
    }

    @Test
    void aNodeLoadsANewFunctionBeforeItIsFirstCalled() {
        LocalCluster cluster = LAB.start(ClusterSpec.of(1, 1));

        new Stocking(List.of(cluster.node("s0").client()))
                .deploy(Map.of(
                        "sample",
                        Objects.requireNonNull(Checkout.shippedFunctions().get("sample"))));

        await().atMost(PATIENCE).until(() -> cluster.node("c0").log().contains(NATIVE));
    }

    /** With a cache of its own, so that it can get native code only from the store or by compiling. */
    private LabNode restartAsNative(LabNode node) {
        node.kill();
        return node.setSetting("engine", "native")
                .setJvmOptions("-D" + PreparedCache.PROPERTY + "=" + caches.resolve(node.name()))
                .start()
                .awaitReady();
    }

    private static String sample(TestCluster cluster, LabNode node) {
        String id = UUID.randomUUID().toString();
        var arguments = Map.of(
                "source", "test/source", "offset", 3, "length", 9000, "live_state_kib", 64, "output", "test/" + id);
        InvocationReply reply = cluster.invoke(node, id, "sample", arguments);
        assertThat(reply.trace()).anyMatch(hop -> hop.placement().equals("ship"));
        assertThat(reply.result()).hasSize(8);
        return Objects.requireNonNull(reply.result());
    }
}
