package dev.driftwood.store.copy;

import dev.driftwood.net.identity.NodeId;
import dev.driftwood.store.wire.Upstream;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Who fetches one file from whom, as one of its holders remembers it. Each newcomer is put where bytes will reach it
 * soonest: in its own rack if anyone there has them, so they cross each uplink once, and under whoever has the fewest
 * steps above and nodes below. So the holders' load and the tree's depth both grow with the logarithm of its size.
 * Thread-safe.
 */
final class DistributionTree {
    private final Map<NodeId, Place> places = new HashMap<>();

    private record Place(NodeId node, int depth, int children) {}

    /** @param usable false for a node that should not be fetched from just now */
    synchronized Upstream join(
            NodeId newcomer, Iterable<NodeId> holders, Function<NodeId, String> rackOf, Predicate<NodeId> usable) {
        holders.forEach(holder -> places.putIfAbsent(holder, new Place(holder, 0, 0)));
        // A node that comes back keeps above those that were put under it.
        int limit = places.containsKey(newcomer) ? places.get(newcomer).depth() : Integer.MAX_VALUE;
        String rack = rackOf.apply(newcomer);
        Place parent = places.values().stream()
                .filter(place -> place.depth() < limit && usable.test(place.node()))
                .min(Comparator.comparing(
                                (Place place) -> !rackOf.apply(place.node()).equals(rack))
                        .thenComparingInt(place -> place.depth() + place.children())
                        .thenComparingInt(Place::depth))
                .orElse(null);
        if (parent == null) {
            return Upstream.getDefaultInstance();
        }
        places.put(parent.node(), new Place(parent.node(), parent.depth(), parent.children() + 1));
        places.put(newcomer, new Place(newcomer, parent.depth() + 1, 0));
        Upstream.Builder upstream = Upstream.newBuilder().setDepth(parent.depth() + 1);
        String node = parent.node().toString();
        return (parent.depth() == 0 ? upstream.setHolder(node) : upstream.setNode(node)).build();
    }
}
