package dev.driftwood.cluster.balance;

import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.Member;

/** How many replicas each storage node should hold, for each one on a node of the median size. */
record CapacityWeights(long medianBytes) {
    /** Calls follow their data, and each replica costs memory, so even a huge disk draws no more than this. */
    private static final double MOST = 4;

    static CapacityWeights of(ClusterMap map) {
        long[] sizes = map.members().stream()
                .filter(Member::takesReplicas)
                .mapToLong(Member::capacityBytes)
                .filter(bytes -> bytes > 0)
                .sorted()
                .toArray();
        return new CapacityWeights(sizes.length == 0 ? 1 : sizes[sizes.length / 2]);
    }

    double weightOf(Member member) {
        return member.capacityBytes() > 0 ? Math.min(MOST, (double) member.capacityBytes() / (double) medianBytes) : 1;
    }
}
