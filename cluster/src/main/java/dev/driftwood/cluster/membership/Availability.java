package dev.driftwood.cluster.membership;

import dev.driftwood.net.identity.NodeId;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.map.GroupPlacement;
import dev.driftwood.replication.map.ShardId;
import java.util.List;
import java.util.function.Predicate;

/**
 * What the absent nodes mean for the data.
 *
 * @param shards those in which a majority votes and has a leader, so that they can be read and written
 * @param toleratedFailures how many more nodes, whichever they are, may fail before one of those shards stops. A node that
 *     lacks data is not counted on
 * @param message the same for people, which the console and the command line both show
 */
public record Availability(int shards, int toleratedFailures, String message) {

    static Availability of(
            ClusterMap map, Predicate<NodeId> votes, Predicate<NodeId> isWhole, LeaderlessGroups leaderless) {
        if (!map.isFounded()) {
            return new Availability(0, 0, "This node has not joined a cluster yet.");
        }
        List<Integer> spares = map.groups().stream()
                .filter(group -> group.id() instanceof ShardId && works(group, votes, leaderless))
                .map(group -> Math.max(0, beyondMajority(group, isWhole.and(leaderless.following(group)))))
                .toList();
        int tolerated = spares.stream().min(Integer::compare).orElse(0);
        String message = ofShards(map.shards().size(), spares.size()) + ofFailures(spares, tolerated);
        if (!works(map.group(GroupId.MAP).orElseThrow(), votes, leaderless)) {
            message += " The map lacks a majority too, so no replica is rebuilt.";
        }
        return new Availability(spares.size(), tolerated, message);
    }

    private static String ofShards(int all, int available) {
        return available == all
                ? "All %d shards can be read and written.".formatted(all)
                : "%d of %d shards cannot be read or written, since half or more of their nodes are out of this node's reach, do not vote or have no leader."
                        .formatted(all - available, all);
    }

    private static String ofFailures(List<Integer> spares, int tolerated) {
        if (spares.isEmpty()) {
            return "";
        }
        return tolerated > 0
                ? " Each working shard can lose %d more of its nodes.".formatted(tolerated)
                : " Shards that one more failure can stop: %d."
                        .formatted(spares.stream().filter(spare -> spare == 0).count());
    }

    private static boolean works(GroupPlacement group, Predicate<NodeId> votes, LeaderlessGroups leaderless) {
        return beyondMajority(group, votes.and(leaderless.following(group))) >= 0;
    }

    private static int beyondMajority(GroupPlacement group, Predicate<NodeId> counts) {
        return (int) group.voters().stream().filter(counts).count()
                - (group.voters().size() / 2 + 1);
    }
}
