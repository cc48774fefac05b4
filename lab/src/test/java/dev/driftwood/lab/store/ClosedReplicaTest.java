package dev.driftwood.lab.store;

import static dev.driftwood.lab.store.Box.eventually;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.driftwood.lab.client.Retrying;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LabNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class ClosedReplicaTest {
    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    private static final Duration PATIENCE = Duration.ofMinutes(1);

    @Test
    void aNodeWhoseReplicaStaysClosedSaysThatItIsDamaged() throws IOException {
        LabNode node = LAB.start(ClusterSpec.of(1, 0)).node("s0");
        Retrying.untilOk(PATIENCE, () -> node.client().createBucket("box"));
        Retrying.untilOk(PATIENCE, () -> node.client().put("box/key", "a saved value"));
        node.kill();
        try (var files = Files.walk(node.dataDir())) {
            for (Path log : files.filter(file -> file.getFileName().toString().startsWith("log_"))
                    .toList()) {
                String rotten = Files.readString(log, ISO_8859_1).replace("a saved value", "a saved valve");
                Files.writeString(log, rotten, ISO_8859_1);
            }
        }

        node.start();

        eventually().ignoreExceptions().until(() -> reasonOf(node), "damaged"::equals);
    }

    private static String reasonOf(LabNode node) {
        return node.client().send("GET", "/v1/health").json().path("reason").asText();
    }
}
