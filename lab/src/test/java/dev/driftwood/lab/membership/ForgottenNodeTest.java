package dev.driftwood.lab.membership;

import static org.assertj.core.api.Assertions.assertThatCode;

import dev.driftwood.lab.client.Retrying;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.cluster.LocalCluster;
import java.io.IOException;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class ForgottenNodeTest {
    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    @Test
    void aRequestIsAnsweredThoughItsNodeBecomesANewMember() throws IOException {
        LocalCluster cluster = LAB.start(ClusterSpec.of(1, 1).withSetting("cluster.lost_after", "5s"));
        LabNode gateway = cluster.node("c0");
        var operator = new Operator(cluster.node("s0"));
        Retrying.untilOk(Operator.PATIENCE, () -> gateway.client().send("PUT", "/box"));

        try (var upload = new PausedUpload(gateway.client(), "box/key", new byte[2])) {
            // By the end of a later request, the node is waiting for the rest of this one.
            Retrying.untilOk(Operator.PATIENCE, () -> gateway.client().put("box/later", "x"));
            gateway.pause();
            operator.awaitStatus(
                    "it is forgotten", now -> Operator.statesOf("c0", now).isEmpty());
            gateway.resume();
            operator.awaitStatus(
                    "it has joined", now -> !Operator.statesOf("c0", now).isEmpty());

            assertThatCode(() -> Objects.requireNonNull(upload.finish(), "the connection is closed"))
                    .as("its client gets an answer")
                    .doesNotThrowAnyException();
        }
    }
}
