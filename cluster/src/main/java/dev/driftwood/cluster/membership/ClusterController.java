package dev.driftwood.cluster.membership;

import com.google.protobuf.Empty;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.PeriodicTask;
import dev.driftwood.cluster.balance.SlowDisks;
import dev.driftwood.cluster.membership.FailureDetector.Attendance;
import dev.driftwood.cluster.membership.wire.Absentees;
import dev.driftwood.cluster.membership.wire.MapCommand;
import dev.driftwood.cluster.membership.wire.MapResult.Refusal;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.CallFailed;
import dev.driftwood.net.transport.Rpc;
import dev.driftwood.net.transport.TrafficClass;
import dev.driftwood.net.transport.Transport;
import dev.driftwood.replication.GroupFailure;
import dev.driftwood.replication.RecoveryEpoch;
import dev.driftwood.replication.Replica;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.map.MapUpdates;
import dev.driftwood.replication.map.Member;
import dev.driftwood.replication.map.wire.MapUpdate;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The work of the map's group. Each member passes what was committed on to its node's cache. The leader also calls the
 * roll and revises the map. A deposed leader does no harm, since a revision applies only to the epoch it was made from.
 */
final class ClusterController implements AutoCloseable {
    static final Rpc<Empty, Absentees> ABSENTEES =
            Rpc.of("map.absentees", TrafficClass.CONTROL, Empty.parser(), Absentees.parser());

    private static final Logger log = LoggerFactory.getLogger(ClusterController.class);

    /** What a revision is a function of. Planning is skipped until it changes, so that an idle leader is idle. */
    private record Grounds(long epoch, Attendance attendance, Set<NodeId> banned) {}

    private final MapClient mapLog;
    private final MapGossip gossip;
    private final Duration lostAfter;
    private final PeriodicTask revising = new PeriodicTask("map-revision", FailureDetector.INTERVAL, this::revise);
    private final PeriodicTask calling = new PeriodicTask("roll-call", FailureDetector.INTERVAL, this::callRoll);
    private volatile Attendance attendance = Attendance.FULL;
    private volatile Absentees absentees = Absentees.getDefaultInstance();
    private @Nullable FailureDetector failureDetector;
    private @Nullable Grounds contentWith;

    ClusterController(MapClient mapLog, MapGossip gossip, Duration lostAfter) {
        this.mapLog = mapLog;
        this.gossip = gossip;
        this.lostAfter = lostAfter;
    }

    void start(Transport transport) {
        transport.serve(ABSENTEES, (_, _) -> {
            if (mapLog.groups().replica(GroupId.MAP).filter(Replica::isLeader).isEmpty()) {
                throw new CallFailed.Refused("this node does not lead the map");
            }
            return absentees;
        });
        mapLog.groups().onApplied(replica -> {
            if (replica.group().equals(GroupId.MAP)) {
                revising.wake();
            }
        });
        revising.start();
        calling.start();
    }

    @Override
    public void close() {
        calling.close();
        revising.close();
    }

    private static List<String> names(Set<NodeId> nodes) {
        return nodes.stream().map(NodeId::toString).toList();
    }

    private void callRoll() {
        Optional<Long> term =
                mapLog.groups().replica(GroupId.MAP).filter(Replica::isLeader).map(Replica::term);
        if (failureDetector != null && !term.equals(Optional.of(failureDetector.term()))) {
            failureDetector = null;
            attendance = Attendance.FULL;
            absentees = Absentees.getDefaultInstance();
        }
        if (term.isPresent()) {
            if (failureDetector == null) {
                failureDetector = new FailureDetector(term.get(), lostAfter, gossip, mapLog);
            }
            attendance = failureDetector.call();
            SlowDisks slowDisks = attendance.shunned().slowDisks();
            absentees = Absentees.newBuilder()
                    .addAllNodes(names(attendance.silent()))
                    .addAllImpaired(names(failureDetector.impaired()))
                    .addAllBehind(names(failureDetector.behind()))
                    .addAllShortOfRoom(names(attendance.shunned().shortOfRoom()))
                    .addAllStalled(names(attendance.shunned().stalled()))
                    .addAllDisksSuspected(names(slowDisks.suspected()))
                    .addAllDisksLastinglySlow(names(slowDisks.lasting()))
                    .addAllDisksLatelySlow(names(slowDisks.lately()))
                    .addAllLackingFiles(names(failureDetector.lackingFiles()))
                    .addAllLackingLeaders(names(failureDetector.lackingLeaders()))
                    .putAllLostFiles(failureDetector.lostFiles().entrySet().stream()
                            .collect(Collectors.toMap(each -> each.getKey().toString(), Map.Entry::getValue)))
                    .setConclusive(failureDetector.isConclusive())
                    .build();
        }
    }

    private void revise() throws GroupFailure {
        Replica replica = mapLog.groups().replica(GroupId.MAP).orElse(null);
        if (replica == null) {
            return;
        }
        long cachedEpoch = mapLog.maps().current().epoch();
        replica.read(MapMachine.ID, (state, _) -> MapMachine.newerThan(cachedEpoch, state))
                .ifPresent(mapLog.maps()::offer);
        if (!replica.isLeader()) {
            return;
        }
        ClusterMap map = mapLog.maps().current();
        long leastEpoch = RecoveryEpoch.versionAt(
                RecoveryEpoch.of(replica.context().index()).firstIndex());
        var grounds = new Grounds(map.epoch(), attendance, mapLog.groups().banned());
        if (replica.read(MapMachine.ID, (state, _) -> MapMachine.epochIn(state)) < map.epoch()) {
            // The founding map came before the group that holds it, and a revived group may have lost the latest.
            // A whole map of tens of thousands of shards would not fit in one command.
            ClusterMap committed = replica.read(MapMachine.ID, (state, _) -> MapMachine.newerThan(0, state))
                    .orElse(ClusterMap.NONE);
            commit(MapUpdates.between(committed, map));
        } else if (map.epoch() < leastEpoch) {
            // The disks that a revival has given up may have later maps, which nobody must adopt when they turn up.
            var later = map.at(leastEpoch, map.format());
            commit(MapUpdates.between(map, later));
        } else if (!grounds.equals(contentWith)) {
            Optional<ClusterMap> next = NextMapPlanner.of(map, grounds.attendance(), grounds.banned());
            if (next.isEmpty()) {
                contentWith = grounds;
            } else if (commit(MapUpdates.between(map, next.get()))) {
                tell(map, next.get());
            }
        }
    }

    private boolean commit(MapUpdate update) throws GroupFailure {
        return mapLog.propose(MapCommand.newBuilder().setRevise(update), Deadline.after(MapClient.PATIENCE))
                == Refusal.NONE;
    }

    private static void tell(ClusterMap before, ClusterMap after) {
        for (Member member : before.members()) {
            Optional<Member> now = after.member(member.id());
            if (now.isEmpty()) {
                log.info("Forgot {}, which no group names any more", member.id());
            } else if (now.get().lost() != member.lost()) {
                log.warn("{} {}", member.id(), member.lost() ? "was lost, and has returned" : "is lost");
            }
        }
        after.groups().stream()
                .filter(group ->
                        !before.group(group.id()).orElseThrow().wanted().equals(group.wanted()))
                .forEach(group -> log.info("Moving {} from {} to {}", group.id(), group.voters(), group.wanted()));
    }
}
