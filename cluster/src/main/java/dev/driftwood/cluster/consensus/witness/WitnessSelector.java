package dev.driftwood.cluster.consensus.witness;

import static java.util.Comparator.comparing;

import dev.driftwood.cluster.identity.NodeId;
import dev.driftwood.cluster.map.ClusterMap;
import dev.driftwood.cluster.map.Group;
import dev.driftwood.cluster.map.Member;
import dev.driftwood.cluster.map.ShardId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Chooses a disk's witnesses so that they are never less available than the shards. Any choice would be safe.
 *
 * <p>The invariant is that enough witnesses to stop a round cannot fail without some shard losing its majority too. The
 * witnesses are therefore the voters of two shards. While both shards have a majority, at most two of those nodes are
 * down. Six witnesses can do without three, and the four or five that a small cluster has can do without two. A cluster
 * that is too small even for that uses the other voters of a single shard, of which a round can do without one.
 *
 * <p>Silent nodes are avoided only by choosing other shards, and never by giving up that shape. So however many faults
 * came before, a rack holds no more witnesses than it holds voters of those two shards. Compute nodes are never chosen,
 * because they can all fail at no cost to any shard.
 *
 * <p>Of a shard that is moving, only the voters that will stay are chosen, so that the invariant holds before, during and
 * after the move. Where only one other voter stays, the leaving one is kept until the newcomer votes, and the witnesses
 * change while the shard has all four.
 *
 * @param silent nodes that have lately failed to answer this one
 */
record WitnessSelector(NodeId self, ClusterMap map, WitnessQuorum current, Set<NodeId> silent) {
    private static final int VOTERS_OF_A_SHARD = 3;

    /** Fewer witnesses than this cannot do without two, so they must all come from one shard. */
    private static final int FEWEST_FROM_TWO_SHARDS = 4;

    /** Only pairs among this many of the most promising shards are compared. */
    private static final int SHORTLIST = 32;

    private static final Comparator<Candidate> MOST_PROMISING_FIRST = comparing(Candidate::isSettled)
            .thenComparingInt(Candidate::healthy)
            .thenComparingInt(Candidate::retained)
            .reversed()
            .thenComparingLong(Candidate::lot);

    /** Size comes before health, because a silent witness that returns may be the one that a restart needs. */
    private static final Comparator<Candidate> BEST_FIRST = comparing(Candidate::canConfirmRounds)
            .thenComparing(Candidate::isSettled)
            .thenComparingInt(Candidate::staying)
            .thenComparingInt(Candidate::spare)
            .thenComparingInt(Candidate::retained)
            .reversed()
            .thenComparingLong(Candidate::lot);

    /**
     * Some nodes that could be witnesses together, and counts of those among them that have each quality.
     *
     * @param isSettled none of them is about to leave the shard that it was chosen by
     * @param answering neither silent nor lost
     * @param staying neither lost nor draining. Nodes that were drained are likely to be switched off together
     * @param healthy both answering and staying
     * @param retained witnesses already
     * @param lot differs from disk to disk, so that the work of witnessing is spread evenly
     */
    private record Candidate(
            List<NodeId> nodes, boolean isSettled, int answering, int staying, int healthy, int retained, long lot) {
        boolean canConfirmRounds() {
            return answering >= WitnessQuorum.writeQuorumOf(nodes.size());
        }

        int spare() {
            return healthy - WitnessQuorum.writeQuorumOf(nodes.size());
        }
    }

    /** The best witnesses to have. There are none only if no shard has a voter on another node. */
    WitnessQuorum best() {
        if (cannotBeBettered()) {
            return WitnessQuorum.of(current.members(), map);
        }
        List<Candidate> shards = shortlist();
        var choices = new ArrayList<>(shards);
        for (int i = 0; i < shards.size(); i++) {
            Candidate first = shards.get(i);
            for (Candidate second : shards.subList(0, i)) {
                List<NodeId> nodes = union(first.nodes(), second.nodes());
                if (nodes.size() >= FEWEST_FROM_TWO_SHARDS) {
                    choices.add(rate(nodes, first.isSettled() && second.isSettled()));
                }
            }
        }
        return WitnessQuorum.of(
                choices.stream().min(BEST_FIRST).map(Candidate::nodes).orElse(List.of()), map);
    }

