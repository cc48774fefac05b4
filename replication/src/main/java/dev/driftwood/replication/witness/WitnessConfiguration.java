package dev.driftwood.replication.witness;

import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.Address;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.wire.Ledger;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * A disk's witnesses, and how they change. New witnesses become <em>current</em>, and those before them <em>outgoing</em>,
 * until one round has reached write quorums of both. Immutable.
 *
 * @param candidates the nodes that it would have as witnesses if they all answered. They are told of rounds even while
 *     they do not count, which is how the disk learns that they answer
 */
record WitnessConfiguration(WitnessQuorum current, WitnessQuorum outgoing, List<NodeId> candidates) {
    static WitnessConfiguration decode(Ledger ledger) {
        return new WitnessConfiguration(
                WitnessQuorum.decode(ledger.getCurrent()), WitnessQuorum.decode(ledger.getOutgoing()), List.of());
    }

    Ledger encode(long generation, long counter) {
        return Ledger.newBuilder()
                .setGeneration(generation)
                .setCounter(counter)
                .setCurrent(current.encode())
                .setOutgoing(outgoing.encode())
                .build();
    }

    /** Everybody who may be told of a round, and where they listen. */
    SortedMap<NodeId, Address> audience(ClusterMap map) {
        var audience = new TreeMap<NodeId, Address>();
        candidates.forEach(node -> map.member(node).ifPresent(member -> audience.put(node, member.address())));
        for (WitnessQuorum quorum : List.of(outgoing, current)) {
            quorum.members().forEach(witness -> audience.put(witness, quorum.addressOf(witness, map)));
        }
        return audience;
    }

    /** A disk may go without witnesses only if there are none to be had. */
    boolean isWriteQuorum(Predicate<NodeId> wasTold, Set<NodeId> goneForGood) {
        return (!current.isEmpty() || goneForGood.containsAll(candidates))
                && current.isWriteQuorum(wasTold, goneForGood)
                && outgoing.isWriteQuorum(wasTold, goneForGood);
    }

    WitnessConfiguration withCandidates(List<NodeId> nodes) {
        return new WitnessConfiguration(current, outgoing, nodes);
    }

    /**
     * Begins a change, unless one is under way or the new witnesses could not confirm a round now. A choice from an older
     * map than the current witnesses' is ignored.
     */
    WitnessConfiguration switchedTo(WitnessQuorum next, Predicate<NodeId> isAnswering) {
        boolean mayChange = outgoing.isEmpty() && next.epoch() >= current.epoch() && !next.isEquivalentTo(current);
        return mayChange && next.isWriteQuorum(isAnswering, Set.of())
                ? new WitnessConfiguration(next, current, candidates)
                : this;
    }

    /** Lets the outgoing witnesses go, if the round that has been confirmed was already run under this change. */
    WitnessConfiguration afterConfirmationOf(WitnessConfiguration confirmed) {
        return confirmed.current.equals(current) && confirmed.outgoing.equals(outgoing)
                ? new WitnessConfiguration(current, WitnessQuorum.NONE, candidates)
                : this;
    }

    WitnessConfiguration abandoned() {
        return new WitnessConfiguration(WitnessQuorum.NONE, WitnessQuorum.NONE, candidates);
    }
}
