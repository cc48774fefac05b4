package dev.driftwood.replication.witness;

import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.Address;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.Member;
import dev.driftwood.replication.wire.WitnessSet;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * A disk's witnesses, and how many of them must take part. A round is written to a write quorum. A restart reads from so
 * many that those who have not answered cannot be a write quorum, so it hears from one that was told unless all of those are lost.
 *
 * <p>Witnesses that have long been absent still count when they return, but all members of a write quorum except one must
 * be from among the others. So a restart that hears from enough of those needs none of the absent.
 *
 * <p>The map cannot excuse a witness from being told. One that was declared lost may return without knowing it, and
 * enough of those would clear a copy from before their absence.
 *
 * @param addresses where each witness listened when it was chosen
 * @param absent those that had long been silent when they were chosen
 * @param writeQuorum how many must confirm a round
 * @param epoch of a map that had all these witnesses as members. An older map's silence about them means nothing
 */
record WitnessQuorum(SortedMap<NodeId, Address> addresses, Set<NodeId> absent, int writeQuorum, long epoch) {
    static final WitnessQuorum NONE = decode(WitnessSet.getDefaultInstance());

    WitnessQuorum {
        if (writeQuorum > addresses.size() || (writeQuorum < 1 && !addresses.isEmpty())) {
            throw new IllegalArgumentException(writeQuorum + " is no write quorum of " + addresses.keySet());
        }
    }

    static WitnessQuorum of(Collection<NodeId> members, int writeQuorum, ClusterMap map) {
        var addresses = new TreeMap<NodeId, Address>();
        members.forEach(id -> addresses.put(id, map.member(id).orElseThrow().address()));
        return new WitnessQuorum(addresses, Set.of(), writeQuorum, map.epoch());
    }

    static WitnessQuorum decode(WitnessSet saved) {
        var addresses = new TreeMap<NodeId, Address>();
        saved.getMembersList()
                .forEach(each -> addresses.put(NodeId.parse(each.getNode()), Address.parse(each.getAddress())));
        Set<NodeId> absent = saved.getMembersList().stream()
                .filter(each -> each.getIsAbsent())
                .map(each -> NodeId.parse(each.getNode()))
                .collect(Collectors.toSet());
        return new WitnessQuorum(addresses, absent, saved.getWriteQuorum(), saved.getEpoch());
    }

    WitnessSet encode() {
        var saved = WitnessSet.newBuilder().setWriteQuorum(writeQuorum).setEpoch(epoch);
        addresses.forEach((witness, address) -> saved.addMembersBuilder()
                .setNode(witness.toString())
                .setAddress(address.toString())
                .setIsAbsent(absent.contains(witness)));
        return saved.build();
    }

    boolean isEquivalentTo(WitnessQuorum other) {
        return writeQuorum == other.writeQuorum && addresses.equals(other.addresses) && absent.equals(other.absent);
    }

    WitnessQuorum withAbsent(Set<NodeId> members) {
        return new WitnessQuorum(addresses, Set.copyOf(members), writeQuorum, epoch);
    }

    /** How many members of a write quorum of that size must not be among the absent. */
    static int presentIn(int writeQuorum) {
        return Math.max(Math.min(1, writeQuorum), writeQuorum - 1);
    }

    List<NodeId> present() {
        return members().stream().filter(witness -> !absent.contains(witness)).toList();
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
        Predicate<NodeId> isLeft = witness -> !goneForGood.contains(witness);
        Predicate<NodeId> isPresent = isLeft.and(witness -> !absent.contains(witness));
        return count(isLeft.and(wasTold)) >= Math.min(writeQuorum, count(isLeft))
                && count(isPresent.and(wasTold)) >= Math.min(presentIn(writeQuorum), count(isPresent));
    }

    boolean meetsEveryWriteQuorum(Set<NodeId> answered) {
        return isEmpty() || !isWriteQuorum(witness -> !answered.contains(witness), Set.of());
    }

    /**
     * Witnesses that were lost for good must not hold a restart up for ever, so all the others are enough too.
     *
     * @param remember those of the answerers whose records are not from a copy
     */
    boolean isReadQuorum(Set<NodeId> answered, Set<NodeId> remember, ClusterMap map) {
        return meetsEveryWriteQuorum(remember)
                || count(witness -> answered.contains(witness) || isLost(witness, map)) == size();
    }

    /** Whether all who were told of a round may be lost since, so that even the others' answers prove nothing. */
    boolean isDepleted(ClusterMap map) {
        return count(witness -> isLost(witness, map)) >= writeQuorum;
    }

    private boolean isLost(NodeId witness, ClusterMap map) {
        return map.epoch() >= epoch && map.member(witness).map(Member::lost).orElse(true);
    }
}
