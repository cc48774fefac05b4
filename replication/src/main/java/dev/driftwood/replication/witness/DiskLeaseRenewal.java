package dev.driftwood.replication.witness;

import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.Address;
import dev.driftwood.replication.wire.Testify;
import dev.driftwood.replication.wire.Testimony;
import dev.driftwood.replication.wire.Witnessed;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * One attempt to extend a disk's lease while its rounds are late. It shows each witness the latest testimony again, and
 * the witness judges it from memory, so no disk is waited for at either end. Thread-safe.
 *
 * <p>Why this is safe. A lease says only that no other copy of the disk can have voted. Such a copy first has a read quorum
 * of witnesses sync its generation, and then waits for as long as a lease lasts. A witness that has not refused this attempt
 * had not been told of that generation when the attempt began. So if a write quorum answers, the copy is still waiting one
 * lease after that moment. No promise counts by a renewal: each still needs a round.
 */
final class DiskLeaseRenewal {
    /** A lease is renewed when half of it is left, so an attempt that fails can be repeated in time. */
    static final Duration INTERVAL = WitnessProtocol.LEASE.dividedBy(8);

    interface Listener {
        /** @param inTouch the witnesses that have answered so far, this one included */
        void onAnswer(Witnessed answer, Set<NodeId> inTouch, long beganAt);
    }

    private DiskLeaseRenewal() {}

    static void attempt(WitnessEnvironment node, Testimony latest, Map<NodeId, Address> witnesses, Listener listener) {
        long beganAt = node.nanoTime();
        Set<NodeId> inTouch = ConcurrentHashMap.newKeySet();
        var request = Testify.newBuilder()
                .setTestimony(latest)
                .setOnlyRenewsLease(true)
                .build();
        witnesses.forEach((witness, listed) -> node.testify(
                node.locate(witness, listed),
                request,
                INTERVAL.multipliedBy(2),
                // Another member may have taken the witness's address.
                reply -> reply.filter(answer -> answer.getWitness().equals(witness.toString()))
                        .ifPresent(answer -> {
                            // A witness that has heard of a later round cannot compare this one with it.
                            if (!answer.getIsOldCopy() && answer.getRound() <= latest.getRound()) {
                                inTouch.add(witness);
                            }
                            listener.onAnswer(answer, Set.copyOf(inTouch), beganAt);
                        })));
    }
}
