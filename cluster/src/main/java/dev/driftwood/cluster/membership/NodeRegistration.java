package dev.driftwood.cluster.membership;

import dev.driftwood.base.Deadline;
import dev.driftwood.base.PeriodicTask;
import dev.driftwood.cluster.membership.wire.Join;
import dev.driftwood.cluster.membership.wire.MapCommand;
import dev.driftwood.cluster.membership.wire.MapResult.Refusal;
import dev.driftwood.net.identity.Identity;
import dev.driftwood.replication.GroupFailure;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.MapUpdates;
import dev.driftwood.replication.map.Member;
import dev.driftwood.replication.map.Role;
import java.time.Duration;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gets this node into the map, and keeps its entry true.
 *
 * <p>Why a forgotten member cannot come back with stale promises: only an identity that this process made, and has never
 * seen in a map, asks to be added. Any other that finds itself missing retires. It does so only on the word of the map's
 * group, never of a cached copy, and the map forgets a member only once no group names it.
 */
final class NodeRegistration implements AutoCloseable {
    private static final Logger log = LoggerFactory.getLogger(NodeRegistration.class);
    private static final Duration RESTING_INTERVAL = Duration.ofMinutes(1);

    /** A founding may keep hundreds of nodes waiting on a few seeds, so they ask less and less often. */
    private static final Duration FIRST_PAUSE = Duration.ofMillis(50);

    private static final Duration PAUSE_GROWTH = Duration.ofMillis(10);
    private static final Duration LONGEST_PAUSE = Duration.ofSeconds(2);
    private static final Duration COMPLAINT_INTERVAL = Duration.ofSeconds(5);

    private final Member self;
    private final Identity identity;
    private final FirstMapFetcher discovery;
    private final MapGossip gossip;
    private final MapClient mapLog;
    private final PeriodicTask task = new PeriodicTask("enrolment", RESTING_INTERVAL, this::enrol);
    private volatile boolean mayJoin;
    private Deadline nextComplaint = Deadline.after(COMPLAINT_INTERVAL);

    NodeRegistration(Member self, Identity identity, FirstMapFetcher discovery, MapGossip gossip, MapClient mapLog) {
        this.self = self;
        this.identity = identity;
        this.discovery = discovery;
        this.gossip = gossip;
        this.mapLog = mapLog;
        this.mayJoin = identity.isNew();
    }

    void start() {
        mapLog.maps().onChange(map -> {
            if (mayJoin && map.member(self.id()).isPresent()) {
                mayJoin = false;
                log.info("Joined the cluster as {}, in {}", self.id(), map);
            }
            task.wake();
        });
        task.start();
    }

    @Override
    public void close() {
        task.close();
    }

    private void enrol() throws InterruptedException {
        Duration pause = FIRST_PAUSE;
        for (Optional<String> obstacle = step(); obstacle.isPresent(); obstacle = step()) {
            if (nextComplaint.hasPassed()) {
                nextComplaint = Deadline.after(COMPLAINT_INTERVAL);
                log.info("Not a member yet: {}", obstacle.get());
            }
            Thread.sleep(pause);
            pause = pause.compareTo(LONGEST_PAUSE) < 0 ? pause.plus(PAUSE_GROWTH) : pause;
        }
    }

    /** Returns what is in the way, unless there is nothing more to do with this map. */
    private Optional<String> step() {
        ClusterMap map = mapLog.maps().current();
        if (!map.isFounded()) {
            return discovery.search();
        }
        if (isListedTruly(map)) {
            return Optional.empty();
        }
        try {
            return enrolIn(mapLog.latest(Deadline.after(MapClient.PATIENCE)));
        } catch (GroupFailure e) {
            return Optional.of("the map's group does not answer: " + e.getMessage());
        }
    }

    private Optional<String> enrolIn(ClusterMap latest) throws GroupFailure {
        if (latest.member(self.id()).isEmpty()
                && !mayJoin
                && mapLog.maps().current().member(self.id()).isEmpty()) {
            identity.retire("the cluster has forgotten it");
            return Optional.empty();
        }
        var join = Join.newBuilder().setNode(self.id().toString()).setProfile(MapUpdates.profileOf(self));
        Optional<Member> namesake =
                latest.memberNamed(self.name()).filter(member -> !member.id().equals(self.id()));
        if (namesake.isPresent()) {
            if (gossip.answers(namesake.get())) {
                return Optional.of("another node named " + self.name() + " is running at "
                        + namesake.get().address());
            }
            join.setReplaces(namesake.get().id().toString());
        }
        Deadline deadline = Deadline.after(MapClient.PATIENCE);
        if (mapLog.propose(MapCommand.newBuilder().setJoin(join), deadline) == Refusal.TOO_FEW_NODES) {
            log.warn(
                    "This node goes on storing until there are enough other storage nodes to take its replicas. Add one, or set its role back");
            // Its address or its rack may have changed too. Every new map, as of a node that joins, has this tried
            // again.
            var storing = new Member(self.id(), Role.STORAGE, self.rack(), self.address())
                    .withCapacity(self.capacityBytes())
                    .withMemory(self.memoryBytes());
            mapLog.propose(MapCommand.newBuilder().setJoin(join.setProfile(MapUpdates.profileOf(storing))), deadline);
            return Optional.empty();
        }
        return isListedTruly(mapLog.latest(deadline)) ? Optional.empty() : Optional.of("the map changed meanwhile");
    }

    private boolean isListedTruly(ClusterMap map) {
        return map.member(self.id()).map(MapUpdates::profileOf).equals(Optional.of(MapUpdates.profileOf(self)));
    }
}
