package dev.driftwood.replication.revival;

import static java.util.stream.Collectors.toSet;

import dev.driftwood.base.Deadline;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.Address;
import dev.driftwood.net.transport.ParallelPeerQuery;
import dev.driftwood.net.transport.Transport;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.MapCache;
import dev.driftwood.replication.map.Member;
import dev.driftwood.replication.map.Role;
import dev.driftwood.replication.wire.RollCall;
import dev.driftwood.replication.wire.RollCallReply;
import dev.driftwood.replication.witness.RevivalBanCheck;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * Who takes part in a revival, and who is given up. Every storage node is the one or the other.
 *
 * @param map the newest that any of them has
 * @param present where each node answered. Some may have yet to join
 */
record RevivalParticipants(ClusterMap map, Map<NodeId, Address> present, Set<NodeId> banned) {
    private static final Duration TIMEOUT = RevivalBanCheck.LONGEST_UNNOTICED_PAUSE;

    /** A busy node can miss one. An operator who is told that it is silent might give its disk up. */
    private static final int ROLL_CALLS = 3;

    /**
     * @param gone the names, or the whole ids, of the members that an operator has given up
     * @throws IllegalArgumentException if one of them is not missing
     * @throws NotApplied if another storage node is
     */
    static RevivalParticipants take(Transport transport, MapCache maps, Set<String> gone, Deadline deadline)
            throws NotApplied {
        for (int calls = 1; ; calls++) {
            RevivalParticipants answered = attend(transport, maps, deadline);
            try {
                return answered.without(gone);
            } catch (NotApplied silence) {
                if (calls == ROLL_CALLS || deadline.remaining().compareTo(TIMEOUT.multipliedBy(2)) < 0) {
                    throw silence;
                }
            }
        }
    }

    private static RevivalParticipants attend(Transport transport, MapCache maps, Deadline deadline) throws NotApplied {
        // A node that has only just started must not pass for silent.
        var _ = deadline.pause(Transport.REDIAL_PAUSE);
        ClusterMap map;
        Map<Address, RollCallReply> replies;
        do {
            map = maps.current();
            replies = callRoll(transport, map, deadline.atMost(TIMEOUT));
            replies.values().stream().filter(RollCallReply::hasUpdate).forEach(reply -> maps.offer(reply.getUpdate()));
        } while (!maps.current().members().equals(map.members()) && !deadline.hasPassed());
        if (!map.isFounded() || deadline.hasPassed()) {
            throw new NotApplied("this node has not found its cluster, or its members keep changing");
        }
        Set<NodeId> banned = replies.values().stream()
                .flatMap(reply -> reply.getBannedList().stream())
                .map(NodeId::parse)
                .collect(toSet());
        var present = new TreeMap<NodeId, Address>();
        replies.forEach((address, reply) -> present.put(NodeId.parse(reply.getNode()), address));
        present.keySet().removeAll(banned);
        return new RevivalParticipants(maps.current(), present, banned);
    }

    Address addressOf(NodeId node) {
        return Objects.requireNonNull(present.get(node));
    }

    /** It goes by address, since a node on a new or retired disk cannot join while the map's group is down. */
    private static Map<Address, RollCallReply> callRoll(Transport transport, ClusterMap map, Deadline deadline) {
        var addresses = new HashSet<>(transport.acquaintances());
        addresses.add(transport.address());
        map.members().forEach(member -> addresses.add(member.address()));
        RollCall call = RollCall.newBuilder()
                .setCluster(map.cluster())
                .setMapEpoch(map.epoch())
                .build();
        return ParallelPeerQuery.<Address, RollCallReply>of(
                        addresses, address -> transport.call(address, Revival.ROLL_CALL, call, deadline))
                .await(_ -> false, deadline);
    }

    private RevivalParticipants without(Set<String> gone) throws NotApplied {
        List<Member> silent = map.members().stream()
                .filter(member -> !present.containsKey(member.id()))
                .toList();
        var allBanned = new TreeSet<>(banned);
        gone.forEach(name -> allBanned.addAll(meantBy(name, silent)));
        List<NodeId> awaited = silent.stream()
                .filter(member -> member.role() == Role.STORAGE
                        || !map.groupsOn(member.id()).isEmpty())
                .map(Member::id)
                .filter(node -> !allBanned.contains(node))
                .toList();
        if (!awaited.isEmpty()) {
            throw new NotApplied(awaited + " may have a newer copy of some group, and do not answer."
                    + " Start them, or name those that are gone too, as they are written here");
        }
        return new RevivalParticipants(map, present, allBanned);
    }

    /** Whoever names a lost disk need not mean the one that has taken its place, which may hold a revived group by now. */
    private List<NodeId> meantBy(String name, List<Member> silent) {
        Predicate<NodeId> isNamed =
                node -> node.name().equals(name) || node.toString().equals(name);
        List<Member> named =
                silent.stream().filter(member -> isNamed.test(member.id())).toList();
        if (named.isEmpty() && banned.stream().noneMatch(isNamed)) {
            throw new IllegalArgumentException("No member named " + name + " is missing.");
        }
        return named.stream()
                .filter(member -> member.lost() || named.size() == 1)
                .map(Member::id)
                .toList();
    }
}
