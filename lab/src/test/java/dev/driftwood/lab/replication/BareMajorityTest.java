package dev.driftwood.lab.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.driftwood.lab.client.Retrying;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Three nodes are the hard case for an honest disk: with one dead, only one witness is left to confirm it. */
class BareMajorityTest {
    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    private static final Duration PATIENCE = Duration.ofMinutes(1);
    private static final Pattern ADVICE = Pattern.compile("create the file (\\S+)");
    private static final String KEY = "box/key";

    @Test
    void whicheverTwoNodesAreUpServeAsLongAsTheirMachinesHaveNotRebooted() {
        LocalCluster cluster = start();
        LabNode survivor = cluster.node("s0");
        LabNode first = cluster.node("s1");
        LabNode second = cluster.node("s2");

        first.kill();
        write(survivor, "without the first");
        second.kill();
        assertThat(survivor.client().get(KEY).status()).isEqualTo(503);

        first.start();
        assertThat(read(first)).isEqualTo("without the first");
        write(first, "without the second");

        first.kill();
        second.start();
        assertThat(read(second)).isEqualTo("without the second");

        cluster.killAll();
        first.start();
        second.start();
        assertThat(read(first)).isEqualTo("without the second");
        write(first, "without the survivor");
    }

    @Test
    void afterAPowerCutThatOneOfThreeDoesNotSurviveTheOthersSayWhatTheyNeed() throws IOException {
        LocalCluster cluster = start();
        cluster.powerOffAll();
        List<LabNode> survivors = cluster.nodes().subList(0, 2);
        survivors.forEach(LabNode::start);

        for (LabNode node : survivors) {
            Matcher advice = await().atMost(PATIENCE).until(() -> ADVICE.matcher(node.log()), Matcher::find);
            Files.createFile(Path.of(advice.group(1)));
        }
        assertThat(read(survivors.getFirst())).isEqualTo("saved");
        write(survivors.getLast(), "and going on");
    }

    private static LocalCluster start() {
        LocalCluster cluster = LAB.start(ClusterSpec.of(3, 0));
        Retrying.untilOk(PATIENCE, () -> cluster.client().createBucket("box"));
        write(cluster.node("s0"), "saved");
        return cluster;
    }

    private static void write(LabNode node, String value) {
        Retrying.untilOk(PATIENCE, () -> node.client().put(KEY, value));
    }

    private static String read(LabNode node) {
        return Retrying.untilOk(PATIENCE, () -> node.client().get(KEY)).text();
    }
}
