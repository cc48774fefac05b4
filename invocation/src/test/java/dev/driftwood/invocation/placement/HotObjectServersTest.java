package dev.driftwood.invocation.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.net.identity.NodeId;
import dev.driftwood.replication.map.KeyHash;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HotObjectServersTest {
    private static final LegForecast THUMBNAIL =
            new LegForecast(6 << 20, Duration.ofMillis(48).toNanos());
    private static final KeyHash CAT = KeyHash.of("photos/cat");

    private final List<NodeId> nodes =
            new Random(1).longs(600).mapToObj(disk -> new NodeId("n", disk)).toList();

    @Test
    void noMemberSpendsMoreThanAQuarterOfItsCoresOnTheObject() {
        assertThat(HotObjectServers.countFor(0, THUMBNAIL, 2)).isZero();
        assertThat(HotObjectServers.countFor(400, THUMBNAIL, 2)).isEqualTo(40);
        assertThat(HotObjectServers.countFor(400, THUMBNAIL, 8)).isEqualTo(10);
    }

    @Test
    void workThatComputesForLongGetsNoDeputiesWhoseCopiesWouldHardlyBeRead() {
        assertThat(HotObjectServers.countFor(
                        30, new LegForecast(6 << 20, Duration.ofSeconds(2).toNanos()), 2))
                .isEqualTo(6);
    }

    @Test
    void gatewaysAgreeOnTheDeputiesThoughOneHasLostANode() {
        List<NodeId> deputies = ranked(CAT, nodes.stream()).subList(0, 10);
        NodeId lost = deputies.getFirst();

        assertThat(ranked(CAT, nodes.reversed().stream().filter(node -> !node.equals(lost))))
                .startsWith(deputies.subList(1, 10).toArray(NodeId[]::new));
        assertThat(ranked(KeyHash.of("photos/dog"), nodes.stream()).subList(0, 10))
                .doesNotContainAnyElementsOf(deputies.subList(0, 3));
    }

    private static List<NodeId> ranked(KeyHash key, Stream<NodeId> members) {
        var ring = new MemberRing(members.collect(Collectors.toMap(node -> node, _ -> "rack")));
        return IntStream.range(0, ring.nodes().size())
                .mapToObj(rank -> ring.deputy(key, rank))
                .toList();
    }
}
