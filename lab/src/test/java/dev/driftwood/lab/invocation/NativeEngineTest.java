package dev.driftwood.lab.invocation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.driftwood.client.InvocationReply;
import dev.driftwood.client.Response;
import dev.driftwood.continuation.prepare.PreparedCache;
import dev.driftwood.lab.client.ClusterPopulator;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.cluster.LocalCluster;
import dev.driftwood.tooling.Checkout;
import dev.driftwood.tooling.Folders;
import dev.driftwood.tooling.Json;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

class NativeEngineTest {
    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    private static final Duration PATIENCE = Duration.ofMinutes(5);
    private static final String COMPILING = "Compiling module";
    private static final String NATIVE = "runs as native code";
    private static final Path SAMPLE =
            Objects.requireNonNull(Checkout.shippedFunctions().get("sample"));

    @TempDir
    Path caches;

    /** The storage nodes keep to the JVM engine, so each invocation also changes engine as it moves. */
    @Test
    void whenTheCompilingNodeDiesAnotherTakesOverAndItsBuildServesEveryone() {
        LocalCluster nodes =
                LAB.start(ClusterSpec.of(3, 2).withSetting("engine", "jvm").withSetting("placement", "ship"));
        var cluster = new TestCluster(nodes);
        new ClusterPopulator(List.of(nodes.client())).createBucket("test");
        List<LabNode> compilers = List.of(restartAsNative(nodes.node("c0")), restartAsNative(nodes.node("c1")));
        cluster.putSource("test/source", "too large to come with its look-up");

        CompletableFuture<Response> deployment = deployInBackground(nodes.node("s0"), "sample", SAMPLE);
        LabNode first = awaitCompiling(compilers);
        first.kill();
        LabNode second = compilers.get(1 - compilers.indexOf(first));

        List<JsonNode> lines = linesOf(deployment);
        assertThat(lines).anyMatch(line -> line.path("detail").asText().endsWith("native code on " + second.name()));
        assertThat(lines.getLast().at("/function/engine").asText()).isEqualTo("native");
        String expected = sample(cluster, nodes.node("s0"), false);
        assertThat(sample(cluster, second, true)).isEqualTo(expected);
        assertThat(second.log()).as("its very first call is native").contains(NATIVE);

        first.start().awaitReady();
        assertThat(sample(cluster, first, true)).isEqualTo(expected);
        assertThat(first.log()).contains(NATIVE).containsOnlyOnce(COMPILING);
    }

    @Test
    void aNodeLoadsANewFunctionBeforeItIsFirstCalled() {
        LocalCluster cluster = LAB.start(ClusterSpec.of(1, 1));

        new ClusterPopulator(List.of(cluster.node("s0").client())).deploy(Map.of("sample", SAMPLE));

        await().atMost(PATIENCE).until(() -> cluster.node("c0").log().contains(NATIVE));
    }

    @Test
    void aDeploymentThatIsStillCompilingNeitherServesNorUndoesALaterDeletion() {
        LocalCluster cluster = LAB.start(ClusterSpec.of(1, 1).withSetting("engine", "jvm"));
        LabNode gateway = cluster.node("s0");
        LabNode compiler = restartAsNative(cluster.node("c0"));

        CompletableFuture<Response> deployment = deployInBackground(gateway, "sample", SAMPLE);
        awaitCompiling(List.of(compiler)).pause();
        assertThat(gateway.client().invoke("sample", "{}").status()).isEqualTo(404);
        assertThat(gateway.client().send("DELETE", "/v1/functions/sample").status())
                .isEqualTo(200);
        compiler.resume();

        assertThat(linesOf(deployment).getLast().at("/error/code").asText()).isEqualTo("deployment_overtaken");
        assertThat(gateway.client().invoke("sample", "{}").status()).isEqualTo(404);
    }

    @Test
    void aNodeThatLacksNativeCodeTakesTheBlameForTheCpuLimitUntilItHasCompiledSome() {
        LocalCluster cluster = LAB.start(ClusterSpec.of(1, 0).withSetting("engine", "jvm"));
        LabNode node = cluster.node("s0");
        byte[] spin = new TestCluster(cluster).compileGuest("spin");
        node.client()
                .send("PUT", "/v1/functions/spin?cpu_ms=50", BodyPublishers.ofByteArray(spin))
                .orThrow();
        assertThat(node.client().invoke("spin", "{}").errorCode()).isEqualTo("cpu_limit");

        // Its cache cannot be written, so every compilation fails by the machine's fault.
        Folders.replace(caches.resolve(node.name()), "not a folder");
        restartAsNative(node);
        InvocationReply onFallback = new TestCluster(cluster).invoke(node, "on the fallback", "spin", "{}");
        assertThat(onFallback.errorCode()).isEqualTo("slow_engine");
        assertThat(onFallback.status()).isEqualTo(500);
        assertThat(node.client()
                        .send("GET", "/v1/engines")
                        .json()
                        .at("/nodes/0/fallback_modules")
                        .asInt())
                .isOne();
        assertThat(node.client().send("GET", "/metrics").text()).containsPattern("driftwood_modules_fallback\\S* 1.0");
        // Preparing would fail there too, but a module that the cluster has is not prepared again.
        Response refused = node.client().deploy("again", spin);
        assertThat(refused.status()).isEqualTo(503);
        assertThat(refused.text()).contains("the module was not compiled");
        assertThat(node.client().invoke("again", "{}").status()).isEqualTo(404);

        Folders.delete(caches.resolve(node.name()));
        restartAsNative(node);
        await().atMost(PATIENCE).until(() -> node.client().invoke("spin", "{}").status() == 422);
        assertThat(node.log()).contains(NATIVE);
    }

    /** With a cache of its own, so that it can get native code only from the store or by compiling. */
    private LabNode restartAsNative(LabNode node) {
        node.kill();
        return node.setSetting("engine", "native")
                .setJvmOptions("-D" + PreparedCache.PROPERTY + "=" + caches.resolve(node.name()))
                .start()
                .awaitReady();
    }

    private static CompletableFuture<Response> deployInBackground(LabNode through, String name, Path module) {
        var body = BodyPublishers.ofByteArray(Folders.readBytes(module));
        return CompletableFuture.supplyAsync(
                () -> through.client()
                        .withTimeout(PATIENCE)
                        .send("PUT", "/v1/functions/" + name, body, "Accept", "application/x-ndjson"),
                Thread::startVirtualThread);
    }

    private static List<JsonNode> linesOf(CompletableFuture<Response> deployment) {
        return deployment.join().orThrow().text().lines().map(Json::parse).toList();
    }

    private static LabNode awaitCompiling(List<LabNode> nodes) {
        return await().atMost(PATIENCE)
                .pollInterval(Duration.ofMillis(10))
                .until(
                        () -> nodes.stream()
                                .filter(node -> node.log().contains(COMPILING))
                                .toList(),
                        compiling -> !compiling.isEmpty())
                .getFirst();
    }

    private static String sample(TestCluster cluster, LabNode node, boolean mustTravel) {
        String id = UUID.randomUUID().toString();
        var arguments = Map.of(
                "source", "test/source", "offset", 3, "length", 9000, "live_state_kib", 64, "output", "test/" + id);
        InvocationReply reply = cluster.invoke(node, id, "sample", arguments);
        if (mustTravel) {
            assertThat(reply.trace()).anyMatch(hop -> hop.placement().equals("ship"));
        }
        assertThat(reply.result()).hasSize(8);
        return Objects.requireNonNull(reply.result());
    }
}
