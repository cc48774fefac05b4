package dev.driftwood.replication.witness;

import dev.driftwood.net.identity.NodeId;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.GroupPlacement;
import dev.driftwood.replication.map.Member;
import dev.driftwood.replication.map.ShardId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Chooses a disk's witnesses, and how many of them a round needs. Any choice would be safe, so this decides only who has to
 * wait. Running nodes come first: a round needs few witnesses out of many, and a restart must therefore hear from nearly all.
 *
 * <p>The <em>candidates</em> are all the other nodes that hold shards, or {@value #MOST_WITNESSES} of them in a large cluster.
 * Compute nodes are never among them, because they can all fail at no cost to any shard. A round needs two. With one, any
 * single node that stayed down would hold up every restart. With the full number of candidates, a round needs three.
 *
 * <p>Candidates that are absent are marked so, and those that are lost are left out, so that a long outage does not hold up restarts. The invariant, which limits
 * both that and the size of the write quorum, is that <b>the shards cannot all keep their majorities unless a write quorum
 * survives</b>. Of two witnesses that vote in the same shard, at least one survives such a fault. So the survivors are a
 * vertex cover of the graph of those pairs, and the write quorum is never larger than the smallest cover.
 */
final class WitnessSelector {
    static final int MOST_WITNESSES = 18;

    private static final int LARGEST_WRITE_QUORUM = 3;
    private static final int USUAL_WRITE_QUORUM = 2;

    /** A large cluster's candidates are picked from this many nodes, which is enough to spread them over its racks. */
    private static final int SHORTLIST = 4 * MOST_WITNESSES;

    private final ClusterMap map;
    private final List<NodeId> candidates;

    /** Each element has two bits set, for two candidates that vote in one shard and will both stay in it. */
    private final List<Integer> pairsInOneShard;

    WitnessSelector(NodeId self, ClusterMap map) {
        this.map = map;
        this.candidates = candidatesOf(self, map);
        this.pairsInOneShard = candidates.stream()
                .flatMap(candidate -> map.groupsOn(candidate).stream())
                .filter(group -> group.id() instanceof ShardId)
                .distinct()
                .flatMap(shard -> pairsIn(shard).stream())
                .distinct()
                .toList();
    }

    long epoch() {
        return map.epoch();
    }

    /** The first few hold one shard, and so are in different racks. */
    List<NodeId> candidates() {
        return candidates;
    }

    /** There are no witnesses only if there are no candidates. */
    WitnessQuorum without(Set<NodeId> absent) {
        List<NodeId> unwanted = candidates.stream()
                .filter(node ->
                        absent.contains(node) || map.member(node).orElseThrow().lost())
                .toList();
        int chosen = (1 << candidates.size()) - 1;
        int needed = Math.min(
                candidates.size() == MOST_WITNESSES ? LARGEST_WRITE_QUORUM : USUAL_WRITE_QUORUM,
                candidates.size() - unwanted.size());
        while (needed > 1 && !leavesAtLeast(needed, chosen)) {
            needed--;
        }
        needed = Math.max(needed, Math.min(1, candidates.size()));
        var witnesses = new ArrayList<>(candidates);
        for (NodeId node : unwanted) {
            if (map.member(node).orElseThrow().lost() && leavesAtLeast(needed, chosen & ~bitOf(node))) {
                chosen &= ~bitOf(node);
                witnesses.remove(node);
            }
        }
        var marked = new HashSet<NodeId>();
        for (NodeId node : unwanted) {
            if (witnesses.contains(node) && leavesAtLeast(WitnessQuorum.presentIn(needed), chosen & ~bitOf(node))) {
                chosen &= ~bitOf(node);
                marked.add(node);
            }
        }
        return WitnessQuorum.of(witnesses, needed, map).withAbsent(marked);
    }

    /** Whether every fault that leaves each shard a majority leaves so many of these candidates. */
    private boolean leavesAtLeast(int survivors, int nodes) {
        if (survivors == 0) {
            return true;
        }
        for (int pair : pairsInOneShard) {
            if ((pair & nodes) == pair) {
                return leavesAtLeast(survivors - 1, nodes & ~Integer.lowestOneBit(pair))
                        && leavesAtLeast(survivors - 1, nodes & ~Integer.highestOneBit(pair));
            }
        }
        return false;
    }

    /** Only voters that will stay count, so that the invariant holds before, during and after a move. */
    private List<Integer> pairsIn(GroupPlacement shard) {
        List<Integer> staying = shard.voters().stream()
                .filter(voter -> shard.wanted().contains(voter) && candidates.contains(voter))
                .map(this::bitOf)
                .toList();
        return staying.stream()
                .flatMap(one -> staying.stream().filter(other -> other < one).map(other -> one | other))
                .toList();
    }

    private int bitOf(NodeId candidate) {
        return 1 << candidates.indexOf(candidate);
    }

    /**
     * Takes the hosts of shard after shard. Their order differs from disk to disk, which spreads the work of
     * witnessing. No rack gives a third node until every rack has given two, so that a restart can do without a rack if there are enough.
     */
    private static List<NodeId> candidatesOf(NodeId self, ClusterMap map) {
        List<GroupPlacement> shards = map.groups().stream()
                .filter(group -> group.id() instanceof ShardId)
                .sorted(Comparator.comparingLong(shard -> self.lotFor(shard.id().value())))
                .toList();
        var turns = new LinkedHashMap<NodeId, Integer>();
        var takenFromRack = new HashMap<String, Integer>();
        for (int i = 0; i < shards.size() && turns.size() < SHORTLIST; i++) {
            for (Member host : hostsOf(shards.get(i), map)) {
                // A member with the same name is this node's former disk, which will never answer.
                if (!host.name().equals(self.name()) && !turns.containsKey(host.id())) {
                    int turn = takenFromRack.merge(host.rack(), 1, Integer::sum);
                    // A lost member must not take the place of one that can answer.
                    turns.put(host.id(), host.lost() ? Integer.MAX_VALUE : Math.max(turn, LARGEST_WRITE_QUORUM - 1));
                }
            }
        }
        return turns.entrySet().stream()
                .sorted(Comparator.comparingInt(Map.Entry::getValue))
                .limit(MOST_WITNESSES)
                .map(Map.Entry::getKey)
                .toList();
    }

    private static List<Member> hostsOf(GroupPlacement shard, ClusterMap map) {
        return shard.hosts().stream().flatMap(host -> map.member(host).stream()).toList();
    }
}
