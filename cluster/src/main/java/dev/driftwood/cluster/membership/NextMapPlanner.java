package dev.driftwood.cluster.membership;

import dev.driftwood.cluster.balance.RebalancePlanner;
import dev.driftwood.cluster.membership.FailureDetector.Attendance;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.GroupPlacement;
import dev.driftwood.replication.map.Member;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** The next map that the controller wants, as a pure function of this one and of who answers. */
final class NextMapPlanner {
    private NextMapPlanner() {}

    /** Empty if nothing should change. Members are put right before any move is planned. */
    static Optional<ClusterMap> of(ClusterMap map, Attendance attendance, Set<NodeId> banned) {
        var changed = new ArrayList<Member>();
        var forgotten = new ArrayList<NodeId>();
        for (Member member : map.members()) {
            if (!member.lost()) {
                if (attendance.overdue().contains(member.id()) || banned.contains(member.id())) {
                    changed.add(member.withLost(true));
                }
            } else if (!banned.contains(member.id()) && mayRevive(map, member, attendance)) {
                changed.add(member.withLost(false));
                rivalOf(map, member).ifPresent(rival -> changed.add(rival.withLost(true)));
            } else if (map.groupsOn(member.id()).isEmpty()) {
                forgotten.add(member.id());
            }
        }
        if (!changed.isEmpty() || !forgotten.isEmpty()) {
            return Optional.of(map.next(changed, List.of(), forgotten));
        }
        // A node that stays starved loses its replicas but not its membership, and gets its share again once it is
        // well.
        List<GroupPlacement> moves = RebalancePlanner.plan(
                map.assumingLost(attendance.unfitTooLong()), attendance.unfit(), attendance.shunned());
        return moves.isEmpty() ? Optional.empty() : Optional.of(map.next(List.of(), moves));
    }

    /** A disk that was taken out and is put back gets its name back too, unless its successor is running. */
    private static boolean mayRevive(ClusterMap map, Member member, Attendance attendance) {
        return attendance.returned().contains(member.id())
                && rivalOf(map, member)
                        .map(rival -> attendance.silent().contains(rival.id()))
                        .orElse(true);
    }

    private static Optional<Member> rivalOf(ClusterMap map, Member lost) {
        return map.memberNamed(lost.name()).filter(member -> !member.lost());
    }
}
