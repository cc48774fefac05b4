package dev.driftwood.replication.witness;

import dev.driftwood.replication.map.GroupPlacement;
import dev.driftwood.replication.wire.Progress;
import dev.driftwood.replication.wire.Testimony;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The strongest promise that each of a disk's replicas has made. Guarded by the {@link WitnessReporter}'s lock. */
final class ReplicaPromises {
    private final Map<Integer, Promise> promises = new TreeMap<>();

    /** @param round the first that tells of it */
    record Promise(Progress progress, long round) {}

    /** Returns the first round that tells of it. */
    long add(Progress synced, long nextRound) {
        Promise known =
                promises.getOrDefault(synced.getGroup(), new Promise(PromiseVerifier.none(synced.getGroup()), 0));
        long round = PromiseVerifier.goesBeyond(synced, known.progress()) ? nextRound : known.round();
        promises.put(synced.getGroup(), new Promise(PromiseVerifier.strongest(known.progress(), synced), round));
        return round;
    }

    LogPosition heldBy(int group) {
        Promise known = promises.get(group);
        return known == null ? LogPosition.NONE : LogPosition.heldBy(known.progress());
    }

    void addTo(Testimony.Builder testimony) {
        promises.values().forEach(promise -> testimony.addReplicas(promise.progress()));
    }

    /** The confirmed promises of groups that neither run here nor are placed here. */
    Map<Integer, Promise> ofGroupsThatHaveLeft(
            List<Progress> running, List<GroupPlacement> placed, long confirmedRound) {
        var left = new HashMap<>(promises);
        running.forEach(replica -> left.remove(replica.getGroup()));
        placed.forEach(group -> left.remove(group.id().value()));
        left.values().removeIf(promise -> promise.round() > confirmedRound);
        return left;
    }

    /** A group that has promised more since is kept. */
    void forget(Map<Integer, Promise> left) {
        left.forEach(promises::remove);
    }
}
