package dev.driftwood.replication.replica;

import dev.driftwood.base.Deadline;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.CallFailed;
import dev.driftwood.net.transport.ParallelPeerQuery;
import dev.driftwood.replication.ratis.ReplicaHost;
import dev.driftwood.replication.wire.Status;
import dev.driftwood.replication.wire.StatusRequest;
import dev.driftwood.replication.witness.LogPosition;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces a leader without waiting for an election timeout. Each survivor compares logs with the
 * others, and only the one that is sure to win stands. It is an ordinary election, so a mistake costs nothing but time.
 */
record FastFailover(ReplicaHost host, LocalReplica replica, NodeId leader, Cause cause) {
    private static final Logger log = LoggerFactory.getLogger(FastFailover.class);
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(300);

    enum Cause {
        CLOSED_PORT("the port of its leader %s is closed"),
        /** One follower may only have a bad link, so each survivor must say so. */
        SILENCE("its leader %s is silent"),
        /** Such a leader still sends a heartbeat now and then, and a hand-over has to wait for its disk like any commit. */
        SLOW_DISK("the disk of its leader %s is slow");

        private final String description;

        Cause(String description) {
            this.description = description;
        }
    }

    void run() {
        long term = replica.term();
        Set<NodeId> voters = replica.context().roster().voters();
        var request =
                StatusRequest.newBuilder().setGroup(replica.group().value()).build();
        Deadline deadline = Deadline.after(POLL_TIMEOUT);
        var asked = new HashSet<>(voters);
        if (cause != Cause.CLOSED_PORT) {
            asked.remove(leader);
        }
        Map<NodeId, Status> survivors = ParallelPeerQuery.<NodeId, Status>of(
                        asked, voter -> host.transport().call(voter, LocalReplica.STATUS, request, deadline))
                .await(_ -> false, deadline);
        boolean undisputed = survivors.size() > voters.size() / 2
                && !survivors.containsKey(leader)
                && survivors.values().stream()
                        .allMatch(status ->
                                status.getTerm() <= term && (cause != Cause.SILENCE || status.getMissesLeader()));
        if (undisputed && heir(survivors).equals(host.self())) {
            log.info("Standing for {}, since {}", replica.group(), cause.description.formatted(leader));
            try {
                replica.raft().standAtOnce(leader, term);
            } catch (CallFailed _) {
                // The election timeout is still running.
            }
        }
    }

    /** Among quick disks, ties are broken differently in each group, so that one node does not inherit them all. */
    private NodeId heir(Map<NodeId, Status> survivors) {
        Comparator<Map.Entry<NodeId, Status>> byLog = Comparator.comparing(each ->
                new LogPosition(each.getValue().getLastTerm(), each.getValue().getLastIndex()));
        return survivors.entrySet().stream()
                .max(byLog.thenComparing(each -> !host.liveness().hasSlowDisk(each.getKey()))
                        .thenComparingLong(each -> new SplittableRandom(
                                        each.getKey().disk() + replica.group().value())
                                .nextLong()))
                .orElseThrow()
                .getKey();
    }
}
