package dev.driftwood.invocation.host;

import dev.driftwood.invocation.home.EarlyRunKeeper;
import dev.driftwood.invocation.home.InvocationNumber;
import dev.driftwood.invocation.home.InvocationRecovery;
import dev.driftwood.invocation.wire.Numbers;
import dev.driftwood.invocation.wire.WireNumber;
import dev.driftwood.net.transport.Transport;
import dev.driftwood.replication.Groups;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.Replica;
import dev.driftwood.replication.map.ShardId;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;

/** Keeps a {@link InvocationRecovery} going for each shard that has a replica on this node, and passes it the reports. */
public final class HomeRecoverySupervisor {
    private final Groups groups;
    private final EarlyRunKeeper keeper;
    private final InvocationRecovery.Surroundings surroundings;
    private volatile Map<ShardId, InvocationRecovery> recoveries = Map.of();

    public HomeRecoverySupervisor(
            Groups groups, Transport transport, EarlyRunKeeper keeper, InvocationRecovery.Surroundings surroundings) {
        this.groups = groups;
        this.keeper = keeper;
        this.surroundings = surroundings;
        transport.serve(AttemptHeartbeats.ALIVE, (report, _) -> hear(report));
    }

    /** Call this a few times a second, from one thread. */
    public void review(boolean hasBeenReady) {
        Map<Replica, InvocationRecovery> watched = new LinkedHashMap<>();
        for (Replica replica : groups.replicas()) {
            if (replica.group() instanceof ShardId home) {
                InvocationRecovery recovery = Objects.requireNonNullElseGet(
                        recoveries.get(home), () -> new InvocationRecovery(home, surroundings));
                try {
                    recovery.inheritFrom(recoveries.values(), replica);
                    watched.put(replica, recovery);
                } catch (NotApplied _) {
                    // The replica has just closed. If it opens again, it is watched afresh.
                }
            }
        }
        Map<ShardId, InvocationRecovery> current = new HashMap<>();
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
        keeper.hold(current.keySet(), surroundings.nanoTime().getAsLong());
    }

    /** The sum of {@link InvocationRecovery#backlog} over this node's homes. */
    public long backlog() {
        return recoveries.values().stream()
                .mapToLong(InvocationRecovery::backlog)
                .sum();
    }

    private Numbers hear(Numbers report) {
        Numbers.Builder over = Numbers.newBuilder();
        for (WireNumber number : report.getNumbersList()) {
            for (InvocationRecovery recovery : recoveries.values()) {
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
