package dev.driftwood.invocation.host;

import dev.driftwood.invocation.placement.ClusterLoadView.Candidate;
import dev.driftwood.invocation.placement.MemberRing;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.replication.liveness.PeerSuspicion;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.replication.map.Member;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntFunction;
import java.util.function.Predicate;

/** The nodes that could run a leg which reads one key, by one map. No answer costs more in a larger cluster. */
final class PlacementCandidates {
    /** A draw makes do with fewer than it wants once it has looked at so many. */
    private static final int MOST_LOOKED_AT = 32;

    private final NodeId self;
    private final PeerSuspicion liveness;
    private final ClusterMap map;
    private final KeyHash key;
    private final List<NodeId> holders;
    private final List<String> racks;

    PlacementCandidates(NodeId self, PeerSuspicion liveness, ClusterMap map, KeyHash key) {
        this.self = self;
        this.liveness = liveness;
        this.map = map;
        this.key = key;
        holders = map.holders(map.shardFor(key));
        racks = holders.stream()
                .filter(holder -> !liveness.isSuspect(holder))
                .flatMap(holder -> map.member(holder).stream())
                .map(Member::rack)
                .distinct()
                .toList();
    }

    Candidate describe(NodeId node) {
        return new Candidate(node, holders.contains(node), isNearAHolder(node));
    }

    List<Candidate> holders() {
        return draw(holders.size(), holders::get, _ -> true, holders.size());
    }

    /** As many as there are holders, out of {@code count} servers. */
    List<Candidate> servers(MemberRing ring, int count) {
        int deputies = deputiesAmong(ring, count);
        IntFunction<NodeId> server = i -> i < holders.size() ? holders.get(i) : ring.deputy(key, i - holders.size());
        return draw(holders.size() + deputies, server, _ -> true, holders.size()).stream()
                .map(drawn -> new Candidate(drawn.node(), true, drawn.isNearHolder()))
                .toList();
    }

    /** Those of the nodes that take work. One that is among {@code count} servers passes for a holder. */
    List<Candidate> among(List<NodeId> nodes, MemberRing ring, int count) {
        int deputies = deputiesAmong(ring, count);
        return nodes.stream()
                .filter(node -> ring.rankOf(node, key) < ring.nodes().size()
                        && liveness.healthOf(node).mayTakeWork())
                .map(node -> new Candidate(
                        node, holders.contains(node) || ring.rankOf(node, key) < deputies, isNearAHolder(node)))
                .toList();
    }

    /** A deputy has work enough of its own, and a copy for it. So it goes by the holders alone, as they do. */
    private int deputiesAmong(MemberRing ring, int count) {
        int deputies = count >= ring.nodes().size() ? ring.nodes().size() : Math.max(0, count - holders.size());
        return !holders.contains(self) && ring.rankOf(self, key) < deputies ? 0 : deputies;
    }

    /** At most one, which is as likely to be drawn from the holders' racks as from the whole cluster. */
    List<Candidate> bystander(MemberRing ring) {
        List<List<NodeId>> from = ThreadLocalRandom.current().nextBoolean()
                ? racks.stream().map(ring::nodesIn).toList()
                : List.of(ring.nodes());
        int count = from.stream().mapToInt(List::size).sum();
        return draw(count, i -> nodeAt(from, i), node -> !holders.contains(node), 1);
    }

    private static NodeId nodeAt(List<List<NodeId>> racks, int index) {
        List<NodeId> first = racks.getFirst();
        return index < first.size() ? first.get(index) : nodeAt(racks.subList(1, racks.size()), index - first.size());
    }

    private boolean isNearAHolder(NodeId node) {
        return map.member(node).map(Member::rack).filter(racks::contains).isPresent();
    }

    /** The first steps of a Fisher-Yates shuffle of {@code count} nodes, which notes only the places that it has swapped. */
    private List<Candidate> draw(int count, IntFunction<NodeId> nodeAt, Predicate<NodeId> fits, int wanted) {
        Map<Integer, Integer> swapped = new HashMap<>();
        List<NodeId> drawn = new ArrayList<>();
        for (int i = 0; i < Math.min(count, MOST_LOOKED_AT) && drawn.size() < wanted; i++) {
            int place = ThreadLocalRandom.current().nextInt(i, count);
            NodeId node = nodeAt.apply(swapped.getOrDefault(place, place));
            swapped.put(place, swapped.getOrDefault(i, i));
            if (!node.equals(self)
                    && !drawn.contains(node)
                    && fits.test(node)
                    && liveness.healthOf(node).mayTakeWork()) {
                drawn.add(node);
            }
        }
        return drawn.stream().map(this::describe).toList();
    }
}
