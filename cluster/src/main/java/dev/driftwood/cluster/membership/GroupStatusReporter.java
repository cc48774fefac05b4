package dev.driftwood.cluster.membership;

import dev.driftwood.base.Deadline;
import dev.driftwood.base.PeriodicTask;
import dev.driftwood.cluster.membership.wire.MapCommand;
import dev.driftwood.cluster.membership.wire.Report;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.replication.CommittedMembers;
import dev.driftwood.replication.CompletedSplit;
import dev.driftwood.replication.GroupFailure;
import dev.driftwood.replication.Replica;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.map.HashRange;
import dev.driftwood.replication.map.KeyHash;
import java.time.Duration;
import java.util.List;

/** Tells the map how the groups that this node leads have split, and who their voters are, whenever it says otherwise. */
final class GroupStatusReporter implements AutoCloseable {
    private static final Duration INTERVAL = Duration.ofSeconds(1);

    private final MapClient mapLog;
    private final PeriodicTask task = new PeriodicTask("map-report", INTERVAL, this::report);

    GroupStatusReporter(MapClient mapLog) {
        this.mapLog = mapLog;
    }

    void start() {
        mapLog.groups().onApplied(replica -> {
            if (hasNews(replica) || !unheardSplits(replica).isEmpty()) {
                task.wake();
            }
        });
        task.start();
    }

    @Override
    public void close() {
        task.close();
    }

    private void report() throws GroupFailure {
        var report = Report.newBuilder();
        for (Replica replica : mapLog.groups().replicas()) {
            if (hasNews(replica)) {
                report.addGroups(voters(replica.group(), replica.context().roster()));
            }
            for (CompletedSplit split : unheardSplits(replica)) {
                report.addSplitsBuilder()
                        .setParent(replica.group().value())
                        .setFirstHash(split.range().first())
                        .setChild(voters(split.child(), split.founders()));
            }
        }
        if (report.getGroupsCount() + report.getSplitsCount() > 0) {
            mapLog.propose(MapCommand.newBuilder().setReport(report), Deadline.after(MapClient.PATIENCE));
        }
    }

    private static Report.Voters.Builder voters(GroupId group, CommittedMembers roster) {
        return Report.Voters.newBuilder()
                .setGroup(group.value())
                .setIndex(roster.index())
                .addAllNodes(roster.voters().stream().map(NodeId::toString).toList());
    }

    private List<CompletedSplit> unheardSplits(Replica replica) {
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
