package dev.driftwood.replication.replica;

import dev.driftwood.base.Deadline;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.ParallelPeerQuery;
import dev.driftwood.replication.CommittedMembers;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.ratis.ReplicaHost;
import dev.driftwood.replication.wire.Status;
import dev.driftwood.replication.wire.StatusRequest;
import java.time.Duration;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Finds out whether a successor's election would be quick, while the group still takes writes. A hand-over cannot be taken
 * back, and the group has no leader until the votes are synced and witnessed. So the voters first do just that with their
 * ledgers. What they say of their past is not enough, since a disk or a node that has only just turned slow does not know.
 * Thread-safe.
 */
final class LeaderTransferPrecheck {
    /** A node may wait a fifth of a second before it syncs its ledger again. */
    static final Duration TIME_ALLOWED = Duration.ofMillis(500);

    /** A drain must end even where no election is ever quick. */
    private static final Duration LEAVERS_PATIENCE = Duration.ofSeconds(20);

    private final ReplicaHost host;
    private final GroupId group;
    private long leavingInTerm = -1;
    private Deadline leaveBy = Deadline.after(Duration.ZERO);

    LeaderTransferPrecheck(ReplicaHost host, GroupId group) {
        this.host = host;
        this.group = group;
    }

    /** A leader with a slow disk needs only a quick successor, since its group's writes are late as it is. */
    boolean succeeds(NodeId successor, CommittedMembers roster) {
        int needed = host.transport().ownDisk().isSlow() ? 1 : roster.majority();
        Predicate<Map<NodeId, Status>> isEnough = answers -> answers.containsKey(successor)
                && answers.get(successor).getRehearsed()
                && answers.values().stream().filter(Status::getRehearsed).count() >= needed;
        var request = StatusRequest.newBuilder()
                .setGroup(group.value())
                .setRehearses(true)
                .build();
        Deadline deadline = Deadline.after(TIME_ALLOWED);
        return isEnough.test(ParallelPeerQuery.<NodeId, Status>of(
                        roster.voters(), voter -> host.transport().call(voter, LocalReplica.STATUS, request, deadline))
                .await(isEnough, deadline));
    }

    /** Call it while this leader has to leave the group. */
    synchronized boolean hasKeptALeaverWaiting(long term) {
        if (term != leavingInTerm) {
            leavingInTerm = term;
            leaveBy = Deadline.after(LEAVERS_PATIENCE);
        }
        return leaveBy.hasPassed();
    }
}
