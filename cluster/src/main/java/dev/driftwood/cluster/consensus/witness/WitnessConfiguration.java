package dev.driftwood.cluster.consensus.witness;

import dev.driftwood.cluster.consensus.wire.Ledger;
import dev.driftwood.cluster.identity.NodeId;
import dev.driftwood.cluster.map.ClusterMap;
import dev.driftwood.cluster.transport.Address;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A disk's witnesses, and how they change. New witnesses are first <em>proposed</em>: they are told of rounds but do not
 * count, so that a change never brings in nodes that are dead. They then become <em>current</em>, and those before them
 * <em>outgoing</em>, until one round has reached write quorums of both. Immutable.
 */
record WitnessConfiguration(
        WitnessQuorum current,
        WitnessQuorum outgoing,
        @Nullable Proposal proposal) {
    /**
     * @param basis what it was chosen from, so that it is not chosen again until that changes
     * @param isUrgent whether the current witnesses could be less available than the shards
     */
    record Proposal(WitnessQuorum witnesses, Basis basis, boolean isUrgent) {}

    record Basis(long epoch, Set<NodeId> goneForGood, Set<NodeId> silent) {}

    static WitnessConfiguration decode(Ledger ledger) {
        return new WitnessConfiguration(
                WitnessQuorum.decode(ledger.getWitnessesList(), ledger.getEpoch()),
                WitnessQuorum.decode(ledger.getOutgoingList(), ledger.getEpoch()),
                null);
    }

    Ledger encode(long counter) {
        return Ledger.newBuilder()
                .setCounter(counter)
                .addAllWitnesses(current.encode())
                .addAllOutgoing(outgoing.encode())
                .setEpoch(current.epoch())
                .build();
    }

    /** Everybody who is told of a round, and where they listen. */
    SortedMap<NodeId, Address> audience(ClusterMap map) {
        var audience = new TreeMap<NodeId, Address>();
        for (WitnessQuorum quorum : List.of(proposed(), outgoing, current)) {
            quorum.members().forEach(witness -> audience.put(witness, quorum.addressOf(witness, map)));
        }
        return audience;
    }

    /** The current witnesses that a round can leave out, if so many others are answering. None during a change. */
    Set<NodeId> standbys(NodeId self, int needed, Predicate<NodeId> isAnswering) {
        if (!outgoing.isEmpty() || current.count(isAnswering) < needed) {
            return Set.of();
        }
        return current.members().stream()
                .sorted(Comparator.comparing((NodeId witness) -> !isAnswering.test(witness))
                        .thenComparingLong(witness -> witness.lotFor(self.disk())))
                .skip(needed)
                .collect(Collectors.toSet());
    }

    /** A disk may go without witnesses only if it has looked for some, and there are none to be had. */
    boolean isWriteQuorum(Predicate<NodeId> wasTold, Set<NodeId> goneForGood) {
        boolean lacksWitnesses =
                current.isEmpty() && (proposal == null || !proposed().isEmpty());
        return !lacksWitnesses
                && current.isWriteQuorum(wasTold, goneForGood)
                && outgoing.isWriteQuorum(wasTold, goneForGood);
    }

    /** Proposes the best witnesses by what is known now. A map from before the current ones were chosen is ignored. */
    WitnessConfiguration reconsidered(NodeId self, ClusterMap map, Set<NodeId> goneForGood, Set<NodeId> silent) {
        var basis = new Basis(map.epoch(), goneForGood, silent);
        if ((proposal != null && proposal.basis().equals(basis))
                || (map.epoch() < current.epoch() && !current.isEmpty())) {
            return this;
        }
        var selector = new WitnessSelector(self, map.assumingLost(goneForGood), current, silent);
        return new WitnessConfiguration(
                current, outgoing, new Proposal(selector.best(), basis, !selector.keepsInvariant()));
    }

    /**
     * Makes the proposed witnesses current, if no change is under way and their answers show that they are better.
     *
     * @param isAnswering directly or through a relay
     * @param isWell answering directly, and not starved of CPU
     */
    Optional<WitnessConfiguration> switched(Predicate<NodeId> isAnswering, Predicate<NodeId> isWell) {
        if (proposal == null || !outgoing.isEmpty() || proposed().addresses().equals(current.addresses())) {
            return Optional.empty();
        }
        WitnessQuorum next = proposal.witnesses();
        int well = next.count(isWell);
        boolean isBetter =
                proposal.isUrgent() || well > current.count(isWell) || next.count(isAnswering) == next.size();
        return isBetter && next.isWriteQuorum(isAnswering, Set.of())
                ? Optional.of(new WitnessConfiguration(next, current, null))
                : Optional.empty();
    }

    /** Lets the outgoing witnesses go, if the round that has been confirmed was already run under this change. */
    WitnessConfiguration afterConfirmationOf(WitnessConfiguration confirmed) {
        return !outgoing.isEmpty() && confirmed.current.equals(current) && confirmed.outgoing.equals(outgoing)
                ? new WitnessConfiguration(current, outgoing.emptied(), proposal)
                : this;
    }

    WitnessConfiguration abandoned() {
        return new WitnessConfiguration(current.emptied(), outgoing.emptied(), null);
    }

    private WitnessQuorum proposed() {
        return proposal == null ? current : proposal.witnesses();
    }
}
