package dev.driftwood.lab.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.driftwood.lab.cluster.LabNode;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;

/**
 * A drain and a split that an {@link OldCluster} begins and cannot end. A debugger tells each leader that the child has
 * committed nothing yet. So the child is made and elects a leader, and the parent stays frozen.
 *
 * @param before the cluster's status before either
 */
record HeldMoveAndSplit(OldCluster old, LabNode leaving, JsonNode before) {
    /** At this rate no newcomer gets a shard's files, so the moves wait for their promotions. */
    static final String SLOW_REPAIR = "store.repair_rate = 1k";

    void begin(Breakpoints breakpoints) {
        var isReached = new AtomicBoolean();
        String splitter = old.release().isV37()
                ? "dev.driftwood.cluster.consensus.replica.Birth"
                : "dev.driftwood.replication.replica.SplitExecutor";
        breakpoints.add(splitter, "childHasCommitted", thread -> {
            thread.forceEarlyReturn(thread.virtualMachine().mirrorOf(false));
            isReached.set(true);
            return true;
        });
        String splitting = "/v1/objects/" + anObjectThatLeaves() + "/split";
        Api.until(() -> leaving.client().send("POST", splitting), reply -> reply.status() != 503);
        Api.until(isReached::get, Boolean::booleanValue);
        Api.of(leaving).send("POST", "/v1/nodes/" + leaving.name() + "/drain", "");
        Api.until(this::logs, logs -> logs.contains("and listeners [s"));
    }

    void assertStillMoving() {
        assertThat(Api.of(leaving).json("/v1/cluster").path("moving").asInt()).isPositive();
    }

    void assertNoSplitHasEnded() {
        assertThat(logs()).as("no split has ended").doesNotContainPattern("Split .* off");
    }

    /** Returns the nodes that stay. */
    List<LabNode> assertBothEndAt(Api api) {
        JsonNode after = api.awaitSettled();
        assertThat(after.path("shards").asInt()).isEqualTo(before.path("shards").asInt() + 1);
        assertThat(after.path("nodes").valueStream())
                .filteredOn(node -> node.path("name").asText().equals(leaving.name()))
                .allMatch(node -> node.path("replicas").asInt(-1) == 0);
        List<LabNode> staying =
                old.lab().nodes().stream().filter(node -> !node.equals(leaving)).toList();
        old.assertStillTheSameMembers(staying, after);
        return staying;
    }

    private String anObjectThatLeaves() {
        return Stream.iterate(0, i -> i + 1)
                .map(i -> "kept/small/" + i)
                .filter(object -> leaving.client().replicas(object).nodes().contains(leaving.name()))
                .findFirst()
                .orElseThrow();
    }

    private String logs() {
        return String.join("", old.lab().nodes().stream().map(LabNode::log).toList());
    }
}
