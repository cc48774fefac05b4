package dev.driftwood.lab.invocation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.driftwood.client.InvocationReply;
import dev.driftwood.client.NoReplyException;
import dev.driftwood.client.NodeClient;
import dev.driftwood.lab.client.Retrying;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.cluster.LocalCluster;
import dev.driftwood.lab.host.ExternalCommand;
import dev.driftwood.tooling.Checkout;
import dev.driftwood.tooling.Folders;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;

/** A running cluster with the bucket {@code test}, and the patient requests that these tests share. */
record TestCluster(LocalCluster nodes) {
    static final Duration PATIENCE = Duration.ofMinutes(2);

    /** Large enough that a function would rather travel than pull. */
    private static final int SOURCE_BYTES = 2 << 20;

    static TestCluster on(LocalCluster started) {
        Retrying.untilOk(PATIENCE, () -> started.client().createBucket("test"));
        return new TestCluster(started.deployShippedFunctions("append", "sample"));
    }

    NodeClient client() {
        return nodes.client();
    }

    void deployGuest(String name, String guest) {
        deploy(name, compileGuest(guest));
    }

    void deploy(String name, byte[] module) {
        Retrying.untilOk(PATIENCE, () -> client().withTimeout(PATIENCE).deploy(name, module));
    }

    byte[] compileGuest(String guest) {
        return compileGuest(Checkout.root().resolve("lab/src/test/resources/guests/" + guest + ".c"));
    }

    byte[] compileGuest(Path source) {
        Path wasm = nodes.dir().resolve(source.getFileName() + ".wasm");
        ExternalCommand.of(
                        Checkout.root().resolve("functions/sdk/cc").toString(),
                        source.toString(),
                        "-o",
                        wasm.toString())
                .run();
        return Folders.readBytes(wasm);
    }

    void putSource(String key, String label) {
        byte[] bytes = Arrays.copyOf(label.getBytes(UTF_8), SOURCE_BYTES);
        Retrying.untilOk(PATIENCE, () -> client().put(key, bytes));
    }

    String text(String key) {
        return Retrying.untilOk(PATIENCE, () -> client().get(key)).text();
    }

    InvocationReply invoke(LabNode through, String id, String function, Object arguments) {
        return Retrying.untilEnded(PATIENCE, () -> through.client().invokeAs(id, function, arguments));
    }

    /** Sends once, from a client that then goes away for good. */
    void sendAndLeave(LabNode through, String id, String function, Object arguments) {
        Thread.startVirtualThread(() -> {
            try {
                through.client().submitAs(id, function, arguments);
            } catch (NoReplyException _) {
                // Its gateway was killed.
            }
        });
    }

    /** Only looks, so whatever ends the invocation is the cluster's own doing. */
    InvocationReply awaitEnd(String id) {
        return await().atMost(PATIENCE).until(() -> client().find(id), InvocationReply::ended);
    }

    void assertEveryNodeSays(InvocationReply ended) {
        for (LabNode node : nodes.nodes()) {
            InvocationReply found = await().atMost(PATIENCE)
                    .until(() -> node.client().find(ended.id()), reply -> reply.status() == 200);
            assertThat(found.json()).isEqualTo(ended.json());
        }
    }

    static double metric(NodeClient client, String name) {
        return client.send("GET", "/metrics")
                .text()
                .lines()
                .filter(line -> line.startsWith(name + " "))
                .mapToDouble(line -> Double.parseDouble(line.substring(name.length())))
                .sum();
    }
}
