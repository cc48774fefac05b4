package dev.driftwood.store.copy;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.net.identity.NodeId;
import dev.driftwood.store.wire.Upstream;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DistributionTreeTest {
    private static final int RACKS = 15;
    private static final List<NodeId> HOLDERS = List.of(node(0), node(1), node(2));

    private final DistributionTree tree = new DistributionTree();

    @Test
    void sixHundredCopiesCrossEachUplinkOnceInAShallowNarrowTree() {
        Map<NodeId, Upstream> upstreams = new HashMap<>();
        IntStream.range(3, 603).forEach(i -> upstreams.put(node(i), join(i)));

        long intoOtherRacks = upstreams.entrySet().stream()
                .filter(each -> each.getValue().getNode().isEmpty()
                        ? each.getKey().disk() % RACKS >= HOLDERS.size()
                        : !rackOf(NodeId.parse(each.getValue().getNode())).equals(rackOf(each.getKey())))
                .count();
        Map<String, Long> children = upstreams.values().stream().collect(groupingBy(Upstream::getNode, counting()));

        assertThat(intoOtherRacks).isEqualTo(RACKS - HOLDERS.size());
        assertThat(upstreams.values()).allMatch(upstream -> upstream.getDepth() <= 8);
        assertThat(children.remove("")).as("fetching from the three holders").isLessThanOrEqualTo(21);
        assertThat(Collections.max(children.values())).isLessThanOrEqualTo(7);
    }

    @Test
    void racksWithoutAHolderDrawOnDifferentHolders() {
        assertThat(List.of(join(3), join(4), join(5))).map(Upstream::getHolder).doesNotHaveDuplicates();
    }

    @Test
    void aNodeThatJoinsAgainIsNotPutUnderItsOwnChild() {
        join(5);
        assertThat(join(5 + RACKS).getNode()).isEqualTo(node(5).toString());

        assertThat(join(5).getNode()).isEmpty();
    }

    private Upstream join(int node) {
        return tree.join(node(node), HOLDERS, DistributionTreeTest::rackOf, _ -> true);
    }

    private static String rackOf(NodeId node) {
        return "r" + node.disk() % RACKS;
    }

    private static NodeId node(int number) {
        return new NodeId("n" + number, number);
    }
}
