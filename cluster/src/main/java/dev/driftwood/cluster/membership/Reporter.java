package dev.driftwood.cluster.membership;

import dev.driftwood.cluster.Chore;
import dev.driftwood.cluster.Deadline;
import dev.driftwood.cluster.consensus.GroupFailure;
import dev.driftwood.cluster.consensus.Replica;
import dev.driftwood.cluster.consensus.Roster;
import dev.driftwood.cluster.consensus.Split;
import dev.driftwood.cluster.identity.NodeId;
import dev.driftwood.cluster.map.ClusterMap;
import dev.driftwood.cluster.map.GroupId;
import dev.driftwood.cluster.map.HashRange;
import dev.driftwood.cluster.map.KeyHash;
import dev.driftwood.cluster.membership.wire.MapCommand;
import dev.driftwood.cluster.membership.wire.Report;
import java.time.Duration;
import java.util.List;

/** Tells the map how the groups that this node leads have split, and who their voters are, whenever it says otherwise. */
final class Reporter implements AutoCloseable {
    private static final Duration INTERVAL = Duration.ofSeconds(1);

    private final MapLog mapLog;
    private final Chore chore = new Chore("map-report", INTERVAL, this::report);

    Reporter(MapLog mapLog) {
        this.mapLog = mapLog;
    }

    void start() {
        mapLog.groups().onApplied(replica -> {
            if (hasNews(replica) || !unheardSplits(replica).isEmpty()) {
                chore.wake();
            }
        });
        chore.start();
    }

    @Override
    public void close() {
        chore.close();
    }

    private void report() throws GroupFailure {
        var report = Report.newBuilder();
        for (Replica replica : mapLog.groups().replicas()) {
            if (hasNews(replica)) {
                report.addGroups(voters(replica.group(), replica.context().roster()));
            }
            for (Split split : unheardSplits(replica)) {
                report.addSplitsBuilder()
                        .setParent(replica.group().value())
                        .setFirstHash(split.range().first())
                        .setChild(voters(split.child(), split.founders()));
            }
        }
        if (report.getGroupsCount() + report.getSplitsCount() > 0) {
            mapLog.propose(MapCommand.newBuilder().setReport(report), Deadline.after(MapLog.PATIENCE));
        }
    }

    private static Report.Voters.Builder voters(GroupId group, Roster roster) {
        return Report.Voters.newBuilder()
                .setGroup(group.value())
                .setIndex(roster.index())
                .addAllNodes(roster.voters().stream().map(NodeId::toString).toList());
    }

    private List<Split> unheardSplits(Replica replica) {
        ClusterMap map = mapLog.maps().current();
        HashRange own = replica.context().range();
        // Every entry comes this way, and a map that gives the shard its true range knows all its splits.
        boolean upToDate = own.equals(HashRange.ALL) || own.equals(map.rangeAround(new KeyHash(own.first())));
        return upToDate || !replica.isLeader()
                ? List.of()
                : replica.splits().stream()
                        .filter(split -> map.group(split.child()).isEmpty())
                        .toList();
    }

    private boolean hasNews(Replica replica) {
        return mapLog.maps()
                        .current()
                        .group(replica.group())
                        .filter(replica.context().roster()::isNewsTo)
                        .isPresent()
                && replica.isLeader();
    }
}
