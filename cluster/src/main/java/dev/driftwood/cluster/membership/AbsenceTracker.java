package dev.driftwood.cluster.membership;

import dev.driftwood.net.identity.NodeId;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.Member;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * How long each member has failed to answer one leader of the map. It has no clock, and one thread owns it.
 *
 * <p>Declaring a node lost moves terabytes, so silence counts only while the fault is plainly that node's. It starts from
 * nothing with each leader, so a cluster that was switched off for a week has lost nobody. A round counts for a few
 * seconds at most, so neither has a leader that was paused. And the count starts over whenever the leader cannot reach
 * its own majority or half of the storage nodes.
 */
public final class AbsenceTracker {
    private static final Duration LONGEST_ROUND = Duration.ofSeconds(4);

    private final Duration lostAfter;
    private final Map<NodeId, Duration> silence = new HashMap<>();

    public AbsenceTracker(Duration lostAfter) {
        this.lostAfter = lostAfter;
    }

    /**
     * Takes in one round of calls, which need not cover every member.
     *
     * @param answers whether each node that was called answered
     * @param length the time since the previous round ended
     * @param hasMajority whether the caller was still the map's leader at the end of the round
     */
    public void record(ClusterMap map, Map<NodeId, Boolean> answers, Duration length, boolean hasMajority) {
        Duration counted = length.compareTo(LONGEST_ROUND) < 0 ? length : LONGEST_ROUND;
        answers.forEach((node, answered) -> silence.compute(
                node, (_, sofar) -> answered ? null : sofar == null ? Duration.ZERO : sofar.plus(counted)));
        silence.keySet().removeIf(node -> map.member(node).isEmpty());
        if (!hasMajority || isHalfSilent(map)) {
            silence.replaceAll((_, _) -> Duration.ZERO);
        }
    }

    /** Those who did not answer when they were last called. */
    public Set<NodeId> silent() {
        return Set.copyOf(silence.keySet());
    }

    /** Those who have been silent for long enough to be declared lost. */
    public Set<NodeId> overdue() {
        return silence.entrySet().stream()
                .filter(entry -> entry.getValue().compareTo(lostAfter) >= 0)
                .map(Map.Entry::getKey)
                .collect(Collectors.toUnmodifiableSet());
    }

    private boolean isHalfSilent(ClusterMap map) {
        var storage = map.members().stream()
                .filter(Member::takesReplicas)
                .map(Member::id)
                .toList();
        return 2 * storage.stream().filter(silence::containsKey).count() >= storage.size();
    }
}
