package dev.driftwood.cluster.balance;

import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.map.GroupPlacement;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Evens out preferred leaders. A node can pass a leadership only to another replica of that shard, which may be just as
 * busy. So this looks for a chain of hand-overs that ends at an idler node, and leaves all in between as they were.
 */
final class LeaderBalancer {
    private record Handover(ReplicaCandidate from, GroupId shard) {}

    private LeaderBalancer() {}

    static void evenOut(DraftMap draft) {
        boolean changed;
        do {
            changed = false;
            int fewest = draft.hosts().stream()
                    .filter(host -> !host.silent)
                    .mapToInt(host -> host.leads)
                    .min()
                    .orElse(0);
            int most = draft.hosts().stream().mapToInt(host -> host.leads).max().orElse(0);
            var deadEnds = new HashSet<ReplicaCandidate>();
            // The busiest go first, so that a leadership is not passed on twice.
            for (int leads = most; leads >= fewest + 2 && !changed; leads--) {
                for (ReplicaCandidate host : draft.hosts()) {
                    changed |= host.leads == leads && !host.silent && relieve(draft, host, deadEnds);
                }
            }
        } while (changed);
    }

    /**
     * Searches breadth first, so the chain is as short as can be.
     *
     * @param deadEnds the nodes that a search from one as busy has passed in vain
     */
    private static boolean relieve(DraftMap draft, ReplicaCandidate busy, Set<ReplicaCandidate> deadEnds) {
        var reachedBy = new HashMap<ReplicaCandidate, Handover>();
        var frontier = new ArrayDeque<>(List.of(busy));
        while (!frontier.isEmpty()) {
            ReplicaCandidate from = frontier.remove();
            for (GroupId shard : from.shards) {
                GroupPlacement group = draft.group(shard);
                if (!group.preferredLeader().equals(from.id)) {
                    continue;
                }
                for (ReplicaCandidate to : draft.hostsAmong(group.wanted())) {
                    if (to.silent
                            || to.equals(busy)
                            || deadEnds.contains(to)
                            || reachedBy.putIfAbsent(to, new Handover(from, shard)) != null) {
                        continue;
                    }
                    if (to.leads <= busy.leads - 2) {
                        handOverAlong(draft, reachedBy, to);
                        return true;
                    }
                    frontier.add(to);
                }
            }
        }
        deadEnds.add(busy);
        deadEnds.addAll(reachedBy.keySet());
        return false;
    }

    private static void handOverAlong(DraftMap draft, Map<ReplicaCandidate, Handover> reachedBy, ReplicaCandidate end) {
        ReplicaCandidate to = end;
        for (Handover step = reachedBy.get(to); step != null; step = reachedBy.get(to)) {
            GroupPlacement group = draft.group(step.shard());
            draft.put(group.withWanted(group.wanted(), to.id));
            to = step.from();
        }
    }
}
