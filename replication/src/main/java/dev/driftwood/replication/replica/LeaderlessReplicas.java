package dev.driftwood.replication.replica;

import dev.driftwood.base.MonotonicClock;
import dev.driftwood.base.PeriodicTask;
import dev.driftwood.net.transport.wire.ReplicaReport;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.map.GroupPlacement;
import dev.driftwood.replication.ratis.ReplicaHost;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Tells this node's peers which of its replicas have no leader that can commit. Silence alone would not show a holder that has
 * yet to open its replica, is damaged, waits for its witnesses, or is cut off from the other holders. The time starts again
 * when a replica becomes able to vote, since an election may then end the outage.
 */
public final class LeaderlessReplicas implements PeriodicTask.Round {
    public static final Duration INTERVAL = Duration.ofMillis(250);

    /** A longer time between two rounds was a pause of this node, in which the group may well have had a leader. */
    private static final long LONGEST_STEP_NANOS = INTERVAL.multipliedBy(2).toNanos();

    private final Supplier<List<Leaderless>> survey;
    private final Consumer<ReplicaReport> tell;
    private final MonotonicClock clock;
    private Map<Leaderless, Duration> times = Map.of();
    private long surveyedAt;

    record Leaderless(GroupId group, boolean mayVote) {}

    public LeaderlessReplicas(ReplicaHost host, LocalReplicas replicas, MonotonicClock clock) {
        this(() -> among(replicas, host), host.transport()::mention, clock);
    }

    LeaderlessReplicas(Supplier<List<Leaderless>> survey, Consumer<ReplicaReport> tell, MonotonicClock clock) {
        this.survey = survey;
        this.tell = tell;
        this.clock = clock;
    }

    @Override
    public void run() {
        long now = clock.nanos();
        long step = Math.min(now - surveyedAt, LONGEST_STEP_NANOS);
        surveyedAt = now;
        var next = new HashMap<Leaderless, Duration>();
        var report = ReplicaReport.newBuilder();
        for (Leaderless replica : survey.get()) {
            Duration before = times.get(replica);
            Duration time = before == null ? Duration.ZERO : before.plusNanos(step);
            next.put(replica, time);
            report.putLeaderlessMillis(replica.group().value(), time.toMillis());
        }
        times = next;
        tell.accept(report.build());
    }

    private static List<Leaderless> among(LocalReplicas replicas, ReplicaHost host) {
        var found = new ArrayList<Leaderless>();
        for (GroupPlacement group : host.maps().current().groupsOn(host.self())) {
            Optional<LocalReplica> voting = replicas.get(group.id())
                    .filter(replica -> !replica.isDamaged() && host.witnesses().isVouchedFor());
            if (group.voters().contains(host.self())
                    && voting.filter(replica -> hasLeader(replica, host)).isEmpty()) {
                found.add(new Leaderless(group.id(), voting.isPresent()));
            }
        }
        return found;
    }

    private static boolean hasLeader(LocalReplica replica, ReplicaHost host) {
        return replica.leader()
                .filter(leader -> leader.equals(host.self())
                        ? !host.liveness()
                                .lacksMajority(replica.context().roster().voters())
                        : !host.liveness().isSuspect(leader))
                .isPresent();
    }
}
