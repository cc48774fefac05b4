package dev.driftwood.lab.http;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.base.Deadline;
import dev.driftwood.client.NodeClient;
import dev.driftwood.lab.client.Retrying;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.cluster.LocalCluster;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class PhaseLogTest {
    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    private static final Duration PATIENCE = Duration.ofMinutes(1);

    @Test
    void theNodesLogsSayWhereACallsTimeWent() {
        LocalCluster cluster =
                LAB.start(ClusterSpec.of(3, 0).withSetting("log.phases", "on")).deployShippedFunctions("sample");
        NodeClient client = cluster.node("s0").client();
        Retrying.untilOk(PATIENCE, () -> client.createBucket("test"));
        client.put("test/source", new byte[2 << 20]).orThrow();
        String arguments =
                "{\"source\": \"test/source\", \"output\": \"test/output\", \"offset\": 0, \"length\": 4096}";

        assertThat(client.invokeAs("timed", "sample", arguments).succeeded()).isTrue();

        Deadline.after(PATIENCE).await(() -> logsOf(cluster).contains(" commit="));
        assertThat(logsOf(cluster))
                .containsPattern("send timed admission=\\d+ outcome=\\d+")
                .containsPattern("attempt timed arrival=\\d+ queue=\\d+ compute=\\d+")
                .containsPattern("attempt timed .* look_up=\\d+")
                .containsPattern("attempt timed .* (disk|pull)=\\d+")
                .containsPattern("attempt timed .* write=\\d+ commit=\\d+");
    }

    private static String logsOf(LocalCluster cluster) {
        return cluster.nodes().stream().map(LabNode::log).collect(joining());
    }
}
