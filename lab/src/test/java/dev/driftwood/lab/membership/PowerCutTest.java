package dev.driftwood.lab.membership;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.driftwood.client.NodeClient;
import dev.driftwood.cluster.membership.ClusterStatus;
import dev.driftwood.lab.client.Retrying;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.cluster.LocalCluster;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class PowerCutTest {
    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    /** The documented 30 s, and time for the change. */
    private static final Duration LONG_ENOUGH_TO_BE_LEFT_OUT = Duration.ofSeconds(36);

    @Test
    void killingEveryNodeAtOnceUnderLoadLosesNothingAndTheSameMembersStartAgain() {
        LocalCluster cluster = LAB.start(ClusterSpec.of(4, 0));
        var operator = new Operator(cluster.node("s0"));
        ClusterStatus before = operator.awaitSettledOn("s0", "s1", "s2", "s3");

        try (var writers = new Writers(cluster)) {
            for (int cut = 0; cut < 2; cut++) {
                writers.awaitMore(60);
                cluster.powerOffAll();
                cluster.start();
            }
            writers.awaitMore(20);

            writers.assertNothingSavedIsLost(cluster.node("s3").client());
        }
        assertThat(operator.awaitSettledOn("s0", "s1", "s2", "s3"))
                .as("nothing moved, and nobody rejoined")
                .isEqualTo(before);
    }

    /** The others have marked the two as absent witnesses by the time that the power fails. */
    @Test
    void nodesStartAndServeWhileTheMapHasNoMajority() {
        var story = new MapOutage();
        story.away.forEach(LabNode::kill);
        await("the others go on without them")
                .atMost(Operator.PATIENCE)
                .during(LONG_ENOUGH_TO_BE_LEFT_OUT)
                .until(() -> story.back.stream().allMatch(LabNode::isRunning));

        story.cutPower();

        story.assertThatTheOthersServe();
    }

    @Test
    void ifOnlyTheProcessesWereKilledAnyMajorityStartsByItself() {
        var story = new MapOutage();

        story.cluster.killAll();
        story.back.forEach(LabNode::start);

        story.assertThatTheOthersServe();
    }

    /** Any of the others could have been running with just those two, on one side of a cut, and have been restored since. */
    @Test
    void ifTwoNodesFailWithThePowerTheOthersWaitForThemOrForAnOperator() {
        var story = new MapOutage();

        story.cutPower();

        for (LabNode node : story.back) {
            await().atMost(Operator.PATIENCE)
                    .ignoreExceptions()
                    .until(() -> reasonOf(node), "waiting_for_witnesses"::equals);
        }
        assertThat(story.client.get(story.object).status()).isEqualTo(503);
        String names = story.back.stream().map(LabNode::name).collect(joining(","));
        Retrying.untilOk(Operator.PATIENCE, () -> story.client.send("POST", "/v1/nodes/" + names + "/trust"));
        story.assertThatTheOthersServe();
    }

    private static String reasonOf(LabNode node) {
        return node.client().send("GET", "/v1/health").json().path("reason").asText();
    }

    /** Six storage nodes in three racks, of which two of the map's three voters will not return. */
    private static final class MapOutage {
        final LocalCluster cluster = LAB.start(ClusterSpec.of(6, 0).withRacks(3));
        final List<LabNode> away;
        final List<LabNode> back;
        final NodeClient client;
        final String object;

        MapOutage() {
            ClusterStatus before = new Operator(cluster.node("s0")).awaitSettledOn("s0", "s1", "s2", "s3", "s4", "s5");
            assertThat(before.mapGroup()).hasSize(3);
            List<String> names = before.mapGroup().subList(0, 2);
            away = names.stream().map(cluster::node).toList();
            back = cluster.nodes().stream().filter(node -> !away.contains(node)).toList();
            client = back.getFirst().client();
            object = IntStream.range(0, 1000)
                    .mapToObj(i -> "photos/" + i)
                    .filter(name -> client.replicas(name).nodes().stream()
                                    .filter(names::contains)
                                    .count()
                            == 1)
                    .findFirst()
                    .orElseThrow();
            Retrying.untilOk(Operator.PATIENCE, () -> client.createBucket("photos"));
            Retrying.untilOk(Operator.PATIENCE, () -> client.put(object, "before"));
        }

        void cutPower() {
            cluster.powerOffAll();
            back.forEach(LabNode::start);
        }

        void assertThatTheOthersServe() {
            assertThat(Retrying.untilOk(Operator.PATIENCE, () -> client.get(object))
                            .text())
                    .isEqualTo("before");
            Retrying.untilOk(Operator.PATIENCE, () -> client.put(object, "after"));
            assertThat(new Operator(back.getLast()).status().settled()).isFalse();
        }
    }
}
