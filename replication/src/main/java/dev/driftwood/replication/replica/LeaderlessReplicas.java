package dev.driftwood.replication.replica;

import dev.driftwood.base.MonotonicClock;
import dev.driftwood.base.PeriodicTask;
import dev.driftwood.net.transport.wire.ReplicaReport;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.map.GroupPlacement;
import dev.driftwood.replication.ratis.ReplicaHost;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Tells this node's peers which of its replicas have no leader that can commit. Silence alone would not show a holder that has
 * yet to open its replica, is damaged, waits for its witnesses, or is cut off from the other holders. The time starts again
 * when a replica becomes able to vote, since an election may then end the outage.
 */
public final class LeaderlessReplicas implements PeriodicTask.Round {
    public static final Duration INTERVAL = Duration.ofMillis(250);

    private final ReplicaHost host;
    private final LocalReplicas replicas;
    private final MonotonicClock clock;
    private Map<Leaderless, Long> leaderlessSince = Map.of();

    private record Leaderless(GroupId group, boolean mayVote) {}

    public LeaderlessReplicas(ReplicaHost host, LocalReplicas replicas, MonotonicClock clock) {
        this.host = host;
        this.replicas = replicas;
        this.clock = clock;
    }

    @Override
    public void run() {
        long now = clock.nanos();
        var since = new HashMap<Leaderless, Long>();
        var report = ReplicaReport.newBuilder();
        for (GroupPlacement group : host.maps().current().groupsOn(host.self())) {
            Optional<LocalReplica> voting = replicas.get(group.id())
                    .filter(replica -> !replica.isDamaged() && host.witnesses().isVouchedFor());
            if (group.voters().contains(host.self())
                    && voting.filter(this::hasLeader).isEmpty()) {
                var state = new Leaderless(group.id(), voting.isPresent());
                long began = leaderlessSince.getOrDefault(state, now);
                since.put(state, began);
                report.putLeaderlessMillis(
                        group.id().value(), Duration.ofNanos(now - began).toMillis());
            }
        }
        leaderlessSince = since;
        host.transport().mention(report.build());
    }

    private boolean hasLeader(LocalReplica replica) {
        return replica.leader()
                .filter(leader -> leader.equals(host.self())
                        ? !host.liveness()
                                .lacksMajority(replica.context().roster().voters())
                        : !host.liveness().isSuspect(leader))
                .isPresent();
    }
}
