package dev.driftwood.cluster.membership;

import dev.driftwood.cluster.balance.SlowDisks;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.Member;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Finds the {@link SlowDisks} in the rounds of one leader of the map. It has no clock, and one thread owns it.
 *
 * <p>It is quick to judge, since moves are called off when the disk recovers. So a wrong guess copies data only for about as long as
 * the disk was slow.
 */
final class SlowDiskTracker {
    /** Longer than a disk goes on saying that it is slow after two stalls. */
    static final Duration LASTING = Duration.ofSeconds(6);

    /** A slow disk that is spared looks quick for seconds at a time. */
    static final Duration RECOVERY = Duration.ofSeconds(10);

    /** When more disks are slow than two, or than one in ten, it is from their load, to which moves would only add. */
    private static final int FEW = 2;

    private static final int ONE_IN = 10;

    /** A leader that was paused has seen nothing meanwhile. */
    private static final Duration LONGEST_ROUND = FailureDetector.INTERVAL.multipliedBy(2);

    private record Spell(Duration slowFor, Duration lastSlowAt) {}

    private final Duration remembered;
    private final Map<NodeId, Spell> spells = new HashMap<>();
    private final Map<NodeId, Duration> lastedAt = new HashMap<>();
    private Duration now = Duration.ZERO;

    /** @param remembered for how long a disk that has been slow is a poor place for replicas */
    SlowDiskTracker(Duration remembered) {
        this.remembered = remembered;
    }

    /**
     * Takes in one round of calls, which must have covered those that are {@link #watched}.
     *
     * @param receivers are being sent replicas. That may itself make a disk slow, so it excuses one that has never been slow without
     * @param length the time since the previous round ended
     */
    SlowDisks record(ClusterMap map, Set<NodeId> slow, Set<NodeId> receivers, Duration length) {
        Duration counted = length.compareTo(LONGEST_ROUND) < 0 ? length : LONGEST_ROUND;
        now = now.plus(counted);
        spells.values().removeIf(spell -> now.minus(spell.lastSlowAt()).compareTo(RECOVERY) >= 0);
        lastedAt.keySet().removeIf(node -> map.member(node).isEmpty());
        slow.stream()
                .filter(node -> !receivers.contains(node) || spells.containsKey(node) || lastedAt.containsKey(node))
                .forEach(node -> spells.merge(
                        node,
                        new Spell(Duration.ZERO, now),
                        (last, _) -> new Spell(last.slowFor().plus(counted), now)));
        if (slow.size()
                > Math.max(
                        FEW,
                        map.members().stream().filter(Member::takesReplicas).count() / ONE_IN)) {
            spells.keySet().retainAll(lastedAt.keySet());
        }
        Set<NodeId> lasting = where(spells, spell -> spell.slowFor().compareTo(LASTING) >= 0);
        lasting.forEach(node -> lastedAt.put(node, now));
        return new SlowDisks(
                watched(), lasting, where(lastedAt, time -> now.minus(time).compareTo(remembered) <= 0));
    }

    Set<NodeId> watched() {
        return Set.copyOf(spells.keySet());
    }

    private static <V> Set<NodeId> where(Map<NodeId, V> nodes, Predicate<V> condition) {
        return nodes.entrySet().stream()
                .filter(each -> condition.test(each.getValue()))
                .map(Map.Entry::getKey)
                .collect(Collectors.toUnmodifiableSet());
    }
}
