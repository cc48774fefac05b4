package dev.driftwood.invocation.placement;

import dev.driftwood.net.identity.NodeId;
import dev.driftwood.replication.map.KeyHash;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The nodes that take work, arranged once for each map, so that no decision has to walk over them all. Immutable. */
public final class MemberRing {
    private final List<NodeId> nodes;
    private final long[] positions;
    private final Map<String, List<NodeId>> byRack = new HashMap<>();

    public MemberRing(Map<NodeId, String> racks) {
        nodes = racks.keySet().stream()
                .sorted(Comparator.comparingLong(MemberRing::positionOf))
                .toList();
        positions = nodes.stream().mapToLong(MemberRing::positionOf).toArray();
        nodes.forEach(node ->
                byRack.computeIfAbsent(racks.get(node), _ -> new ArrayList<>()).add(node));
    }

    public List<NodeId> nodes() {
        return nodes;
    }

    public List<NodeId> nodesIn(String rack) {
        return byRack.getOrDefault(rack, List.of());
    }

    /**
     * An object's deputies are the nodes that follow its hash on the ring, so one that comes or goes changes no other's turn.
     *
     * @param rank from 0, and less than the number of nodes
     */
    public NodeId deputy(KeyHash key, int rank) {
        return nodes.get((placeAfter(key) + rank) % nodes.size());
    }

    /** The inverse of {@link #deputy}, or the number of nodes for one that is not on the ring. */
    public int rankOf(NodeId node, KeyHash key) {
        int place = Arrays.binarySearch(positions, positionOf(node));
        return place < 0 ? nodes.size() : Math.floorMod(place - placeAfter(key), nodes.size());
    }

    private int placeAfter(KeyHash key) {
        int found = Arrays.binarySearch(positions, key.value());
        return found >= 0 ? found : -found - 1;
    }

    private static long positionOf(NodeId node) {
        return node.lotFor(0);
    }
}
