package dev.driftwood.lab.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.driftwood.client.Response;
import dev.driftwood.cluster.membership.ClusterStatus;
import dev.driftwood.lab.client.Retrying;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.tooling.Json;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;

/** What an operator does and sees, through one node's public API. */
record Operator(LabNode console) {
    static final Duration PATIENCE = Duration.ofMinutes(3);

    ClusterStatus status() {
        return Json.parse(
                Retrying.untilOk(PATIENCE, () -> console.client().send("GET", "/v1/cluster"))
                        .text(),
                ClusterStatus.class);
    }

    Response drain(String name) {
        return await().pollDelay(Duration.ZERO)
                .atMost(PATIENCE)
                .until(
                        () -> console.client().send("POST", "/v1/nodes/" + name + "/drain"),
                        response -> !response.worthRetrying());
    }

    ClusterStatus awaitStatus(String what, Predicate<ClusterStatus> condition) {
        return await(what).pollDelay(Duration.ZERO).atMost(PATIENCE).until(this::status, condition);
    }

    /** Waits until the cluster is whole and at rest on exactly these storage nodes, and checks that it is even. */
    ClusterStatus awaitSettledOn(String... names) {
        ClusterStatus status = awaitStatus(
                "settled on " + List.of(names),
                now -> now.settled()
                        && holders(now).stream()
                                .map(ClusterStatus.Node::name)
                                .toList()
                                .equals(List.of(names)));
        var replicas =
                holders(status).stream().mapToInt(ClusterStatus.Node::replicas).summaryStatistics();
        assertThat(replicas.getSum()).isEqualTo((long) status.shards() * Math.min(3, names.length));
        assertThat(replicas.getMax() - replicas.getMin()).as("%s", status).isLessThan(2);
        assertThat(status.mapGroup()).isSubsetOf(names);
        return status;
    }

    static List<String> statesOf(String name, ClusterStatus status) {
        return status.nodes().stream()
                .filter(node -> node.name().equals(name))
                .map(ClusterStatus.Node::state)
                .toList();
    }

    static List<String> ids(ClusterStatus status) {
        return status.nodes().stream().map(ClusterStatus.Node::id).toList();
    }

    private static List<ClusterStatus.Node> holders(ClusterStatus status) {
        return status.nodes().stream().filter(node -> node.replicas() > 0).toList();
    }
}
