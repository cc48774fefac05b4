package dev.driftwood.invocation.host;

import dev.driftwood.cluster.consensus.Groups;
import dev.driftwood.cluster.consensus.NotApplied;
import dev.driftwood.cluster.consensus.Replica;
import dev.driftwood.cluster.map.ShardId;
import dev.driftwood.cluster.transport.Transport;
import dev.driftwood.invocation.home.InvocationNumber;
import dev.driftwood.invocation.home.Recovery;
import dev.driftwood.invocation.wire.Numbers;
import dev.driftwood.invocation.wire.WireNumber;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;

/** Keeps a {@link Recovery} going for each shard that has a replica on this node, and passes it the reports. */
public final class LocalHomes {
    private final Groups groups;
    private final Recovery.Surroundings surroundings;
    private volatile Map<ShardId, Recovery> recoveries = Map.of();

    public LocalHomes(Groups groups, Transport transport, Recovery.Surroundings surroundings) {
        this.groups = groups;
        this.surroundings = surroundings;
        transport.serve(Reports.ALIVE, (report, _) -> hear(report));
    }

    /** Call this a few times a second, from one thread. */
    public void review(boolean hasBeenReady) {
        Map<Replica, Recovery> watched = new LinkedHashMap<>();
        for (Replica replica : groups.replicas()) {
            if (replica.group() instanceof ShardId home) {
                Recovery recovery =
                        Objects.requireNonNullElseGet(recoveries.get(home), () -> new Recovery(home, surroundings));
                try {
                    recovery.inheritFrom(recoveries.values(), replica);
                    watched.put(replica, recovery);
                } catch (NotApplied _) {
                    // The replica has just closed. If it opens again, it is watched afresh.
                }
            }
        }
        Map<ShardId, Recovery> current = new HashMap<>();
        watched.forEach((replica, recovery) -> {
            try {
                if (hasBeenReady) {
                    recovery.review(replica);
                } else {
                    recovery.reviewWhileStarting(replica);
                }
                current.put((ShardId) replica.group(), recovery);
            } catch (NotApplied _) {
                // Likewise.
            }
        });
        recoveries = current;
    }

    /** See {@link Recovery#hasBacklog}. */
    public boolean hasBacklog() {
        return recoveries.values().stream().anyMatch(Recovery::hasBacklog);
    }

    public int suspendedCount() {
        return groups.replicas().stream()
                .filter(Replica::isLeader)
                .map(replica -> recoveries.get(replica.group()))
                .mapToInt(recovery -> recovery == null ? 0 : recovery.suspendedCount())
                .sum();
    }

    private Numbers hear(Numbers report) {
        Numbers.Builder over = Numbers.newBuilder();
        for (WireNumber number : report.getNumbersList()) {
            for (Recovery recovery : recoveries.values()) {
                if (!recovery.heardFrom(InvocationNumber.of(number))) {
                    over.addNumbers(number);
                }
            }
        }
        for (WireNumber number : report.getExcusedList()) {
            recoveries.values().forEach(recovery -> recovery.heardExcused(InvocationNumber.of(number)));
        }
        return over.build();
    }
}