    /** Whether the current witnesses keep the invariant, and will once the moves that are under way are done. */
    boolean keepsInvariant() {
        List<NodeId> nodes = List.copyOf(current.members());
        var pairsInOneShard = new ArrayList<Integer>();
        for (int i = 0; i < nodes.size(); i++) {
            for (int j = 0; j < i; j++) {
                if (shareShard(nodes.get(i), nodes.get(j))) {
                    pairsInOneShard.add(1 << i | 1 << j);
                }
            }
        }
        int enoughToStopRounds = nodes.size() - WitnessQuorum.writeQuorumOf(nodes.size()) + 1;
        for (int subset = 0; subset < 1 << nodes.size(); subset++) {
            int failed = subset;
            if (Integer.bitCount(failed) == enoughToStopRounds
                    && pairsInOneShard.stream().noneMatch(pair -> (pair & failed) == pair)) {
                return false;
            }
        }
        return !nodes.isEmpty();
    }

    /** The usual case, which spares a large cluster a search of all its shards at every change of the map. */
    private boolean cannotBeBettered() {
        List<List<NodeId>> whole = current.members().stream()
                .flatMap(witness -> map.groupsOn(witness).stream())
                .filter(group -> group.id() instanceof ShardId && group.isSettled())
                .map(Group::voters)
                .filter(voters -> current.members().containsAll(voters)
                        && rate(voters, true).healthy() == VOTERS_OF_A_SHARD)
                .toList();
        return whole.stream().anyMatch(one -> whole.stream().anyMatch(other -> Collections.disjoint(one, other)));
    }

    private boolean shareShard(NodeId one, NodeId other) {
        return map.groupsOn(one).stream()
                .anyMatch(group -> group.id() instanceof ShardId
                        && group.voters().containsAll(List.of(one, other))
                        && group.wanted().containsAll(List.of(one, other)));
    }

    private List<Candidate> shortlist() {
        var seen = new HashSet<List<NodeId>>();
        return map.groups().stream()
                .filter(group -> group.id() instanceof ShardId)
                .map(this::candidateOf)
                .sorted(MOST_PROMISING_FIRST)
                .filter(shard -> !shard.nodes().isEmpty() && seen.add(shard.nodes()))
                .limit(SHORTLIST)
                .toList();
    }

    /** One voter that stays is no choice by itself, because the shard can do without it. */
    private Candidate candidateOf(Group shard) {
        List<NodeId> others = shard.voters().stream()
                .filter(voter -> !voter.equals(self) && map.member(voter).isPresent())
                .toList();
        List<NodeId> staying = others.stream().filter(shard.wanted()::contains).toList();
        boolean isSettled = staying.size() > 1 || staying.equals(others);
        List<NodeId> chosen = isSettled ? staying : others;
        return rate(chosen.subList(0, Math.min(chosen.size(), VOTERS_OF_A_SHARD)), isSettled);
    }

    private static List<NodeId> union(List<NodeId> first, List<NodeId> second) {
        var nodes = new ArrayList<>(first);
        for (NodeId node : second) {
            if (!nodes.contains(node)) {
                nodes.add(node);
            }
        }
        return nodes;
    }

    private Candidate rate(List<NodeId> nodes, boolean isSettled) {
        int answering = 0;
        int staying = 0;
        int healthy = 0;
        int retained = 0;
        long lot = 0;
        for (NodeId node : nodes) {
            Optional<Member> member = map.member(node).filter(each -> !each.lost());
            boolean answers = member.isPresent() && !silent.contains(node);
            boolean stays = member.isPresent() && member.get().takesReplicas();
            answering += answers ? 1 : 0;
            staying += stays ? 1 : 0;
            healthy += answers && stays ? 1 : 0;
            retained += current.members().contains(node) ? 1 : 0;
            lot ^= node.lotFor(self.disk());
        }
        return new Candidate(nodes, isSettled, answering, staying, healthy, retained, lot);
    }
}
