package dev.driftwood.replication.witness;

import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.Address;
import dev.driftwood.replication.wire.Testify;
import dev.driftwood.replication.wire.Testimony;
import dev.driftwood.replication.wire.Witnessed;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * Decides which witnesses are sent each round, and by which route. Guarded by the {@link WitnessReporter}'s lock.
 *
 * <p>Every round goes to the <em>primaries</em>: the write quorum that has lately been quickest, so that a slow witness
 * delays only one. The others are on <em>standby</em>. They hear of a round every few seconds, and of any that is overdue.
 * But one that is slow to confirm is left to rest while the quick ones are a write quorum.
 */
final class WitnessRoundSender {

    /** Takes the end of each call. The reply is empty if it failed. */
    interface Listener {
        void onReply(NodeId witness, WitnessLink.Route route, long round, Optional<Witnessed> reply);
    }

    /**
     * A round that has been synced here, and can be sent.
     *
     * @param isForAll whether witnesses on standby are sent it too
     */
    record Announcement(
            Testimony testimony, WitnessConfiguration configuration, Set<NodeId> primaries, boolean isForAll) {
        Announcement forAll() {
            return new Announcement(testimony, configuration, primaries, true);
        }
    }

    private final WitnessEnvironment node;
    private final PeerProgressCache peers;
    private final Listener listener;
    private final Map<NodeId, WitnessLink> links = new TreeMap<>();

    WitnessRoundSender(WitnessEnvironment node, PeerProgressCache peers, Listener listener) {
        this.node = node;
        this.peers = peers;
        this.listener = listener;
    }

    WitnessLink link(NodeId witness) {
        return links.computeIfAbsent(witness, _ -> new WitnessLink(node.nanoTime()));
    }

    void forgetAllBut(Set<NodeId> audience) {
        links.keySet().retainAll(audience);
    }

    void excuseAbsences() {
        links.values().forEach(link -> link.excuseAbsenceUntil(node.nanoTime()));
    }

    /** They are all of the witnesses, unless enough are well. */
    Set<NodeId> primariesOf(WitnessQuorum witnesses) {
        long now = node.nanoTime();
        List<NodeId> quickest = witnesses.present().stream()
                .filter(witness -> link(witness).isAnswering(now) && !link(witness).isStarved)
                .sorted(Comparator.comparingLong(witness -> link(witness).direct.delay(now)))
                .limit(witnesses.writeQuorum())
                .toList();
        return quickest.size() < witnesses.writeQuorum() ? witnesses.members() : Set.copyOf(quickest);
    }

    /**
     * A node that is cut off from all but its leader can still take part in a majority, so a peer may relay for it.
     *
     * @return whether any direct call began
     */
    boolean send(Announcement round, Set<NodeId> goneForGood) {
        long now = node.nanoTime();
        long number = round.testimony().getRound();
        boolean needsRelay = !round.configuration()
                .isWriteQuorum(witness -> link(witness).direct.isIdleAndSound(), goneForGood);
        Optional<Address> relay = needsRelay
                ? peers.lastHeardFrom().flatMap(node.map()::member).map(peer -> node.locate(peer.id(), peer.address()))
                : Optional.empty();
        boolean hasQuickQuorum =
                round.configuration().isWriteQuorum(witness -> link(witness).isQuickAndFree(), goneForGood);
        boolean hasCalled = false;
        for (var each : round.configuration().audience(node.map()).entrySet()) {
            NodeId witness = each.getKey();
            WitnessLink link = link(witness);
            boolean isOnStandby = !round.primaries().contains(witness);
            if (isOnStandby
                    && ((hasQuickQuorum && link.isResting(now)) || !(round.isForAll() || link.isDueAsStandby(now)))) {
                continue;
            }
            Address address = node.locate(witness, each.getValue());
            Testify.Builder request = Testify.newBuilder().setTestimony(round.testimony());
            boolean isWorking = link.direct.isWorking(now);
            if (link.direct.begin(number, now)) {
                call(witness, link.direct, address, request.build());
                hasCalled = true;
            }
            // A second call to a slow witness would only keep the next testimony waiting for one more of its syncs.
            boolean hasOtherRoute = relay.isPresent() && !relay.get().equals(address);
            if (!isWorking && hasOtherRoute && link.relayed.begin(number, now)) {
                request.setPassTo(address.toString());
                call(witness, link.relayed, relay.get(), request.build());
            }
        }
        return hasCalled;
    }

    private void call(NodeId witness, WitnessLink.Route route, Address to, Testify request) {
        long round = request.getTestimony().getRound();
        node.testify(
                to, request, WitnessProtocol.LONGEST_ROUND, reply -> listener.onReply(witness, route, round, reply));
    }
}
