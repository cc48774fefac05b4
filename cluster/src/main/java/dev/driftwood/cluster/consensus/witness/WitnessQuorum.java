package dev.driftwood.cluster.consensus.witness;

import dev.driftwood.cluster.consensus.wire.Witness;
import dev.driftwood.cluster.identity.NodeId;
import dev.driftwood.cluster.map.ClusterMap;
import dev.driftwood.cluster.map.Member;
import dev.driftwood.cluster.transport.Address;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * A disk's witnesses, and how many of them must take part. A round is written to half of them, and a restart reads from
 * more than half, so the two have a witness in common unless all who were told are lost.
 *
 * <p>The map cannot excuse a witness from being told. One that was declared lost may return without knowing it, and
 * enough of those would clear a copy from before their absence.
 *
 * @param addresses where each witness listened when it was chosen
 * @param epoch of a map that had all these witnesses as members. An older map's silence about them means nothing
 */
record WitnessQuorum(SortedMap<NodeId, Address> addresses, long epoch) {
    static final int FULL_SIZE = 6;

    static WitnessQuorum of(Collection<NodeId> members, ClusterMap map) {
        var addresses = new TreeMap<NodeId, Address>();
        members.forEach(id -> addresses.put(id, map.member(id).orElseThrow().address()));
        return new WitnessQuorum(addresses, map.epoch());
    }

    static WitnessQuorum decode(List<Witness> witnesses, long epoch) {
        var addresses = new TreeMap<NodeId, Address>();
        witnesses.forEach(each -> addresses.put(NodeId.parse(each.getNode()), Address.parse(each.getAddress())));
        return new WitnessQuorum(addresses, epoch);
    }

    /** Half, so that of six witnesses a running node can do without three, and a starting node without two. */
    static int writeQuorumOf(int witnesses) {
        return (witnesses + 1) / 2;
    }

    List<Witness> encode() {
        return addresses.entrySet().stream()
                .map(each -> Witness.newBuilder()
                        .setNode(each.getKey().toString())
                        .setAddress(each.getValue().toString())
                        .build())
                .toList();
    }

    WitnessQuorum emptied() {
        return new WitnessQuorum(new TreeMap<>(), epoch);
    }

    Set<NodeId> members() {
        return addresses.keySet();
    }

    int size() {
        return addresses.size();
    }

    boolean isEmpty() {
        return addresses.isEmpty();
    }

    int count(Predicate<NodeId> condition) {
        int count = 0;
        for (NodeId witness : members()) {
            count += condition.test(witness) ? 1 : 0;
        }
        return count;
    }

    /** Where the witness listens now. If the map does not know it, another member may have taken its place there. */
    Address addressOf(NodeId witness, ClusterMap map) {
        return map.member(witness).map(Member::address).orElseGet(() -> Objects.requireNonNull(addresses.get(witness)));
    }

    /** @param goneForGood those that an operator has promised will not return */
    boolean isWriteQuorum(Predicate<NodeId> wasTold, Set<NodeId> goneForGood) {
        int left = size() - count(goneForGood::contains);
        int told = count(witness -> wasTold.test(witness) && !goneForGood.contains(witness));
        return told >= Math.min(writeQuorumOf(size()), left);
    }

    /** Witnesses that were lost for good must not hold a restart up for ever, so all the others are enough too. */
    boolean isReadQuorum(Set<NodeId> answered, ClusterMap map) {
        return size() - count(answered::contains) < writeQuorumOf(size())
                || count(witness -> answered.contains(witness) || isLost(witness, map)) == size();
    }

    /** Whether all who were told of a round may be lost since, so that even the others' answers prove nothing. */
    boolean isDepleted(ClusterMap map) {
        return count(witness -> isLost(witness, map)) >= writeQuorumOf(size());
    }

    private boolean isLost(NodeId witness, ClusterMap map) {
        return map.epoch() >= epoch && map.member(witness).map(Member::lost).orElse(true);
    }
}
