package dev.driftwood.lab.invocation;

import static dev.driftwood.lab.invocation.TestCluster.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.client.InvocationReply;
import dev.driftwood.client.Response;
import dev.driftwood.lab.Parallel;
import dev.driftwood.lab.client.Retrying;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.cluster.LocalCluster;
import dev.driftwood.lab.host.ExternalCommand;
import dev.driftwood.tooling.Checkout;
import dev.driftwood.tooling.Folders;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The compute node keeps to the JVM engine, so a script that starts there changes engine as it moves. */
class ScriptsOnAClusterTest {
    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    private static final String COMPILING = "Compiling module";

    private static TestCluster cluster;

    @BeforeAll
    static void start() {
        // Under "ship", a holder that is busy would send its call to another.
        LocalCluster nodes = LAB.create(ClusterSpec.of(3, 1).withSetting("placement", "pull"));
        nodes.node("c0").setSetting("placement", "ship");
        nodes.node("c0").setSetting("engine", "jvm");
        nodes.precompileScriptRuntime().start();
        Retrying.untilOk(PATIENCE, () -> nodes.client().createBucket("test"));
        cluster = new TestCluster(nodes);
        cluster.putSource("test/source", "driftwood");
        deploy("first", "console.log(driftwood.args);");
    }

    @Test
    void aChangedScriptIsDeployedWithoutCompilingAndEveryNodeStartsFromItsImage() {
        for (String word : List.of("one", "two")) {
            Response deployed = deploy("changing", """
                    const table = Array.from({ length: 50000 }, (_, n) => "%s" + n);
                    const { index, output } = driftwood.args;
                    driftwood.write(output, table[index] + driftwood.readText("test/source").slice(0, 9));
                    console.log(table[index]);
                    """.formatted(word));
            assertThat(deployed.json().path("start_up_error").isNull()).isTrue();

            for (LabNode node : cluster.nodes().nodes()) {
                String id = word + "-" + node.name();
                InvocationReply reply =
                        cluster.invoke(node, id, "changing", Map.of("index", 777, "output", "test/" + id));

                assertThat(reply.result()).isEqualTo(word + "777\n");
                assertThat(cluster.text("test/" + id)).isEqualTo(word + "777driftwood");
                assertThat(reply.trace()).allMatch(hop -> hop.continuationBytes() < 128 << 10);
                assertThat(reply.trace().stream()
                                .anyMatch(hop -> hop.placement().equals("ship")))
                        .isEqualTo(node.name().equals("c0"));
            }
        }
        assertThat(String.join(
                        "", cluster.nodes().nodes().stream().map(LabNode::log).toList()))
                .containsOnlyOnce(COMPILING);
    }

    @Test
    void aStartUpThatFailsIsReportedAndSoIsEachOfItsCalls() {
        Response typo = deploy("typo", "\nconsole.lg('hello');");
        Response spin = deploy("spin?cpu_ms=300", "for (;;);");

        assertThat(typo.json().path("start_up_error").asText()).contains("not a function", "script.js:2:");
        assertThat(spin.json().path("start_up_error").asText()).contains("cpu_limit");
        LabNode node = cluster.nodes().node("s0");
        InvocationReply failed = cluster.invoke(node, "typo", "typo", Map.of());
        assertThat(failed.status()).isEqualTo(422);
        assertThat(failed.errorMessage()).contains("not a function", "script.js:2:");
        assertThat(cluster.invoke(node, "spin", "spin", Map.of()).errorCode()).isEqualTo("cpu_limit");
        assertThat(cluster.invoke(node, "after", "first", Map.of("a", 1)).result())
                .isEqualTo("{\"a\":1}\n");
    }

    /** Each run draws another number, so the log shows it if any line is of a run that did not count. */
    @Test
    void scriptsThatLoseTheirNodeAreRunAgainFromTheSameImageAndWriteOnce() {
        deploy("lines", """
                const line = `${driftwood.args.id} ${Math.random()} ${Date.now()}`;
                for (const part of ["begun", "ended"]) driftwood.append("test/log", `${part} ${line}\\n`);
                console.log(line);
                """);
        LabNode gateway = cluster.nodes().node("c0");
        List<String> ids =
                IntStream.range(0, 24).mapToObj(number -> "line-" + number).toList();

        Parallel.forEach(ids, id -> gateway.client().submitAs(id, "lines", Map.of("id", id)));
        gateway.kill();
        List<String> lines = Parallel.map(
                ids,
                ids.size(),
                id -> cluster.invoke(cluster.nodes().node("s1"), id, "lines", Map.of("id", id))
                        .result()
                        .strip());
        gateway.start().awaitReady();

        assertThat(cluster.text("test/log").lines())
                .containsExactlyInAnyOrderElementsOf(lines.stream()
                        .flatMap(line -> List.of("begun " + line, "ended " + line).stream())
                        .toList());
        assertThat(lines.stream().map(line -> line.split(" ", -1)[1])).doesNotHaveDuplicates();
    }

    private static Response deploy(String target, String script) {
        var module = BodyPublishers.ofByteArray(Folders.readBytes(build(script)));
        return Retrying.untilOk(
                PATIENCE,
                () -> cluster.nodes()
                        .node("s0")
                        .client()
                        .withTimeout(PATIENCE)
                        .send("PUT", "/v1/functions/" + target, module));
    }

    private static Path build(String script) {
        Path folder = cluster.nodes().dir();
        Folders.replace(folder.resolve("script.js"), script);
        String compiler = Checkout.root().resolve("functions/sdk/js").toString();
        ExternalCommand.of("env", "-C", folder.toString(), compiler, "script.js", "-o", "script.wasm")
                .run();
        return folder.resolve("script.wasm");
    }
}
